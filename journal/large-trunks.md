# Large trunks: owners, a standby, and one copy of each version

**The problem.** All of the trunk's path took it for granted that the trunk is small enough to pass around as `bytes`.
With ResNet-50 (94 MB) on 90df1a5, a killed coordinator stopped every hospital for 581 s, through five elections. Its
successor had up to 15 rounds to compute again, that did not count as progress, and so it was deposed and the next one
began anew. Healthy coordinators were deposed too, because copying and hashing held Python's lock for up to 1.95 s. A
ViT-B/16 with 1.2 MB of LoRA sent 341 MB to every server in every round. Every node ran a round of Muon when it started.

**The decision,** so far. Each piece is in one path, for small and large trunks alike.

| piece | where | what it does |
|---|---|---|
| owners | `learning/owners.py` | Threads of the rounds' fork each update one weight at a time. |
| a standby | `trunk/aggregation/states.py` | The next in line applies the rounds, once it is 32 MiB of sums behind. |
| progress | `Rounds.keeps_up` | A round that a new coordinator computes again counts as progress. |
| shared memory | `trunk/shared_memory.py` | States and versions go between a server and its forks as descriptors. |
| tables in place | `learning/layout.py` | NumPy reads and writes safetensors without the library's copies, and without Python's lock. |
| frozen weights | `learning/trunk.py` | Under arithmetic 2, only the initial state and snapshots hold them. |
| the fingerprint | `learning/terms.py` | Under arithmetic 2, it tries Muon on two small matrices, and not on the trunk. |

Only the last two change any stored bytes. The stored runs of 0.2.0 replay with the same bits through the others.

## Measurements

These are single runs on 32 cores of a virtual Zen 5 at a load of 30 to 50, with the real weights, 32 pixels and batches of
4. The figures of 90df1a5 are from another such run.

| | 90df1a5 | with these changes |
|---|---|---|
| ResNet-50: the gap when the coordinator is killed, and the elections | 581 s, five | 12.4 s, one |
| ResNet-50: a round with the Muon of 0.2.0 | 24 s | 5.7 s, with five owners |
| ResNet-50: the event loop's longest stall | 1.43 s | 0.14 s |
| ViT-B/16 with LoRA: sent to a server in a round | 341 MB | 1.2 MB |
| ViT-B/16 with LoRA: a budget that is accepted | 24.3 GiB | 4 GiB |

We then ran 90df1a5 and 19a8d3b in turn, three times each, on 32 quiet cores of a virtual Zen 3. The later commit also has
[the quicker Muon](muon.md). The job had three servers, two hospitals and rounds of two or three steps. A round's time is each run's median, from its
finished sum to its entry in the log. These runs were not replayed.

| | 90df1a5 | 19a8d3b | target |
|---|---|---|---|
| ResNet-50: a round | 26.0, 22.1 and 21.2 s | 1.9, 2.2 and 2.2 s | 1.5 s |
| ResNet-50: the gap when the coordinator is killed, always with one election | not run | 4.8, 5.0 and 3.8 s | 5 s and a round |
| ResNet-50: the loop's longest stall | 0.82, 0.10 and 0.15 s | 0.11 s at most | 0.25 s |
| ViT-B/16: a round | not run | 12.8, 13.9 and 13.4 s | 4 s |
| ViT-B/16: the loop's longest stall | not run | 0.30, 0.29 and 0.27 s | 0.25 s |
| ViT-B/16: a hospital's peak memory | not run | 2.7 GiB | 2 GiB |

