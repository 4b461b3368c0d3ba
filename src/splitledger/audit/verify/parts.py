"""Holds each snapshot, and the parts of it on the nodes' disks, to the log."""

import safetensors

from splitledger.audit import disks
from splitledger.audit.findings import Findings
from splitledger.audit.log import Log
from splitledger.audit.snapshots import describe_pending, part_digest
from splitledger.config.folder import RunFolder
from splitledger.config.node import role_of
from splitledger.hospital.remade import remade_part
from splitledger.learning import optimisers, tensors
from splitledger.learning.adding import HALTED
from splitledger.protocol.entries import TRUNK
from splitledger.storage.files import part_path, settlement_path


def check_snapshots(log: Log, findings: Findings) -> None:
    """A snapshot that is complete may lack only the parts of retired hospitals."""
    for number, snapshot in enumerate(log.state.snapshots):
        left_out = [name for name in log.hospitals_at(number) if name not in snapshot.parts]
        names = ", ".join(left_out)
        if not snapshot.complete:
            findings.notes.append(describe_pending(log, number))
        elif any(name not in log.state.retired for name in left_out):
            findings.problems.append(f"snapshot {number} is complete without {names}")
        elif left_out:
            findings.notes.append(f"snapshot {number} is without {names} (retired)")


def check_parts(
    folder: RunFolder, log: Log, node: str, findings: Findings, is_running: bool
) -> None:
    """Each part that the log has of this node's party. Every server holds the trunk's."""
    party = TRUNK if role_of(node) == "trunk" else node
    filed = [snapshot.parts.get(party) for snapshot in log.state.snapshots]
    for number, expected in enumerate(filed):
        if expected is None:
            continue
        path = part_path(folder.state(node), number)
        what = f"{path}, the part of snapshot {number} at {node},"
        if (data := disks.read_file(path)) is None and party != TRUNK:
            findings.lack(f"{what} is missing", log.state.finished and not is_running)
        elif data is None:
            findings.lag(f"{what} is missing", log.is_settled)
        elif party != TRUNK and (wrong := _remade_past(folder, log, node, number, data)):
            why = (
                f"it was rebuilt past a {wrong} that was saved wrongly, and so differs from the log"
            )
            findings.unchecked.append(f"{what} because {why}")
            continue
        elif (found := part_digest(folder, node, data)) not in filed:
            findings.problems.append(f"{what} does not have the digest in the log")
        elif found != expected:
            findings.problems.append(f"{what} belongs to snapshot {filed.index(found)}")
        elif wrong := flaw_in(data, log.updates_at(number, party)):
            findings.problems.append(f"{what} {wrong}")
        elif party == TRUNK:
            _note_skipped(data, number, findings)
        if settlement := log.state.snapshots[number].settlements.get(node):
            path = settlement_path(folder.state(node), number)
            what = f"{path}, the settlement of snapshot {number} at {node},"
            if (data := disks.read_file(path)) is None:
                findings.lack(f"{what} is missing", log.state.finished and not is_running)
            elif part_digest(folder, node, data) != settlement:
                findings.problems.append(f"{what} does not have the digest in the log")


def _remade_past(folder: RunFolder, log: Log, name: str, number: int, data: bytes) -> str | None:
    """Returns what was wrong, if the hospital's checkpoint vouches for this part and settlement."""
    snapshot, state = log.state.snapshots[number], folder.state(name)
    filed = snapshot.parts[name], snapshot.settlements.get(name)
    if not (remade := remade_part(state, disks.secret_of(folder, name), number, *filed)):
        return None
    settlement = disks.read_file(settlement_path(state, number))
    own = part_digest(folder, name, data), part_digest(folder, name, settlement or b"")
    if remade.part != own[0] or remade.settlement not in (b"", own[1]):
        return None
    return "settlement" if remade.part == filed[0] else "step"


def _note_skipped(state: bytes, snapshot: int, findings: Findings) -> None:
    skipped = optimisers.skipped_in(held := tensors.decode_unaligned(state))
    note = (
        f"before snapshot {snapshot} the trunk skipped {skipped} of its rounds, which would have "
        "put NaN or infinity in its weights: check the learning rates and the trunk's optimiser"
    )
    said = findings.problems if HALTED in held else findings.notes  # a stored job's rules allow it
    if skipped and note not in said:
        said.append(note)


def flaw_in(state: bytes, expected: int | None) -> str | None:
    """Says so if a state is not finite, or its own count of its updates is not the log's."""
    try:
        held = tensors.decode_unaligned(state)
    except safetensors.SafetensorError as error:
        return f"is unreadable: {error}"
    if name := tensors.first_non_finite(held):
        return f"is not finite in `{name}`"
    updates = optimisers.updates_in(held)
    return None if updates == expected else f"has had {updates} updates, but the log has {expected}"
