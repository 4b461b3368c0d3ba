# `verify` of gathered kits passed over the copies at later servers

**How it showed.** A server was enrolled after a job had finished, and copied that job. A bit was flipped in its copy of
the trunk's part. `verify` of the gathered kits said that every promise holds.

**Cause.** While all of a job's own servers remained, only their disks were read.

**Fix.** `verify` also reads the records, blobs and parts of each later server whose disk is in the folder. Such a
server may lack any of them, but what it has must be right.

At first only `verify` was mended. The scenario `newcomers` then showed that `replay` still left such a server's part
out. It now compares that part too. Both also passed over a server that had lost its records and kept its other files.

**Test.** `test_a_damaged_copy_at_a_later_server_is_found_and_a_missing_one_is_allowed` in
`tests/installation/test_gathered_kits.py`.

**Cost.** None.
