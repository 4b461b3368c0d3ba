# A stolen server key could carry out a removal that had come too late

**How it showed.** A removal had crossed a `retry`, or a job that starts from the removed one, and so the job was kept. A
thief with any server's key, revoked or not, signed that removal again as final, and every node took the job for deleted.

**Cause.** The authority's warrant stays valid when a removal is taken back, and one server's word made it final.

**Fix.** Two servers must each call the removal final, unless the installation has only one.

**Test.** `tests/protocol/test_doubted_notices.py`: `test_no_stolen_key_carries_out_a_removal_that_came_too_late`.

**Cost.** The queue keeps a final removal for each server that says it.
[Two stolen keys](two-stolen-keys-deleted-a-kept-job.md) needed a further fix.
