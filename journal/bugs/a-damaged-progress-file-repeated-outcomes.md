# A damaged `.progress` file made a hospital report an outcome twice

**How it showed.** One bit was flipped in the newer record of `.progress`. A step was then reported as saved a second
time, and `verify` failed for good.

**Cause.** The hospital went on with the open steps of the older record, although the history had later lines.

**Fix.** If the history is longer than the record says, those last lines are read, and they open and close steps. This
is the only case in which a node reads its history. A line has no batch number, so a `Join` cannot name such a step. If
it was not decided, the history has it as refused and the log does not list it.

**Test.** `tests/contracts/test_history_file.py`:
`test_a_damaged_record_of_progress_gives_no_step_two_outcomes_or_none`.

**Cost.** None.
