# A test's ledger had two orders

**How it showed.** `test_two_servers_that_leave_at_once_do_not_leave_one_machine` failed in 3 of 11 runs, because both commands failed.

**Cause.** The tests' stand-in for the ledger waited for each server's disk before it told the next server. Two notices could so reach
the servers in different orders, and each server still called its copy current. No real ledger allows that.

**Fix.** The stand-in tells all servers before it waits. The test itself is unchanged, and then passed 60 times in a row.
