"""What a run has left, read as *claims* that some value has some digest.

The log makes one for each gradient and its norm, each round and each part of a snapshot, and each
disk for the weights that lie on it. Values have the names that `tasks.py` gives them, so a claim is
checked by looking up the digest of what replay has computed under that name.

Every field of an entry that bears on the weights is either claimed here, or is a choice that the
run was free to make: the order, the batches, the versions read, where rounds end and who adds up.
"""

from collections.abc import Iterable, Iterator
from typing import NamedTuple

from splitledger.audit import disks
from splitledger.audit.disks import HospitalDisk
from splitledger.audit.log import Log
from splitledger.audit.replay.tasks import (
    gradients_of,
    group_from,
    served_at,
    settlement_in,
    state_of,
    statistics_in,
    sum_through,
    trunk_part_at,
)
from splitledger.audit.sources.source import Source
from splitledger.config.folder import RunFolder
from splitledger.hospital.state import HospitalState
from splitledger.protocol.entries import (
    TRUNK,
    Closed,
    Filed,
    Saved,
    SavedInGroup,
    SettledPart,
    encode,
)
from splitledger.protocol.steps import digest, of_the_gradient, private_digest
from splitledger.storage.blobs import blob_path
from splitledger.storage.files import part_path, settlement_path
from splitledger.storage.records import records_path


class Claim(NamedTuple):
    value: str  # its name
    digest: bytes | None  # None if it should be on a disk, and is not
    what: str  # who claims it, in words


def in_log(log: Log) -> Iterator[Claim]:
    for item in log.items:
        at = f"at position {item.position} of the log"
        match item.fact:
            case Saved(save=save, index=index):
                step = f"step {save.step.id.text(log.run)} (batch {save.step.batch}, {at})"
                private, shared, norm = gradients_of(index)
                own = of_the_gradient(save.private_digest)
                yield Claim(private, own, f"{step}: the hospital's gradient")
                yield Claim(shared, save.trunk_digest, f"{step}: the trunk's gradient")
                logged = digest(encode(save.gradient_norm))
                yield Claim(norm, logged, f"{step}: its gradient norm")
                steps, what = digest(encode(save.version_steps)), f"{step}: its staleness"
                yield Claim(_steps_in(save.version), steps, what)
                if isinstance(item.fact, SavedInGroup) and (total := item.fact.sum_digest):
                    yield Claim(group_from(index), total, f"{step}: the sum of its group")
            case Closed(round=closing):
                version = closing.version
                name = f"round {version} (made by {closing.server}, {at})"
                yield Claim(sum_through(closing.steps - 1), closing.sum_digest, f"{name}: its sum")
                yield Claim(served_at(version), closing.served_digest, f"{name}: its trunk")
                if kept := closing.state_digest:
                    yield Claim(state_of(TRUNK, version), kept, f"{name}: its checkpoint")
            case Filed(part=part):
                what = f"snapshot {part.snapshot} ({at}): the part of {part.party}"
                yield Claim(part_of(log, part.snapshot, part.party), part.digest, what)
                if part.statistics:
                    what = f"snapshot {part.snapshot} ({at}): the statistics of {part.party}"
                    yield Claim(statistics_in(part.snapshot, part.party), part.statistics, what)
                if isinstance(part, SettledPart):
                    what = f"snapshot {part.snapshot} ({at}): the settlement of {part.party}"
                    yield Claim(settlement_in(part.snapshot, part.party), part.settlement, what)


def counted(log: Log) -> dict[str, bytes]:
    """The digest of how many steps each version contains. A hospital's feed has no rounds."""
    rounds = {closed.round.version: closed.round.steps for closed in log.facts(Closed)}
    return {_steps_in(each): digest(encode(steps)) for each, steps in ({0: 0} | rounds).items()}


def filed_settlements(log: Log) -> dict[str, bytes]:
    """Returns the digests that the files of settlements must have, which `in_log` claims in turn.

    A replay that begins after pruned history cannot compute the earlier settlements.
    """
    return {
        _as_filed(number, name): filed
        for number, snapshot in enumerate(log.state.snapshots)
        for name, filed in snapshot.settlements.items()
    }


def _as_filed(snapshot: int, hospital: str) -> str:
    return f"filed {settlement_in(snapshot, hospital)}"


def _steps_in(version: int) -> str:
    return f"steps/{version}"


def on_disk(source: Source, node: str) -> Iterator[Claim]:
    if disk := source.hospitals.get(node):
        return _on_hospital(source.folder, source.log, node, disk)
    return _on_server(source.folder, source.log, node)


