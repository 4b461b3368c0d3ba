# Where the main job's time goes

`python -m benchmarks.spent` makes these tables from the files of a whole job. A *step's* stages are timed at its hospital. The machines' shares come from the kernel's counters, and *withheld* is the time that a virtual
machine's host kept for other work. Both count until 90% of the hospitals had saved their last step.

## On one machine

The whole of `examples/alliance.toml` ran once on 01ff5826, on 32 virtual cores of an AMD EPYC (Zen 5, AVX-512). **It took 607 s,** refused no step, and reached an AUROC of 0.906. The longest gap was 2.7 s.

**The limit is 128 s, so the job took 4.7 times that.** With all 32 cores busy, `python -m benchmarks.floors` needs 41 CPU ms for what a step cannot avoid: 14 for the arithmetic, 9 for encryption, 14 for the loopback
and 4 for hashing. It runs each part alone in a loop, so its caches are warmer than any job's can be.

| seconds until a hospital had | half of them | 90% | the last |
|---|---|---|---|
| saved its first step | 1.3 | 2.2 | 2.9 |
| saved half of its steps | 306 | 326 | 356 |
| saved its last step | 601 | 601 | 604 |
| settled and scored | 612 | 612 | 612 |

| a step's ms | median | slowest 1% | mean |
|---|---|---|---|
| waiting for its grant | 379 | 3,768 | 656 |
| making and sending activations | 32 | 79 | 35 |
| waiting for the trunk, and the head | 35 | 126 | 41 |
| receiving the gradient | 58 | 164 | 65 |
| the bottom's gradient, and the disk | 20 | 90 | 24 |
| waiting for the ledger | 125 | 275 | 132 |
| updating the weights | 4 | 20 | 5 |
| from the grant on | 292 | 527 | 302 |

The cores were 75% busy, 9% withheld, 6% waiting for the disk and 10% idle. The loopback carried 6.1 GB a second, and the disk took 637 MB. A step cost 145 CPU ms: 39 in the hospitals' threads, 34 in the servers' threads,
21 in the trunk's passes, 43 in event loops, and 8 elsewhere. Its threads spent another 220 ms in the kernel's queues, waiting for a core.

**There is no tail, and the machine is busy.** The last hospital was the largest, by 3 s. The long waits for a grant are those of small hospitals, which keep the job's pace. So only less work for each step can help here.

## On separate machines

**The question for separate machines** is what the whole main job waits for, now that it has homes and pools, and how far it is from the time of its bytes. One machine is short of processors, and so cannot show a
link's limit. A quarter of the job [had too few hospitals](whole-job-apart.md#homes-and-pools-against-release-04-in-turn) to show a tail, or a coordinator with 16 servers. So this needs all 60 machines.

They were virtual AMD EPYCs (Zen 4), with 6 cores at each server, 4 at the 20 larger hospitals and 2 elsewhere. They had CUBIC, packets of 50 kB and a round trip of 20 ms. Each machine's traffic goes through a tunnel
on its own cores. Hosts withheld from nothing to 60% of a machine's time, and that changed within minutes. We moved and chose no machine.

### The first look, on 01ff5826

Plain TCP carried 255 steps a second with all hospitals sending, and 310 with the 16 largest. So **the limit was about 320 to 390 s** by the servers' links. Alone, a server carried from 5 to 20 steps a second.
The most starved hospital carried 6.7, and its 3,310 steps would take 490 s.

We ended the job after 131 s, as it was making 120 steps a second, and that hospital would have needed 2,000 s.

| a step's ms | median | slowest 1% | mean |
|---|---|---|---|
| waiting for its grant | 338 | 3,675 | 636 |
| making and sending activations | 84 | 1,428 | 151 |
| waiting for the trunk, and the head | 65 | 614 | 114 |
| receiving the gradient | 175 | 959 | 237 |
| the bottom's gradient, and the disk | 7 | 55 | 11 |
| waiting for the ledger, and the update | 106 | 864 | 147 |
| from the grant on | 521 | 2,593 | 658 |

The servers were 37% busy and 14% withheld, and the hospitals 25% and 11%. Disks took 1%. So **the machines mostly waited, and the tail was our own making.** These trials ran for about 50 s each, one after the other.

