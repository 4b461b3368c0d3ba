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

**Test.** `tests/installation/test_duties.py`, `test_a_drain_waits_for_a_running_job_that_the_server_is_not_in`.

**Cost.** A second `drain` of a server that has already left can now wait, or fail while another server is down.
