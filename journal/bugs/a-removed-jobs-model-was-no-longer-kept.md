# After `remove`, a hospital no longer kept its own part of the model

**How it showed.** A tester of the operator's tools found it. A lost mirror stayed empty, and a lost state folder did
not get its part back, just when that could no longer be rebuilt.

**Cause.** A hospital kept only closed jobs, and a removed job is not among those.

**Fix.** A hospital with a mirror also mends a removed job's two copies from each other, which sends nothing.

**Test.** `test_a_removed_jobs_model_is_still_mirrored` in `tests/installation/test_duties.py`.

**Cost.** A hospital that wants to be rid of the job must delete both copies.
