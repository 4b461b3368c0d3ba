# A planted bug crashed every seed, and was otherwise found only by luck

**How it showed.** `repair_assumed_once_each_has_done_its_share` "went unnoticed" in all its 300 seeds. The first guess
was that zones or settling had blinded the oracle or the nemesis. Neither had.

**Cause.** The plant replaces `Census.shortfall`, which gained the argument `zoned_s` with zones. The replacement did not,
so a server crashed with a `TypeError` as soon as it was asked for a count. The test passed over every failure but the one
that it wanted, and so did not show this.

The state that the bug needs was also rare. A server must stand in for a full disk, lose its own disk, and be called
repaired, and then the other machine must be lost. Of those 300 seeds, 2 caught the bug in 0.2.0, and 11 did once the
argument was added.

**Fix.** The plant takes the argument, and a bug that goes unnoticed is reported with the other failures that it caused.
Seeds from 79,000,000 on begin with just those faults, on two machines with two servers each. Earlier seeds are unchanged.

**Test.** The planted bug keeps its 300 seeds. The first 40 of the new seeds all catch it too, and
`test_a_lost_stand_in_shows_an_assumed_repair_without_luck` requires that of each of three. The first 60 all pass without
the bug, and `tests/simulation/test_seeds.py` runs five of them.
