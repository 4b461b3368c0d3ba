# With a chain of three jobs, a hospital with a new disk never came back

**How it showed.** A tester of the core found it. `b` started from `a`, which started from `first`. While `b` trained, a
hospital lost `nodes/` and `jobs/`. It waited for good, and so did the queue. With no job running, a chain of n jobs took
30 × (2ⁿ − n − 1) s of idling. A closed job whose start was lost for good never said so.

**Cause.** One job is rebuilt at a time. A job kept its turn while it waited for the one that it starts from, and the
running job's start kept it for ever. Each change of turn also forgot the job's errors.

**Fix.** At a hospital, a job that waits for its start gives its turn to the earlier job. A closed job whose start is
lost fails at the first such error. A trunk server keeps its turns, as it repairs a closed job without its start.

**Test.** `tests/installation/test_heirs.py`: `test_a_chain_of_jobs_is_rebuilt_from_its_beginning` and
`test_a_closed_job_whose_start_is_lost_says_so_and_makes_way`.

**Cost.** None.

**Tried and failed.** Nothing.
