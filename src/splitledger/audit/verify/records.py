"""Holds each node's disk to the log. A disk may be behind it, but may never contradict it."""

import collections
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import msgspec

from splitledger.audit import disks
from splitledger.audit.log import Log, read_facts
from splitledger.audit.verify.findings import Findings
from splitledger.config.folder import RunFolder
from splitledger.hospital.standing import Standing
from splitledger.protocol.entries import Closed, Marked, Saved, encode
from splitledger.protocol.ports import DamagedError
from splitledger.protocol.rounds import checkpoint_of
from splitledger.protocol.state import State
from splitledger.protocol.steps import Blob, digest, private_digest
from splitledger.storage.blobs import blob_at
from splitledger.storage.records import records_path
from splitledger.trunk.archive import Checkpoint
from splitledger.trunk.copies import COPIES

Key = tuple[str, int]
_LOST = "is on no trunk server's disk"


def check_standing(
    folder: RunFolder, log: Log, name: str, standing: Standing | None, findings: Findings
) -> None:
    what = f"the checkpoint in {records_path(folder.state(name))}"
    saved_in_all = log.state.accounts[name].batches.saved
    if log.is_settled and (standing is None or standing.applied < saved_in_all):
        findings.problems.append(f"{what} is missing, or lacks some of its {saved_in_all} steps")
    elif standing and (wrong := _unlike_feed(log, name, standing, disks.secret_of(folder, name))):
        findings.problems.append(f"{what} {wrong}")


def _unlike_feed(log: Log, name: str, standing: Standing, secret: bytes) -> str | None:
    heard = log.feeds[name][: standing.heard]
    if len(heard) < standing.heard:
        return f"has heard {standing.heard} facts, but the log has only {len(heard)} for it"
    if heard and (heard[-1].position, heard[-1].link) != (standing.position, standing.link):
        return f"follows another log: it differs by position {standing.position}"
    saved = {item.fact.save.step.batch for item in heard if isinstance(item.fact, Saved)}
    if odd := saved ^ {*range(standing.batches.below), *standing.batches.above}:
        return f"and the log disagree on whether batch {min(odd)} is saved"
    if wrong := disks.miscount(standing.states[-1], len(saved)):
        return wrong
    for number, own in standing.parts.items():
        if number >= len(log.state.snapshots):
            return f"has a part of snapshot {number}, which the log never marked"
        filed = log.state.snapshots[number].parts.get(name, own)
        is_same_moment = log.updates_at(number, name) == len(saved)
        if own != filed or (is_same_moment and private_digest(secret, standing.states[-1]) != own):
            return f"does not match its part of snapshot {number}"
    return None


def check_archives(folder: RunFolder, log: Log, findings: Findings) -> None:
    """Each server's log, its feeds, its index of rounds and its checkpoint."""
    expected = _archive_of(log)
    last_marker = max(
        (item.position for item in log.items if isinstance(item.fact, Marked)), default=0
    )
    checkpoints: dict[Path, bytes] = {}
    for server in log.remaining(log.job.servers):
        path = records_path(folder.state(server))
        try:
            stored = disks.read_records(folder.state(server))
        except DamagedError as error:
            findings.problems.append(str(error))
            continue
        length = max((key for table, key in stored if table == "log"), default=0)
        if checkpoint := stored.pop(("checkpoint", 0), None):
            checkpoints[path] = checkpoint
        if wrong := _unlike_archive(stored, length, expected, len(log.rows), _indexed(checkpoint)):
            findings.problems.append(f"{path}: {wrong}")
        elif length < max(last_marker, 1):
            findings.lag(
                f"{path} has {length} of the log's {len(log.rows)} entries", log.is_settled
            )
    findings.problems += _false_checkpoints(log, checkpoints)


def _archive_of(log: Log) -> dict[Key, tuple[int, bytes]]:
    """Each record that a server should have, and from which position of the log on."""
    records = {("log", at): (at, encode(row)) for at, row in enumerate(log.rows, start=1)}
    for hospital, feed in log.feeds.items():
        records |= {(hospital, at): (item.position, encode(item)) for at, item in enumerate(feed)}
    for item in log.items:
        if isinstance(item.fact, Closed):
            records["rounds", item.fact.round.version] = item.position, encode(item.fact)
    return records


