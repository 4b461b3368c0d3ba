# `evaluate` scored trained studies, and `held-out` listed them

**How it showed.** Two testers found it. A hospital changed its fold for the next job, and had credentials from before
the first one. `evaluate` gave an AUROC of 0.9996 where the true one was about 0.6. `held-out` listed trained studies
too, and with a column `held_out` it needed no fault for that.

**Cause.** Both commands took a missing fingerprint or record for a sign that nothing had changed. [The earlier
fix](held-out-listed-trained-studies.md) covered only `held-out`, and only a later job that the queue knew.

**Fix.** Without a fingerprint, `evaluate` holds the studies to the digest in the checkpoint. `held-out` refuses if the
folder shows that the hospital has trained and the record is missing, or if the record has a listed study as trained. It
also takes a path with `..` in it again, which that earlier fix had broken.

**Test.** `test_trained_studies_are_not_listed_as_held_out` and `test_nor_are_they_scored_once_the_fingerprint_is_lost`
in `tests/scans/test_sides.py`, and `test_that_holds_however_the_jobs_folder_is_reached` in
`tests/installation/test_heirs.py`.

**Cost.** To list a new fold, name the new job.

**What the fix broke.** A tester of the fix found that `held-out` then refused a hospital that had never started, once
it had a copy of the queue. That is mended (`test_a_site_that_has_never_started_may_list_the_first_jobs_studies`). A kit
with no state, history or record at all passes for such a one while the first job runs.

A hospital whose start has failed before it joined looks like one that has lost its disk. [The servers are now
asked](a-lost-record-was-taken-for-an-empty-one.md).

Another tester found that `evaluate` failed on a read-only state folder. It now needs the checkpoint only if the
fingerprint is missing (`test_the_checkpoint_is_not_needed_while_the_fingerprint_is_there`).
