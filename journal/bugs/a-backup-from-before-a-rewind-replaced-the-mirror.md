# A backup from before `rewind` replaced the true model, and a full mirror stopped `rewind`

**Who found it.** Independent tests of the operator's tools left both as leads. An independent test of a hospital's tools showed the first.

**What happened.** A hospital rewound a job, finished it, and later restored its kit from a backup of the lost time. That checkpoint had heard
more facts than the true one, so the mirror's true model was overwritten. A restored mirror did the same to the state folder. Apart from that, `rewind`
refused if the mirror could be read but not written.

**The cause.** The count of facts stood for a history. `rewind` mended both ways, although it needs only what the mirror has.

**The fix.** `rewind` counts itself in the credentials, the records and the mirror. Whichever has a lower count than another is set aside, and is filled from the
others. Nothing is deleted. If the mirror answers only after the hospital has started, a state with a lower count writes nothing there until a server has found that
state in the log. `rewind` only reads the mirror at first, and fills it again at its end if it can.

**Limit.** A `rewind` of release 0.3.0 has left no count.

**The test.** `test_a_backup_from_before_a_rewind_never_replaces_the_true_model` and `test_a_mirror_that_is_full_does_not_keep_a_hospital_from_rewinding`.
