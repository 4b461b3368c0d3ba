"""The trunk server. Each folder is one of its jobs, and `server.py` puts them together.

    passes/        runs steps for hospitals, and proposes what became of each
    log/           reads the log and keeps it, and tells others what it says
    replicas/      keeps gradients, sums and checkpoints on three machines
    aggregation/   makes the next version of the trunk from saved steps, and spreads it
    coordination/  the one server that plans homes and commits steps, and the others' link to it
    membership/    which servers there are, and how this one comes and goes

`keeper.py` is the part of a server that needs no network to compute with: the log and the replicas.
`status.py` answers an operator, and `probes.py` answers `preflight`.

The rules that they carry out are in `protocol/`, which says when a step may start and why it is
safe. To follow one step, read `passes/serving.py`.

All these touch the world only through `protocol/ports.py`. `process.py` supplies the real ports,
and `forks.py` and `fork_server.py` compute the trunk, in other processes than the server's own.
"""
