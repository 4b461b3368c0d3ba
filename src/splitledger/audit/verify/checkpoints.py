"""Holds a hospital's checkpoint to the log. It may be behind, but may never contradict it."""

from splitledger.audit import disks
from splitledger.audit.findings import Findings
from splitledger.audit.log import Log
from splitledger.audit.verify.parts import flaw_in
from splitledger.config.folder import RunFolder
from splitledger.hospital.state import HospitalState
from splitledger.protocol.entries import Saved
from splitledger.protocol.ports import DamagedError
from splitledger.protocol.steps import private_digest
from splitledger.storage.records import records_path


def check_checkpoint(
    folder: RunFolder, log: Log, name: str, disk: disks.HospitalDisk, findings: Findings
) -> None:
    """In a live run, `disk` must have been read before the log."""
    what = f"the checkpoint in {records_path(folder.state(name))}"
    state, saved_in_all = disk.checkpoint, log.state.accounts[name].batches.saved
    if isinstance(state, DamagedError):
        findings.problems.append(str(state))
    elif log.state.finished and (state is None or state.applied < saved_in_all):
        words = f"{what} is missing, or lacks some of its {saved_in_all} steps"
        findings.lack(words, not disk.is_running)
    elif disk.lacks_a_checkpoint(saved_in_all, log.job.in_flight):
        findings.lack(f"{what} is missing", False)
    elif state and (wrong := _unlike_feed(log, name, state, disks.secret_of(folder, name))):
        findings.problems.append(f"{what} {wrong}")


def _unlike_feed(log: Log, name: str, state: HospitalState, secret: bytes) -> str | None:
    """The first way in which it does not follow from the facts that it says it has heard."""
    heard = log.feeds[name][: state.heard]
    if len(heard) < state.heard:
        return (
            f"has applied {state.heard} facts, but the log has only {len(heard)} for this hospital"
        )
    if heard and (heard[-1].position, heard[-1].chain_hash) != (state.position, state.chain_hash):
        return f"follows another log, which differs at or before position {state.position}"
    saved = {item.fact.save.step.batch for item in heard if isinstance(item.fact, Saved)}
    if odd := saved ^ {*range(state.batches.below), *state.batches.above}:
        return f"and the log disagree on whether batch {min(odd)} is saved"
    if wrong := flaw_in(state.states[-1], len(saved)):
        return wrong
    for number, own in state.parts.items():
        if number >= len(log.state.snapshots):
            return f"has a part of snapshot {number}, which is not in the log"
        filed = log.state.snapshots[number].parts.get(name, own)
        if state.remade.get(number) == filed:  # of which the check of its parts tells
            continue
        is_same_moment = log.updates_at(number, name) == len(saved)
        if own != filed or (is_same_moment and private_digest(secret, state.states[-1]) != own):
            return f"does not match its part of snapshot {number}"
        kept, settled = state.settlements.get(number), log.state.snapshots[number].settlements
        if kept and settled.get(name) not in (None, private_digest(secret, kept)):
            return f"does not match its settlement of snapshot {number}"
    return None
