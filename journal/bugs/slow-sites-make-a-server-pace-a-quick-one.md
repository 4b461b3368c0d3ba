# Open: slow hospitals make their server hold a quick hospital to their speed

**Who found it.** An independent test of a step's path. Nothing is lost.

**How it shows.** A server has so far served only thin links, and two of those are downloading. A quick hospital that then comes to it had a gap of 14 to 17 s.

**Cause.** `transport/link.py` blames the server's own link whenever several paths have a queue and together carry less than the fastest path that it has seen. The timetable then books each upload at that speed.

**Why it is open.** The link should be blamed only if the paths in use carry about what the fastest of them can. That changes the pacing of every download, so it must be measured on long links, with the work on speed.

**Test.** `tests/contracts/test_shared_link.py`, which is expected to fail.
