# A server never took its log back from damaged records

**How it showed.** One bit was flipped in a feed, which is only an index, while the other server's disk was lost. The
whole log lay in `damaged-TIME`, and the run could not go on. A hospital did take records back, but only from the folder
with the latest time, which is the wrong one after a clock jump.

**Cause.** Any damage discarded all of a server's records, on the assumption that another server has the log.

**Fix.** A node without a checkpoint reads all such folders, from images in memory. It replaces the first page, which
has only the header and the schema, and reads each table from both ends. A server takes the entries that continue its
hash chain (`trunk/log/salvage.py`). It leaves out a folder whose log `recover` went without. After a recovery, it must
also leave out a folder whose checkpoint is damaged, as only that names the generation. A hospital takes the checkpoint
that has heard the most.

**Test.** `tests/ledger/test_recover.py::test_a_server_takes_its_log_back_from_records_whose_index_is_damaged`. In
`tests/contracts/test_salvage.py`: `test_a_server_takes_back_what_continues_its_log` and
`test_a_hospital_takes_back_its_latest_state_though_the_clock_has_jumped`.

**Cost.** After damage, a server reads its whole log before it answers anybody, and holds that log in memory until its
first write. With 100,000 steps, that took 328 MiB for 70 MiB of records. After a long run, the kernel would have killed
the server at every start. So a server leaves out a folder that is larger than an eighth of the machine's available
memory, and says so (`test_damaged_records_never_take_more_memory_than_there_is`). It does not see a container's limit.

That made a shortage of memory final. The server did not look again when the shortage had passed, and not even at a
restart once it had copied the first entries from a server with an old disk. It now marks a folder that it has left out,
and reads the marked folder at every start. If its log stands still for 10 s and the memory is there, it starts again by
itself. The tests are
`tests/contracts/test_salvage.py::test_a_folder_that_was_left_out_is_read_though_the_log_has_been_begun`, and
`tests/ledger/test_recover.py::test_a_server_takes_its_log_back_once_a_shortage_of_memory_has_passed`.
