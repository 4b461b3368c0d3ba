# A history of the lost time stopped a hospital that had rewound

**Who found it.** An independent test of the operator's tools.

**What happened.** After `rewind`, a hospital lost its disk and restored an older backup that had no state folder. It then stopped with `a log that differs` at every start.
Conversely, after a repeated `rewind`, an old state folder made the hospital set its true history aside.

**The cause.** The history's age was guessed from the state folder's, and from the number of folders beside it.

**The fix.** The history has its own count of rewinds, in `history/NAME.rewinds`. An independent test of this fix unpacked the backup over the kit, which left that count in place.
So a history is also set aside if its first line is that of a history which was set aside before.

**The test.** `test_a_history_goes_by_its_own_count`.
