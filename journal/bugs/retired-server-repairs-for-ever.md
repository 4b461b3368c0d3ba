# A retired server "repaired" an unfinished job for ever

**How it showed.** A server was retired while it was off, and the job was then cancelled. When the server came back,
`jobs` listed it for ever.

**Cause.** The other servers refuse a retired server their logs, and it took that refusal for silence.

**Fix.** It takes the refusal to mean that it is retired, as it already did in a running job.

**Test.** `tests/trunk/test_log_guards.py`, `test_a_server_that_is_refused_a_closed_log_knows_that_it_is_retired`.

**Cost.** None.