def _on_hospital(folder: RunFolder, log: Log, name: str, disk: HospitalDisk) -> Iterator[Claim]:
    """Its parts of snapshots, and then the weights in its checkpoint, the newest last."""
    state, secret, checkpoint = folder.state(name), disks.secret_of(folder, name), disk.checkpoint
    due = [number for number, each in enumerate(log.state.snapshots) if name in each.parts]
    is_due = log.state.finished and not disk.is_running
    for snapshot in due if is_due else disk.parts:
        data = disks.read_file(path := part_path(state, snapshot))
        found = None if data is None else private_digest(secret, data)
        yield Claim(part_of(log, snapshot, name), found, f"{name}: {path}")
    for snapshot in (each for each in due if name in log.state.snapshots[each].settlements):
        data = disks.read_file(path := settlement_path(state, snapshot))
        if data is not None or is_due:
            found = None if data is None else private_digest(secret, data)
            yield Claim(_as_filed(snapshot, name), found, f"{name}: {path}")
    what = f"{name}: the checkpoint in {records_path(state)}"
    last = state_of(name, log.state.accounts[name].batches.saved)
    if isinstance(checkpoint, HospitalState):
        for back, weights in enumerate(checkpoint.states, start=1 - len(checkpoint.states)):
            value = state_of(name, checkpoint.applied + back)
            yield Claim(value, private_digest(secret, weights), what)
        if is_due and state_of(name, checkpoint.applied) != last:
            yield Claim(last, private_digest(secret, checkpoint.states[-1]), what)
    elif checkpoint or is_due:
        yield Claim(last, None, what)


def is_behind(log: Log, name: str, disk: HospitalDisk) -> bool:
    """Whether it lacks weights that the log leads to, so that they cannot be compared."""
    saved, checkpoint = log.state.accounts[name].batches.saved, disk.checkpoint
    applied = checkpoint.applied if isinstance(checkpoint, HospitalState) else 0
    if not log.state.finished:
        return disk.lacks_a_checkpoint(saved, log.job.in_flight)
    due = {number for number, each in enumerate(log.state.snapshots) if name in each.parts}
    return applied < saved or not due <= set(disk.parts)


def _on_server(folder: RunFolder, log: Log, name: str) -> Iterator[Claim]:
    """Its parts of snapshots and, until the run has settled, its newest checkpoint."""
    state, snapshots = folder.state(name), log.state.snapshots
    filed = [number for number, snapshot in enumerate(snapshots) if snapshot.trunk_blob]
    paths = [(part_of(log, number, TRUNK), part_path(state, number)) for number in filed]
    is_due = log.is_settled and name not in log.extras
    if not log.is_settled:
        blobs = filter(None, (closed.round.state_blob for closed in log.facts(Closed)))
        kept = [(state_of(TRUNK, int(blob.label)), blob_path(state, blob)) for blob in blobs]
        paths = [*[each for each in kept if each[1].exists()][-1:], *paths]
    for value, path in paths:
        data = disks.read_file(path)
        if data is not None or is_due:
            yield Claim(value, None if data is None else digest(data), f"{name}: {path}")


def part_of(log: Log, snapshot: int, party: str) -> str:
    """Names the weights that belong in a part. No task makes those of a snapshot never marked."""
    is_marked = snapshot < len(log.state.snapshots)
    updates = log.updates_at(snapshot, party) if is_marked else None
    updates = -1 if updates is None else updates
    return trunk_part_at(updates) if party == TRUNK else state_of(party, updates)


def false_ones(claims: Iterable[Claim], digests: dict[str, bytes]) -> list[str]:
    false = []
    for claim in claims:
        if claim.digest is None:
            false.append(f"{claim.what} is missing or damaged")
        elif claim.value not in digests:
            false.append(f"{claim.what} contains weights that do not follow from the log")
        elif claim.digest != digests[claim.value]:
            false.append(f"{claim.what} differs from what replay computes")
    return list(dict.fromkeys(false))


def side_by_side(
    claims: list[Claim], digests: dict[str, bytes], is_from_seed: bool
) -> dict[str, str | None]:
    """Both digests of a party's newest weights, or of older ones on its disk if those differ.

    Weights that agree only with others that were taken on trust have not been replayed.
    """
    pairs = [(claim.digest, digests.get(claim.value)) for claim in claims]
    wrong = [(live, replayed) for live, replayed in pairs if live != replayed]
    live, replayed = (wrong or pairs or [(None, None)])[-1]
    replayed = replayed if wrong or is_from_seed else None
    return {"live": live.hex() if live else None, "replayed": replayed.hex() if replayed else None}
