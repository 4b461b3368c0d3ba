# `certificate revoke` succeeded although no server had stored the list

**How it showed.** The servers' disks were full for a moment. The command exited with 0, and the revoked hospital saved
906 more steps. Giving the command again changed nothing.

**Cause.** A failed write of a list was only logged, and never tried again. A job's process learns of a list from that
file.

**Fix.** A node remembers which lists are unsaved, and keeps trying to write them. Until it has, it declines the
operator with `not-durable`.

**Test.** `tests/alliance/test_revoking.py`: `test_a_revocation_is_confirmed_only_once_it_is_stored`.

**Cost.** None.

**Found later.** One server that answered at once with other lists ended the command before the other servers were told.
Now all are told first. The test is `test_one_lying_server_keeps_a_revocation_from_no_other`.
