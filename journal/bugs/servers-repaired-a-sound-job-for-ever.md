# Trunk servers repaired a sound job for ever

**How it showed.** The check of the promises found it, with seed 901: it broke Q8 in `old-queues`. It needs no fault.
Once anybody had opened a closed job, the servers kept checking it and waking each other, and `jobs` listed a repair
most of the time.

**Cause.** A server forgot the wish to open the job before it had noted the job as whole. That ended its task, so it
never remembered the note, and then took the note for an old disk's.

**Fix.** It forgets the wish after the note.

**Test.** `test_a_wish_lasts_until_the_job_is_noted_as_whole` in `tests/installation/test_duties.py`.

**Cost.** None.