def _indexed(checkpoint: bytes | None) -> int:
    """How much of the log a server's indexes cover: they are written with its checkpoints."""
    try:
        return msgspec.msgpack.decode(checkpoint or b"", type=Checkpoint).state.position
    except msgspec.DecodeError:
        return 0


def _unlike_archive(
    stored: dict[Key, bytes],
    length: int,
    expected: dict[Key, tuple[int, bytes]],
    known: int,
    indexed: int,
) -> str | None:
    for (table, key), (position, value) in expected.items():
        is_due = position <= (length if table == "log" or (table, key) in stored else indexed)
        if is_due and (found := stored.pop((table, key), None)) != value:
            how = "is missing" if found is None else "disagrees with the longest intact log"
            return f"record {key} of {table} {how}"
    if stored and length <= known:  # a live server may have read on meanwhile
        return "record {1} of {0} follows from nothing in its log".format(*min(stored))
    return None


def _false_checkpoints(log: Log, checkpoints: dict[Path, bytes]) -> list[str]:
    false, by_position = [], collections.defaultdict(list)
    for path, stored in checkpoints.items():
        try:
            kept = msgspec.msgpack.decode(stored, type=Checkpoint).state
            by_position[kept.position].append((path, kept))
        except msgspec.DecodeError as error:
            false.append(f"{path}: the checkpoint is unreadable: {error}")
    state = State.initial(log.job, log.run)
    for row in log.rows:
        state.read(row.entry)
        wrong = (path for path, kept in by_position.pop(state.position, ()) if kept != state)
        false += [f"{path}: the checkpoint does not follow from the log" for path in wrong]
    return false


def check_blobs(folder: RunFolder, log: Log, findings: Findings) -> None:
    """Every blob is whole, and all that is needed to remake the trunk is on enough disks."""
    servers = log.remaining(log.job.servers)
    paths = [path for name in servers for path in folder.state(name).glob("blobs/*.safetensors")]
    copies: collections.Counter[Blob] = collections.Counter()
    with ThreadPoolExecutor() as threads:
        for path, found in zip(paths, threads.map(_digest_of, paths), strict=True):
            if (blob := blob_at(path)) and blob.digest == found:
                copies[blob] += 1
            elif found is not None and path.exists():  # a live server may have dropped it meanwhile
                findings.problems.append(f"{path} does not have the digest in its name")

    check_copies(log, copies, len(servers), log.is_settled, findings)
    if unheld := [saved for saved in log.state.unapplied if not copies[saved.save.blob]]:
        applied = read_facts(folder).state.applied  # by now, if the run is live
        steps = (saved.save.step.id.text(log.run) for saved in unheld if saved.index >= applied)
        findings.problems += [f"the trunk gradient of step {step} {_LOST}" for step in steps]


def check_copies(
    log: Log, copies: collections.Counter[Blob], servers: int, is_settled: bool, findings: Findings
) -> None:
    """Of the sums and checkpoints that are not pruned."""
    first = checkpoint_of(log.state.pruned)
    rounds = [each.round for each in log.facts(Closed) if each.round.version >= first]
    needed = {each.sum_blob: "the sum of round" for each in rounds if each.version > first}
    states = (each.state_blob for each in rounds)
    needed |= dict.fromkeys(filter(None, states), "the checkpoint of round")
    wanted = min(COPIES, servers)
    scarce = [f"{what} {blob.label}" for blob, what in needed.items() if 0 < copies[blob] < wanted]
    lost = [f"{what} {blob.label}" for blob, what in needed.items() if not copies[blob]]
    findings.problems += [f"{what} {_LOST}" for what in lost]
    if scarce:
        others = f", and so are {len(scarce) - 1} more blobs" if scarce[1:] else ""
        findings.lag(f"{scarce[0]} is on fewer than {wanted} disks{others}", is_settled)


def _digest_of(path: Path) -> bytes | None:
    data = disks.read_file(path)
    return None if data is None else digest(data)
