# `replay` called a sound trunk of over 2 GiB diverged

**Who found it.** An independent test of large sizes, on release 0.3.0.

**What happened.** A trunk of 138 million weights trained and verified, and `replay` said that its snapshot differs.

**The cause.** The workers handed each value on with one `os.write` and one `os.pread`. Linux moves just under 2 GiB in a call.

**The fix.** They use a buffered file and a memory map, which move all of it.

**The test.** `test_a_value_longer_than_one_system_call_moves_is_handed_on_whole`.
