# One running mean in the trunk served all hospitals

**How it showed.** With BatchNorm in the trunk, an honest hospital that trained last raised the other hospitals' held-out loss from 0.2 to as much as
2.4, where guessing gives 0.69. Two hospitals whose patients differ had errors of 4.8 to 15, where their own statistics gave 0.7.

**Cause.** A step is normalised by one hospital's batch, so each bottom and head learn around their own hospital's means. Scoring used one running
mean, with a memory of about ten steps, whoever had saved them.

**Fix.** Rounds no longer touch the trunk's running statistics. For each snapshot, a hospital sends its last 32 trained batches forward through that
snapshot's trunk. The server averages their statistics and stores them on three machines, and the hospital's `Part` names their digest. Scoring,
`predict` and `export` use them, and `replay` computes them again. `fit` and `baseline` measure in the same way, and a run with `[start]` measures
anew. The limit on the size of activations protected only the shared statistics, so it is deleted. The two cases above now give losses of 0.16 to
0.18, and errors of 0.74 and 0.82.

We trained the README's model for 10 epochs in one process, with four seeds. Two hospitals have 1,280 studies each. At the second, 80% of the patients
are ill instead of 30%, and the scans are brighter. A third hospital starts when both have finished. The table gives held-out losses.

| The last hospital has | The trunk's norm | First hospital | The hospital that differs | Last hospital |
|---|---|---|---|---|
| 96 studies | BatchNorm, by the last hospital's statistics, much as before | 0.23 to 0.89 | 0.47 to 1.01 | 0.39 to 0.55 |
| | **BatchNorm, by each hospital's own** | 0.23 to 0.25 | 0.24 to 0.25 | 0.39 to 0.55 |
| | GroupNorm | 0.22 to 0.24 | 0.24 | 0.32 to 0.44 |
| 320 studies | BatchNorm, by the last hospital's statistics | 0.25 to 0.32 | 0.28 to 0.52 | 0.26 to 0.27 |
| | **BatchNorm, by each hospital's own** | 0.23 to 0.25 | 0.25 to 0.26 | 0.26 to 0.27 |
| | GroupNorm | 0.22 to 0.26 | 0.24 to 0.26 | 0.24 to 0.27 |

A last hospital that trains a third of the whole job alone [needed a fix of its own](batchnorm-trunk-drifts-to-a-late-hospital.md).

**Test.** `tests/learning/test_own_statistics.py::test_a_hospital_that_has_finished_early_gets_its_own_statistics_of_the_final_trunk`,
`tests/learning/test_finite.py::test_a_step_with_enormous_activations_spoils_no_other_hospitals_scores`, `tests/trunk/test_statistics_guards.py`, and
the simulator's seeds from 130,000,000.

**Cost.** Only if the trunk has running statistics: up to 32 more uploads from each hospital for each snapshot and for each epoch's score. A
hospital's part of a snapshot waits for the trunk's part, and needs the hospital's training studies. A snapshot from before a hospital's first step
gives that hospital no model. The operator exports one file for each hospital. `Save`, `Part` and `Recompute` have new formats, and the servers keep
a new kind of blob.

**Tried and failed.** Running statistics for each hospital, updated by its own steps, go stale when it finishes early. In a regression with a late
third hospital they gave errors of 3.4 and 2.4, where statistics measured on the final trunk gave 1.4. We did not keep the statistics in the
hospital's own state, because they would then have to cross its boundary for every prediction.
