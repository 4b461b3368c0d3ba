# Servers that were not in the first job made it fail

**How it showed.** A tester of the core found it. The first job was paused, on three healthy servers. Two more were enrolled on
machines that lacked a library, and were never added to the job. It failed, as "most of its trunk servers keep stopping".

**Cause.** Every server runs the first job's process, in case it is added. All their errors were counted against the number of
the job's own servers.

**Fix.** Only the errors of the job's own servers count, unless so many of those have left that it must take in the others.

**Test.** `tests/installation/test_steward.py`, `test_only_the_errors_of_its_own_servers_make_a_job_fail`.

**Cost.** None.
