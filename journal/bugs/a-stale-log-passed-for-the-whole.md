# The operator's `replay` and `export` took a stale log for the whole

**How it showed.** A tester of the operator's tools found it. Only a server that had crashed at step 64 of 1,000 was
running. `replay` said "identical" and exited with 0, `export` wrote the trunk of that early snapshot, and `log` ended
there without a word.

**Cause.** Those commands took the longest log of whichever servers answered. Only `verify` looked at who had not.

**Fix.** If no server is ready and some are silent, a log counts as whole only if its run has finished and keeps no best
epoch. Otherwise `replay` exits with 3, `export` needs `--snapshot`, and `log` warns.

A tester of this fix found that the operator's `evaluate` still wrote an early snapshot's figures. It now needs
`--snapshot` too.

**Test.** `tests/audit/test_unchecked.py`: `test_a_log_that_may_be_stale_is_not_taken_for_the_whole`.

**Cost.** While the ledger and a server are both down, `export` and `evaluate` need `--snapshot`, even for a finished run
if it keeps its best epoch.
