# A running hospital passed for stopped, and could be retired

**Who found it.** A reading of the code behind `retire_after_s`. We reproduced the failing link in a real alliance, where two of three hospitals
were retired while they ran. We reproduced the cases with certificates only at one server's port.

**How it showed.** A port reported a running hospital as stopped in two cases. Time counts against a stopped hospital even if most
hospitals are absent. And a hospital that called with an expired or revoked certificate was on no roll, so it counted as absent.

**Cause.** The port took every hang-up for the end of a program.

- The kernel reports the server's own `shutdown` like the peer's. A server shuts a connection down if its certificate no longer holds.
- A running hospital hangs up on a connection that is idle or silent. If a failed uplink returns for a moment, that hang-up
  arrives, and the next connection may not.

**Fix.** A hang-up shows an end only if the hospital made it, and had been heard steadily until then. Any other counts as a silence that began
when the hospital was last heard. A caller with a revoked certificate is on the roll. OpenSSL ends a handshake with an expired
certificate before it gives the name. So after such a call, every hospital that has shown that port no valid certificate is on the roll.

An independent test of that fix then moved two hospitals' clocks past the end of the servers' certificates. They hung up while they were heard
steadily, ended every later handshake themselves, and were retired. We first recognised such a hospital by the address from which it had last called. The same test then retired
a hospital whose clock was behind, once the servers had restarted and forgotten the addresses. So after a handshake that shows a wrong clock, every hospital is now on the roll.

Another independent test cut two of three hospitals off, and let the link return for under a second now and then. One of them was still retired in one of two runs.
A hospital that connects in such a moment stays on the roll for 30 s, and counted as a witness that the link works, which makes the other a minority.
Only a hospital that is asking for news, or that has stored its final part, is now a witness. `tests/simulation/test_retiring.py` shows that.

We also thought of a farewell message. A killed program sends none, so a killed majority would no longer be retired.

**Cost.** A majority that is killed while its `serve` only calls now and then, as when the ledger is down, counts as silent. A forgotten node with an
expired certificate keeps the job waiting for an absent hospital that some server has not seen since it started. So does the holder of that
hospital's revoked key. Any caller with a wrong clock, or one that pretends so, keeps the job waiting for every absent hospital. `retire` ends each of these waits.

**What is left.** A proxy that closes healthy connections and then stays down looks like a program that ends.

**Test.** In `tests/installation/test_roll.py`, the tests of steady keepalives, of a server that hangs up, of a void certificate and of a wrong clock.

A last test renewed a certificate for a shorter time than the earlier one had left. The earlier one then spoke for the hospital, which was retired as the new one expired.
Only the certificate that it showed last counts now: see `test_only_the_certificate_that_a_hospital_showed_last_speaks_for_it`.
