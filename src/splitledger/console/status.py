"""What `splitledger status` prints."""

from collections.abc import Iterator

from splitledger.config.folder import RunFolder
from splitledger.console.progress import tally, waits
from splitledger.protocol.messages import Status
from splitledger.protocol.state import Snapshot


def describe(folder: RunFolder, statuses: dict[str, Status | None]) -> Iterator[str]:
    job = folder.job()
    newest = max(filter(None, statuses.values()), key=lambda status: status.position)
    yield f"run {folder.run_id()}: {tally(newest)}, trunk version {newest.version:,}"
    for name, saved in newest.saved_by_hospital.items():
        retired = ", retired" if name in newest.retired else ""
        auroc = newest.auroc_by_hospital.get(name)
        score = "" if auroc is None else f", held-out AUROC {auroc:.3f}"
        yield f"{name}: saved {saved:,} of {job.steps_of(name):,} steps{score}{retired}"
    for name, status in statuses.items():
        if status is None:
            yield f"{name}: {'retired' if name in newest.retired else 'does not answer'}"
        else:
            state = "ready" if status.ready else "not ready"
            held = f"{status.held_bytes >> 20} of {job.trunk_memory_mib} MiB"
            yield f"{name}: {state}, at position {status.position:,}, holds {held}"
    for number, snapshot in enumerate(newest.snapshots):
        yield describe_snapshot(number, snapshot)
    yield from waits(folder, job.nodes)


def describe_snapshot(number: int, snapshot: Snapshot) -> str:
    how = "complete" if snapshot.complete else f"pending, without {', '.join(snapshot.awaited)}"
    return f"snapshot {number}, at step {snapshot.steps:,}: {how}"
