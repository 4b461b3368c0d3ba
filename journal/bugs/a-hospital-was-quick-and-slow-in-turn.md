# A hospital that was quick and slow in turn held up the others

**How it showed.** A reader of the code suspected it. In the simulator, two sites had uploads of 1.5 s, and a third took
no time and 30 s in turn. The two then waited for up to 42 s between steps.

**Cause.** A site's quickest lag is the least of its last three, so one quick pass made the others slow. Its next, slow
pass was then of their kind, and kept their half of the memory for a lease or more, while the other half was idle.

**Fix.** The quick sites are no measure of the others while each one's last pass has lagged too long even beside those
others. The others are then the quick ones. The table gives their longest gap in 120 s.

| Servers, and passes at each | The third site is always slow | It is quick and slow in turn, before | After |
|---|---|---|---|
| 1 and 2 | 3.7 s | 42.2 s | 4.6 s |
| 2 and 1 | 5.2 s | 26.3 s | 8.8 s |
| 2 and 2 | 1.9 s | 15.2 s | 3.0 s |

**Test.** `test_a_site_that_is_quick_and_slow_in_turn_keeps_nobody_for_a_lease` in `tests/simulation/test_slow_sites.py`,
and the rule in `tests/protocol/test_lags.py`.

**Cost.** Each slow turn still costs those sites up to about twice their own lag, as it takes so long to tell. Sites that
were as quick as the hostile one lost at most 1.1 s, also before the fix. But three sites that turn slow together can
[add up](many-hospitals-turn-slow-at-once.md) each time that they do.

**Tried and failed.** At first we judged each quick site by itself, which also moved the measure where nobody was slow
because of it. `test_three_sites_turn_slow_and_only_they_take_longer` then failed, as one slow site saved no step for 23 s.
That happens with 4 of 16 seeds before this fix too: a site on trial is turned away from the slow sites'
server, and avoids that server for a while.
