"""A label that would stop a hospital is found beforehand, and unread studies may be corrected."""

import asyncio
import shutil
import signal
import subprocess
import sys
import threading
from pathlib import Path

import numpy as np
import pytest
from msgspec.structs import replace
from PIL import Image

from splitledger.audit.log import read_facts
from splitledger.config.folder import RunFolder
from splitledger.config.job import load_job
from splitledger.config.network import NetworkChoice
from splitledger.data import sides
from splitledger.data.opening import open_held, open_studies, open_unchanged
from splitledger.errors import BadInputError
from splitledger.hospital.state import HospitalState
from splitledger.protocol.accounts import Batches
from tests.alliance.kits import Kits
from tests.clusters import splitledger, wait_until
from tests.faults.strikes import Strikes
from tests.repository import ROOT
from tests.scans.sites import make_scans, small_site

NAME = "hospital-0"
PLAIN_LOSS = NetworkChoice(
    build="networks:build", path=str(ROOT / "tests/learning"), options={"spoilt": "plain loss"}
)


@pytest.mark.parametrize("held_out", [0, 1])
def test_a_blank_that_the_loss_cannot_take_is_named(tmp_path: Path, held_out: int) -> None:
    job, table = replace(small_site(tmp_path, 1), network=PLAIN_LOSS), tmp_path / "scans/labels.csv"
    rows = f"file,held_out,effusion,mass\n0.png,{1 - held_out},0,1\n1.png,{held_out},1,"
    table.write_text(rows)
    with pytest.raises(BadInputError, match=r"Fill them in.*\n  1.png: `mass` is missing.$"):
        open_studies(job, NAME)
    table.write_text(rows + "0")
    open_studies(job, NAME)


def flip_label(table: Path, name: str) -> None:
    rows = [row.split(",") for row in table.read_text().splitlines()]
    [row] = [row for row in rows if row[0] == name]
    row[2] = str(1 - int(row[2]))
    table.write_text("\n".join(map(",".join, rows)))


def test_only_the_batches_that_are_saved_hold_their_studies(tmp_path: Path) -> None:
    job = load_job(make_scans(tmp_path, "--hospitals", 1, "--studies", 96))
    job = replace(job, scans=job.scans.cached_in(tmp_path / "cache"))
    table, kept = tmp_path / NAME / "labels.csv", tmp_path / "fingerprint"
    _, first = open_held(job, NAME, b"secret", kept)
    first.accept(Batches(6))
    flip_label(table, name := first.names_in(1)[0])
    flip_label(table, "00096.dcm")  # which is held out
    with pytest.raises(
        BadInputError, match=f"or start the hospital.*\n  {name}: has other labels$"
    ):
        open_unchanged(job, NAME, b"secret", kept)

    studies, fingerprint = open_held(job, NAME, b"secret", kept)
    [next_epoch] = [batch for batch in (3, 4, 5) if name in first.names_in(batch)]
    for saved in (Batches(6, 2), Batches(6, 0, [1]), Batches(6, 1, [next_epoch])):
        with pytest.raises(BadInputError, match=f"Put them back.*\n  {name}: has other labels$"):
            fingerprint.accept(saved)
    with pytest.raises(BadInputError, match="Put them back"):
        studies.training(np.arange(96))
    fingerprint.accept(Batches(6, 1, [2]))
    studies.training(np.arange(96))
    open_unchanged(job, NAME, b"secret", kept)


def test_a_late_batch_stands_for_its_studies_too(tmp_path: Path) -> None:
    """It may be saved while every earlier batch that reads them is refused."""
    job, kept = small_site(tmp_path), tmp_path / "studies.fingerprint"
    _, first = open_held(job, NAME, b"secret", kept)
    flip_label(tmp_path / "scans/labels.csv", max(first.names_in(20)))
    assert open_held(job, NAME, b"secret", kept)[1].stamp_of(20) != first.stamp_of(20)


def test_a_change_to_what_is_noted_as_read_is_refused_at_once(tmp_path: Path) -> None:
    job, kept = small_site(tmp_path), tmp_path / "studies.fingerprint"
    _, fingerprint = open_held(job, NAME, b"secret", kept)
    fingerprint.accept(Batches(1))

    async def note() -> None:
        noting = asyncio.create_task(fingerprint.keep_noting(Batches(1, below=1), 1))
        await asyncio.to_thread(wait_until, (tmp_path / "studies-saved").exists)
        noting.cancel()

    asyncio.run(note())
    Image.new("L", (20, 30), 255).save(tmp_path / "scans/1.png")
    with pytest.raises(BadInputError, match=r"Put them back.*\n  1.png: has another picture"):
        open_held(job, NAME, b"secret", kept)


