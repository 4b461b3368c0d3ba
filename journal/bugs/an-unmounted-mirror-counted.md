# A bare mount point counted as a mirror

**How it showed.** `mirror` named the folder on which its disk is mounted. The disk was unmounted, and the hospital
copied to the bare folder and let the servers prune. One lost disk then cost all its weights.

**Cause.** Any folder that existed was taken for the mirror.

**Fix.** The hospital notes with its credentials at which mount point it found the mirror, and whether that was another
device than the state folder's. While either no longer holds, the mirror is unreachable. A disk that has never been
mounted cannot be known in this way (see below). `preflight` warns if the mirror is on the state folder's disk.

**Test.** `tests/contracts/test_mirror.py`: `test_the_bare_point_of_a_disk_that_is_not_mounted_is_no_mirror`.

**Cost.** A site that moves its mirror to another disk under the same path may have to delete `mirror-disk`. The log
says so.

A disk that had never been mounted still counted. Now a mirror on the state folder's device is unreachable if
`/etc/fstab` or a mount unit gives it a mount point that the state folder does not share
(`test_a_disk_that_was_never_mounted_is_no_mirror`). Without such an entry, nothing on the machine tells that folder from
a mirror that is meant to be on the same disk, as those of `run` and of a trial are.

That check looked only at a mirror on the state folder's device. It missed a bare folder on the system's disk beside a
state folder with a disk of its own, and it refused a folder that was bound within one disk. It now asks whether the
named point is mounted, or is the same folder as its source
(`test_a_disk_that_was_never_mounted_is_no_mirror_beside_a_state_disk`, `test_a_bind_mount_is_a_mirror_while_it_is_bound`).
It also follows a link in the name of that point
(`test_a_point_that_is_named_through_a_link_must_be_mounted_too`). These tests imitate the mounts.
