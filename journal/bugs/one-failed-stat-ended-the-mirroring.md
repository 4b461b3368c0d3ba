# A passing error of `lstat` ended a hospital's mirroring until it was restarted

**How it showed.** A tester of the core found it. The hospital waited for its mirror to answer for ever, so nothing more
was pruned.

**Cause.** `os.path.ismount` says no after an error. The search for the mount point then raised `StopIteration`, which
no future can hold.

**Fix.** It raises `OSError`, which is outlasted.

**Test.** `test_an_error_in_finding_the_mirrors_disk_may_pass` in `tests/contracts/test_mirror.py`.

**Cost.** None.
