# `drain` let a server go although a job was not whole without it

**How it showed.** In two ways.

- A failed job was kept by one of its own servers and by a later server. Its own server lost its disk, and the job was
  tried again. `drain` of the later server then said that its machine could be turned off, although that machine had the
  only replicas of the job.
- `drain` of a server that had just been retired succeeded at once, before any of its replicas had been made again.

**Cause.** The command waited for the running job only if that job's log named the server, and the servers list only
closed jobs. It took a server that had left for one whose drain was complete.

**Fix.** `drain` also waits until a running job that does not name the server is whole, and drains the server from that
job if the server has enlisted meanwhile. For a server that has left, the command waits until every job is whole.

That fix looked at the running job only before it waited for the closed jobs, which can take hours. The command still
succeeded too early if, during that wait, the server enlisted in the running job, or a job that had been overtaken took
the ledger back, or (for a server that had left) a failed job went on. It now looks at the running job afterwards too,
and begins again if any job has begun or ended meanwhile.

**Test.** In `tests/installation/test_duties.py`: `test_a_drain_waits_for_a_running_job_that_the_server_is_not_in` and
`test_a_drain_looks_at_the_running_job_again_after_the_closed_jobs_are_repaired`.

**Cost.** A second `drain` of a server that has already left can now wait, or fail while another server is down.
