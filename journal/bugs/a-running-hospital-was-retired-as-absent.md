# With `retire_after_s`, a hospital that was running was retired as absent

**Found by.** A review of the known issues of release 0.3.0.

**How it showed.** Once another hospital had finished, a hospital was retired for good while it read its scans, waited for
servers or had no room for its egress record. So were all hospitals beyond a cut uplink.

**Cause.** Only a request of the job's own process counted as being there. And [one finished hospital was witness
enough](an-absent-majority-is-not-retired.md) that the servers could be reached.

**Fix.** A server's `serve` keeps a roll of the hospitals that have a connection to its port, and of those whose machines
have just ended one. A hospital's `serve` or `start` always has such a connection, even when it may send no message. `run`
keeps the roll from its processes. No time counts against a hospital that is on any roll.

If fewer than half of the hospitals are accounted for, time counts only against those that were seen to end. A cut link ends
no connection, so a killed majority is still retired, and a silent one is not. Release 0.2.0 had three separate ways in which
a busy hospital showed itself. The roll needs nothing of the hospital.

**Test.** `tests/installation/test_roll.py`, and in `tests/simulation/test_retiring.py` the tests of a program that runs, of
a hospital beside the servers and of a finished hospital that has fallen silent.

**Cost.** A silent majority was then retired only by the operator, which [a later fix](a-silent-majority-was-not-retired.md)
has mended in most cases. A silent hospital is retired up to 45 s later. A minority whose own links are down looks exactly like
one that is switched off, and is retired.
