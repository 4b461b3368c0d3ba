# One flipped bit at one member dropped committed entries

**How it showed.** One bit of a member's log was flipped during a blackout. The bootstrap chose that copy over three
sound ones, and saved steps were lost. If the damage was older, all members waited for `recover`.

**Cause.** etcd's checksum covers a record's data, but not its kind or length. One bit made an entry of Raft's state,
whose term was then a 64-bit member ID, so the copy ranked first. A damaged length could also make one record of two.

**Fix.** `formats.py` tells from the data, which the checksum covers, whether a record is an entry. The reading ends at
a record whose kind disagrees, or that has two pieces of data.

**Test.** `tests/ledger/test_disk.py::test_a_flipped_bit_in_any_header_leaves_a_log_that_etcd_once_had` flips every bit
of every header in a real log. `tests/ledger/test_copies.py::test_a_damaged_length_does_not_make_one_record_of_two`.

**Cost.** None.
