"""Checks the trunk servers' blobs: the gradients of steps, and rounds' sums and checkpoints."""

import collections
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from splitledger.audit import disks
from splitledger.audit.findings import Findings
from splitledger.audit.log import Log, read_facts
from splitledger.config.folder import RunFolder
from splitledger.protocol.entries import Closed
from splitledger.protocol.rounds import checkpoint_of
from splitledger.protocol.steps import Blob, digest
from splitledger.storage.blobs import blob_at
from splitledger.trunk.replicas.placement import REPLICAS

_LOST = "is on no trunk server's disk"


def check_blobs(folder: RunFolder, log: Log, findings: Findings) -> None:
    """Every blob is whole, and all that is needed to remake the trunk is on enough disks."""
    servers = log.remaining(log.job.servers)
    paths = [path for name in servers for path in folder.state(name).glob("blobs/*.safetensors")]
    replicas: collections.Counter[Blob] = collections.Counter()
    with ThreadPoolExecutor() as threads:
        for path, found in zip(paths, threads.map(_digest_of, paths), strict=True):
            if (blob := blob_at(path)) and blob.digest == found:
                replicas[blob] += 1
            elif found is not None and path.exists():  # a live server may have dropped it meanwhile
                findings.problems.append(f"{path} does not have the digest in its name")

    check_replicas(log, replicas, len(servers), findings)
    _check_gradients(folder, log, servers, findings)


def _check_gradients(folder: RunFolder, log: Log, servers: list[str], findings: Findings) -> None:
    """Of those that are in no round yet. A slot that names any other is free, and may be torn."""
    needed = {saved.save.blob for saved in log.state.unapplied}
    slots = {name: disks.check_slots(folder.state(name), needed) for name in servers}
    problems = []
    for saved in log.state.unapplied:
        what = f"the trunk gradient of step {saved.save.step.id.text(log.run)}"
        is_whole = {name: slots[name].get(saved.save.blob) for name in servers}
        damaged = (name for name in saved.save.shard if is_whole.get(name) is False)
        problems += [(saved, f"{what} is damaged on {name}") for name in damaged]
        if not any(is_whole.values()):
            problems.append((saved, f"{what} {_LOST}"))
    if problems:
        applied = read_facts(folder).state.applied  # a live run may have summed them meanwhile
        findings.problems += [problem for saved, problem in problems if saved.index >= applied]


def check_replicas(
    log: Log, replicas: collections.Counter[Blob], servers: int, findings: Findings
) -> None:
    """Each sum and checkpoint that is not pruned must be on three of the `servers`, or all."""
    first = checkpoint_of(log.state.pruned)
    rounds = [each.round for each in log.facts(Closed) if each.round.version >= first]
    needed = {each.sum_blob: "the sum of round" for each in rounds if each.version > first}
    states = (each.state_blob for each in rounds)
    needed |= dict.fromkeys(filter(None, states), "the checkpoint of round")
    wanted = min(REPLICAS, servers)
    scarce = [
        f"{what} {blob.label}" for blob, what in needed.items() if 0 < replicas[blob] < wanted
    ]
    lost = [f"{what} {blob.label}" for blob, what in needed.items() if not replicas[blob]]
    findings.problems += [f"{what} {_LOST}" for what in lost]
    if scarce:
        others = f", and so are {len(scarce) - 1} more blobs" if scarce[1:] else ""
        findings.lag(f"{scarce[0]} is on fewer than {wanted} disks{others}", log.is_settled)


def _digest_of(path: Path) -> bytes | None:
    data = disks.read_file(path)
    return None if data is None else digest(data)
