"""What changes a live run: each order checks that it can count, and waits until it is final.

Every one may be given again after it was cut short, or has succeeded, and then changes nothing.
"""

import asyncio

from splitledger.config.node import Member
from splitledger.errors import BadInputError, FatalError
from splitledger.operations.operator import Operator
from splitledger.protocol.entries import Add, Admit, Drain, Move, Pause, Prune, Resume
from splitledger.protocol.messages import Status
from splitledger.protocol.roster import FEWEST_STAYING


async def pause(operator: Operator) -> Status:
    before = await operator.newest()
    return await operator.propose(
        Pause(before.pauses), lambda now: (now.pauses, now.paused) > (before.pauses, False)
    )


async def resume(operator: Operator) -> Status:
    before = await operator.newest()
    if not before.paused:
        return before
    return await operator.propose(Resume(before.pauses), lambda now: now.pauses > before.pauses)


async def admit(operator: Operator, hospital: str, studies: int) -> None:
    known = (await operator.newest()).studies_by_hospital
    if hospital not in (*known, expected := f"hospital-{len(known)}"):
        raise BadInputError(f"{hospital} cannot be admitted. The next hospital is {expected}.")
    after = await operator.propose(
        Admit(hospital, studies),
        lambda now: hospital in now.studies_by_hospital or not now.steps_left,
    )
    if hospital not in after.studies_by_hospital:
        raise FatalError("The run has trained all its steps. Start a new one from its snapshot.")
    if hospital in after.retired:
        raise BadInputError(f"{hospital} has been retired. Admit it under a new name: {expected}.")
    if (logged := after.studies_by_hospital[hospital]) != studies:
        raise BadInputError(f"{hospital} is in the run already, with {logged:,} studies.")


async def add_server(operator: Operator, server: str, address: str) -> Status:
    roster = (await operator.newest()).roster
    if server not in (*roster.at("added", "serving"), roster.next_name):
        raise BadInputError(f"{server} cannot be added. The next server is {roster.next_name}.")
    return await operator.propose(Add(server, address), lambda now: server in now.roster.places)


async def drain(operator: Operator, server: str) -> None:
    """Returns once the server is draining, if not gone."""
    statuses, roster = await operator.survey(), (await operator.newest()).roster
    if roster.stage_of(server) in ("draining", "drained"):
        return
    if roster.stage_of(server) != "serving":
        raise BadInputError(
            f"{server} is not serving. Name one of {', '.join(roster.at('serving'))}."
        )
    if not statuses.get(server):
        raise FatalError(f"{server} does not answer. Start it, or give it up with `retire`.")
    too_few = f"Fewer than {FEWEST_STAYING} servers that answer would stay. Add or start one first."
    if sum(bool(statuses.get(name)) for name in roster.at("serving")) <= FEWEST_STAYING:
        raise FatalError(too_few)
    since = roster.places[server].since
    after = await operator.propose(
        Drain(server, since),
        lambda now: (
            now.roster.places[server].since != since
            or len(now.roster.at("serving")) <= FEWEST_STAYING
        ),
    )
    if after.roster.stage_of(server) == "serving":
        raise FatalError(too_few)


async def move(operator: Operator, member: str, to: Member) -> None:
    """Returns once every server has it on disk, so that no later founding can miss it."""
    before, statuses = await operator.newest(), await operator.survey()
    servers = before.roster.at("added", "serving", "draining")
    if silent := [name for name in servers if not statuses.get(name)]:
        raise FatalError(
            f"The ledger will be founded anew, for which it must hear {', '.join(silent)}. "
            "Start or retire every trunk server that is down."
        )
    last = before.moves.get(member)
    is_new = last is None or (last.client, last.peer) != (to.client, to.peer)
    entry = Move(member, (last.generation if last else 0) + is_new, to.client, to.peer)
    after = await operator.propose(
        entry, lambda now: member in now.moves and now.moves[member].generation >= entry.generation
    )
    if after.moves[member] != entry:
        raise FatalError(f"Someone has just moved {member} to {after.moves[member].client}.")
    for server in servers:
        while not ((now := await operator.inspect(server)) and now.durable >= after.position):
            await asyncio.sleep(0.25)


def snapshot_to_prune_to(status: Status, number: int | None) -> int:
    """By default the last that can be."""
    pending = (at for at, snapshot in enumerate(status.snapshots) if not snapshot.complete)
    count = next(pending, len(status.snapshots))
    if not count:
        raise BadInputError("Pruning needs a complete snapshot. Take one: `splitledger snapshot`.")
    if number is not None and number >= count:
        raise BadInputError(
            f"Snapshot {number} cannot be pruned to: it and all before it must be complete. "
            f"Give `--snapshot` {count - 1} or less."
        )
    return count - 1 if number is None else number


async def prune(operator: Operator, number: int) -> Status:
    return await operator.propose(
        Prune(number),
        lambda now: number < len(now.snapshots) and now.pruned >= now.snapshots[number].oldest_read,
    )
