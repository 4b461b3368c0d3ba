# `training.round_steps` starved a baseline

**How it showed.** An independent test of a study found it. With `round_steps = 24`, a hospital of 24 steps made one update, and the alliance seemed
to gain 0.371 there.

**Cause.** The key counts all hospitals' steps, and only for the trunk. A baseline applied it to one hospital's steps, and to the bottom and the head
too.

**Fix.** For a baseline the key is an upper limit on its own choice, and a note says so. Scaling it by the hospital's share would still starve the
bottom and the head of a pool.

**Test.** `tests/evaluation/test_held_baselines.py`: `test_the_alliances_rounds_do_not_starve_a_baseline`. Two rows of `tests/keys/table.py` now see the key's effect on a long
baseline.

**Cost.** None.