| | steps a second at the ten largest hospitals together | the starved hospital's upload, ms |
|---|---|---|
| 0.4.0 | 51 | 286 |
| 01ff5826 | 56 | 1,183 |
| with no pace | 54 | 327 |
| with homes that never change | 61 | 1,967 |
| the same with no pace | 46 | 353 |
| the same with a pace that makes up for 8 ms, not 0.7 | 48 | 282 |

The last two rows had far busier hosts, so only their last column can be compared.

- **The pace collapsed on a busy host.** A sender that woke late lost its time, the delay passed for a full queue, and each rest lowered the speed. Servers' downloads fell in the same way, to 900 ms with a single hospital.
  [The lanes](lanes.md) now make up for lost time.
- **The pace is still worth having.** On a quiet pair of machines, upload, turn and download took 40, 56 and 104 ms with it, and 52, 82 and 163 without.
- **Hospitals moved every few seconds.** Two servers were stragglers and recovered eight times in a minute, and each change moved about a dozen hospitals.

### Placing hospitals better gains little

`python -m tests.protocol.uneven` runs the real planner over a whole epoch of a fluid model that is fitted to these machines. A move makes steps 1.6 times as slow for 3 s. The figures are means of four or six seeds, which differ by about 2%.
Machines that are all as quick as the best need 532 s.

| the planner | seconds until the last step | moves |
|---|---|---|
| as it is | 716 | 3,777 |
| `WORTH` of 15%, not 4% | 735 | 1,193 |
| that, and capacities from the quickest guest's whole step, smoothed and with no allowance | 701 | 628 |
| that, and large hospitals weigh more than their steps | 694 | 748 |
| that, and small hospitals keep the largest's pace up to 1.5 times the median's | 720 | 712 |
| 4% only once in each fiftieth of the time left, and 20% between | 720 | 1,569 |

We had expected a third from giving the large hospitals the quick servers. But a hospital that falls behind has more steps left, so its neighbours already move away. And the servers' links are two thirds full, so there is no quiet
server to give. A `WORTH` of 15% is even harmful: `tests.simulation.links --share 0.08` took 34.6 s with it, against 24.4 s. **What binds is four steps in flight, each of which queues at a server's link.** So we kept none of these.

### The second look

**The question for separate machines** is whether the mended pace holds on busy hosts, and on which hops the way from a vote to its news spends its 110 ms with 16 busy servers. One machine's cores are too few to time those hops.

These were 60 other machines, of a Zen 5, on quieter hosts. The code was about 6405b6af. Plain TCP carried 364 steps a second with every hospital sending to every server, so the limit was 275 s.

**The pace held, and the job made 170 to 195 steps a second.** The five largest hospitals made 6.3 to 9.2 each. One whose host withheld 55% made 3.3, and needed 388 ms for an upload. From a vote to its news took 80 ms
at the median: 20 for the round trip, 28 for the two commits, 5 for the log's sync, and the rest in six short hops.

Four changes then took turns by the clock within one run, in all 16 combinations of 20 s each. These are their effects, by least squares.

| | steps a second in all | at each of the five largest | their ms from the grant on, and the next five's |
|---|---|---|---|
| as it is | 187 | 8.2 | 429 |
| homes are evened only once in each 25th of the time left | +1 | 0.0 | −6 |
| a server always spaces its uploads, by its fastest path | −3 | −0.1 | +3 |
| no limit by staleness, and 16 credits a server | +3 | +0.5 | −1 |
| the job's pace is a sixth slower, so small hospitals crowd less | −18 | −0.3 | −10 |
| the standard error | 3 | 0.3 | 14 |

**None helps.** Homes that never change had seemed to gain 9% in the first look, but that was the hosts' noise. A step's payloads take about 110 ms each, where a tunnel alone needs 25. Each passes its hospital's tunnel,
which is half full, and its server's, which is 60% full, and both directions share a tunnel's one thread.

We then struck one machine every 25 s. A server that lost power, was paused or was cut off cost gaps of at most 2.9, 4.0 and 3.5 s, and the coordinator and a member under 2.6 s. The rest of that run is void. We had not synced
the kits after copying them, so the machines that lost power found their node files empty. With two members down, the job waited as it should.

### The whole job

**The question for separate machines** is how long the whole epoch now takes, what its tail is, and what a machine that fails every 30 s adds.

The whole job ran once on 017bb284, on a third set of 60 machines (Zen 4), with 4 cores at each member. Their hosts were busier than the second set's. Plain TCP carried 294 steps a second, so **the limit was 340 s.
The job took 1,008 s, which is 3.0 times that.** The target is 1.25 times. It refused 351 steps, and reached an AUROC of 0.905. The one server whose memory we read stayed level, at 201 to 209 MiB in its main process.
We ran neither `verify` nor 0.4.0 there.

