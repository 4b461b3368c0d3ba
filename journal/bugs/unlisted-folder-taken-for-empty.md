# A state folder that could not be listed was taken for an empty one

**How it showed.** It was found by reading. With Python 3.12 or 3.13 and no free descriptor, a node would adopt another
run's records.

**Cause.** Those versions of `Path.glob` hide errors, and `own_records` never compared the owner that the records name.

**Fix.** `storage/` and the members list folders with `files_in`, which raises. `own_records` starts again if the
records name another owner. The same mistake made a node miss notices until the next one came, set a job's sound code
aside, give code the digest of a part of it, and skip the hospitals' policies. Those now use `files_in` or
`files_under`.

**Test.** In `tests/contracts/test_ownership.py`: `test_a_folder_that_cannot_be_listed_is_not_taken_for_empty` and
`test_records_are_never_adopted_on_the_word_of_the_first_look`. The others are in
`tests/installation/test_unlisted_folders.py`.

**Cost.** None.
