# A repeated `submit` asked for more servers

**How it showed.** A reader of the code suspected it, and a test then showed it. After one of a job's two servers had
left, the same command advised raising `trunk_servers`.

**Cause.** The check of the machines did not know that the job had been offered, and so could not be changed.

**Fix.** It still refuses, but says that the job is there already, and that a new job needs a new name.

**Test.** `test_a_job_whose_servers_have_left_is_not_told_to_take_more` in `tests/installation/test_older_kits.py`.

**Cost.** None.
