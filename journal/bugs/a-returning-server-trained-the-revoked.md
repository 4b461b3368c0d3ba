# A server that had missed a revocation saved the revoked hospital's steps

**How it showed.** The tester of the promises found it, and it broke X3. A server was down during `revoke`, which exited
with 0. It returned while another server hung, and saved that hospital's steps for some seconds.

**Cause.** A server asks for the others' lists before it takes an order, but not before it takes a step.

**Fix.** A server that asks another to store a step's gradient names the hospital's certificate, and the other declines
if that is revoked. A step needs a second machine, and `revoke` succeeds only if at most one machine lacks the list.

**Test.** `test_no_gradient_of_a_revoked_caller_is_stored_for_a_server_that_missed_that` in
`tests/alliance/test_revoking.py`, and `test_a_new_gradient_names_the_certificate_of_its_hospital` in
`tests/simulation/test_callers.py`.

**Cost.** `Store` has 20 bytes more, so the protocol changes.

**Tried and failed.** The tester's fix had a server fetch the lists before its first step. That would have delayed every
start, and missed a server that was only paused or cut off.
