# A hospital whose state disk had died would not read its mirror

**How it showed.** A tester of the core found it. The mirror was on the system's disk, and the hospital started on the
state disk's bare mount point. It waited for its mirror for ever, and said that the mirror's disk was not mounted.

**Cause.** The two folders had come to share a disk, which was always taken for the loss of the mirror's.

**Fix.** If the mirror's mount point is the same and it has a checkpoint, it is read. It is still not written, and the
error now says that either disk may be missing.

**Test.** `test_a_mirror_is_read_but_not_written_once_the_state_folder_is_on_its_disk` in
`tests/contracts/test_mirror.py`.

**Cost.** None.
