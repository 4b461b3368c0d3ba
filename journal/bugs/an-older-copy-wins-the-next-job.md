# Open: an older copy of a hospital that was only cut off stops the newer copy in the next job

**How it showed.** A tester of the fix for [replaced hospitals](a-replaced-hospital-came-back.md) found it. A hospital's
machine was cut off, and a copy of its kit took over. The job ended, and the newer copy trained in the next one. When the
old machine's link came back, the newer copy stopped, and the older one went on. No saved step was seen to be lost.

**Cause.** Only a process that has joined can find that it is replaced. The old `serve` hears from the queue that the job
is over, and ends that process before it has read the other copy's `Joined`. Its next process joins the next job last.

**Fix.** There is none yet. A `serve` that ends a process which had joined could first read that job's feed to its end,
and stop if another process has joined since. Until then, stop the old machine's `serve` before its link comes back. If
the wrong copy has stopped, stop the other, delete `jobs/.queue/replaced` in the right one's kit, and start that again.

**Test.** `tests/installation/test_duties.py`: `test_an_older_copy_that_was_cut_off_joins_no_later_job`, which is expected
to fail.

**Cost.** The hospital is away from when the old machine is switched off until a person deletes the note.

**Tried and failed.** No fix has been tried. We thought of stopping a `serve` that hears its own site's `done` while its
process still trains. That would also stop a lone hospital for good if it had been restored from an image of its disk.
