# Journal

Each file here records one decision: the problem, the options with their numbers, and what we got wrong. These twelve decisions explain today's design.

| Read | We chose | Because |
|---|---|---|
| [The starting design](design.md) | A step is first computed, then decided, and only then applied. etcd only orders entries, and [one pure function](deciding.md) decides. | A crash before the decision has nothing to corrupt, and a crash after it loses nothing. |
| [Sealed leases](sealed-leases.md) | A step needs two entries, `Save` and `Seal`. | With one entry, a paused server saved a step 130 s late. |
| [Committed is final](finality.md) | [One ledger](one-log.md) orders all jobs. It has four members, and none votes with the disk that it finds. | Plain etcd can lose a committed entry when a member returns with an old disk. |
| [Counting by zone](zones.md) | Nothing is confirmed until it is on disks in two zones. | Three copies in one data centre are lost together. |
| [Mirrors and pruning](disks.md) | A hospital computes lost steps again, or signs away the steps that it has mirrored. | Its weights may not leave the hospital, so nobody else can keep a copy. |
| [Homes](one-credit.md) | [One coordinator](coordinator.md) packs the hospitals onto servers, and each server decides who sends next. | Only a connection in constant use runs at full speed, and only a server knows its own link. |
| [Lanes](lanes.md) | A payload travels in small pieces on a pool of connections, [while it is still being computed](tiles.md). | One connection cannot fill a long link, and equal stripes waited for the unluckiest. |
| [Shared sums](shared-sums.md) | A server stores one sum for a group of a large trunk's steps. | Three copies of each gradient allowed ResNet-50 only 11 steps a second on three servers. |
| [The narrow cut](narrow-cut.md) | On request, learned projections shrink what a study sends. | On a thin link only bytes matter, and the smallest plain format still takes 83 KiB a study. |
| [The update rule](update-rule.md) | The trunk learns with Muon and a look-ahead. | Its gradients arrive late, which harms Adam more. |
| [Reading](reading.md) | Activations count as patient data, and only labels get [a guarantee](label-protection.md). | Scans can be reconstructed, and [noise does not prevent that](leakage.md). |
| [Simulation](simulation.md) | The real nodes run on virtual time, with seeded faults. | Any failure can be repeated exactly. |

## All decisions

A journal is history: its figures and commands are of the commits that it names, and [the docs](../docs/index.md) have this version's. [Some benchmarks have been deleted](tidying.md#benchmarks). Most options that were
built can be had with `git checkout`. Where one was only a trial, or only reasoned through, the file says so. [The glossary](../docs/reference/glossary.md) has
today's words, and [another page](older-words.md) has the others.

The first commit that did the main job from start to finish is 61d4055, which the benchmarks call `first-working`. Later versions are measured against it.

Other pages have [the work that is built but not merged](unmerged.md), [the targets that we missed](missed-targets.md), [how long the commands take](command-times.md) and
[the audit of release 0.2](audit-of-0.2.md). The testers, reviewers and newcomers whom the journal mentions were language models.

