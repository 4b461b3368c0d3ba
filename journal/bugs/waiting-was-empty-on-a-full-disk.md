# With a full disk, the file `waiting` was empty

**How it showed.** The tester of the promises found it, and it broke L5. The log had the right words.

**Cause.** The words needed a new block of the disk, and were not written again after the error.

**Fix.** The file is overwritten in place. While the node waits for nothing, it is renamed to `waiting.spare`. A
hospital or trunk server also tries again until the words are written.

**Test.** `tests/contracts/test_waiting_file.py`.

**Cost.** Each state folder has one more file. A node whose disk is full at its very first start has the words only in
its log.

**Tried and failed.** We first kept the room in a file without a name. A tester of that fix showed that it did not
outlast a restart.
