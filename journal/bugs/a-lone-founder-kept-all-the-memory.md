# A hospital that began a job alone could keep all of a server's memory

**How it showed.** A tester of another fix suspected it from the code, and a test then showed it. After a second
hospital was admitted, the first was still not held to half of a server's memory.

**Cause.** The share was set at the server's start, from the hospitals in the job file.

**Fix.** It follows the hospitals in the log.

**Test.** `tests/simulation/test_slow_sites.py`:
`test_a_lone_site_keeps_to_half_of_the_memory_once_another_is_admitted`.

**Cost.** None.
