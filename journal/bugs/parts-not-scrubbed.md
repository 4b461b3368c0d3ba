# The hourly reading of a server's files left out its parts of snapshots

**How it showed.** A flipped bit in a replica was repaired at the next reading, but one in `snapshots/0.safetensors` stayed.

**Cause.** The scrub read only the records and the blobs. A server looked at each part once, after its start.

**Fix.** The scrub reads the parts too. A damaged part no longer counts towards a whole job, and is fetched again.

**Test.** `tests/simulation/test_whole.py::test_a_scrub_finds_a_damaged_part_of_a_snapshot`

**Cost.** Each server reads its parts once an hour.
