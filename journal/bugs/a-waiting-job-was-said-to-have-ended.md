# `stop` said that a waiting job had ended

**How it showed.** A job had given up its turn. `stop` answered that the job had ended, and seven seconds later it ran again.

**Cause.** A job's process knows only that the job is closed, and the message took every closed job for one that has ended.

**Fix.** Unless the log has a final snapshot, the message names both cases. The order is still refused, as a closed log takes no entry.

**Test.** `test_an_order_for_a_closed_job_is_not_called_done`, in `tests/installation/test_operators_slips.py`.