def test_the_log_decides_what_may_be_corrected_and_not_the_hospitals_disk(tmp_path: Path) -> None:
    job = make_scans(tmp_path, "--hospitals", 1, "--studies", 96, "--epochs", 1)
    with Kits(tmp_path, "trunk_servers = 1", "in_flight = 1", job.read_text()) as kits:
        kits.provision("--trial")
        kits.start(*kits.job.members, *kits.job.servers)
        kit, credentials = RunFolder(kits.kit(NAME)), kits.credentials(NAME)
        strikes = Strikes(tmp_path, signal.SIGKILL)
        strikes.arm("hospital.told")  # batch 0 is saved, and no checkpoint shows it
        subprocess.run([*strikes.program(NAME), "hospital", kit.root, "--served=0"], timeout=200)
        assert strikes.struck("hospital.told")

        _, taken = open_held(
            kit.node(NAME).own_job(), NAME, credentials.secret(), credentials.studies
        )
        table = kit.scans(NAME) / "labels.csv"
        read, unread = taken.names_in(0)[0], taken.names_in(2)[0]
        flip_label(table, read)
        flip_label(table, unread)
        assert f"{unread}: has other labels" in splitledger("preflight", kit.root).stdout
        for _ in ("with its gradient on its disk", "with no disk"):
            said = splitledger("start", kit.root, status=2).stderr
            assert f"{read}: has other labels" in said and unread not in said
            shutil.rmtree(kit.state(NAME))
            credentials.studies.with_suffix(".saved").unlink(missing_ok=True)

        flip_label(table, read)
        assert f"no saved step has read it: {unread}" in splitledger("start", kit.root).stderr
        splitledger("replay", kit.root)
        flip_label(table, unread)
        assert f"{unread}: has other labels" in splitledger("start", kit.root, status=2).stderr


def test_a_note_that_is_being_written_does_not_spoil_the_fingerprint(tmp_path, monkeypatch) -> None:
    job, kept = small_site(tmp_path), tmp_path / "studies.fingerprint"
    _, fingerprint = open_held(job, NAME, b"secret", kept)
    real_open, is_accepted = Path.open, threading.Event()

    def accept_meanwhile(*arguments):
        monkeypatch.setattr(Path, "open", real_open)
        draft = real_open(*arguments)
        fingerprint.accept(Batches(1))
        is_accepted.set()
        return draft

    async def note() -> None:
        noting = asyncio.create_task(fingerprint.keep_noting(Batches(1, below=1), 1))
        await asyncio.to_thread(wait_until, is_accepted.is_set)
        noting.cancel()

    monkeypatch.setattr(Path, "open", accept_meanwhile)
    asyncio.run(note())
    open_unchanged(job, NAME, b"secret", kept)


DIES_AFTER_ONE_SCORE = """
import os
from splitledger import cli
from splitledger.hospital.home import HomeServer

async def share_and_die(self, score, share=HomeServer.share):
    await share(self, score)
    os._exit(9)

HomeServer.share = share_and_die
cli.main()
"""


@pytest.mark.parametrize("is_corrected", [False, True])
def test_no_best_epoch_is_chosen_from_scores_on_other_labels(tmp_path, is_corrected: bool) -> None:
    job = make_scans(tmp_path, "--hospitals", 1, "--studies", 96, "--epochs", 3).read_text()
    with Kits(tmp_path, "trunk_servers = 1", job, "[training]", "keep_best = true") as kits:
        kits.provision("--trial")
        kits.start(*kits.job.members, *kits.job.servers)
        kit = RunFolder(kits.kit(NAME))
        first = [
            sys.executable,
            "-P",
            "-c",
            DIES_AFTER_ONE_SCORE,
            "hospital",
            kit.root,
            "--served=0",
        ]
        assert subprocess.run(first, timeout=200).returncode == 9
        if is_corrected:
            flip_label(kit.scans(NAME) / "labels.csv", "00096.dcm")  # which is held out
        said = splitledger("start", kit.root).stderr
        snapshots = read_facts(kits.gather()).state.snapshots
    assert any(each.is_best for each in snapshots) != is_corrected
    assert ("counts for none in choosing the best" in said) == is_corrected


