# Lost records were blamed on the studies

**Found by** an independent test of the known issues.

**How it showed.** A hospital lost its starting weights and both records of studies, which its mirror had. `run` and
`evaluate` said that 56 untouched studies had been removed.

**Cause.** A lost record was noticed only if the starting weights were there. So the studies were divided anew, and the
mirror was never asked.

**Fix.** `run` and the node take the records back before they read a study. Without a mirror, the error names the record.
Two relatives that the journal had noted are closed too. `evaluate` refuses if it cannot read the checkpoint, and no longer
believes a fingerprint alone. `held-out` asks the servers before it takes a kit without any record for a new one.

**Test.** `test_lost_records_are_not_blamed_on_the_studies` and `test_a_kit_without_any_record_asks_whether_it_is_new` in
`tests/scans/test_lost_sides.py`, and `test_a_checkpoint_that_cannot_be_read_confirms_no_fingerprint` in
`tests/scans/test_doubtful_tables.py`.

**Cost.** If no server answers, a kit that has lost every trace of its first job still passes for a new one.
