# A switched node stayed down after a power cut, or after one failed start

**How it showed.** An independent test of power cuts and failing calls found it. A cut soon after a switch left the note
`switched-to`, but not the program. A review found that one failed `--version` of a sound program also ended `serve`
with the status that a service manager never restarts.

**Cause.** pip syncs nothing. And a program that had not answered was taken for one that is not installed.

**Fix.** The program's file system is synced before its rehearsal, so that "ready" is durable and the switch itself is
no slower. A release that does not start ends `serve` with the ordinary status, so the service manager tries again.

**Test.** `test_a_program_is_on_the_disk_before_it_is_called_ready`, and the test of a service manager, in
`tests/operating/test_later_releases.py`.

**Cost.** One `syncfs` for each rehearsal. A node whose release is really missing is restarted, with the same message,
until that is installed.
