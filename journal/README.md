# Journal

One file for each key decision: the problem, the options with their numbers, and what we got wrong.

The first commit that did the main job from start to finish is 61d4055, tagged `first-working`. Later
versions are measured against it.

| the protocol | |
|---|---|
| [reading](reading.md) | what the literature on U-shaped and label-private split learning means for us |
| [deciding](deciding.md) | etcd only orders; a pure function decides |
| [witnesses](witnesses.md) | when a hospital may be told |
| [etcd as a log](etcd-as-a-log.md) | the client, and what it costs |
| [bundles](bundles.md) | a write to the ledger for each step, or for many |
| [hubs](hubs.md) | heartbeats, choosing a server, and other costs that grew with the square |
| [the ledger's gate](ledger-gate.md) | no member votes on a disk that it found |
| [rounds](rounds.md) | who closes one, and how large it is |
| [summers](summers.md) | summing a round where its gradients lie, so that no one server limits |
| [replication](replication.md) | each step's gradient or only the sums, and what a copy costs |
| [nodes](nodes.md) | coroutines over ports, and one connection for each conversation |
| [transport](transport.md) | moving 16 MiB through TLS cheaply, on many cores |
| [long links](long-links.md) | filling 1 Gbit/s at 20 ms |
| [memory](memory.md) | keeping RSS within the budget, without paying for every page again |
| [holding](holding.md) | the autograd graph, or computing it again |
| [egress](egress.md) | one way out of a hospital, its record, and the site's policy |
| [hostile peers](hostile-peers.md) | shares, enormous gradients, and what fuzzing found |

| learning | |
|---|---|
| [the update rule](update-rule.md) | the optimisers compared |
| [staleness](staleness.md) | what it, its bound and pace cost |
| [one machine](one-machine.md) | why cores idled, why the largest site finished last, and knobs that did nothing |
| [pace](pace.md) | keeping the sites together |
| [synthetic studies](synthetic-studies.md) | how hard they are, and why |
| [numerics](numerics.md) | the same bits everywhere |
| [label protection](label-protection.md) | three defences compared, and holes between runs |
| [leakage](leakage.md) | playing a curious trunk, and a poor defence for scans |
| [plain modules](plain-modules.md) | a user's network as pure functions: weights, dropout and BatchNorm |
| [compression](compression.md) | what a smaller cut gains and costs |

| running and checking | |
|---|---|
| [the launcher](launcher.md), [relays](relays.md) | one machine, with faults from outside |
| [replay](replay.md) | on every core |
| [benchmarks](benchmarks.md) | what we are compared with, and each reference at its best |
| [checking apart](checking-apart.md) | replay from kits, and rebuilding several steps at once |
| [membership](membership.md) | admitting, adding, draining, pausing and replacing in a live run |
| [kits](kits.md) | provisioning, keys made on site, one port, and `preflight` |
| [revocation](revocation.md) | a signed list, and what it takes to put a node out of etcd |
| [scans](scans.md) | a hospital's own files: the cache, the fingerprint, and who says where they are |
| [using the result](using-the-result.md) | how a hospital knows that a snapshot is complete, and what is exported |
| [the console](console.md) | what an operator can know, what health means, and what watching costs |
| [documentation](documentation.md) | pages that a test types into real shells |
| [first use](first-use.md) | a newcomer on ten machines, and each stumble |
| [simulation](simulation.md) | the nodes on virtual time |
| [bugs](bugs.md) | every one that was found |
