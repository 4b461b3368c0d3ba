# How the time left is estimated

**The problem.** The page and the terminal divided all remaining steps by the recent rate of all hospitals together. No hospital can take over
another's steps, so that is right only if all finish together. The scheduler aims for that, but it cannot speed up a thin link.

**The options.** Each run had three hospitals of equal size, one of them with `[[pace]]` at 8 Mbit/s, and `examples/networks/small.py`, on three cores.

| Estimate | It said | Training really took |
|---|---|---|
| All steps at the pooled rate (0.4.0), with 400 steps a hospital | 36 s, at step 212 of 1,200 | about 215 s more |
| The longest of the hospitals' own times, with 300 steps a hospital | 164 s, at step 302 of 900 | about 185 s more, of which 30 s were an outage that we caused later |

We chose the second, in `console/pace.py`, for both the page and the terminal. We did not try an average over the whole job, which would take
most of a job to follow a link that has become slow.

**What a pace leaves out.** A pace runs from one saved step to a later one, over at least 20 s and eight waits, so it also suits a site that saves
a burst of steps every few minutes. Pauses, outages and times without a console are left out. So is one wait of over 10 s and five times the longest
recent one, after which the pace is measured afresh. A second wait of that length counts, as the site has then really become slow. While any hospital's
pace is unknown, so is the time left, and the page is not green.

**Who is named.** Up to half of the hospitals are *behind* if they need three times as long as all others, and 10 s more. A hospital that is behind
is called slow only if another has saved steps twice as quickly, because it may just have the most studies.

**Limits.** The estimate is too long if the servers limit the job and some hospitals will finish early, as the others then speed up. It leaves out the
settling of the final snapshot, which took 37 s on the thin link above.
