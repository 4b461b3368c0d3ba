# A state folder that was moved left the later jobs behind

**How it showed.** A tester of the operator's tools suspected it. A site moved `nodes/NAME` to a larger disk, and
changed `state`. Each later job then had an empty state folder there, as after a lost disk, while its model still lay in
`jobs/`. Moving back did the same.

**Cause.** A later job's places followed from the present node file alone.

**Fix.** If a job has nothing at its new place, but has at the other one, it keeps that. The same goes for `history` and
`egress`.

**Test.** `tests/installation/test_operators_slips.py`:
`test_a_later_job_is_found_when_the_state_folder_moves_and_moves_back`.

**Cost.** Such a job stays on the old disk until it is moved by hand.
