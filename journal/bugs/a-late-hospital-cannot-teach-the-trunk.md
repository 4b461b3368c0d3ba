# A hospital that trains after the others hardly learns a finding that it alone labels

This bug is **open**.

**How it showed.** One of four hospitals labelled a second finding, in made-up scans. Its AUROC for that finding was 0.81
to 0.83 over three seeds if all trained together, and 0.47 to 0.55 if it began when the others had finished. The reported
scores are true of the model, and a finding that all hospitals label did not suffer.

**Cause.** The trunk's learning rate falls towards the end of the job, so the late hospital's steps count for little. Even
before the trunk [slowed down as hospitals finish](batchnorm-trunk-drifts-to-a-late-hospital.md), that AUROC was 0.54 to
0.60. That fix made it worse: in a job four times as long, with a plainer finding, the mean fell from 0.69 to 0.54.

**Fix.** None. The trunk must move for the late hospital, and must stand still for the heads that have finished. We kept
the slower trunk, because without it one late hospital spoils the probabilities of all the others. A whole fix would have
those heads train again on the final trunk, as a further run with `[start]` does.

**Test.** `tests/learning/test_late_findings.py::test_a_hospital_learns_a_finding_that_it_alone_labels`, whose last case
is expected to fail.

**Cost.** None.

**Tried and failed.** Slowing the trunk by the unfinished share, and not by its square, did no better.
