# `egress` left out every later job

**How it showed.** An independent test of the defaults found it. It listed 10 of 110 gradients, and passed after a
record was deleted. The docs admitted that an old copy passed too.

**Cause.** It read only the kit's own node file, and not the history.

**Fix.** It reads every job's records, puts their seals into its own, and looks for each saved step of the history.

**Test.** `tests/boundary/test_whole_record.py`.

**Cost.** The seal grows with the jobs.
