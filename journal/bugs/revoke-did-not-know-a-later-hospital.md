# `revoke` from an old backup did not know a later hospital

**How it showed.** A tester suspected it from reading the code. With a backup from before a hospital's kit was made,
`certificate revoke` said that there was no such node, and revoked nothing, although the queue had the certificate.

**Cause.** The command looked the name up in the folder before it asked the servers.

**Fix.** It asks the queue whatever the name. If neither has a certificate, it says that the folder may be an old copy,
and where to put the certificate. Under `start` there is no queue, so the backup must still be up to date.

**Test.** `test_nor_need_the_folder_know_the_nodes_name` in `tests/alliance/test_revoking.py`.

**Cost.** A mistyped name is now refused only after the servers have been asked.
