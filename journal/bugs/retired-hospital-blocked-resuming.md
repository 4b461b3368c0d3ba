# A retired hospital that could not start stopped the run for ever

**How it showed.** A hospital was retired and its scans were deleted. Every later `run` ended with that hospital's
error. The other order did not work either, as `retire` needed the servers, which `run` stops when a hospital fails.

**Cause.** The launcher knew a retired node only by the last line of its log, which a hospital reaches only after it has
opened its scans.

**Fix.** When a node fails, the launcher asks the log whether the node is retired, and goes on if it is. On a stopped
run, `retire` starts the servers and the ledger by itself.

**Test.** `tests/cluster/test_stopped_runs.py`: `test_a_hospital_that_cannot_start_is_retired_and_the_run_finishes`.

**Cost.** In a resumed run, a hospital's error is shown only once a server is ready, or after 120 s.
