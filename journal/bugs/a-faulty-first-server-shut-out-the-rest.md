# A faulty first server shut all sound nodes out of a job

**Found by.** An independent test of sums, rounds and snapshots.

**How it showed.** A server that always erred was the first to build the network, so its fingerprint became the job's. The sound servers exited, and were told to install another
PyTorch. Once the faulty machine was mended, it was refused too.

**Cause.** Each server proposed `Begin` on its own word, and the first entry is final.

**Fix.** A server proposes `Begin` only once another has told it the same terms (`trunk/log/beginning.py`). If all have answered and no two agree, a server stops with the
difference, and the log stays open for a later start. A server that the job has left alone begins by itself.

**Test.** `test_a_faulty_server_that_starts_first_shuts_out_only_itself` and the two tests after it, in `tests/simulation/test_one_wrong_server.py`.

**Cost.** A job begins when its second server has built the network, and not its first. No step could be saved before that anyway.
