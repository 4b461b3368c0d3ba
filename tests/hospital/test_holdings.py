"""Every file that a hospital keeps of a job is deleted, cut or flipped, and comes back."""

import asyncio
import contextlib
import os
import shutil
import sqlite3
from pathlib import Path
from unittest import mock

import msgspec
import pytest
from msgspec.structs import replace

from splitledger.audit.disks import read_records
from splitledger.config.files import write_toml
from splitledger.config.job import Disks, Job
from splitledger.config.node import load_node
from splitledger.data.sides import Sides
from splitledger.hospital import aftermath, job_records, starts
from splitledger.hospital.keeping import keep_model, keep_unfinished, mirror_of, records_of
from splitledger.hospital.lost_job_records import take_back_lost_job_records
from splitledger.hospital.metrics import MetricsFiles, lines_of, notes_in
from splitledger.hospital.mirror import Mirror
from splitledger.hospital.rewinding import rewind
from splitledger.hospital.state import HospitalState
from splitledger.hospital.store import REWINDS, REWOUND, STARTS, TABLES, Store
from splitledger.identity.credentials import Credentials
from splitledger.jobs import code, models
from splitledger.protocol.accounts import Batches
from splitledger.protocol.entries import Filed, SettledPart, encode
from splitledger.protocol.messages import Item
from splitledger.protocol.models import Scores
from splitledger.protocol.steps import private_digest
from splitledger.storage.files import PartFiles, make_folder, settlement_path, with_checksum
from splitledger.storage.mirror import MirrorFolder
from splitledger.system.concurrency import Signal, Waits

SITE, SECRET, JOB = "hospital-0", bytes(range(32)), Job(studies=(64,))
JOB_RECORDS = {
    "start.safetensors": b"starting weights",
    "start.sides": Sides(npz=b"inherited").encoded(),
    "studies.sides": Sides(npz=b"own").encoded(),
    "studies-census": with_checksum(b"[64,[1],{}]"),
    "shared-evaluation-10": with_checksum(b"an evaluation"),
}


def checkpoint(heard, weights=b"part"):
    state = HospitalState(Batches(2, 2), [weights], b"", heard=heard, incarnation=1)
    state.parts, state.settlements = {0: private_digest(SECRET, weights)}, {0: b"settlement"}
    state.versions, state.final_snapshot = {0: 1}, 0
    return encode(state)


