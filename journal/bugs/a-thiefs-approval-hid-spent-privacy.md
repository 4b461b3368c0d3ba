# A thief's approval hid a job from the ε that a hospital had spent

**How it showed.** A thief with a hospital's key signed an approval, which replaced the true one at the servers. The hospital
then lost its disk. It ignored the thief's approval, which lacks its seal, and so left that job out of its total.

**Cause.** A server keeps one approval for each key, and cannot check a seal.

**Fix.** An approval in the hospital's name counts towards its totals once the job has begun, even without the seal. It
still lets no code run.

**Test.** `tests/installation/test_thieves_and_liars.py`:
`test_a_site_with_a_new_disk_counts_a_job_whose_approval_a_thief_has_replaced`.

**Cost.** A forged approval of a job in which the hospital never trained makes the total too high, for good.
