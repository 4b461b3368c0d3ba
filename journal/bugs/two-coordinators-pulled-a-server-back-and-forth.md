# Two coordinators pulled a server back and forth

**Who found it.** An independent test of overload.

**How it showed.** While the ledger stalled, a server that had not read the last election went back to the deposed coordinator 11 times in 10 s.

**Cause.** The server fenced an earlier election only while its present coordinator was fit, and a stalled ledger makes every coordinator unfit.

**Fix.** It fences an earlier election for as long as the later coordinator's heartbeats come. The finder's script then counted no return.

**Test.** `test_a_deposed_coordinator_takes_no_server_from_an_unfit_successor`.