The ViT's round was three times too slow, because its owners [fought over Python's lock](muon.md#pythons-lock-and-the-chains).
One of those ViT runs had a second election without a fault, which we did not trace.

## From 80 copies of the weights to 12

The 80 were a sum of worst cases: two states for each round in progress, three rounds at once, two old states, 13 versions for scoring, and three
sums. These are the copies now, with Muon, at the coordinator or the standby:

| | copies | what bounds them |
|---|---|---|
| the network as it was built | 1 | The fingerprint no longer builds a second one. |
| the latest state | 3 | A large one is changed in place. |
| its owners | 2 | They work on the state itself, and one round runs at a time. |
| versions | 3 | Of the sends to slow children, only the oldest version's and the newest's go on. |
| sums and replicas | 3 | One sum is applied while one is added up. |
| old states, versions for scoring, the first state, a checkpoint on its way | 0 | They lie in nameless files. |

Three runs of 530c979 with ViT-B/16 had 32 pixels, batches of 4, three servers and rounds of three steps, on 32 quiet cores of a Zen 3.
They were not replayed. The median round took 4.0, 4.3 and 4.1 s, so the target of 4 s is just missed. There was no election. The largest
server took 4.4, 3.7 and 4.3 GiB with its passes and PyTorch, which is 12 to 14 times the weights. A hospital took 0.9 GiB.

**In place.** A round that is not finite, or whose fork dies, spoils the state. It is then made again from the checkpoint. A job that
skips every round would double that work with each round, so after one failure the rounds copy until the next checkpoint.
Whoever wants the latest state copies it without a lock, and throws the copy away if a round has begun meanwhile. A small state is
still copied by each round, as the copy is what a rebuilding hospital asks for next.

**Files, and not a share of the passes' memory.** Making an old version could have claimed memory like a pass. But an idle fork keeps the memory of
its last pass, and a pass that holds a claim may need such a version, which could deadlock. A file's pages stay in the kernel's cache
while memory is spare, so they cost nothing then. Tools that add up mapped pages show them while they are in use. A disk may rot, so each use
checks a digest, at 0.2 ms a MB. If the disk is full the copy stays in memory, outside the budget.

## Options

**Threads, and not processes, as owners.** A prototype had 16 owner processes. But nearly all of a round is matrix
products, in which PyTorch lets go of Python's lock. Threads need no protocol, and `replay` and `baseline` get them too.
The number of owners is the trunk's size over its largest weight, and at most 16. Each owner needs about five times its weight's size in
memory, so they take turns to have at most two fifths of the trunk in hand.

**Gradients went through the fork's socket,** until [their way was redesigned](gradients.md). We expected shared memory to win there too. It does not, because fresh
shared pages are dear. These are medians of six, in CPU ms on a virtual Zen 5:

| | 1 MiB | 94 MiB |
|---|---|---|
| filling a new `memfd`, and freeing it | 1.3 | 91 |
| mapping an old one again, and filling it | 0.2 to 0.7 | 32 to 52 |
| mapping one privately, and reading it | 0.2 | 17 |
| a copy between pages that are mapped already | 0.04 | 11 |

So shared memory pays for what is made once a round and read by many passes, and not for what is made in every step. A
region that stays mapped in each fork would be cheap. But a stalled disk would then hold on to whole forks, with all the
memory of their passes, outside the budget.

**A standby by size, and not by measured time.** A server cannot know how long a round takes until it has computed one.
The size needs no trial, and keeps the stand-in's servers from doing any extra work. A small trunk with a slow optimiser of
its own has no standby, and is protected by the rule on progress.

**A standby never ends its server.** If it computes another version than the log has, the fault may be the coordinator's.
Every server would then be next in line in turn, and die. So it says so, and begins again at the next checkpoint.

**Weights are read where they lie, if they are aligned.** A kernel may choose its path by an address's alignment, so a
pass may use only tensors that begin on a cache line. A buffer ends on one, which aligns every tensor of ResNet, DenseNet
and ViT without a new format. A tensor of an odd size misaligns those before it, and a pass then copies those.

## What is left

- A step's gradient is still sent twice, written three times and hashed five times ([its costs](gradients.md)).
- All owners are on the coordinator.
- We have not measured a server's memory at a checkpoint, or while it makes old versions.
