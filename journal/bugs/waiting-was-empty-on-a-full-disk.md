# With a full disk, the file `waiting` was empty

**How it showed.** The tester of the promises found it, and it broke L5. The log had the right words.

**Cause.** The words needed a new block of the disk, and were not written again after the error.

**Fix.** A node keeps 4 KiB in a file without a name, and gives that room up for the words. A hospital or trunk server
also tries again until they are written.

**Test.** `tests/contracts/test_waiting_file.py`.

**Cost.** Each node takes one more descriptor. Another program can still take the room first.

**Tried and failed.** With 16 KiB, a node could not take its room back after a first wait, so the tester's script still
showed the bug.
