# A loss of power took the last lines of a history for good

**Found by.** An independent test of the hospital.

**How it showed.** A hospital lost power, and was then left out, or its job was cancelled. Its history had had 25 saved
steps, and had none. `verify` exited 3 from then on.

**Cause.** The last lines are synced only in the `.progress` file. Only a process that trains copied them back, or asked
for the outcomes of open steps.

**Fix.** The process that keeps a job mends its history, and asks the log for the outcomes of open steps. A hospital
that has withdrawn asks nothing. `verify` reads a stopped hospital's history together with the `.progress` file.

**Test.** `tests/installation/test_upkeep.py`, `test_a_history_gets_its_last_lines_and_outcomes_after_a_loss_of_power`.
