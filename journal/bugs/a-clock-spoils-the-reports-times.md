# Open: a clock that is set during `run` spoils the report's times

**Who found it.** An independent test of the core, on release 0.3.0.

**What happened.** The time of day jumped an hour ahead. A run of 68 s reported 3,640 s, and a gap of an hour.

**The cause.** The report subtracts the times of day in the histories and in the launcher's logbook.

**The fix.** None has been tried yet. The launcher could note each jump against its monotonic clock.

**The test.** `tests/console/test_clock_jumps.py` is expected to fail.
