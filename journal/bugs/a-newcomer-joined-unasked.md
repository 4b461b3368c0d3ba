# A newcomer joined without the approval that a policy asks for

**Who found it.** An independent test of the operator's tools, on release 0.5.0.

**How it showed.** A hospital set `ask_about_newcomers` before its first start, and a newcomer was admitted meanwhile. The two trained one
trunk, and the hospital was never told.

**The cause.** Only the queue enforced the policy, and only once it had heard of it.

**The fix.** The servers' news name the hospitals that were admitted after the listener and are not retired. A hospital that asks begins no
step until it has a note of its own approval of each (`hospital/welcome.py`). Its log and `jobs` say so, and `approve --newcomer` accepts a
hospital that is already in. A server that lies can still hide a newcomer, as it can give the trunk to anybody.

**The test.** `tests/boundary/test_welcome.py`.

**The cost.** A hospital that sets the key after a newcomer has joined waits until it approves that newcomer, declines the job, or the
operator retires the newcomer.
