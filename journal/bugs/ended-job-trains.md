# A server's word that a job had ended let the job train without the hospital's checks

**How it showed.** A hospital that was started as `serve` starts it for an ended job trained every batch of a job that
had not ended.

**Cause.** `serve` starts an ended job to rebuild its model, and then checks neither the total ε nor for a withdrawal.
Any trunk server can say that a job has ended. After that, `decline` is refused too.

**Fix.** A hospital that was started for an ended job stops with an error if the log has a batch left for it to train.

**Test.** `tests/installation/test_lying_servers.py`:
`test_a_hospital_trains_nothing_in_a_job_that_is_said_to_have_ended`.

**Cost.** None. A lying server can still have such a hospital, which once approved the job, compute its saved steps
again. Before it shares a score, [the hospital now asks the other servers](a-liar-hides-a-withdrawal.md).
