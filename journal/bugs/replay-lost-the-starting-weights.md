# `replay` could not find a job's starting weights after its servers had left

**How it showed.** A job started from an earlier job, and its first servers were drained. The operator's `replay` then
said that "this server's initial weights differ from the run's", and checked nothing.

**Cause.** The operator's folder has those weights under the names of the servers in the job file. `replay` looked only
under the name of the first server that keeps the job now, found none, and began from the seed's weights.

**Fix.** It looks under the names of all the job's servers, past and present.

**Test.** `tests/audit/test_keepers.py`, `test_the_starting_weights_are_found_after_all_of_a_jobs_first_servers_have_left`.

**Cost.** None.
