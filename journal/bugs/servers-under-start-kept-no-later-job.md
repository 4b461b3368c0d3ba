# `drain` and `recover` lost later jobs if some servers ran `start`

**Found by.** An independent test of the operator's tools.

**How it showed.** An alliance moved to new servers that ran `start`. `drain` let the old ones go, and no server had the
finished later job. In another trial, `recover` cut 132 of 158 saved steps, which were on the disks of two servers under
`start`.

**Cause.** Under `start`, a server left every later job out of what it keeps, lists and answers for. Both commands took
that silence for an answer.

**Fix.** The filter is deleted. `start` now only opens no later job. A server takes part in a later job that is open,
and does not exit with the first job while it has another to keep. We did not give such a server a way to hold an open
job without computing for it, as that would have been one more state of a server.

**Test.** `tests/installation/test_upkeep.py`, `test_a_server_lists_repairs_and_answers_for_every_job` and the test
after it.

**Cost.** A server under `start` uses its disk for later jobs, and runs their code.
