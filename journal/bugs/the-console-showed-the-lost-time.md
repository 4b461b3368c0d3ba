# After a restore, the console showed the lost time

**Who found it.** An independent test of the operator's tools.

**What happened.** A job that trained again after the runbook's restore was shown as finished, with the lost count of steps and no notice. The same test
found that the console said nothing when the earlier of two running jobs failed.

**The cause.** The console only ever asked for what follows its own copy of the log. And it looked for a failure only in the job that had begun last.

**The fix.** At each look, some server must have the entry that the console read last. If none has, and most servers are ready, the console reads the log again.
A failure is told of until a job begins that could not have run beside the failed one.

**The tests.** `tests/console/test_restores_and_failures.py`.

**Cost.** Each look asks one more question. The times from before a restore are lost.
