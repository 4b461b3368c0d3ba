"""Snapshots are loaded here: only once complete, and only from parts that the log vouches for."""

from collections.abc import Iterator
from pathlib import Path

from splitledger.audit import disks
from splitledger.audit.log import Log
from splitledger.audit.verify.findings import Findings
from splitledger.config.folder import RunFolder
from splitledger.config.node import role_of
from splitledger.errors import BadInputError, FatalError
from splitledger.protocol.entries import TRUNK
from splitledger.protocol.steps import digest, private_digest
from splitledger.storage.files import part_path


def load_snapshot(folder: RunFolder, log: Log, number: int) -> dict[str, bytes]:
    """The trunk's part, and that of every hospital still in the run."""
    parties = [TRUNK, *log.remaining(log.hospitals_at(number))]
    return {party: load_part(folder, log, number, party) for party in parties}


def load_part(folder: RunFolder, log: Log, number: int, party: str) -> bytes:
    """One party's weights and optimiser, as safetensors. `party` is a hospital, or `TRUNK`."""
    if not 0 <= number < len(log.state.snapshots):
        known = ", ".join(map(str, range(len(log.state.snapshots))))
        mend = f"Use one of: {known}." if known else "Take one first."
        raise BadInputError(f"{folder.root}: the run has no snapshot {number}. {mend}")
    snapshot = log.state.snapshots[number]
    if not snapshot.complete:
        raise FatalError(f"The {_pending(log, number)}. Let the run go on, or use an earlier one.")
    if party not in snapshot.parts:
        raise BadInputError(f"Snapshot {number} has no part of {party}. Use an earlier one.")
    holders = log.job.servers if party == TRUNK else [party]
    for node in holders:
        data = disks.read_file(part_path(folder.state(node), number))
        if data is not None and _digest_at(folder, node, data) == snapshot.parts[party]:
            return data
    raise FatalError(
        f"{part_path(folder.state(holders[0]), number)} is missing, damaged or from another "
        f"snapshot. Start {holders[0]} again, and it will make its part anew."
    )


def check_snapshots(folder: RunFolder, log: Log, findings: Findings) -> None:
    for number, snapshot in enumerate(log.state.snapshots):
        left_out = [name for name in log.hospitals_at(number) if name not in snapshot.parts]
        if not snapshot.complete:
            findings.notes.append(_pending(log, number))
        elif left_out != (retired := [name for name in left_out if name in log.state.retired]):
            findings.problems.append(f"snapshot {number} is complete without {', '.join(left_out)}")
        elif retired:
            findings.notes.append(f"snapshot {number} is without {', '.join(retired)} (retired)")
        for node, party, path in _filed(folder, log, number):
            what = f"{path}, the part of snapshot {number} at {node},"
            if (data := disks.read_file(path)) is None:
                findings.lag(f"{what} is missing", log.is_settled)
            elif _digest_at(folder, node, data) != snapshot.parts[party]:
                findings.problems.append(
                    f"{what} {_how_it_differs(folder, log, node, party, data)}"
                )
            elif wrong := disks.miscount(data, log.updates_at(number, party)):
                findings.problems.append(f"{what} {wrong}")


def _filed(folder: RunFolder, log: Log, number: int) -> Iterator[tuple[str, str, Path]]:
    for node in log.remaining([*log.job.servers, *log.job.hospitals]):
        party = TRUNK if role_of(node) == "trunk" else node
        if party in log.state.snapshots[number].parts:
            yield node, party, part_path(folder.state(node), number)


def _how_it_differs(folder: RunFolder, log: Log, node: str, party: str, data: bytes) -> str:
    found = _digest_at(folder, node, data)
    for number, snapshot in enumerate(log.state.snapshots):
        if snapshot.parts.get(party) == found:
            return f"belongs to snapshot {number}"
    return "does not have the digest in the log"


def _digest_at(folder: RunFolder, node: str, data: bytes) -> bytes:
    if role_of(node) == "trunk":
        return digest(data)
    return private_digest(disks.secret_of(folder, node), data)


def _pending(log: Log, number: int) -> str:
    awaited = ", ".join(log.state.snapshots[number].awaited)
    return f"snapshot {number} is pending and cannot be loaded: it waits for {awaited}"
