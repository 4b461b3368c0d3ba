# A hospital that waited to hear of its withdrawals was retired as absent

**How it showed.** Two of four trunk machines were down, and the job trained on. One hospital's `serve` was restarted,
and [waited for those machines](declined-job-trains.md). After `retire_after_s` the job retired that hospital for good.

**Cause.** Only a request for news counts as being there, and only the job's process, which had not been started, made
such requests.

**Fix.** During that wait, `serve` itself asks the job's servers for news once a minute, or more often if `retire_after_s`
is short. It does not if it knows that the site has declined the job. Its log says how to end the wait.

**Test.** That fix is gone, as [absence now retires nobody by default](../one-log.md). See
`test_by_default_a_run_waits_for_an_absent_hospital_and_says_so` in `tests/simulation/test_retiring.py`.

**Cost.** The job waits for such a hospital until the operator starts or retires the servers, or retires the hospital.
The egress record of `serve` can hold `Follow`, which carries nothing but a digest of the run's ID.
