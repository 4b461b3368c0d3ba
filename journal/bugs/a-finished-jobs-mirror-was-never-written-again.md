# A finished job's mirror was never written again

**How it showed.** Under `serve`, a job that prunes finished, and its mirror was emptied. Nothing warned. When the state
disk was lost later, so was the model.

**Cause.** Only a job's own process writes its mirror, and `serve` started that process only if the state folder had
changed. The last copy also gave up after 8 s without a word.

**Fix.** `serve` reads the mirror of each finished job when the job ends, when `serve` starts, and once a day. It starts
the job's process if the last checkpoint or a part is missing or damaged. The last copy goes on for as long as the share
answers, and warns if it fails.

**Test.** `tests/installation/test_duties.py`: `test_a_finished_job_is_started_again_while_its_mirror_lacks_anything`.
`tests/hospital/test_mirror_guards.py`: `test_the_last_copy_to_a_slow_share_is_completed` and
`test_a_hospital_says_so_if_it_ends_without_its_last_copy`.

**Cost.** A share that hangs delays a hospital's end by 32 to 64 s, where it was 8 s. The whole mirror is read once a
day.

`serve` at first accepted a mirror whose last checkpoint was made before the hospital's final part was filed. A hospital
whose studies have changed cannot finish from such a checkpoint, so that mirror is now written again
(`tests/hospital/test_mirror_guards.py`, `test_a_mirror_has_a_finished_job_only_once_it_knows_its_parts_are_filed`).
