# A job was deleted although it had begun again beyond a partition

**How it showed.** One side of a partition stored a `remove`, and deleted the job at once. The other side began a `retry` of
that job, or a job that starts from it. When the sides met, the removal was taken back, and the job was listed without its
files.

**Cause.** A node deleted on its own copy of the queue, although a later notice can take a removal back.

**Fix.** A server that has the removal begins neither kind of job. When every other trunk server has shown a server the
removal, along with all that they had said before, that server says the removal again as *final*. Nodes delete only once
[two servers have said so](stolen-key-finished-a-late-removal.md), and nothing takes that back, not even a `Began` from a lost disk. A server signs no `Began` while it is
storing the removal. `remove` says so if it finds that it came too late.

**Test.** `tests/installation/test_stolen_keys.py`: `test_a_job_is_deleted_only_once_no_server_can_begin_it_again` and
`test_a_server_begins_no_job_while_it_stores_the_removal`.

**Cost.** No space is freed while a trunk server is down, until it returns or is retired. `Removed` has a new field.
