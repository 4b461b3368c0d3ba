# A closed job was called whole on one machine

**How it showed.** A job ran on three machines. `drain` was interrupted, so one server left the job but stayed in the
installation. After the job had ended, `drain` of a second server said that its machine could be turned off, and
`status` said that the job was whole. One machine had the job.

**Cause.** `drain` counted the installation's machines, and found two. The job's last server counted the machines that
could keep this job, found one, and took that for a trial on one machine, where one is enough.

**Fix.** A closed job needs two machines whenever the installation has two, whether or not they keep that job.

**Test.** `tests/trunk/test_replica_guards.py`,
`test_a_closed_job_is_not_settled_on_the_one_machine_that_its_log_leaves_it`, and `tests/trunk/test_keeper.py`,
`test_a_closed_job_that_one_machine_of_several_keeps_is_not_whole`.

**Cost.** Such a job stays listed in `jobs`, and `drain` waits, until another server is enrolled or the job is removed.
