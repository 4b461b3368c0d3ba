"""The trunk server. Each folder is one of its jobs, and `server.py` puts them together.

    passes/        runs steps for hospitals, and proposes what became of each
    log/           reads the log and keeps it, and tells others what it says
    replicas/      keeps gradients, sums and checkpoints on three disks
    aggregation/   makes the next version of the trunk from saved steps, and spreads it
    coordination/  the one server that schedules steps and commits them, and the others' link to it
    membership/    which servers there are, and how this one comes and goes

`status.py` answers an operator, and `probes.py` answers `preflight`. `starting.py` answers the
ledger's members while PyTorch is being imported.

To see when a step may start, read `protocol/scheduler.py`. To see why it is safe, read
`passes/serving.py`, `passes/proposals.py` and `protocol/state.py`.

All these touch the world only through `protocol/ports.py`. `process.py` supplies the real ports.
"""
