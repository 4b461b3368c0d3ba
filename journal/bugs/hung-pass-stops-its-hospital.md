# One pass that never returned stopped its hospital for good

**How it showed.** The trunk's `forward` blocked once, on one of three servers. The step was refused, but its hospital
saved nothing more, beside two idle servers. With measured leases, the step itself would have waited for up to 300 s.

**Cause.** A cancelled pass waited for its thread, and the thread for its fork. So the step kept its credit, which
counts against the hospital's `in_flight`. Only a fork that a signal had stopped was ever killed.

**Fix.** A server kills a fork that is still working 2 s after its work was given up. That frees the thread, the memory
and the credit. A server also gives a pass up once it has computed for 20 times as long as passes lately have, and for
at least 10 s.

That fix left two faults. A few dozen quick passes made a server forget a slow one, so a batch that took over 10 s was
given up at every try, unless the next try came at once. The 10 s now double each time that work is given up. The first
work of each kind had no limit but its lease, and a pass that scores has none, so it could keep a thread for good. It now
has 300 s, or the job's lease if that is longer.

**Test.** `tests/learning/test_forks.py`: `test_a_fork_that_hangs_is_ended_once_its_pass_is_given_up`.
`tests/simulation/test_crowding.py`: `test_a_hung_pass_does_not_wait_for_a_long_lease`.
`tests/trunk/test_hung_passes.py`.

**Cost.** After a slow pass is refused, the next may need a new fork. A step is refused once if a server suddenly
becomes 20 times slower. After each pass that hangs, a server waits twice as long for the next, until it restarts.

**Tried and failed.** One usual time for going forward and backward refused the steps of a trunk whose backward pass
alone is slow. Each kind of work now has its own.
