# `verify` and `replay` passed a finished run whose final snapshot was gone

**How it showed.** A hospital's state folder and history were deleted after the run, and both commands exited with 0 on
its kit. So did both on a folder of gathered kits from which every file of the final snapshot had been removed.

**Cause.** The thing that was checked decided whether it was checked. A kit counted as finished if its own checkpoint
said so, and a folder only if it had `report.json`.

**Fix.** The log says whether the run has finished. What a hospital lacks then is a problem, or is reported as not
checked while its node runs and may be rebuilding it. A folder's servers must lack nothing once none of them holds its
lock. A server that does not answer, a feed that only one server tells and `--history-lost` now give the third result,
with exit status 3.

In an unfinished run, a hospital's missing part, checkpoint or history is reported as not checked.

**Test.** `tests/audit/test_verify.py`, `test_the_log_says_whether_a_run_has_finished_and_no_other_file_does`, and
`tests/audit/test_unchecked.py`, `test_an_empty_disk_or_a_silent_server_is_not_taken_for_a_sound_one`.

**Cost.** Scripts must expect exit status 3. Kits that are gathered before the servers have settled now fail `verify`.
