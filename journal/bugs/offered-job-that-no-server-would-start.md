# A job that no server would start was provisioned, or offered to the sites

**How it showed.** A job had a trunk of 16 MiB and the default `trunk_memory_mib`. `provision` made its kits, and `submit`
went on to offer it. Every server refuses such a budget, but only when the job begins. By then the sites have reviewed
and approved the job, and an offer cannot be changed.

**Cause.** Only `run`, `preflight` and the servers checked the budget. That seldom mattered until
[rounds were counted in it](memory-beyond-the-budget.md), which made the default too small for most real networks.

**Fix.** `provision` and `submit` check the budget too, if they can build the job's own network.

**Test.** `tests/operating/test_budget.py`,
`test_no_site_is_asked_to_take_part_in_a_job_whose_budget_every_server_would_refuse`.

**Cost.** None.
