# An epoch that every hospital has had

**The problem.** [An absence made `keep_best` keep weights of epoch 30 as epoch 11](bugs/an-absence-costs-every-early-epoch.md). We wanted three things: the kept
epoch is one that every hospital has had, an absent hospital stops nobody, and it returns to a bounded number of snapshots.

**What cannot be had.** A snapshot is of one moment. If one hospital trains all its epochs while another is away, no moment has both at an early epoch. So either the
first hospital waits, or that model never exists. We chose not to wait, and to say what happened.

## Options

We weighed these by reasoning, and built only the last two, which work together.

| Option | Why, or why not |
|---|---|
| Every hospital waits for the last one. | One absent hospital stops the others. |
| A hospital that is ahead crawls, whether or not the last one is there. | It gives the best model after a short absence, and needs no rule in the log. But it takes nearly all the others' speed for as long as the absence lasts. |
| Join each hospital's own weights of an epoch to a later trunk. | That is no snapshot, and those weights never met that trunk. |
| Count epochs by all saved steps, and choose freely among them. | It loses no candidate, but "epoch 26" could have a hospital at its tenth. |
| **Slow the hospitals that are ahead, but only for one that is at work.** | Without a fault, and with a slow hospital, each epoch is then everybody's. A job always had to wait for its slowest hospital. |
| **Mark an epoch once most of the job has run on from it, and note who is behind.** | The number then holds for at least half of the studies. The early weights are there if the absent hospital is retired. |

## Details

- The measure is the hospitals with half of the steps, and not the furthest hospital. Small hospitals read their scans sooner and may finish before a large one begins.
  They must not cost the large one its early epochs. So a minority can still be far ahead in the kept snapshot, which the report says.
- Each epoch has one snapshot at most, so a hospital shares no more scores than before, and the estimates of disk space hold.
- The distance between such snapshots doubles with every four that are pending. An absence through 30 epochs leaves 12 to settle and score.
- A hospital that is ahead gets the scheduler's longest spacing, and is never stopped. So its gaps stay as short as a small hospital's.
- A hospital counts as at work for 10 s after its last step, and after the job's first. That covers a restart, and hospitals that start a little apart.
- A stored job keeps its rule for marking epochs. It gets the pacing and the fuller report.

**Cost.** In a job with `keep_best`, healthy hospitals do not keep 80% of their speed beside a slow hospital. A hospital that returns cannot have one of its own
early epochs kept, although that might have suited it better.
