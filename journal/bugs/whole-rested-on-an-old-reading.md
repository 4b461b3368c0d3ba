# "The job is whole" rested on a reading that was up to a day old

**How it showed.** The fixes for [deleted](whole-counted-deleted-files.md) and cut files left this gap, and an expected failure showed it. A bit decays on one server's disk.
`status` still says that the job is whole, and the operator wipes the only good copy. For a closed job, `jobs` listed no repair. The operator's `verify` counted the file too.

**Cause.** A count went by stamps. Only the hourly or daily scrub read the files, and it read gradients through the page cache.

**Fix.** An operator's question makes each server read its log, its replicas and its parts past all caches (`storage/readings.py`). `serve` reads the
logs, replicas and parts of its closed jobs in the same way. An independent test of the first fix found that it left the parts out. A server that has not finished in time does not count.

Two twins were found by reading. The operator's `replay` did not look for the gradients of steps that are in no round yet, and now shares that check with `verify`.
The servers compared a closed job's logs only if those had the same length, before they let the ledger be trimmed.

**Test.** The cases `decayed` in `tests/contracts/test_harmed_files.py`, `test_a_server_reads_its_closed_jobs_before_it_lists_no_repair` and
`test_nor_do_two_of_different_lengths_unless_one_has_the_other` in `tests/installation/test_closed_jobs.py`, and
`test_the_operator_finds_that_a_saved_steps_gradient_is_lost` in `tests/audit/test_short_logs.py`.

**Cost.** `status` and `jobs` take some seconds longer for a large job, and may have to be run twice. For a large disk, the answer can rest on a reading that ended 10 minutes ago.
