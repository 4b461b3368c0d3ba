# `recover` said that the ledger worked, just after it was lost

**How it showed.** A tester of the core found it. All four members had lost their disks a moment before. The command
exited with 0 and changed nothing, and training stayed stopped.

**Cause.** A server stays ready for some seconds without the ledger.

**Fix.** Before it says so, the command has each server read the log to its end.

**Test.** `test_a_ledger_is_not_said_to_work_just_after_it_was_lost` in `tests/ledger/test_recovery_rules.py`.

**Cost.** Each server writes one empty entry.
