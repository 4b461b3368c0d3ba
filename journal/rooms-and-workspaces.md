# A late pass holds only its activations

**The problem.** A pass held all its memory from the grant until its download had ended. A server learnt that a site had turned slow by
giving it that memory for a second, so [many such sites added up](bugs/many-hospitals-turn-slow-at-once.md). Several rounds of further rules in
`lags.py` had not cured that.

**The decision.** A pass has a *room* for its activations, and a *workspace* only from the end of its upload until its gradient is stored.
If its head is late and the memory is needed, it drops its graph and goes forward again later. In the main job a room is 17 MiB of 53 MiB.
A room is shared memory of its own, which any fork maps once and keeps mapped, and a workspace is a fork. Idle rooms and forks keep their
pages, so they are freed when a new one would exceed the budget.

## What it took beyond that

We had guessed that this alone would do. It did not. The table has the seconds that were added to the quick site's gap on one server, each
row with all the rows above it. These are the worst of only one to three seeds, taken while the code was changing.

| change | scene | before | after |
|---|---|---|---|
| A slow site's graph is dropped at once. Where any pass is late, another's is dropped after the time of one forward pass, not after 0.3 s. Rooms are granted while passes queue for workspaces. | 12 slow heads, two passes, tiny rooms | 3.8 | 0.7 |
| A pass that is refused early counts as slow. Its site had come back as a quick one, again and again. That is probably why [the earlier attempt](bugs/many-hospitals-turn-slow-at-once.md) failed. | 12 slow uploads, two passes | 2.9 | 0.8 |
| The two further credits for a step that proves slow are given even if it has been refused. | 100 slow uploads, nine passes | 2.5 | 0.7 |
| Among four or more new slow sites, no slow pass is spared. | 40 slow uploads, two passes | 3.4 | 3.4 |
| Then, too, rooms leave only one workspace. And the slow sites queue for rooms as one. | the same | 3.4 | 0.6 |

## What was deleted, and what was not

The recursive search for the quickest site is gone, and with it [the wavering site's bug](bugs/a-wavering-site-holds-a-server-for-a-lease.md).
The slow sites now get rooms in the order in which they were last served. The rest of `lags.py` stays, and `budget.py` has grown.

| we had hoped to delete | why it stays |
|---|---|
| The halves | A hard budget has only so many rooms: about 27 in the main job, and one in the smallest budget that a stored run may have. Enough slow sites fill any number. The halves now count rooms, so they matter three times later, or more. |
| Telling slow sites from quick ones | Credits and the pace of steps go by the median site. A slow majority would set both, however much memory there is. |
| The trials | With the trials switched off, two tests in `test_trickling.py` had gaps of 2.5 s. A site that is wrongly taken for slow also needs them to get out of the slow sites' queue. |
| The rule for a quick site that saves nothing | Without it, the slow sites at a lone server of one room saved no step in 30 s. |

Two other designs were only thought through:

| option | why not |
|---|---|
| Rooms on the disk, without a limit | It would end every shortage. But activations would reach the server's disk, beside the syncs of every step, and each pass would still hold a version and its stripes' buffers. |
| Grant every room that fits, even while nobody is late | A budget for two passes of a large network would have one workspace as soon as a third step had a room. A calm job would then be slower. |

## The event loop

A step started ten tasks in `serving.py`: two for each of three races against fencing, two for the download beside the replicas, and two to
notice a lost coordinator. It now starts one, for the download. One task for the whole server (`watch.py`) interrupts the passes that must end.

## What still binds

[The measurements](results-before-0.5.md#hospitals-that-turn-slow-together) have the result. A quick site looks like the others until its
step has run. So its gap is bounded only if a server tries slow sites as fast as it used to serve quick ones. A slow download is the hardest, as
it shows only after the whole pass: 40 of those added more than 2 s with 3 of 20 seeds on a budget of two passes, and 100 did with 1 of 3 seeds
on a budget of nine. With [one room](bugs/slow-hospitals-add-up-at-servers-of-one-room.md) the server cannot keep up.

We guessed that rooms crowd out the workspaces there, and kept a third of the workspaces free. That gave 1.2 s for the 100 downloads, but up to 9 s for
24 sites, as no pass was refused for the workspaces' sake. d9f5d28 mends that (at most 1.0 s for 24 sites), but was not measured with 100, and so was left out
until [it had been](bugs/slow-downloads-crowd-out-the-workspaces.md).

## What a calm job pays

Both versions ran in turn on three cores of a very busy AMD EPYC with AVX-512, so the noise is larger than any difference.

| | before | after |
|---|---|---|
| The stand-in, 4 hospitals, 2 servers, 400 steps: servers' CPU ms a step, with their start | 114, 100, 76 | 123, 86, 89 |
| The same, the hospitals' CPU ms, whose code did not change | 86, 76, 59 | 94, 62, 66 |
| The same, the worst server's peak RSS in MiB | 818, 825, 803 | 654, 676, 650 |
| ResNet-50 on 96 pixels, one run: CPU ms a step in passes, and beside them | 647, 693 | 682, 710 |
| Passes that were computed again, in all those runs | | 0 |
| The simulator, 8 hospitals: calls of `asyncio.create_task` for each step | 20.7 | 11.7 |
| The simulator, 400 hospitals on 64 servers: steps in three seconds | 1,850 | 1,887 |
