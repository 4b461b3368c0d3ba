# A hospital's final scores had one copy

**Who found it.** It was left over from [an earlier fix](a-changed-study-kept-a-model-in-its-mirror.md).

**What happened.** A hospital changed a study after a job, and then lost its state disk. Its model came back from the mirror, but its final scores did not,
nor those of the epochs of `keep_best`.

**The cause.** Only the scores of weights that are in no snapshot had a spare copy. The others were to be computed again, which takes the old studies.

**The fix.** Every score has the spare copy, and the upkeep of a closed job mends `metrics.jsonl` from it.

**The test.** `test_the_mirror_alone_has_everything`.
