# A random permutation in the bottom lost its inverse in the head

**How it showed.** A tester of the hospital's side suspected it. A model that shuffled its features in the bottom, and
put them back in the head, passed every check.

**Cause.** A hospital's bottom comes from a build with its secret, and the other parts from a build with the job's seed.
The check compared the parts with the whole model within one build.

**Fix.** If the bottom has a random constant, the check builds the network again with some draws changed. It refuses the
network if one draw changes the constants of both the bottom and a later part. With `privacy.common_start` there is only
one build, and nothing is refused.

At first the check ran the parts only in `eval` mode. A reader of the code suspected that it missed a permutation that is
used only in training, and it did. It now runs each part in both modes.

**Test.** `tests/learning/test_beyond_the_parts.py`:
`test_a_draw_that_the_bottom_shares_is_refused_unless_all_start_alike`.

**Cost.** The check runs the bottom a few more times. A network with random constants in its bottom is built several
more times at a node's start.

**Tried and failed.** We considered taking the bottom's constants from the public build. The trunk servers would then
know a constant that is meant to be secret.
