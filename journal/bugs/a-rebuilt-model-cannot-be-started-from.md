# A job could not start from a model that was rebuilt past a wrong step

**Found by.** The work on [faulty servers](../faulty-servers.md), which left it open.

**How it showed.** A server had saved a wrong step, and a hospital had since lost its disk and rebuilt its weights past that step.
`evaluate`, `predict` and `export` used those weights, with a warning. But for a job with `[start]`, that hospital counted its part as lost.

**Cause.** The new job's plan names the digest that the log has for the part. The rebuilt part has another digest, and a closed job's log takes no new one.

**Fix.** The hospital's checkpoint says which of its parts stands for the log's digest, and the sealed model keeps that digest beside its weights. The
filed weights are still preferred, wherever a copy of them is left. `splitledger run` takes such a part too, with a warning.

**Test.** `test_a_job_starts_from_a_part_that_was_rebuilt_past_a_wrong_step` in `tests/installation/test_heirs.py`.

**Cost.** None.
