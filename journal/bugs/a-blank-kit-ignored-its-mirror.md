# `held-out` took a blank kit for a new one, although its mirror had the job

**Who found it.** It was left over from [an earlier fix](a-lost-record-was-taken-for-an-empty-one.md).

**What happened.** A kit had lost its state, its history and its record of studies, and no server answered. `held-out` then drew a list without the record,
which can have trained studies in it.

**The cause.** The command looked for signs of training everywhere but in the mirror.

**The fix.** It refuses if the mirror has that record. Starting the hospital brings the record back.

**What no fix can cover.** Without a mirror or a server, such a kit has the very files of one that has never started, whose hospital must be able to see its list.
Nor can a record recognise a study [whose ID and picture have both changed](start-scored-on-trained-patients.md), as nothing of it is left to compare. To recognise one
[at another hospital](a-renamed-hospital-held-out-trained-pictures.md), digests of studies would have to cross the boundary.

**The test.** `test_a_blank_kit_is_not_taken_for_new_if_its_mirror_has_the_job`.
