# A hospital that had lost all trace of its last snapshot believed a lone stale server

**How it showed.** A tester of [the fix](evaluate-went-by-a-server-that-missed-a-retry.md) found it. One server had
missed a `retry`, and all others were down. The hospital had lost the file of its last part, and could not read its
checkpoint. `evaluate` scored the snapshot before, under that snapshot's true number, and exited with 0.

Five more faults were of the same kind, or came from the earlier fix:

- `status` showed such a server as ready, and did not say that its figures might be old.
- `recover` said that the job had ended if any one server kept it closed. `pause`, `stop` and the other orders said so
  if only that server answered.
- `submit` took the best epoch for `[start]` from the first server that had the final snapshot, which might lack the last
  scores.
- A stray file among a hospital's parts made `evaluate` ask for "a trunk server that is ready", although all were.
- With no usable server, `export --trunk` failed on a read-only state folder, as SQLite could not make its index there.

**Cause.** Nothing on the hospital's disk shows that there is a later snapshot, and the server's answer did not say
that it keeps the job closed. Two attempts had gone by the hospital's own disk alone.

**Fix.** The answer says whether the server follows the ledger or has the job's settled result, and otherwise names the
job's keepers. One rule, in `protocol/retries.py`, serves the hospital, the operator's checks, the orders and `status`:
a closed job is believed if all its keepers but one say that it is closed. A named snapshot that is complete is the same
at every server, so it needs only one. `recover` needs every server's word. A stray part is passed over once the final
snapshot is known, and is otherwise named. Records in a read-only folder are read as an image.

**Test.** `tests/alliance/test_stale_servers.py`, in which one test runs real servers, and
`test_a_job_is_not_said_to_have_ended_because_one_server_has_missed_its_retry`.

**Cost.** While two servers are silent, a hospital needs `--snapshot` for a job that has failed. That is also so if the
two servers with the highest numbers have left, because a stale server would not name those either.
