# `revoke --keep-newest` from an old backup found nothing to revoke

**How it showed.** A reader of the code suspected it, and a test then showed it. The backup had only the node's first
certificate, and the command said that there was no such certificate.

**Cause.** It refused before it had looked in the queue for certificates that the folder lacks.

**Fix.** It refuses only after that.

**Test.** `test_a_backup_with_one_certificate_revokes_it_if_the_queue_has_a_newer` in `tests/alliance/test_revoking.py`.

**Cost.** If there really is none to revoke, the command asks the servers before it says so.
