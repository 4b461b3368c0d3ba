"""Checks the trunk servers' blobs: the gradients of steps, and rounds' sums and checkpoints."""

import collections
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from splitledger.audit import disks
from splitledger.audit.findings import Findings
from splitledger.audit.log import Log, read_facts
from splitledger.audit.verify.parts import flaw_in
from splitledger.config.folder import RunFolder
from splitledger.protocol.entries import Closed
from splitledger.protocol.rounds import KeptHistory
from splitledger.protocol.steps import Blob, digest
from splitledger.storage.blobs import blob_at
from splitledger.storage.files import files_in
from splitledger.trunk.replicas.placement import REPLICAS

_LOST = "is on no trunk server's disk"


def check_blobs(folder: RunFolder, log: Log, findings: Findings) -> None:
    """Every blob is whole, and all that is needed to remake the trunk has enough copies."""
    servers = log.keepers
    paths = {
        path: name
        for name in (*servers, *log.extras)
        for path in files_in(folder.state(name) / "blobs", "*.safetensors")
    }
    holders: dict[Blob, list[str]] = collections.defaultdict(list)
    with ThreadPoolExecutor() as threads:
        for path, found in zip(paths, threads.map(_digest_of, paths), strict=True):
            if (blob := blob_at(path)) and blob.digest == found:
                holders[blob] += {paths[path]}.intersection(servers)
            elif found is not None and path.exists():  # a live server may have dropped it meanwhile
                findings.problems.append(f"{path} does not have the digest in its name")

    kept = (log if log.is_settled else read_facts(folder)).state.kept
    check_replicas(log, kept, holders, servers, findings)
    check_gradients(log, holders, lambda: read_facts(folder).state.applied, findings)
    for blob in filter(None, (closed.round.state_blob for closed in log.facts(Closed))):
        state = disks.find_blob(folder, servers, blob)
        if state and (wrong := flaw_in(state, int(blob.label))):
            findings.problems.append(f"the checkpoint of round {blob.label} {wrong}")


def check_gradients(
    log: Log,
    holders: dict[Blob, list[str]],
    applied_by_now: Callable[[], int],
    findings: Findings,
    is_any_silent: bool = False,
) -> None:
    """Each saved step that is in no round yet must have its gradient or sum on some disk."""
    unheld = [each for each in log.state.unapplied if each.leads and not holders.get(each.blob)]
    applied = applied_by_now() if unheld else 0  # a live run may have summed them meanwhile
    for saved in (each for each in unheld if each.index >= applied):
        what = f"the trunk gradient of step {saved.save.step.id.text(log.run)}"
        if is_any_silent:
            findings.unchecked.append(f"{what}, which no server that answers has")
        else:
            findings.problems.append(f"{what} {_LOST}")


def check_replicas(
    log: Log,
    kept: KeptHistory,
    holders: dict[Blob, list[str]],
    servers: list[str],
    findings: Findings,
    is_any_silent: bool = False,
) -> None:
    """Each sum, checkpoint and snapshot that is kept must have three copies among the `servers`.

    In a live run `kept` may be later than the log, and must be read after the `holders`.
    """
    logged, names = log.state.kept, {"sum": "the sum of round", "state": "the checkpoint of round"}
    history = [blob for each in log.facts(Closed) for blob in logged.blobs_of(each.round)]
    history.sort(key=lambda blob: blob.kind != "sum")
    needed = {blob: names[blob.kind] for blob in history if kept.has(blob)}
    parts = filter(None, (snapshot.trunk_blob for snapshot in log.state.snapshots))
    needed |= {blob: "the snapshot of round" for blob in parts if blob not in needed}
    filed = (blob for snapshot in log.state.snapshots for blob in snapshot.blobs)
    needed |= {blob: "a hospital's statistics of round" for blob in filed if blob not in needed}
    machines = log.machines
    counts: dict[str, Callable[[list[str]], int]] = {
        "on fewer than {} disks": len,
        "on fewer than {} machines": machines.count_machines,
        "in fewer than {} zones": machines.count_zones,
    }
    due = {words: min(REPLICAS, count(servers)) for words, count in counts.items()}
    scarce = collections.defaultdict(list)
    for blob, what in needed.items():
        if not (found := holders.get(blob)) and is_any_silent:
            findings.unchecked.append(f"{what} {blob.label}, which no server that answers has")
        elif not found:
            findings.problems.append(f"{what} {blob.label} {_LOST}")
        elif short := [words for words, count in counts.items() if count(found) < due[words]]:
            scarce[short[0].format(due[short[0]])].append(f"{what} {blob.label}")
    for wanted, (example, *more) in scarce.items():
        others = f", and so are {len(more)} more blobs" if more else ""
        words = f"{example} is {wanted}{others}"
        if log.is_settled and is_any_silent:
            findings.unchecked.append(f"{words}, but a later server did not answer")
        else:
            findings.lag(words, log.is_settled)


def _digest_of(path: Path) -> bytes | None:
    data = disks.read_file(path)
    return None if data is None else digest(data)
