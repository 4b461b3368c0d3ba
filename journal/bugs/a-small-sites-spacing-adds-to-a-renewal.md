# A small site's spacing adds to the pause of a renewal (open)

**How it showed.** In [a renewal on real processes](../renewal-pause.md#the-hospitals-gap), the smallest hospital had a gap of 5.2 s, where
the promise is 5 s. Each reading of a disk had been made 1.3 s longer, so that the ledger stood still for about 3 s.

In the whole main job on 60 machines, the one renewal stopped the ledger for 1.4 s, and the hospitals' gaps were 1.7 to 3.7 s. The two longest were
at the two smallest hospitals. One of them had saved its last step 1.9 s before the ledger stopped.

**Cause.** A very small site is held back for up to `LONGEST_SPACING_S`, which is 2 s, so that it does not finish early. The servers get no notice of
a renewal, so the site's last save may be that old when the ledger stops. Any stall of the ledger of about 3 s can therefore break the promise.

**What would fix it.** In the simulator, a stall of 3.5 s cost a large site 3.6 to 3.9 s and a small one 5.3 to 5.5 s, in six seeds. With `LONGEST_SPACING_S` and
`LONGEST_SPACING_CYCLES` halved, the small site waited for 3.6 to 4.6 s, in three seeds. But very small sites would then finish earlier, and we have not measured what that
does to the model. The other way is to let every site take a step just before a renewal, for which the members must give notice.

**Test.** `test_a_small_site_waits_little_longer_than_the_ledger_stands_still` in `tests/simulation/test_known_delays.py`, which is expected to fail.
It makes the ledger unreachable in place of a slow renewal, so a fix by notice would need a test with a real one.
