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
