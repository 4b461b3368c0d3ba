# The job was called whole on the word of files that had been deleted

**How it showed.** A tester of the core found it. The files in one server's `blobs/` were deleted while it ran, and
`status` went on saying that the job was whole. The other machine's disk was replaced on that word, and 19 sums and 6
gradients of saved steps were lost.

**Cause.** A server answered a count from its memory, which only the hourly scrub corrected.

**Fix.** Before it answers a count, a server lists its folder, and doubts each replica that is not there. Repair then
makes those again. A count still reads no file, so bits that rot are found by the scrub.

**Test.** `tests/simulation/test_whole.py`:
`test_files_that_were_deleted_under_a_server_do_not_count_and_are_made_again`, and
`tests/contracts/test_deleted_blobs.py`.

**Cost.** Each count lists one folder at each server, on a thread.
