# Under `serve`, the older copy of a hospital came back and threw the newer one out

**How it showed.** A tester of the promises found it. A hospital was restored on a new machine while the old machine was
still on. The older copy said that it stopped, but was back within seconds, and the two copies fenced each other in turn.

**Cause.** `serve` took that end of the job's process for an ordinary error, and started the process again.

**Fix.** `serve` itself stops, with the status that no service manager restarts, so the copies do not compete for the next
job either. It leaves the note `jobs/.queue/replaced`, and refuses to start while that is there, as after a reboot.

**Test.** `tests/installation/test_duties.py`,
`test_a_hospital_that_another_copy_has_replaced_stops_until_a_person_says_otherwise`.

**Cost.** The copy that joins last wins. So an old machine that was off when the new one started, and is then switched on,
stops the new one until a person deletes the note. At first
[a lying trunk server could do the same](a-liar-stopped-a-hospital-for-good.md).

**Tried and failed.** Nothing.
