# `egress` passed although a job's record had been deleted

**Found by.** An independent test of the queue, by reading.

**How it showed.** Tensors had left in a job that made no model. Once the job's folder was deleted, `egress` left the job out and
found nothing wrong.

**Cause.** Only a sealed model showed that a job had run.

**Fix.** The gate leaves an empty file among the credentials before a job's first activations leave, as it did for the gradients.
`egress` requires a record for every job with such a trace.

**Test.** `test_egress_misses_the_deleted_record_of_a_job_that_has_no_model` in `tests/boundary/test_gate.py`.

The guide lets a hospital delete a removed job's folder, after which `egress` called the record broken. For such a job it now says that it
could not check the record, unless it was given a seal of that job.
