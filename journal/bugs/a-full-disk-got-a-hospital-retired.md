# A hospital that waited for room on its disk was retired as absent

**How it showed.** A tester of the core found it. Its state disk was full when a snapshot was taken. After
`retire_after_s` it was retired for good, though it ran and said what it waited for.

**Cause.** The task that asks for news also writes snapshots and checkpoints, and the servers take a hospital that asks
for none to be absent.

**Fix.** It goes on asking while it writes those.

**Test.** `test_a_hospital_that_waits_for_room_for_a_snapshot_is_not_absent` in `tests/simulation/test_retiring.py`.

**Cost.** Such a hospital holds up the job's end until it has room or is retired by hand. If the disk of its egress
record is full, it may send nothing, and still counts as absent.
