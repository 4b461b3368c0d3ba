# `predict` skipped a linked folder without a word

**How it showed.** A tester of the hospital's side found it. A folder had 5 scans and a symbolic link to a folder of 7.
`predict` said that it had scored 5 of 5 scans.

**Cause.** A link was taken for neither a folder nor a file.

**Fix.** Links are followed, unless they lead back to a folder above. A broken link is named as a scan that cannot be
read.

**Test.** `tests/scans/test_odd_files.py`: `test_a_linked_folder_is_searched_once_and_a_broken_link_is_named`.

**Cost.** None.
