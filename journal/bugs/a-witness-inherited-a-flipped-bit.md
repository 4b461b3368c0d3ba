# A witness inherited the flipped bit that it was to find

**Found by.** An independent test of sums, rounds and snapshots, and a review of the code for the groups.

**How it showed.** With `check_every_pass`, one bit flipped in activations that a server had received, while the rest arrived. The witness confirmed the step, and the hospital's
`replay` later failed at it.

**Cause.** The witness was sent a copy that was made after the upload. The same held for the feature gradient. The activations' gradient was hashed before its download had
ended, and a group's gradients were added up without a look at their digests.

**Fix.** For a checked step, the server gives the hospital a *receipt*: one digest of the four payloads as the witness repeats them. The hospital votes only if those are the bytes
that it has sent and received. Otherwise the step is refused, and that server has its next 16 passes checked. A group's gradients are compared with their digests after they
have been added up, while the sum is stored.

**Test.** `test_no_step_is_saved_whose_payload_has_changed_in_its_server` and the two tests after it, in `tests/simulation/test_one_wrong_server.py`.

**Cost.** A checked step costs one more digest of its activations at the server, and one of their gradient at the hospital: see [the design](../one-wrong-server.md).
A server is not outvoted for a false receipt, since a hospital could claim one falsely. Both logs name it.
