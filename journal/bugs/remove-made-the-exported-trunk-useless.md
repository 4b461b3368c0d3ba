# After `remove`, the exported trunk gave no hospital its model

**How it showed.** A tester of the operator's tools found it. The operator exported the trunk and then removed the job,
as the guide says. The hospital's `export --trunk` then failed for good, and no other command gave the model.

**Cause.** The hospital always asked a server for the snapshot's digests.

**Fix.** The operator's file names its run and its snapshot, with the trunk's digest. If no server answers, the hospital
goes by that, and holds its own part and statistics to the digests in its checkpoint.

**Test.** The end of `test_a_hospital_that_has_finished_early_gets_its_own_statistics_of_the_final_trunk` in
`tests/learning/test_own_statistics.py`.

**Cost.** The file has a header, so its own digest is no longer the log's. Without a server, the command first waits 10
s for one, and takes the operator's word for the trunk.

**Twin.** A tester of the fix found that the checkpoint may be too old to name the statistics. The file now names them
too (`test_without_a_server_the_file_names_statistics_that_the_checkpoint_lacks`).
