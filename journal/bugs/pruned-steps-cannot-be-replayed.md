# On separate machines, steps that were pruned before a replay can never be replayed

**How it showed.** After pruning, `replay` of a kit cannot begin at the seed, unless an earlier
`replay` of that kit has computed the pruned steps. It then exits with status 3. So promise 4 does not hold for such a
run on separate machines. A folder with every hospital's studies and secret still replays from the seed.

**Cause.** A hospital needs the version of the trunk that each step read, and an operator needs each round's sum.
Pruning deletes both, and does not wait for any replay. Only all hospitals together could compute them again.

**Fix.** None. This is a limit, and no longer counts as a bug: pruning is off by default, and whoever turns it on gives up
the replay of those steps, as `prune` and `replay` both say. Rows R3 and P10 of the promises were corrected to match. [A kit now continues from its last replay](pruned-replay-checked-nothing.md), which
keeps the promise if every kit replays before each pruning.

**Why no fix can keep the history small.** A round's sum depends on the secrets and studies of all the hospitals in that
round, so no one party can compute it, and nothing shorter than the sum gives its bits. A party that is to replay alone
must therefore be given every sum, and pruning is the deletion of those sums. To keep them at the hospitals would only
move the same bytes to more disks. To keep what the trunk answered instead would take 16 MiB for each step of the main
job. So either the history is kept, or each kit replays before it is pruned, or all hospitals replay together.

**Test.** `tests/audit/test_unchecked.py`, `test_prune_says_beforehand_that_it_gives_up_the_replay_of_those_steps`.

**Cost.** None.

**Tried and failed.** A hospital was changed to waive only the steps that its kit had replayed, in a job with one
hospital, a batch of 2 and `history_mib = 80`, on a busy machine. While nobody replayed, nothing was pruned, and a
server held 519 MiB after 396 steps. `replay` was then run twice, 10 s apart. Both reached back to the seed and were
identical, but training outran them: it saved 505 steps while 432 were replayed, and then 770 while 674 were. The
history grew to 1,030 MiB and then to 2,235 MiB. A replay repeats all the work and all the traffic of training, so the
limit could be kept only by making training wait for it, and one hospital's replay would then hold up all the others. It
would not help the operator either, who runs no process for which pruning could wait. The change was not kept. A replay
inside the hospital's own process was not tried, as it would repeat that process's own faults.
