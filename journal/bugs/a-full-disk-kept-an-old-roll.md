# A server with a full disk kept an absent hospital on its roll

**Found by.** An independent test of the queue, by reading.

**How it showed.** A server's disk filled while a hospital ran. Its roll then had the hospital as present for good, which keeps
`retire_after_s` from counting.

**Cause.** The roll was replaced by a new file, which needs room.

**Fix.** The roll is written in place, into a file with room to spare. If even that fails, the old roll is deleted.

**Test.** `test_a_full_disk_keeps_no_hospital_on_the_roll` in `tests/installation/test_roll.py`, with a mocked disk.
