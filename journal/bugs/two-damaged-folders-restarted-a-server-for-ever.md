# A server with memory for only one of two damaged folders started again for ever

**How it showed.** A server read the first folder of damaged records, and then had too little memory for the second.
Once that memory was free, it started again for the second folder, and read the first one first. It never read the
second, which had the rest of the log.

**Cause.** The folders were always read in the same order, and nothing said that one had been read.

**Fix.** While a folder is left out, each folder that was read is marked with the log's chain hash. Until the log has
come further, such a folder is read last, and the server does not start again for it.

**Test.** `tests/contracts/test_salvage.py`,
`test_two_folders_that_fit_only_one_at_a_time_are_both_read_and_then_left_alone`.

**Cost.** The file `left-out` may now hold a chain hash.