def flip(path):
    data = bytearray(path.read_bytes())
    data[data.find(b"a record") if path.suffix == ".sqlite" else len(data) // 2] ^= 1
    path.write_bytes(data)


HARMS = {
    "deleted": Path.unlink,
    "cut": lambda path: os.truncate(path, path.stat().st_size // 3),
    "flipped": flip,
}


async def write(config, rows, drop_below=None):
    async with records_of(config, Waits()) as records:
        await records.write(rows, drop_below)


async def rows_of(config, *tables):
    async with records_of(config, Waits()) as records:
        return [row for row in records.rows() if row[0] in (tables or TABLES)]


async def score(config, epochs, final):
    spare = Path(config.credentials, job_records.SCORES)
    with contextlib.closing(MetricsFiles(Path(config.state), Waits(), spare)) as metrics:
        await metrics.note_scores(epochs, epochs, final, Scores(0.5, "AUROC", {}))
    shutil.rmtree(Path(config.state, "tensorboard"))


@pytest.fixture
def config(tmp_path):
    """A hospital that has finished a job, and has something in every table and every job record."""
    write_toml(tmp_path / "job.toml", JOB)
    (tmp_path / "node.toml").write_text(
        f'name="{SITE}"\nrun="r"\njob="job.toml"\ncredentials="keys"\nstate="state"\n'
        'mirror="mirror"\nservers={}\n'
    )
    keys, *_ = [make_folder(tmp_path / name) for name in ("keys", "state", "mirror")]
    for name, content in (JOB_RECORDS | {"secret": SECRET.hex().encode()}).items():
        (keys / name).write_bytes(content)
    Credentials(keys).core_authority.touch()
    Credentials(keys).note_trial()
    job_records.note_start(Credentials(keys))
    config = load_node(tmp_path / "node.toml")
    others = set(TABLES) - {"checkpoint", "snapshots", "gradients", STARTS, REWINDS}
    rows = [("checkpoint", 0, checkpoint(9)), ("snapshots", 0, checkpoint(5))]
    rows += [(table, 1, checkpoint(3)) for table in (STARTS, *others)]
    asyncio.run(write(config, [*rows, ("scores", 2, b"a record")]))
    for epochs in 1, 2:
        asyncio.run(score(config, epochs, final=epochs == 2))
    assert asyncio.run(keep_model(config))
    return config


def files_of(*folders):
    found = (path for folder in folders for path in Path(folder).rglob("*") if path.is_file())
    others = "secret", "core-authority", "trial", "mirror-disk", "lock", "waiting"
    return sorted(path for path in found if path.stem not in others)


def contents_of(*folders):
    read = {path: path.read_bytes() for path in files_of(*folders) if ".sqlite" not in path.name}
    return {at: set(of.splitlines()) if at.suffix == ".jsonl" else of for at, of in read.items()}


def holdings(config):
    contents = contents_of(config.state, config.credentials, config.mirror)
    contents.pop(Path(config.state, "metrics.jsonl"))  # in which a damaged line stays
    scored = {(note.epochs, note.final) for note in notes_in(lines_of(Path(config.state)))}
    return contents, scored, asyncio.run(rows_of(config))


@pytest.mark.parametrize("harm", HARMS)
def test_each_file_of_a_finished_job_comes_back(config, harm):
    before, paths = holdings(config), files_of(config.state, config.credentials, config.mirror)
    assert len(paths) > 20
    for path in paths:
        HARMS[harm](path)
        assert asyncio.run(keep_model(config)) and holdings(config) == before, path


def test_the_mirror_alone_has_everything(config):
    before = holdings(config)
    for path in files_of(config.state, config.credentials):
        path.unlink()
    assert asyncio.run(keep_model(config)) and holdings(config) == before


@pytest.mark.parametrize("harm", HARMS)
def test_each_job_record_and_each_copy_comes_back_while_the_hospital_trains(config, harm):
    async def train():
        async with records_of(config, Waits()) as records:
            store = Store(SITE, "r", JOB, mock.Mock(), SECRET, records)
            disks = mirror_of(config), records, PartFiles(Path(config.state), Waits())
            own = job_records.JobRecordFiles(Path(config.credentials))
            mirror = Mirror(SITE, "r", JOB, *disks, store, mock.Mock(), Signal(), Waits(), own)
            mirror.has_joined = True
            await mirror.mend()
            for path in (before := contents_of(config.credentials, config.mirror)):
                HARMS[harm](path)
                for _ in range(len(JOB_RECORDS) + 2):
                    assert await mirror.mend()
                assert contents_of(config.credentials, config.mirror) == before, path

    asyncio.run(train())


def test_the_job_records_are_back_before_a_study_is_read(config):
    before = contents_of(config.credentials)
    for path in Path(config.credentials).glob("st*"):
        path.unlink()
    asyncio.run(take_back_lost_job_records(config))
    assert contents_of(config.credentials) == before


def test_a_backup_with_fewer_scores_takes_none_from_the_mirror(config):
    before, spare = holdings(config), Path(config.credentials, job_records.SCORES)
    spare.write_bytes(spare.read_bytes().splitlines(keepends=True)[0])
    shutil.rmtree(config.state)
    assert asyncio.run(keep_model(config)) and holdings(config) == before


def test_a_start_that_the_hospital_drops_leaves_the_mirror_too(config, monkeypatch):
    monkeypatch.setattr(starts, "_KEPT_BYTES", 0)
    asyncio.run(write(config, [(STARTS, 4, b"start")], (STARTS, 4)))  # as if the first were lost
    asyncio.run(keep_model(config))
    assert [row[1] for row in asyncio.run(rows_of(config, STARTS))] == [1, 4]
    asyncio.run(write(config, [(STARTS, 5, b"start")], (STARTS, starts.oldest_kept(5, b"start"))))
    asyncio.run(keep_model(config))
    mirrored = sorted(path.name for path in Path(config.mirror).glob("*/record-starts-*"))
    assert mirrored == ["record-starts-4", "record-starts-5"]


def test_the_starts_outlast_a_rewind_and_then_a_lost_disk(config):
    for _ in range(2):
        asyncio.run(rewind(config, None))
        assert asyncio.run(rows_of(config, REWOUND)) == [(REWOUND, 0, checkpoint(3))]
        shutil.rmtree(config.state)


def test_rewind_keeps_the_settlements_up_to_its_snapshot(config):
    """A snapshot's checkpoint lacks its own, and a hospital that has declined cannot settle."""
    paths = [settlement_path(Path(config.state), snapshot) for snapshot in (0, 1)]
    for path in paths:
        path.write_bytes(b"settlement")
    asyncio.run(rewind(replace(config, mirror=None), 0))
    assert [path.exists() and path.read_bytes() for path in paths] == [b"settlement", False]


def test_a_mirror_that_is_full_does_not_keep_a_hospital_from_rewinding(config):
    with mock.patch.object(MirrorFolder, "write", side_effect=OSError("No space left")):
        asyncio.run(rewind(config, 0))
    assert asyncio.run(rows_of(config, "checkpoint")) == [("checkpoint", 0, checkpoint(5))]


@pytest.mark.parametrize("restored", [["state"], ["state", "keys"], ["mirror"], ["keys"]], ids=str)
@pytest.mark.parametrize("heard", [7, 9, 12])
def test_a_backup_from_before_a_rewind_never_replaces_the_true_model(
    config, tmp_path, heard, restored
):
    for name in restored:
        shutil.copytree(tmp_path / name, tmp_path / "backup" / name)
    asyncio.run(rewind(config, None))
    true = [(table, 0, checkpoint(heard, b"true")) for table in ("checkpoint", "snapshots")]
    asyncio.run(write(config, true))
    asyncio.run(keep_unfinished(config))
    for name in restored:
        shutil.rmtree(tmp_path / name)
        shutil.copytree(tmp_path / "backup" / name, tmp_path / name)
    for _ in range(2):
        asyncio.run(keep_unfinished(config))
        assert asyncio.run(rows_of(config, "checkpoint", "snapshots")) == true
        assert not lines_of(Path(config.state))
        shutil.rmtree(config.state)


@pytest.mark.parametrize("is_filed", [True, False])
def test_a_settlement_that_was_filed_after_the_last_checkpoint_is_mirrored(
    config, monkeypatch, is_filed
):
    state = msgspec.msgpack.decode(checkpoint(10), type=HospitalState)
    state.settlements, state.unfiled = {}, [0]
    asyncio.run(write(config, [("checkpoint", 0, encode(state))]))
    part = SettledPart(0, SITE, 1, state.parts[0], settlement=private_digest(SECRET, b"settlement"))
    feed = [Item(11, bytes(16), Filed(part, 1))] * is_filed
    monkeypatch.setattr(aftermath, "_read_feed", mock.AsyncMock(return_value=feed))
    asyncio.run(keep_unfinished(config, asks=True))

    shutil.rmtree(config.state)
    asyncio.run(keep_unfinished(config, asks=True))
    path = settlement_path(Path(config.state), 0)
    assert path.read_bytes() == b"settlement" if is_filed else not path.exists()


@pytest.mark.parametrize("counts_as", [None, "a trial", "accepted", "another disk"])
def test_nothing_is_waived_for_a_mirror_on_the_state_disk(config, counts_as):
    async def waives():
        job = replace(JOB, disks=Disks(prune_unmirrored=counts_as == "accepted"))
        files = mirror_of(replace(config, state="/proc") if counts_as == "another disk" else config)
        async with records_of(config, Waits()) as records:
            store, home = Store(SITE, "r", job, mock.Mock(), SECRET, records), mock.AsyncMock()
            disks = files, records, PartFiles(Path(config.state), Waits())
            mirror = Mirror(SITE, "r", job, *disks, store, home, Signal(), Waits())
            assert await mirror.mend()
            await mirror.waive_the_rest(mock.AsyncMock(return_value=1))
            return home.waive.called

    if counts_as != "a trial":
        Path(config.credentials, "trial").unlink()
    assert asyncio.run(waives()) == bool(counts_as)


def test_mirrors_models_and_code_are_checked_as_they_are_on_the_disk(tmp_path, monkeypatch):
    def drop(descriptor, *_):
        Path(f"/proc/self/fd/{descriptor}").resolve().write_bytes(b"decayed")

    monkeypatch.setattr(os, "posix_fadvise", drop)
    path = make_folder(tmp_path / f"r.{SITE}") / "file"
    for size_of in (
        lambda: len(asyncio.run(MirrorFolder(tmp_path, "r", SITE).read("file"))),
        lambda: len(models._read(path)),
        lambda: code.listed(path.parent)["file"].size_bytes,
    ):
        path.write_bytes(b"as it was written")
        assert size_of() == len(b"decayed")


def test_records_that_a_crash_has_left_half_made_lock_no_rewound_hospital_out(config):
    asyncio.run(rewind(config, None))
    for path in Path(config.state).glob("records.sqlite*"):
        path.unlink()
    with contextlib.closing(sqlite3.connect(first := Path(config.state, "first"))) as making:
        making.executescript("PRAGMA cache_size = 1; BEGIN; CREATE TABLE t (c)")
        making.executemany("INSERT INTO t VALUES (?)", [[bytes(4096)]] * 40)
        for suffix in "", "-journal":
            shutil.copy(f"{first}{suffix}", Path(config.state, f"records.sqlite{suffix}"))
    assert read_records(Path(config.state)) == {}
    asyncio.run(rewind(config, None))
    assert asyncio.run(rows_of(config, REWOUND)) == [(REWOUND, 0, checkpoint(3))]
