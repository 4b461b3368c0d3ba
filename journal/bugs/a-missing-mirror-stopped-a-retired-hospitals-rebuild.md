# While its mirror was not mounted, a retired hospital never asked the servers for its part

**How it showed.** A tester of the fixes found it. The hospital said that it could not recreate its start, though the
servers had all that it needed.

**Cause.** The failure to copy the earlier job from the mirror counted as a failure to rebuild that job.

**Fix.** That failure is forgotten when the hospital turns to the servers.

**Test.** `test_it_asks_the_servers_also_if_the_copying_has_failed` in `tests/installation/test_retired_heirs.py`.

**Cost.** None.
