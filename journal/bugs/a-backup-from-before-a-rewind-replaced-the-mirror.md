# A backup from before `rewind` replaced the mirror, and a full mirror stopped `rewind`

**Who found it.** Independent tests of the operator's tools left both as leads, from reading. The tests below reproduced them.

**What happened.** A hospital rewound a job, trained on, and later restored its state folder from a backup of the lost time. That checkpoint had heard
more facts than the true one, so the mirror's checkpoint and snapshots were overwritten. Apart from that, `rewind` refused if the mirror could be read but not written.

**The cause.** The count of facts stood for a history. `rewind` mended both ways, although it needs only what the mirror has.

**The fix.** `rewind` leaves a mark among the records, which the mirror copies. A state folder that lacks the mirror's mark, and is ahead of the mirror, writes
nothing there until a server has found that state in the log. The hospital says which folder to delete. A folder that is behind takes the mirror's checkpoint, and
now also each snapshot that differs from that checkpoint's. `rewind` only reads the mirror at first, and fills it again at its end if it can.

**The test.** `test_a_backup_from_before_a_rewind_never_replaces_the_mirror` and `test_a_mirror_that_is_full_does_not_keep_a_hospital_from_rewinding`.
