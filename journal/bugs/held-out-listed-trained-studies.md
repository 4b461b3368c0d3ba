# `held-out` listed trained studies while a job's record was lost

**How it showed.** A tester of the fixes found it. A hospital had been retired from one job, had trained the next, and
had lost `jobs/` while its mirror was away. The command listed 68 studies, of which 42 had been trained on.

**Cause.** It took a folder without a record for that of a hospital that had never trained those weights.

**Fix.** It asks the kit's queue, and refuses if the hospital has trained the job's start.

**Test.** `test_nor_are_its_held_out_studies_listed` in `tests/installation/test_heirs.py`.

**Cost.** Such a hospital cannot see that list before the job begins. The list was not sure to be right then.

**Twins.** A tester of that fix found the same for a job whose own record was lost, which is now refused too
(`test_nor_are_those_of_a_job_whose_own_record_is_lost`), and for a kit whose `jobs/` is a link.
