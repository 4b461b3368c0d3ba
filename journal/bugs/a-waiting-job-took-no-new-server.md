# A job that had not begun took no `add-server` or `retire` (open in part)

**Who found it.** An independent test of the change by which [a second server confirms a job's terms](../one-wrong-server.md).

**How it showed.** One of two servers was lost for good between two jobs. The next job never began. `add-server` said after a minute that the
ledger did not answer, and `retire` that the job did not. No data was lost.

**Cause.** The log ignores every entry before `Begin`, which now waits for a second server. A new server runs a queued job only once the
lost one is dismissed, and `retire` dismissed it only after the job's log had taken the `Retire`.

**Fix.** `retire` passes over a queued job that has no terms, and dismisses the server. The new server then runs the job and confirms its terms,
and `serve` orders the `Add` and the `Retire`. `add-server` says at once that the job has not begun, and what to do.

**What is left.** `add-server` still fails until the job begins. For the first job, start the new server and repeat the command. For a queued job,
start it and retire the lost one. The waiting server's own words name neither command. A full fix would have the log take an `Add` before `Begin`,
which changes its rules, and was not tried.

**Test.** `tests/installation/test_before_the_terms.py`, whose last test is expected to fail. In one rerun of the original case, on an overloaded machine,
`retire` succeeded and the new server started the job. It was still building the network when the 20 s allowed ran out, so training was not seen. In a second rerun, the job trained.

**Cost.** `add-server` waits 45 s for a job to begin, where it waited 60 s.
