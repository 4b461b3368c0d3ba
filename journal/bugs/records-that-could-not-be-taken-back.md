# Three faults kept a node from taking its damaged records back

**How it showed.** The journal knew all three as limits.

| Fault | Effect |
|---|---|
| The table's root page is lost, or the first page of records over 2 GB | No row was taken back, although nearly all were whole. |
| A sector of the records never reads | The node started again for ever, until a person emptied its folder. |
| The node runs under a container's or a unit's memory limit | The guard saw the whole machine's memory, so the node could be killed at every start. |

**Cause.** Rows were read through SQLite, which needs every page above a row. Every failed read counted as a passing error. The guard asked only the kernel's global count.

**Fix.** `storage/sqlite_pages.py` reads rows straight from the pages, and each row's own checksum decides. If the same pages fail for a minute while the others read well,
the records are set aside, and taken back without those pages. `storage/memory.py` reads the limits of all control groups above the process.

**Test.** In `tests/contracts/test_salvage.py`: `test_rows_of_every_size_outlive_the_pages_above_them`,
`test_only_a_page_that_never_reads_has_the_records_set_aside` and `test_a_containers_limit_counts_as_the_memory`. The bad sector and the limit are imitated there.

**Cost.** A node with a bad sector is away for a minute. Commits behind a bad sector of SQLite's journal are lost to that node, as on an old disk.
