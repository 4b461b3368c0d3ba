# A lost secret was replaced, and the new one spoilt the mirror

**How it showed.** A tester of the operator's tools suspected it. In a kit that had lost its credentials, `certificate
request --used-kit` made a new secret without a word. With another secret, a hospital whose job had ended wrote its
whole mirror again, under seals that the true secret rejects. On an empty state folder, it could also overwrite a
snapshot that was taken before its first `Join`.

**Cause.** A request made a secret whenever there was none. The process that only mends the state folder and the mirror
never checked the secret, and the training process could not until it had heard of its `Join`.

**Fix.** The request is refused if the kit has records, a history or a later job, but no secret. Every checkpoint names
the key of its secret, and both processes check that first. A hospital that has not heard of its `Join` leaves a mirror
that is ahead of it alone.

**Test.** `tests/scans/test_restoring.py`: `test_a_request_does_not_replace_a_lost_secret` and
`test_another_secret_spoils_neither_the_state_nor_the_mirror`. `tests/hospital/test_mirror_guards.py`:
`test_a_wrong_secret_leaves_no_mark_before_the_log_shows_it_up`.

**Cost.** A state folder that a wrong secret has begun must be deleted by hand, as the error says.