| seconds until a hospital had | half of them | 90% | the last |
|---|---|---|---|
| saved its first step | 1.7 | 4.1 | 14.3 |
| saved half of its steps | 393 | 446 | 510 |
| saved its last step | 808 | 836 | 983 |
| settled and scored | 1,002 | 1,004 | 1,008 |

| a step's ms | median | slowest 1% | mean |
|---|---|---|---|
| waiting for its grant | 245 | 4,592 | 612 |
| making and sending activations | 74 | 625 | 110 |
| waiting for the trunk, and the head | 80 | 731 | 140 |
| receiving the gradient | 170 | 939 | 233 |
| the bottom's gradient, and the disk | 7 | 67 | 11 |
| waiting for the ledger, and the update | 106 | 722 | 152 |
| from the grant on | 517 | 2,254 | 647 |

| mean (and most) | % busy | % on disk | % withheld | MB/s sent | MB/s written |
|---|---|---|---|---|---|
| servers | 36 (43) | 1 (2) | 13 (31) | 155 (195) | 58 (70) |
| members | 29 (38) | 3 (4) | 18 (21) | 1 (2) | 2 (2) |
| hospitals | 23 (32) | 1 (2) | 11 (52) | 51 (116) | 1 (2) |

So from its grant on, a step spent three quarters of its time on the way to the trunk and back, and waited for the ledger for most of the rest.

| the last | steps | seconds | steps a second | % withheld | why |
|---|---|---|---|---|---|
| hospital-20 | 2,243 | 983 | 2.3 | 53 | A slower machine. Its payloads took 460 and 480 ms. |
| hospital-29 | 3,655 | 919 | 4.0 | 17 | A somewhat slower machine, with many steps |
| hospital-25 | 2,983 | 881 | 3.4 | 11 | Its host was busy too, but it also waited 465 ms for each grant. |
| hospital-28 | 3,481 | 836 | 4.2 | 29 | A slower machine |

**The long tail is 147 s, and it is the hosts'.** A hospital's studies cannot move, so nothing can repeat or spread its work.

Two faults of ours showed.

- **The ledger's renewal stopped every hospital for 7 to 9 s.** After 100,000 Raft entries the members found a new cluster, and each first took 4 to 6 s to decode its log. Commits are now so frequent that this falls within the main job.
- **The limit on staleness holds steps back while the servers have credits.** The job bears 144 steps. The log had 28 to 69 that were in no version yet, and the rest is divided among the servers, which leaves each about five.
  In one look at `status`, that cost the largest hospital 66 ms a step at its home, and a middling one 330. On the quieter second set, lifting the limit gave the five largest 6%, which was within the noise.

Then a second run met a fault every 30 s, eight in all. A server, a member, the coordinator and a hospital lost power, and all came back. A member and a server were paused, and two others were cut off.
The longest gap at a healthy hospital was 4.4 s, where the target is 4. The calm run had had as long ones. That run lasted 280 s, and the hosts' noise hides what the faults cost in speed.

## What stands in the way

| | now | the limit | what binds |
|---|---|---|---|
| one machine (Zen 5, above) | 145 CPU ms a step, on 24 busy cores | 41, on 32 | The work that the limit counts takes twice as long in a job. The rest is as in the next row. |
| one machine (Zen 3, [in turn with 0.4.0](full-machine.md)) | 200 CPU ms a step | [100](processor-time.md#what-binds), for the arithmetic, TLS and TCP on 32 busy cores | Event loops take 40 ms in hundreds of small callbacks, and the kernel leaves cores idle. |
| 60 quiet machines | about 620 s, projected from the largest hospitals' speed over 6 minutes | 275 s | Four steps in flight, of 430 ms each. Their payloads queue at two tunnels that are half full. |
| 60 busy machines | 1,008 s | 340 s | The same with 650 ms, the limit on staleness, and one starved hospital |

The main job's rules fix the four steps in flight. These are left to try:

1. Lend a server the share of the staleness that the others do not use, or close rounds sooner. Measure the AUROC with it.
2. Let a hospital that is behind the job's pace go first at its home, whatever its size.
3. Speak to etcd by gRPC. [The two commits](vote-to-news.md) are a third of the way from a vote to its news.