def test_a_correction_has_the_earlier_epochs_scored_again() -> None:
    state = HospitalState(Batches(1), [b""], b"", held_out=b"before", epochs={0: 1, 1: 2})
    state.score_on(b"before")
    assert not state.unscored
    state.score_on(b"after")
    assert state.unscored == [0, 1]


@pytest.mark.parametrize("is_corrected", [False, True])
def test_a_backup_from_before_the_first_score_hides_no_correction(tmp_path, is_corrected) -> None:
    job = make_scans(tmp_path, "--hospitals", 1, "--studies", 96, "--epochs", 3).read_text()
    with Kits(tmp_path, "trunk_servers = 1", job, "[training]", "keep_best = true") as kits:
        kits.provision("--trial")
        kits.start(*kits.job.members, *kits.job.servers)
        kit, credentials = RunFolder(kits.kit(NAME)), kits.credentials(NAME).folder
        first = [
            sys.executable,
            "-P",
            "-c",
            DIES_AFTER_ONE_SCORE,
            "hospital",
            kit.root,
            "--served=0",
        ]
        assert subprocess.run(first, timeout=200).returncode == 9
        shutil.rmtree(kit.state(NAME))
        sides.note(credentials, replace(sides.past_in(credentials).own, judged=b""))
        if is_corrected:
            flip_label(kit.scans(NAME) / "labels.csv", "00096.dcm")  # which is held out
        splitledger("start", kit.root)
        snapshots = read_facts(kits.gather()).state.snapshots
    assert any(each.is_best for each in snapshots) != is_corrected


DIES_AFTER_ONE_STEP = """
import os
from splitledger import cli
from splitledger.hospital.node import Hospital

async def hear_and_die(self, items, hear=Hospital._hear):
    await hear(self, items)
    if self.state.applied:
        if {is_checkpointed}:
            await self._checkpoint()
        os._exit(9)

Hospital._hear = hear_and_die
Hospital._may_submit = lambda self: not (self._open or self.state.applied)
cli.main()
"""


@pytest.mark.parametrize(
    "change", ["window", "label", "later label", "later protected label", "later restored label"]
)
def test_a_lost_fingerprint_lets_no_change_to_a_trained_study_through(tmp_path, change) -> None:
    """A later label is one that only a step since the checkpoint has read.

    A restored one comes with the fingerprint that agrees with it, as from an older backup.
    """
    job = make_scans(tmp_path, "--hospitals", 1, "--studies", 96, "--epochs", 1)
    privacy = "[privacy]\nlabel_epsilon = 8.0" if "protected" in change else ""
    with Kits(tmp_path, "trunk_servers = 1", "in_flight = 1", job.read_text(), privacy) as kits:
        kits.provision("--trial")
        kits.start(*kits.job.members, *kits.job.servers)
        kit, own = RunFolder(kits.kit(NAME)), kits.credentials(NAME)
        program = DIES_AFTER_ONE_STEP.format(is_checkpointed=change in ("window", "label"))
        first = [sys.executable, "-P", "-c", program, "hospital", kit.root, "--served=0"]
        assert subprocess.run(first, timeout=200).returncode == 9
        _, taken = open_held(kit.node(NAME).own_job(), NAME, own.secret(), own.studies)
        for record in own.folder.glob("studies*"):
            record.unlink()
        table, node_file = kit.scans(NAME) / "labels.csv", kit.node_file(NAME)
        before = {path: path.read_text() for path in (table, node_file)}
        if change == "window":
            kits.edit(NAME, "[scans]", "[scans]\nwindow = [-2000, 6000]")
        else:
            flip_label(table, taken.names_in(0)[0])
        if "restored" in change:
            _, older = open_held(kit.node(NAME).own_job(), NAME, own.secret(), own.studies)
            older.accept(Batches(0))
        said = splitledger("start", kit.root, status=None).stderr
        assert "not the studies that the job was trained on" in said or "different result" in said

        for path, text in before.items():
            path.write_text(text)
        flip_label(table, taken.names_in(2)[0])  # which no step has read
        splitledger("start", kit.root)
        splitledger("replay", kit.root)
