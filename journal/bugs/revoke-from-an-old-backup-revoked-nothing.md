# `revoke` from an old backup said that a server was shut out, and it trained on

**How it showed.** A tester of the operator's tools found it. The operator added a server, and then restored a backup
from before that. `revoke` advised `provision`, and then exited with 0.

**Cause.** `provision` signed a second certificate, and only that was revoked. The guide asked for a new backup only
after `sign` and `revoke`.

**Fix.** `revoke` fails if the server still answers, and says where to put its certificate. The guide asks for a backup
after `provision` and `recover` too. That did not help for a server that was down, nor for a hospital. So `revoke` now also
revokes every certificate of that name which has signed a notice in the queue, as each added server and each hospital does
under `serve`. A ledger member signs none. So after release 0.3.0, `revoke` also asks the servers which certificates they have been shown. Only the backup
still knows a certificate that no server has seen since it started.

**Test.** `test_revoke_finds_at_the_servers_a_members_certificate_that_the_folder_lacks`,
`test_revoke_fails_if_the_server_has_a_certificate_that_the_folder_lacks` and
`test_revoke_finds_in_the_queue_a_certificate_that_the_folder_lacks` in
`tests/alliance/test_revoking.py`.

**Cost.** None.
