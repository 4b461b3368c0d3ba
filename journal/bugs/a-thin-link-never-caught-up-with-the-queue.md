# A hospital on a thin link never caught up with the queue, or fetched a job's files

**Who found it.** An independent test of limits found the first, and a later test of the hospital's commands the second.

**How it showed.** A hospital with `mbit_s = 1` lacked 1.2 MB of the queue. It received 14.9 MB in 150 s, kept none of it, and never trained again. While such a hospital
trained, `approve` also failed for an offer with 6 MiB of files.

**Cause.** The hospital asked all servers at once, and each sent all that was lacking. Both transfers had a deadline for the whole, and threw away what had come.

**Fix.** A question that goes to all servers gets records only if they are few. A node fetches the others in pages of 256 KiB, one page at a time, and keeps each page. A job's files have a deadline
only for each piece, which allows 1 kB a second.

**What is left.** A node whose queue differs from the servers', as after a restore, still fetches each server's whole queue at once, within 60 s.

**Tests.** `test_a_node_that_is_far_behind_fetches_each_record_once_and_keeps_it` and `tests/installation/test_slow_fetches.py`.

**Cost.** A server that stalls on purpose can hold up a fetch of files for about 18 minutes for each MiB, where it could for 10 s.
