# A starved server is given work again, and small hospitals wait (open)

**How it showed.** In the whole main job on 60 machines, the host of one trunk server withheld mostly 35% to 60% of its time for
over a minute. The server was spared four times, and given work again three times while it was still starved. Two small hospitals then
had gaps of more than the 5 s that L9 allows. They were the only such gaps in the 39 hospitals' histories that we have.

| Spared for | Then given work for | Longest gap that this cost |
|---|---|---|
| 3.1 s | 2.1 s | 3.2 s |
| 7.9 s | 5.6 s | 5.1 s |
| 25.2 s | 4.9 s | 6.8 s |

**Cause.** Three things come together.

- A server counts as recovered once it has woken and written on time for 3 s, which doubles with each relapse. An idle server does
  so even on a starved host. It then gets homes at once, and its passes' times have no say, as they [only name a server](some-slow-servers-were-not-named.md).
- A relapse must be proved as a first offence is, by seeming slow for 1.5 s more than not. Here that took up to 5.6 s. The last time, the
  server was found only by its transfers. We infer that it mostly woke within the limit, as the logs do not have its delays.
- Until the server is named, a step waits there for up to its lease, and the hospital's later steps wait behind it. Of the 6.8 s, 4.8 s passed
  until the server was named, 0.3 s until the step was refused, and 1.7 s until another server had granted and saved the next.

**In the simulator.** A server that stalls only while it has work comes and goes in the same way. The gaps grow with the length
of its passes. After one return of a server that wakes on time, the longest gap was 3.5 to 7.0 s in six seeds if it
computed 25 times as slowly, and 5.7 to 9.1 s in twelve seeds at 40 times. The simulator has no host, so these factors are chosen, and not measured.

**Tried and failed.** As a trial, a hospital gave up any step that had not voted 2 s after its grant. That left gaps of 4.7 to 6.5 s in six seeds.

**What may fix it.** A longer `RECOVERING_S` would make the returns rarer, but not cheaper. A server should prove itself on passes for which
no hospital waits, such as repeats of other servers' passes, before it gets a home again. That is not built, and it would not shorten the first gap.

**Test.** `test_a_starved_server_that_is_given_work_again_leaves_no_long_gap` in `tests/simulation/test_known_delays.py`, which is expected to fail.
