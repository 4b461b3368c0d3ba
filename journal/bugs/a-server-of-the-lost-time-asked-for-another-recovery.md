# A server of the lost time asked for another `recover`

**Who found it.** An independent test of restores. A test in virtual time reproduced it.

**What happened.** `recover` had gone without a server whose queue differed. That server then said that it waited for `recover`, which could not help it.
`recover` acts on those very words, so it could take the working ledger for lost.

**The fix.** The server says that its queue differs, and which folders to move aside.

**The test.** `test_a_server_of_the_lost_time_does_not_ask_for_another_recovery`.
