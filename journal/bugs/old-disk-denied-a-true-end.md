# After a routine revocation, a server with an old disk denied that a job had finished

**How it showed.** A job's end was on two machines. The key that had signed the end was revoked, one machine was away, and
the other came back with an old disk. That server said `Denied`, so the finished job was listed as running again. If the old
log had the final snapshot but not the scores, the server instead signed an end at its own, earlier position.

**Cause.** A server contradicted a doubted end while one machine was away, as if no disk could be old. It confirmed an end
at once, before it had asked any other server for more log.

**Fix.** A server confirms the end at once only if its log is as long as was claimed. To deny or shorten an end, it must
have asked every server that has not left. Its log says for which servers it waits.

**Test.** `tests/installation/test_after_a_revocation.py`:
`test_a_server_with_an_old_disk_says_nothing_of_an_end_while_another_is_away`. The job's process is a stub there.

**Cost.** A job that a thief has falsely ended goes on only when every trunk server answers or is retired.
