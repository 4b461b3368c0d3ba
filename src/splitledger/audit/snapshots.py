"""Snapshots are loaded here: only once complete, and only from parts that are vouched for."""

import shlex
from pathlib import Path

from splitledger.audit import disks
from splitledger.audit.log import Log
from splitledger.config.folder import RunFolder
from splitledger.config.node import role_of
from splitledger.errors import BadInputError, FatalError
from splitledger.hospital.remade import remade_part, warn_of_remade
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
        fix = f"Use one of: {known}." if known else "Take one first."
        raise BadInputError(f"{folder.root}: the run has no snapshot {number}. {fix}")
    snapshot = log.state.snapshots[number]
    if not snapshot.complete:
        pending = describe_pending(log, number)
        raise FatalError(f"The {pending}. Let the run continue, or use an earlier snapshot.")
    snapshot.require_every_round(number)
    if party not in snapshot.parts:
        raise BadInputError(f"Snapshot {number} does not include {party}. Use an earlier snapshot.")
    holders = log.holders if party == TRUNK else [party]
    for node in holders:
        data = disks.read_file(part_path(folder.state(node), number))
        if data is not None and part_digest(folder, node, data) == snapshot.parts[party]:
            return data
    if party != TRUNK and data is not None:
        own = folder.state(party), disks.secret_of(folder, party), number, snapshot.parts[party]
        if (remade := remade_part(*own, None)) and remade.part == part_digest(folder, party, data):
            warn_of_remade(party, number, "step")
            return data
    path = part_path(folder.state(holders[0]), number)
    raise FatalError(describe_damaged(folder, holders[0], path))


def describe_damaged(folder: RunFolder, node: str, path: Path) -> str:
    words = (
        f"{path} is missing, damaged or from another snapshot. Start {node} again, and it will "
        "recreate that file."
    )
    if not folder.is_on_one_machine:
        return words
    command = f"splitledger {role_of(node)} {shlex.quote(str(folder.node_file(node)))}"
    return (
        f"{words} If the run has finished, `splitledger run` notices only a missing file. Run "
        f"`{command}` instead, and press Ctrl-C if it is still running once the file has been "
        "written."
    )


def part_digest(folder: RunFolder, node: str, data: bytes) -> bytes:
    """As the log has it: a hospital's is keyed by its secret."""
    if role_of(node) == "trunk":
        return digest(data)
    return private_digest(disks.secret_of(folder, node), data)


def describe_pending(log: Log, number: int) -> str:
    awaited = ", ".join(log.state.snapshots[number].awaited)
    return f"snapshot {number} is pending and cannot be loaded: it waits for {awaited}"
