# `revoke` from a backup refused a hospital whose first certificate was newer

**How it showed.** A tester of the operator's tools found it. The command said that the hospital had no such
certificate, although the queue had it, and the hospital trained on.

**Cause.** [The search of the queue](revoke-from-an-old-backup-revoked-nothing.md) took the node's name from a
certificate in the folder, so it needed one.

**Fix.** It goes by the name that was given.

**Test.** `test_nor_need_the_folder_know_any_certificate_of_the_node` in `tests/alliance/test_revoking.py`.

**Cost.** A misspelt name is refused only after the servers have been asked.
