"""What an operator can check from its kit, through the trunk servers: the log, and the trunk.

It has no hospital's studies, so it takes each round's sum as the servers have kept it.
"""

import asyncio
import collections
from collections.abc import Callable

from splitledger.audit.kits.servers import TrunkServers
from splitledger.audit.log import Log
from splitledger.audit.replay.folder import Replayed
from splitledger.audit.verify.blobs import check_replicas
from splitledger.audit.verify.findings import Findings
from splitledger.audit.verify.promises import broken_promises, changes
from splitledger.concurrency import both
from splitledger.learning.terms import own_terms
from splitledger.learning.trunk import Trunk
from splitledger.protocol.entries import Closed
from splitledger.protocol.rounds import checkpoint_of
from splitledger.protocol.steps import digest


async def verify(servers: TrunkServers) -> tuple[Log, Findings]:
    log = await servers.read_log()
    findings = Findings([*servers.forks, *broken_promises(log, Trunk(log.job).cut)])
    findings.notes += changes(log)
    names = log.remaining(log.job.servers)
    if silent := [name for name in names if name not in servers.statuses]:
        findings.notes.append(f"{', '.join(silent)} did not answer: nothing there is checked")
    is_settled = not silent and all(servers.statuses[name].settled for name in names)
    replicas = collections.Counter({blob: len(at) for blob, at in servers.holders.items()})
    check_replicas(log, replicas, len(names) - len(silent), is_settled, findings)
    return log, findings


async def replay(servers: TrunkServers, on_round: Callable[[int, int], None]) -> Replayed:
    """From the seed or, if history is pruned, from the oldest checkpoint that is left."""
    log = await servers.read_log()
    trunk = Trunk(log.job)
    state = trunk.initial_state()
    assert log.state.terms is not None
    log.state.terms.require(own_terms(log.job, digest(state)))
    result = Replayed(steps=0, differences=[*servers.forks])
    result.notes.append("each round is taken from its stored sum: hospitals replay the steps")
    rounds, first = log.facts(Closed), checkpoint_of(log.state.pruned)
    if checkpoint := first and rounds[first - 1].round.state_blob:
        result.notes.append(f"history is pruned: version {first} is taken on trust")
        state = await servers.fetch(checkpoint)

    async def sum_after(version: int) -> bytes:
        return await servers.fetch(rounds[version].round.sum_blob) if version < len(rounds) else b""

    states, total = {first: digest(state)}, await sum_after(first)
    for closed in rounds[first:]:
        claimed, version = closed.round, closed.round.version
        advancing = asyncio.to_thread(trunk.advance, state, total, closed.facts)
        state, total = await both(advancing, sum_after(version))  # the next is fetched meanwhile
        states[version], served = digest(state), digest(trunk.served(state))
        result.steps += closed.facts.steps
        result.parties["trunk"] = {"live": claimed.served_digest.hex(), "replayed": served.hex()}
        if served != claimed.served_digest or claimed.state_digest not in (None, states[version]):
            result.differences.append(f"round {version} is not what its sum gives")
            break
        on_round(version - first, len(rounds) - first)
    for number, snapshot in enumerate(log.state.snapshots):
        blob = snapshot.trunk_blob
        if blob and states.get(int(blob.label), blob.digest) != blob.digest:
            result.differences.append(f"the trunk's part of snapshot {number} differs")
    return result
