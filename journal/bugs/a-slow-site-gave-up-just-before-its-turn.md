# A slow site gave up just before its turn

**Symptom.** Three slow sites shared one place at a server, and one of them saved no step for 30 s. With five seeds of the
simulator, `test_three_sites_turn_slow_and_only_they_take_longer` failed 5 of its 30 cases with slow uploads or downloads, though
its own seed passed.

**Cause.** A pass waits for memory for a little over a lease. Behind two slow passes of 4 s and the rest of a third, that ran out
just before its turn. The budget remembered its place, but the new ask first needed a credit, which a later pass held.

**Fix.** The slow pass that is next in line waits twice as long. One of the 30 cases still fails, and its cause is not known.
