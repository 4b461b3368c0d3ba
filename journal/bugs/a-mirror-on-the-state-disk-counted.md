# A mirror on the state disk let the servers prune

**Who found it.** It was left over from [the fix for unmounted mirrors](an-unmounted-mirror-counted.md).

**What happened.** The mirror's disk had never been mounted, and no table of mounts named it. The hospital copied to the bare folder, and waived its
steps. One lost disk would then have cost the model.

**The cause.** Nothing told that folder from the mirror of a trial, which is on the same disk on purpose. A kit can now prove that it is a trial's.

**The fix.** Outside a trial, the hospital waives nothing while the mirror and the state folder are on one device, unless its policy accepts pruning
without a mirror. It says so in its log.

The test that marked this bug expected the folder to be refused altogether. We did not do that. Such a folder may have the only copy of a stored job,
and it still helps against a deleted or damaged state folder.

An independent test of this fix found that such a hospital, once finished, waited for ever for a server to hear of its mirror. It now waits only if it has waived something
(`test_a_mirror_on_the_state_disk_does_not_make_it_wait_for_a_server`).

**Cost.** A job that needs pruning fills the servers' disks until the mirror is moved. Two partitions of one disk still count as two disks.
A test that enrols real hospitals on one machine must put their mirrors on another file system to see any pruning. The cases of the earlier bugs with mirrors all use trials.

**The test.** `test_nothing_is_waived_for_a_mirror_on_the_state_disk`.
