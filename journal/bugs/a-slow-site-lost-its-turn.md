# A slow site lost its turn to the other slow sites

**How it showed.** A change of timing made `test_three_sites_turn_slow_and_only_they_take_longer` fail, with three servers that hold one
step each. One slow site saved no step for 23 s. The code before that change failed with 14 of 40 seeds.

**Cause.** A step that a slow site ran on trial counted as its turn among the slow sites. And when a slow site's step was sent to the server
that had the credit, a site that already waited there took the credit first.

**Fix.** The scheduler counts the slow sites' turns apart, and keeps a credit for a second while its step moves. The scene now fails with 2 of 80
seeds. Three sites that need 4 s each share one server there, and a site that is on trial can still be turned away from it.

**Test.** `test_a_trial_does_not_cost_a_slow_site_its_turn` and the test after it, in `tests/protocol/test_scheduler.py`.
