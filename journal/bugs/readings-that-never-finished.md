# One failed reading of its scans could get a hospital retired, and readings that were killed never did

**How it showed.** A reader of the code found both. Under `start`, one passing error silenced the whole of the next reading,
so a healthy hospital was retired if that outlasted `retire_after_s`. A hospital that was killed in every reading, as for
lack of memory, held its job for ever. So did one whose `serve` was killed with it.

**Cause.** The note of a failed reading was written only for an exception, and had no count and no duration.

**Fix.** Before a hospital shows itself during a reading, it notes how long that reading has lasted. The note goes once the
hospital lacks nothing but a server. After three unfinished readings, it shows itself only when a reading has lasted twice as long as the
longest of them. An error that comes before it has shown itself does not count. `start` and `serve` share this rule.

**Test.** That fix is gone, as [absence now retires nobody by default](../one-log.md). See
`test_a_job_ends_without_a_hospital_that_vanishes_when_the_others_are_leaving` in `tests/simulation/test_retiring.py`.

**Cost.** A hospital that keeps failing is retired three readings later. A mended hospital can still be retired after three
unfinished readings in a row, if the time since the last and its silence add up to `retire_after_s`.

**Tried and failed.** At first the note went only when the hospital had joined. A tester of that fix had a healthy
hospital retired, which had been started three times before any server ran
(`test_a_reading_has_finished_even_if_no_server_answers`).
