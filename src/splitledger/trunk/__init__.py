"""The trunk server. Each module is one part of it, and `server.py` puts them together.

A step, in the order in which it meets them:

    passes.py           the conversation with the hospital: forward, backward and the vote
    grants.py           where it waits for room, and gets its lease
    replicas.py         puts its gradient on three disks
    proposals.py        proposes `Save` or `Refuse`, until the log has decided
    scribe.py           takes its `Save` to the ledger, in a group commit with others
    log_reader.py       reads the log from the ledger, and proposes all other entries
    archive.py          keeps the log on disk, and feeds it to `protocol/state.py`, which decides
    replication.py      waits until the decision is on a second disk
    feeds.py            tells the hospital

A round, which makes the next version of the trunk from saved steps:

    turns.py            which server does work that any could do
    aggregator.py       takes the optimiser's step, and proposes `Round`
    sums.py             adds up the gradients, on the servers where they lie
    versions.py         spreads the new weights, and makes old ones again
    snapshots.py        the trunk's part of a snapshot

All the while:

    peers.py            heartbeats: which servers are alive
    attendance.py       which hospitals are there
    shares.py           how often one hospital may ask for things
    repair.py           fetches the replicas that this disk lacks, and deletes needless ones
    lifecycle.py        joins a live run, and leaves it when drained
    high_water_mark.py  answers the ledger's members
    status.py           answers an operator
    probes.py           answers `preflight`

These touch the world only through `protocol/ports.py`. `process.py` supplies the real ports.
"""
