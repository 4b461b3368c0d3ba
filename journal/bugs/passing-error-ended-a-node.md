# One passing error at the start ended a node for good

**How it showed.** A single EROFS, EDQUOT, ESTALE or EIO as `serve` started ended it with status 1 or 2, after which the
systemd unit did not restart it. The same held for any error while Python itself was starting.

**Cause.** Only six errors were listed as passing. OpenSSL reports a certificate that it fails to read as a bad one. The
unit took Python's own statuses, 1 and 2, for the node's word that a person must act.

**Fix.** `errors.py` lists the errors that are the user's, and takes all others for passing. Python reads the
credentials, and OpenSSL gets copies in memory. The unit and the container set `SPLITLEDGER_GIVE_UP_STATUS=78`, and
restart the node after every other status. Without that variable, the statuses are as before.

**Test.** `tests/test_kinds_of_error.py` and `tests/cluster/test_giving_up.py`.

**Cost.** A node whose folder is read-only by mistake now waits and says why, where it exited. A unit that was copied
earlier must be copied again.
