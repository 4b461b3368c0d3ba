# A lost record of trained studies was made again from other studies

**How it showed.** A hospital restored credentials from before a finished job, and had since divided its studies anew.
The next job started from that job's weights, and was scored on patients that had trained them.

**Cause.** The fingerprint was lost with the record, so nothing objected to the new studies, and the hospital noted them
as the ones that it had trained on. Had it refused them, `serve` would have waited for the record for ever.

**Fix.** Without a fingerprint, a finished job's studies are held to the digest in its checkpoint. If the record is
still missing once the earlier job has been refilled, the next job fails at that hospital and says what to restore.

**Test.** `tests/scans/test_lost_sides.py`: `test_a_lost_record_is_not_made_again_from_other_studies`.

**Cost.** That hospital can continue from those weights only with the earlier studies, or with a newer backup. Its model
is kept either way.