| safety | we chose | over |
|---|---|---|
| [The starting design](design.md) | compute, then decide, then apply; one trunk | a pipeline of servers; trunks that are averaged |
| [Deciding](deciding.md) | etcd only orders, and a pure function decides | a transaction in etcd for each step |
| [Sealed leases](sealed-leases.md) | a step counts once its `Save` was seen committed in time | a time in the `Save`; the hospital confirming |
| [Committed is final](finality.md) | four members, a commit on three, and a bootstrap from three disks | three members and ten guards; an empty fifth seat; five members |
| [etcd's database](etcds-database.md) | never copy or read it, and renew the cluster instead | four checks of it |
| [The pause of a renewal](renewal-pause.md) | a checkpoint of the decoded log, which a digest ties to the log's bytes | keeping it in memory; a decoder in C |
| [Upkeep](upkeep.md) | every node keeps every job, under either command | refusing `drain` and `recover` beside `start` |
| [Recovery](recovery.md) | one command, which ends a generation and signs the next | healing by itself |
| [A log is known by its content](histories.md) | comparing two logs entry by entry | a hash in the queue; the majority; the longer log |
| [Witnesses](witnesses.md), since replaced | tell a hospital once two servers have the entry on disk | one server; a majority |
| [The ledger's gate](ledger-gate.md) | no member votes on a disk that it found | three gates that let it, which a model refuted |
| [The history](history.md) | a write-ahead progress record beside it | memos kept by the servers; reading the history back |
| [Rebuilding the ledger](rebuilding-the-ledger.md), since replaced | found it from a server's log; a founding writes the order that it relies on | etcd's users and roles; a flag at the servers |
| [Replication](replication.md) | three copies of each step's gradient | copies of each round's sum alone |
| [Counting by machine](machines.md) | hosts in the log, and one rule for every layout | hosts from each node's file; a special case for one host |
| [Counting by zone](zones.md) | a third level in the one count, and zones that any server brings into the log | the zone in place of the host; a command of its own; six members |
| [Suspicion](suspicion.md) | keep what reads badly until a good copy replaces it | deleting it; rebuilding from nothing |
| [Room](room.md) | memory is granted before a byte is sent | two simpler rules for how many passes run at once |
| [The queue of jobs](queue.md), since replaced | signed notices that need no vote, and one port that `serve` shares out | a second ledger; the running job's log; Paxos among the servers |
| [Membership](membership.md) | each change to a live run is an entry in the log | editing the job and node files |
| [Counting studies](counting.md) | the job estimates, and a hospital's first `Join` settles its count | a number that must match; waiting for every count |
| [Mirrors and pruning](disks.md) | each hospital signs away the steps that it has mirrored | automatic snapshots; consent held by the servers |
| [Nodes](nodes.md) | coroutines, and a connection for each conversation | state machines; multiplexing |
| [One wrong server](one-wrong-server.md) | a second server for terms and snapshots, receipts for payloads, and another machine's clock for leases | one server's word |
| [Second opinions](second-opinions.md) | a hospital sends each forward pass to two servers | a check for each kind of result |
| [The permission to delete](permission-to-delete.md) | a drop shows that every job can be rebuilt, and the log confirms what it has kept | rewriting manifests; keeping gradients; a checkpoint by `rewind` |
| [Overload](overload.md) | a write is repeated only at a member that has shown a leader | hedges on a timer; deadlines in etcd |

| speed | we chose | over |
|---|---|---|
| [Homes, timetables and one credit](one-credit.md) | hospitals packed onto servers, each of which decides who sends next | credits from the coordinator, with lags, trials and searches |
| [One scheduler](scheduler.md), since replaced | credits from one place, taken before any weights are read | sixteen rules that each saw a part |
| [Fewer rules](fewer-rules.md) | delete the six that no scene, test or seed needs | keeping every repair |
| [One coordinator](coordinator.md) | a coordinator named in the log | duties that each server derives |
| [Transport](transport.md) | OpenSSL on our own buffers, and two loops in C | Python's `ssl`; gRPC |
| [Waits that never ended](endless-waits.md) | no lease where nothing is saved; a timed trial pass names the lease | smaller batches for scoring; advice from the link alone |
| [Measured leases](measured-leases.md) | a hospital times its own steps, and a long lease binds nobody else | a value worked out beforehand; leases that are extended |
| [Public TLS](public-tls.md) | one C module on the system's OpenSSL | Intel's AES as a provider; private bindings; `ssl`; pyOpenSSL's public calls |
| [Workers](workers.md) | every pass has a process of its own, and may have several threads | threads alone; forks that hold several passes; slices of a batch |
| [Long links](long-links.md), since replaced | keep to the connection that is up to speed, and ask ahead | overlapping uploads; larger buffers |
| [Filling long links](stripes.md), since replaced | stripes on lanes that all steps share | a pool of connections; wider buffers |
| [Three round trips](early-grants.md) | an ask that names no step, and news that stays | submitting a step early |
| [Stalls and cold lanes](stalls.md) | gentle probes, and lanes that are kept warm | stripes on thin links |
| [Lossy and wavering paths](wavering-paths.md) | stripes on lossy links, and staying with warm lanes | unequal stripes |
| [Pieces on a pool of lanes](lanes.md) | small pieces, moved in C to any lane with room, and paced by what TCP has acknowledged | volleys that the kernel spaces; a window in place of a pace; keeping to one lane |
| [A pace on a busy host](late-senders.md) | a late sender catches up, and jitter is no queue | no pace; probes that never end |
| [One step's timeline](one-step.md) | two parts, and grants that are timed by their uploads' arrival | arithmetic on the event loop |
| [Where the time goes](where-the-time-goes.md) | a table of the whole job before and after each large change | better places for hospitals |
| [The whole job on separate machines](whole-job-apart.md) | whole epochs on 60 machines | the largest hospital alone |
| [Handing work to threads](hand-overs.md) | one future for each call | `ThreadPoolExecutor` |
| [A newer OpenSSL](openssl.md) | conda-forge's, in the virtual environment | requiring a newer system |
| [The chains](chains.md) | one kernel with portable bits at any width | oneDNN's native kernels at the hospitals |
| [Tiles](tiles.md) | tiling only plain layers beside the cut, and a head start that is a cache | trials; deferring any convolution; a workspace for an upload |
| [Passes](passes.md) | compiled norms in PyTorch's order of sums, and a profile advised by timing the job's own trunk | a variance in one sweep; advice from the instructions alone |
| [The control plane](control-plane.md) | rations that gather only under load | uvloop; a coordinator that passes the log on |
| [Pacing commits](pacing-commits.md) | every 4 ms while cores are idle, and by the steps' length once they are full | a constant time; asking the scheduler |
| [From the vote to the news](vote-to-news.md) | `serve` reads a fast log in batches, and the servers spread evenly over the members | a coordinator that seals; writing at the leader; short slices for event loops |
| [Idle nodes](idle-nodes.md) | between jobs, all loops wake on one slow tick | longer periods everywhere; quiet long polls |
| [The event loops](event-loops.md) | asyncio's loop with less bookkeeping | uvloop; dozing; huge pages |
| [The ends of a job](ends-of-a-job.md) | final scores make way for settling; hospitals start as forks | holding the first step; one backward pass for a fit |
| [A step's processor time](processor-time.md) | all those changes, timed together | the same job on 0.2.0 |
| [Gradients](gradients.md) | chunks, teams of three, and awaited forks | two copies; direct writes for every copy |
| [Busy cores](busy-cores.md) | settings chosen from the network and the machines | fixed defaults |
| [What privacy leaves open](what-privacy-leaves-open.md) | four caveats stay | scores on randomised labels; a sealed node file |
| [Detours](detours.md) | a member carries a connection round a cut link, if training would otherwise stop | electing another coordinator; gradients in the ledger |
| [Slow nodes](slow-nodes.md) | one comparison of the chores that all peers do | a node that judges itself |
| [Echoes](echoes.md) | reports echo heartbeats, and a hospital asks a second server for late news | judging a link by silence |
| [Rooms and workspaces](rooms-and-workspaces.md) | a late pass holds only its activations | holding its graph too |
| [One log](one-log.md) | one ledger for all jobs, no retirement for absence, and sealed models | a queue without a vote; inferring absence; rebuilding chains |
| [Testing every state of a job](job-states.md) | a search of the queue's states, with the real decisions | `serve` in the simulator; more rows on real processes |
| [Tests that failed by chance](flaky-tests.md) | reading them, and waiting for the event itself | repeating the suite; overloading the machine |
| [Taking over an old queue](taking-over.md) | servers that convert by themselves | a command for each kit |
| [Flow control](flow-control.md), since replaced | measure the link, pace both directions just below it, and upload by a timetable; on a thin link, downloads take turns | two uploads at once; stripes and one stream, in a model |
| [Shortages](shortages.md) | a spoilt thread or a lost fork is replaced | starting the whole node again |
| [Memory](memory.md) | tcmalloc where it is installed | a heap of our own in C; keeping all freed memory, or an allowance |
| [Resuming](resuming.md), since deleted | the ledger comes back while servers import PyTorch | one after the other |
| [Holding](holding.md) | hold the autograd graph | computing it again |
| [Slots](slots.md), since deleted | a gradient is written over an old one, for one sync | a file each; one file with `O_DIRECT` and a sync for many |
| [etcd as a log](etcd-as-a-log.md) | its JSON gateway | gRPC |
| [Bundles](bundles.md) | one server writes many steps to the ledger at once | a write for each step |
| [Rounds](rounds.md) | one server closes them, and they stretch | fixed rounds, closed in turn |
| [Shared sums](shared-sums.md) | one stored sum for a group of voted steps, saved whole or not at all | factors fixed before the seal; groups for small trunks |
| [Large trunks on a busy disk](slow-disks.md) | one group at a time, steps held back by the disk's speed, and a sync for each chunk | a count of chunks at the disk; writing behind |
| [Faulty servers](faulty-servers.md) | one pass in 64 is repeated in another zone, and a third server decides; a rebuild goes past a wrong step | two witnesses for each sample; a copy of the weights beside the secret |
| [Fast rounds](fast-rounds.md) | three servers each add up and apply every round, through adders of their own | an owner for each slice of the weights; one sum that all apply |
| [Summers](summers.md) | gradients are added up where they lie | fetching them all to one server |
| [Hubs](hubs.md) | two servers pass on everyone's health | heartbeats from all to all |
| [One machine](one-machine.md) | keep each node to six cores | a dozen knobs that did nothing |
| [A full machine](full-machine.md) | seven small changes, each timed within one job | more credits, and placing the work ourselves |
| [Lost speed](lost-speed.md) | start TLS records in mid-page, and pay for the rest | a setting of glibc; more credits; sums of biases in NumPy |
| [Large trunks](large-trunks.md) | threads that own a weight each, updates in place, a standby, and old states on the disk | owner processes; a new state for each round |
| [Replay](replay.md) | small tasks, on a process for each core | threads |
| [Compression](compression.md) | bfloat16 or 8 bits, on request | one scale for each study |
| [The narrow cut](narrow-cut.md) | learned projections of patches in 8 bits, first fitted on made-up pictures | fewer channels alone; fewer places; 4 bits; a random basis |
| [Counting all the bytes](counting-bytes.md) | sums over the egress record, by purpose; statistics on 8 batches | counts at the servers; offsets on fewer batches |
| [The sparse cut](sparse-cut.md) | a bitmap for each study, proved harmless on autograd's graph | one bitmap for the batch; a trial alone |
| [Benchmarks](benchmarks.md) | each reference at its best | its usual, slower way |

| learning | we chose | over |
|---|---|---|
| [The update rule](update-rule.md) | Muon, with look-ahead | Adam |
| [Staleness](staleness.md) | a loose bound, and a cap on steps in flight | a tight bound; larger rounds |
| [Many small sites](many-sites.md) | damped Muon, a centred gradient, and a common start on request | a strong secret start; a start that is half secret |
| [Real networks](real-networks.md) | stronger centring | a small secret start; a trunk that pulls the bottoms together |
| [What a head gives, and checked offsets](checked-offsets.md) | told by trials, and undone to logits; offsets that the other half of the studies confirms | reading the layers or the loss; no offsets for probabilities |
| [No trial vouches for a pass](no-trial-vouches.md) | keyed draws, a copied input and one lock, for all of a user's code | more trials; seeding the process's generator |
| [Norms on maps that lie channels last](norms.md) | sums in pairs, and gradients laid out as their inputs | plain copies for BatchNorm |
| [Settling](settling.md) | one offset for each output, fitted on the protected labels | fitting the whole head; fitting on the true labels |
| [Late hospitals](late-hospitals.md) | the trunk keeps some of its rate for a hospital that is behind | repeating batches |
| [Pretrained trunks](pretrained-trunks.md) | decay towards the starting weights, and rates by each matrix's size | such decay for every matrix |
| [Muon's cost](muon.md) | the smaller Gram matrix, and half of each product | the Gram matrix of the rows |
| [Pace](pace.md) | a site that is ahead waits a little | priority in each server's queue |
| [Slow steps](slow-steps.md) | a small site's longest wait grows with the time that steps take | no limit to that wait |
| [Synthetic studies](synthetic-studies.md) | moderately faint findings | two fainter kinds |
| [Numerics](numerics.md) | only those savings that keep PyTorch's bits | quicker sums in another order |
| [Native kernels](native-kernels.md) | a job may give the trunk its own numerics; the default is portable | native by default; MKL's products |
| [Arithmetic](arithmetic.md) | PyTorch's own convolutions; products through oneDNN | filters' gradients or whole convolutions in C; OpenBLAS; tiles |
| [Layouts](layouts.md) | channels last for each part that can take it | plain tensors everywhere; a setting |
| [Plain modules](plain-modules.md) | a user's `nn.Module`s, made pure | copies of them; a lock round dropout |
| [The whole model](the-whole-model.md) | one comparison with a fresh build of the user's model | two narrower comparisons |
| [Held baselines](held-baselines.md) | a baseline keeps the same files as a run, and opens them with the same code | one digest; the run's own fingerprint |

| privacy and security | we chose | over |
|---|---|---|
| [Reading](reading.md) | to treat activations as patient data | trusting the U shape to hide them |
| [Egress](egress.md) | one way out, with a sealed record | syncing every line of it, or none |
| [Segments of the egress record](egress-segments.md) | cuts in one chain, with an index | a header in each file; renaming before creating |
| [Syncing the egress record](egress-syncs.md) | every line, before its message leaves | only the payloads' lines; writing ahead what may be sent |
| [Label protection](label-protection.md) | randomised response, fitted by likelihood | noise on the gradient; secret heads; a second head |
| [Consent to unprotected labels](consent-to-unprotected-labels.md) | the site's own records decide | a warning; the job's word that it is old |
| [Leakage](leakage.md) | attack what servers really received; noise on scans | noise on activations |
| [Hostile peers](hostile-peers.md) | weigh a gradient by its size; a share for each site | clipping at a fixed size |
| [A review of the boundary](boundary-review.md) | import only approved files; findings in the policy; one shared score an epoch | refusing stray files; scoring noisy labels; clamping BatchNorm's statistics |
| [Three ways in which one hospital could harm the others](one-hospital.md) | screen entries; keep a slow site to half of the servers; bound activations by the median site | sharing a server by time; one norm for gradient and statistics |
| [A finite trunk](finite.md) | skip a round whose result is not finite | refusing it; mending one division |
| [Signatures](signatures.md) | a hospital signs, and the log's rule checks | a check at the hospital alone; trusting the first `Join` |
| [Revocation](revocation.md) | a signed list | an entry in the log |
| [Renewing certificates](renewing-certificates.md) | a new key, signed in the operator's folder | an authority at the servers; the same key again; revoking the old certificate |
| [What a server sees](what-a-server-sees.md) | orders that follow from the pictures, and digests that are bound to their run | the run's ID in the shuffle; keyed names |

| using it | we chose | over |
|---|---|---|
| [Kits](kits.md) | a folder for each node, and keys made on site | a script that made every key |
| [Packaging](packaging.md) | an extra for each role; a range of PyTorch, and a short lock file | one version for all; a full lock; tensorboardX; python-socks |
| [Refusing release 0.1](first-release.md), since replaced | recognise its folders wherever one is read | a mark in every folder; reading its log |
| [Late upgrades](late-upgrades.md) | an entry at which an earlier release stops reading, unless the others' handshakes deny it | stopping at every unknown entry; a signed entry |
| [Versions](versions.md) | a number each for the wire, the rules and the arithmetic | one release, to the letter |
| [Switching by order](switching.md) | a signed order that travels across wires, and programs in a folder that a node only reads | a notice in the queue; a path in the kit; a parent that falls back |
| [Upgrades](upgrades.md) | folders that open as they are, and `rewind` after a restore | a command that converts them |
| [Deploying](deploying.md) | a drill under podman and systemd-nspawn; a container that waits to be mended | a limit on restarts; hiding the exit status |
| [Scans](scans.md) | decode first, in processes, and fingerprint the result | threads; a digest of each file |
| [Reading tables](reading-tables.md) | every spelling of a value or an ID, and a refusal where it is ambiguous | three words for no value |
| [Checking pictures](pictures.md) | check the picture that a file gives | believing its header |
| [Physical units](physical-units.md) | a fixed window for CT, and a named one where the unit is unknown | the header's window; guessing from the pixels |
| [Checking the fixes](check-of-the-known-faults.md) | one curve for PET in a known unit | stretching each study |
| [Three splits](three-splits.md) | a test split that no node reads | two sides, and a filter |
| [Readers do not guess](readers-do-not-guess.md) | a refusal that names the key which decides | longer lists of words |
| [Idle keys](idle-keys.md) | refusing a key that cannot act | a warning; writing the rate into the user's optimiser |
| [Tasks](tasks.md) | one object, given with the network's code | a table in the job |
| [Cutting a whole model](cutting.md) | record a real run into a `torch.fx` graph | symbolic tracing; `torch.export` |
| [Using the result](using-the-result.md) | a `torch.export` program | a state dict; TorchScript |
| [Comparing with baselines](comparing.md) | DeLong's terms by patient, with two corrections; a rounded file across machines | Wilson's ends joined; 1.96 standard errors; an entry in the log |
| [The time of `evaluate`](scoring-speed.md) | one sort for each finding, and the same bits | a slope from weighted ties; a merge of two sorts |
| [Folds, oversampling and tuning](tuning.md) | ranges of each patient's own lot; repeats by a study's own labels; a callback | folds of equal size; balancing anew at every start; a tuner of our own |
| [Evaluating](evaluating.md) | resampled patients, with a widened interval for shares; a signed entry with coarse numbers | percentiles; resampled studies; pooled predictions |
| [A model without its run](external-tests.md) | an export that says how its scans are read | preprocessing in the graph |
| [One model](one-model.md) | the head joins the trunk, and BatchNorm's statistics are pooled and then fixed | trained offsets |
| [Views and clinical variables](views-and-variables.md) | one packed array, and a regression with its own loss | three inputs; one shared loss |
| [The best epoch, and stopping early](best-epoch.md) | snapshots and scores in the log; a stop that leaves the open batches | a watcher that decides; refusing the open steps |
| [An epoch that every hospital has had](epochs-together.md) | mark epochs without an absent hospital, and never keep those | waiting for an absent hospital; epochs by all saved steps |
| [Wrong answers and lost runs](wrong-answers.md) | whole patients; flagged scores; corrections once joined; watched builds | leaving findings out; a mark on disk; copying the folder |
| [Hospitals' names](names.md) | any short DNS label that is no other role's; a table's order does not count | a prefix on every name; display names over numbers |
| [The console](console.md) | read the log; healthy means saving steps | polling the servers |
| [Time left](time-left.md) | each hospital's own recent pace | the whole job's speed |
| [First use](first-use.md) | a newcomer on ten machines, another from a clone to an evaluation, and each stumble | trusting the tutorial's test |
| [A PACS's faults](pacs-faults.md) | every reply is checked, and a failure is one study's only while the PACS gives another | believing the PACS |

| testing | we chose | over |
|---|---|---|
| [Simulation](simulation.md) | the real nodes, on virtual time | simulating a model of them |
| [The supervisor in the simulator](simulating-the-supervisor.md) | the real supervisor and commands, over a model of Raft | a ledger that never loses an entry |
| [Mutation testing](mutation.md) | mutmut's operators and deleted statements, against a test for each guard | `mutmut run`; Cosmic Ray; more seeds |
| [Audits](audits.md) | an outsider taps real processes, and reads and trains again | trusting `verify` and `replay` |
| [The whole main job, with faults](whole-job-with-faults.md) | 100,000 steps, 106 kills and 40 pauses, and then `verify` and `replay` | short jobs alone |
| [Checking the promises](promises.md) | a frozen list, held against what hospitals and operators are told | a list that follows the docs |
| [A last attempt to lose a step](losing-a-step.md) | a ledger that stays small while a machine is away | deadlines that grow with the log |
| [The launcher](launcher.md) | the kernel ends the nodes when it dies | signal handlers; a pipe |
| [One supervisor](one-supervisor.md) | one pure function decides a job's life, and `start` is one file | `run` under `start`, which was slower; a server's jobs as tasks in one process |
| [Relays](relays.md) | processes that slow and cut links | packet filters, which need root |
| [Checking apart](checking-apart.md) | each party replays its own part | one joint replay |
| [One verify, one replay](one-check.md) | one judge over three sources | one way to compute for all three |
| [One engine for replay](one-engine.md) | the same tasks for a folder, an operator and a hospital | a hospital's own loop |
| [Documentation](documentation.md) | a test types the pages into shells | generated pages |
| [A short manual](short-manual.md) | pages for their readers, and a reference that is generated from the code | a sentence for every exception |
| [Tidying](tidying.md) | no benchmark that nothing uses, and no import cycle | keeping every script that gave a figure |
| [Three readers' questions](readers.md) | thirty questions, written before the pages were read | trusting the writers |
| [The docs' site](docs-site.md) | Sphinx with MyST, given the whole repository | Zensical; MkDocs |
| [A hospital's own limits](own-limits.md) | a valve under TLS, and each rest in the log | counting in TLS; a clamp on the window; comparing clocks |
| [What limits a job](bottlenecks.md) | the server divides each step's time among stages | sampling waits; reports from hospitals; how full each resource is |
| [One gate](one-gate.md) | a verdict for each message, from the present policy | restarting from `serve`; the operator's word on the bottom |
| [Fixed lists](fixed-lists.md) | a manifest of keyed names, applied before any row is read | a copy of the table; the record of sides |
| [Dropping patients](dropping-patients.md) | a stand-in in each batch, and a checkpoint with the credentials | shorter batches; requiring a mirror |
| [Scans in a PACS](pacs.md) | decoded scans and notes in the cache; addresses from the machine's own list | a copy of the originals; a login that `[scans]` names |
| [Newcomers](newcomers.md) | an invitation in the queue; sites that ask say so beforehand | asking every site; a new plan |
| [Moving a hospital](moving.md) | a sealed hand-over that counts for one start | trusting a quorum of zones |
| [Missing labels](missing-labels.md) | a fair draw, with a noisy count | a third answer; refusing blanks |
| [Reading the trunk](reading-the-trunk.md) | the argument for safety in `protocol/__init__.py` | leaving it to the docs; moving files |
| [Fewer concepts in the servers](fewer-concepts.md) | a file for each gradient; one order of servers; the field's words | slots; removing `drain`, feeds or the memory budget |
| [Simplifying for 0.1](simplifying.md) | short modules, held to the same bits | fewer lines |

[The figures of release 0.5](release-0.5-figures.md) has the latest runs on one machine, and [another page](release-0.5-apart.md) those on separate machines.
[Earlier results](earlier-results.md) has the figures of release 0.1, [the results on the way to 0.2](results-before-0.2.md) and [to 0.5](results-before-0.5.md) those of later commits, and [earlier figures](earlier-figures.md) has those that the guides once gave. [Another page](figures-of-an-earlier-design.md) has those from before homes, lanes and groups.
[Bugs](bugs.md) has each bug that was found before e50d3e7: its symptom, its cause and its mend. Each later bug has
[a file of its own](bugs/README.md).
