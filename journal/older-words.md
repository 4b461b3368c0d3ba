# Older words

The journal keeps the words that were in use when each file was written. [The glossary](../docs/reference/glossary.md) has the present ones.

| in the journal | now |
|---|---|
| ailment | injected fault |
| `Borrow` | `Recompute` |
| bundle | group commit |
| closer, aggregator | the coordinator |
| summer, partial aggregator | the first server of a shard |
| copies (of a blob) | replicas |
| crowd | connection limits |
| desk, spell | recovery endpoint, nonce |
| follower (of the log) | log reader |
| gate, supervisor | a ledger member's startup |
| founding | bootstrap |
| link (of the log) | chain hash |
| memo, progress record | the write-ahead log of a hospital's history |
| mend | fix |
| office | Raft role |
| rate | learning rate |
| pace, window, slots | gone: the scheduler's credits do their work |
| room | memory budget |
| scribe, hub | gone: the coordinator does their work |
| shun | suspect |
| size (of a gradient) | gradient norm |
| standing | a hospital's state |
| testimony, high-water mark | gone: the members ask the trunk servers nothing about the log |
| tick | keepalive |
| witnessed, replicated (of an entry) | gone: every committed entry is final |
| cursor | a hospital's oldest undecided step |
| diary | a hospital's history and its metrics |
| line | gone: the ring is the only order of the servers |
| marker | a snapshot's position in the log |
| nursery | fork server |
| seat | etcd's member ID |
| slot (on a disk) | gone: a gradient is a blob like any other |
| term (of a coordinator) | the number of an election |

## Inside the protocol, as of beadade7

| Term | Meaning |
|---|---|
| fact | A fact is what an entry of the log turned out to mean, such as "this step is saved". A hospital is told only the facts that concern it, which are its *feed*. |
| incarnation | An incarnation is one start of a hospital's process. A new incarnation *fences* the earlier one, whose undecided steps are then refused. |
| pass | A pass is a trunk server's share of one step: the trunk's forward and backward computation. |
| coordinator | The coordinator is the trunk server that schedules steps, writes to the ledger for the others, and closes rounds. Any server can take over. |
| credit | A credit is the coordinator's permission for one step to start. |
| lag | The lag of a pass is the time for which its server waits for the hospital. A hospital whose passes lag much more than the quickest hospital's is [slow](step-in-detail.md#slow-hospitals). |
| straggler | A straggler is a trunk server or a ledger member that is [much slower than its peers](step-in-detail.md#slow-servers-and-members). |
| stripe, lane | A stripe is one of up to 8 parts into which a step's activations, or their gradient, are divided, so that several connections can carry them at once. A lane is the connection that carries a stripe. |
| memory budget | The memory budget is the memory that a trunk server may use for passes and rounds. A pass takes a *room* for its activations, and a *workspace* while it computes. |
| blob | A blob is a file that is named by its digest. It holds a gradient, a round's sum or a copy of the trunk. |
| replica | A replica is one server's copy of a blob. Each blob normally has replicas in three zones. |
| trunk shard | A step's trunk shard is the set of servers that hold replicas of the step's trunk gradient. |
| ring | The ring is a fixed order of the trunk servers. It decides which servers hold each sum and checkpoint. |
| chain hash | The chain hash is a digest of the log up to some entry. Two logs with the same chain hash agree up to that entry. |
| bootstrap | In a bootstrap, the ledger members start a new etcd cluster from the copies of the log on their disks. |
| generation | A generation is the ledger between two uses of `splitledger recover`. Most runs have only one. |
| notice | A notice is a signed statement about a job, such as an offer or an approval. The queue of jobs is a log of notices, which the ledger puts in order. |
| turn | A turn is a period in which a job is *open*, and may write to the ledger. |
| closed job | A closed job's log takes no entries, because the job has finished, has failed or has made way for another job. The trunk servers still keep its data and answer from it. |
