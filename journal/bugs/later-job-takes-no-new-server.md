# A later job on two trunk machines could never go on after one was lost

**How it showed.** One of two machines was gone, and its successor had a new address. `add-server` refused the job's
folder, and no step was saved again.

**Cause.** A later job's node files named only the servers of its offer, and `serve` started a job only on those.

**Fix.** `add-server` takes the address from the operator's kit. A server that sees a job's log grow says so in the
queue, and the added server then starts the job.

**Test.** `tests/installation/test_new_servers.py`,
`test_a_later_job_outlives_one_of_its_two_machines_and_no_job_counts_on_that_one_again`.

**Cost.** A new notice, `Grown`.
