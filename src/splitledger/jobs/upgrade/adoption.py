"""Makes the queue's first notice from what release 0.2.0 has left at the servers and members.

A job's last saved steps may be in its ledger alone. So for each later job that may go on, the rules
of a bootstrap choose among the members' old disks, and those entries go into the one ledger.
"""

import functools
from collections.abc import Awaitable, Callable

from msgspec.structs import replace

from splitledger.config.job import MEMBERS
from splitledger.config.zones import latest
from splitledger.identity.succession import SignedGeneration
from splitledger.jobs.contacts import Contacts
from splitledger.jobs.folders import folder_of
from splitledger.jobs.own_process import gone_from
from splitledger.jobs.queue_replica import QueueReplica
from splitledger.jobs.upgrade.holdings import Gathered, StoredLog, gather, is_needed
from splitledger.jobs.upgrade.old_queue import Begun, OldQueue, notice_files
from splitledger.ledger.member.rules import QUORUM, BootstrapFrom, Found, decide
from splitledger.protocol.entries import NO_OP, encode
from splitledger.protocol.generations import Generation
from splitledger.protocol.machines import Machines
from splitledger.protocol.notices import Adopted, Close, Imported
from splitledger.protocol.turns import Turn

# Puts a run's entries after a position in the ledger. It may raise `LedgerUnavailableError`.
Carry = Callable[[str, int, list[bytes]], Awaitable[Turn]]

_AHEAD_OF_ALL = -2  # in `Alliance.in_line`, so that the job which was running goes on first
LEDGER_LOST = (
    "its ledger was lost before the upgrade. `splitledger retry` continues it from the longest log "
    "that a trunk server has"
)


class _NotYetError(Exception):
    """More nodes must answer first. The message names them."""


@functools.lru_cache(maxsize=1)
def holds_back(copy: QueueReplica) -> bool:
    """Says whether this server's own files show that the first job must not run for now."""
    return not OldQueue(copy, notice_files(copy.kit.queue)).is_first_running


async def imported(copy: QueueReplica, contacts: Contacts, carry: Carry) -> Imported | str:
    """Returns the queue's first notice, or else what this server waits for."""
    if not is_needed(copy.queue.first.job):
        return Imported(copy.config.run)
    gathered, old, servers = await gather(copy, contacts)
    if (unheard := servers.keys() - gathered.holdings.keys()) and not old.notices:
        # That release's `start` kept no queue, so only the log shows who has left under it.
        left = unheard.intersection(await gone_from(copy, copy.queue.first))
        servers = {name: address for name, address in servers.items() if name not in left}
    machines = Machines.at(servers, latest(copy.config.zones, old.queue.zones))
    silent = sorted(servers.keys() - gathered.holdings.keys())
    # A command succeeded once two zones had its notice. One of those may since have lost its disk.
    unsure = [*silent, *(name for name, of in gathered.holdings.items() if not of.notices)]
    are_enough = machines.survive_a_loss(servers.keys() - silent, among=servers)
    try:
        if silent and (
            machines.count_zones(unsure if old.notices else silent) > 1 or not are_enough
        ):
            raise _NotYetError(", ".join(silent))
        # Or the other may have an old disk. The members have heard the notices too.
        if unheard and len(gathered.members_read) < QUORUM:
            raise _NotYetError(" or ".join([*silent, "the ledger members"]))
        closed = [e for e in old.begun if not (e.job.is_first and old.is_first_running)]
        adopted = [_adopted(copy, each, gathered, machines, silent) for each in closed]
    except _NotYetError as awaited:
        return f"{awaited}, to take over the jobs of release 0.2.0"
    jobs = [
        replace(job, tail=await carry(job.run, job.end - len(tail), tail)) if tail else job
        for job, tail in adopted
    ]
    last = old.last_begun
    running = last.job.run if last.began.attempt == last.job.attempt and not last.ended else None
    jobs = [replace(job, place=_AHEAD_OF_ALL) if job.run == running else job for job in jobs]
    return Imported(copy.config.run, tuple(map(encode, old.notices)), tuple(jobs))


def _adopted(
    copy: QueueReplica, begun: Begun, gathered: Gathered, machines: Machines, silent: list[str]
) -> tuple[Adopted, list[bytes]]:
    """Returns how a job stands, and the last entries of its log."""
    run, reached, close = begun.job.run, begun.reached, None
    if old := begun.ended:
        has_snapshot = old.final_position > 0
        close = Close(run, 0, old.failure, old.hospitals, has_snapshot, old.known, reached.saved)
    attempt = min(begun.began.attempt, begun.job.attempt)
    end = (old and old.final_position) or reached.position
    adopted = Adopted(run, attempt, begun.began.place, close, end, reached.saved)
    logs = [of.logs[run] for of in gathered.holdings.values() if run in of.logs]
    generation = _generation_of(copy, begun, logs)
    adopted = replace(adopted, ends=generation.ends)
    if begun.job.is_first or not begun.may_go_on:  # the first job's ledger is the one ledger
        return adopted, []
    kept = (each.position for each in logs if generation.keeps(each.generation, each.position))
    stored = max(kept, default=0)
    committed = max(stored, reached.position if reached.generation == generation.number else 0)
    disks = {
        member: _restored(member, replace(found, zones=machines.zones), logs, generation, committed)
        for member, found in gathered.disks.setdefault((run, generation.number), {}).items()
    }
    if isinstance(verdict := decide(disks, generation), BootstrapFrom):
        mark = f"{run}generation {generation.number}:".encode()  # without which an entry was void
        tail = [each[len(mark) :] if each.startswith(mark) else NO_OP for each in verdict.carried]
        return replace(adopted, end=verdict.bootstrap.position), tail
    # As for `recover`, every node that may have more of the log must have answered.
    if absent := [member for member in MEMBERS if member not in disks] or silent:
        raise _NotYetError(", ".join(absent))
    lost = Close(run, 0, LEDGER_LOST, tuple(begun.job.hospitals))
    return replace(adopted, ended=lost, end=max(stored, generation.start), saved=0), []


def _generation_of(copy: QueueReplica, begun: Begun, logs: list[StoredLog]) -> Generation:
    """Returns the latest generation of a job's own ledger that the operator has signed."""
    own = folder_of(copy, begun.job).credentials(copy.config.name) / "generation"
    signed = SignedGeneration(copy.credentials.core_authority, own, begun.job.label)
    for content in begun.reached.signed_generation, *(each.signed_generation for each in logs):
        signed.take(content)
    return signed.generation


def _restored(
    member: str, found: Found, logs: list[StoredLog], generation: Generation, committed: int
) -> Found:
    """Returns what a member has, with its backup from the servers if it has lost its disk."""
    found = replace(found, reached=max(found.reached, committed))
    backups = (each.backups[member] for each in logs if member in each.backups)
    fitting = (each for each in backups if each.generation == generation.number and not found.copy)
    best = max(fitting, key=lambda each: each.rank, default=None)
    return best.added_to(found) if best else found
