# An epoch that every hospital has had

**The problem.** [An absence made `keep_best` keep weights of epoch 30 as epoch 11](bugs/an-absence-costs-every-early-epoch.md). We wanted three things: the kept
epoch is one that every hospital has had, an absent hospital stops nobody, and it returns to a bounded number of snapshots.

**What cannot be had.** A snapshot is of one moment. If one hospital trains all its epochs while another is away, no moment has both at an early epoch. So either the
first hospital waits, or that model never exists. We chose not to wait, and to say what happened.

## Options

We weighed the first four by reasoning. Those in bold are the product.

| Option | Why, or why not |
|---|---|
| Every hospital waits for the last one. | One absent hospital stops the others. |
| A hospital that is ahead crawls, whether or not the last one is there. | It gives the best model after a short absence, and needs no rule in the log. But it takes nearly all the others' speed for as long as the absence lasts. |
| Join each hospital's own weights of an epoch to a later trunk. | That is no snapshot, and those weights never met that trunk. |
| Count epochs by all saved steps, and choose freely among them. | It loses no candidate, but "epoch 26" could have a hospital at its tenth. |
| Slow the hospitals that are an epoch ahead of any hospital that is at work. | Built in 1bf5f9ed. Every epoch was then everybody's, but one slow hospital slowed all, which breaks the promise about slow nodes. |
| Slow them only while a hospital that has just joined catches up. | Built in d09c061f. An independent test restarted a slower hospital, and all others crawled until it had made up its whole drift. |
| **Slow them only in the job's first 10 s, for a hospital that has not started.** | Otherwise a start that is some seconds late costs a short job all its early epochs. |
| Mark an epoch once most of the job is far past it. | Built in d09c061f. An independent test found that small hospitals run nearly twice as fast as the largest without any fault, so a plain run lost 21 of its 40 epochs. |
| Do so only while a hospital is absent. | Built in 9f949ad1. A freeze of some seconds at a hospital that had drifted behind still cost 16 of 40 epochs. |
| **Take spare snapshots during an absence, and let epochs pass only once it is long.** | A slow hospital and a short absence cost no epoch. After a long one, the skipped epochs would have been far from their numbers. |

## Details

- The measure is the hospitals with half of the steps, and not the furthest hospital. Small hospitals read their scans sooner and may finish before a large one begins.
  They must not cost the large one its early epochs. So a minority can still be far ahead in the kept snapshot, which the report says.
- Each epoch has one snapshot at most, so a hospital shares no more scores than before.
- The log takes a hospital for absent if it saves nothing while the others train for several epochs, and is not pausing to score.
- Each such snapshot is about twice as far as the last, but no more than seven epochs or a quarter further. That bounds the backlog:
  an absence through 30 epochs leaves six snapshots to settle and score.
- A hospital that is ahead gets the scheduler's longest spacing, and is never stopped. So its gaps stay as short as a small hospital's.
- A stored job keeps its rule for marking epochs. It gets the pacing and the fuller report.

**Cost.** Beside a hospital that is slow or was briefly absent, the others' weights of an epoch are later ones, as before, which the report now says. A hospital that was long absent cannot have one of its own
early epochs kept, although that might have suited it better.
