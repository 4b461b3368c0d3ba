"""Holds a hospital's checkpoint to the log. It may be behind, but may never contradict it."""

from splitledger.audit import disks
from splitledger.audit.log import Log
from splitledger.audit.verify.findings import Findings
from splitledger.audit.verify.parts import miscount
from splitledger.config.folder import RunFolder
from splitledger.hospital.state import HospitalState
from splitledger.protocol.entries import Saved
from splitledger.protocol.ports import DamagedError
from splitledger.protocol.steps import private_digest
from splitledger.storage.records import records_path


def check_checkpoint(
    folder: RunFolder,
    log: Log,
    name: str,
    hospital_state: HospitalState | DamagedError | None,
    findings: Findings,
) -> None:
    """In a live run, `hospital_state` must have been read before the log."""
    what = f"the checkpoint in {records_path(folder.state(name))}"
    saved_in_all = log.state.accounts[name].batches.saved
    if isinstance(hospital_state, DamagedError):
        findings.problems.append(str(hospital_state))
    elif log.is_settled and (hospital_state is None or hospital_state.applied < saved_in_all):
        findings.problems.append(f"{what} is missing, or lacks some of its {saved_in_all} steps")
    elif hospital_state and (
        wrong := _unlike_feed(log, name, hospital_state, disks.secret_of(folder, name))
    ):
        findings.problems.append(f"{what} {wrong}")


def _unlike_feed(log: Log, name: str, hospital_state: HospitalState, secret: bytes) -> str | None:
    """The first way in which it does not follow from the facts that it says it has heard."""
    heard = log.feeds[name][: hospital_state.heard]
    if len(heard) < hospital_state.heard:
        return f"has heard {hospital_state.heard} facts, but the log has only {len(heard)} for it"
    if heard and (heard[-1].position, heard[-1].chain_hash) != (
        hospital_state.position,
        hospital_state.chain_hash,
    ):
        return f"follows another log: it differs by position {hospital_state.position}"
    saved = {item.fact.save.step.batch for item in heard if isinstance(item.fact, Saved)}
    if odd := saved ^ {*range(hospital_state.batches.below), *hospital_state.batches.above}:
        return f"and the log disagree on whether batch {min(odd)} is saved"
    if wrong := miscount(hospital_state.states[-1], len(saved)):
        return wrong
    for number, own in hospital_state.parts.items():
        if number >= len(log.state.snapshots):
            return f"has a part of snapshot {number}, which the log never marked"
        filed = log.state.snapshots[number].parts.get(name, own)
        is_same_moment = log.updates_at(number, name) == len(saved)
        if own != filed or (
            is_same_moment and private_digest(secret, hospital_state.states[-1]) != own
        ):
            return f"does not match its part of snapshot {number}"
    return None
