# A clock that was set during `run` spoilt the report's times

**Who found it.** An independent test of the core, on release 0.3.0.

**What happened.** The time of day jumped an hour ahead. A run of 68 s reported 3,640 s, and a gap of an hour. By the code, a clock that was
put back also kept the console from missing a hospital for as long.

**The cause.** The report subtracts the times of day in the histories and in the launcher's logbook.

**The fix.** The launcher reads the time of day once, and counts on from the machine's boot time. A resumed run begins no earlier than it
was left. A line of a history keeps the time of day, and also says how far that has been set since, if it has. We first wrote the launcher's
time there instead, but a fault test rightly expected the hospital's own. The console takes no time of its own records to lie in the future.

**The test.** `tests/console/test_clock_jumps.py`.
