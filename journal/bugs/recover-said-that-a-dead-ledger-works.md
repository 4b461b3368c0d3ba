# `recover` said that the ledger works, while every member was down

**How it showed.** A reader of the code suspected it. On real processes we drained both servers of a failed job, killed the
four members, and tried the job again. `recover --without` those servers said at once that the ledger works.

**Cause.** It asked whether all the remaining servers of the job's log were ready, and there were none. The servers that
keep such a job can be added to its log only through the ledger.

**Fix.** If no server of the log is left, the servers that answer must be ready.

**Test.** `test_a_ledger_is_not_said_to_work_because_the_servers_of_its_log_have_left` in
`tests/ledger/test_recovery_rules.py`.

**Cost.** None.
