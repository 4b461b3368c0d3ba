# `stop` succeeded on the first job, while a later job ran on

**How it showed.** A tester of the operator's tools suspected it. Given the alliance's folder, `stop`, `resume` and
`snapshot` exited with 0, and did nothing to the job that was running.

**Cause.** That folder is the first job's. An order that the log seems to have fulfilled is never sent, so no server
said that the job was closed.

**Fix.** Every order first looks whether its job is closed, and then says where a later job's folder is.

**Test.** `tests/installation/test_operators_slips.py`: `test_an_order_for_a_closed_job_is_not_called_done`.

**Cost.** Under `serve`, an order that is repeated after its job has closed exits with 1.
