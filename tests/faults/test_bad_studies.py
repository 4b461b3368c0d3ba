"""Hospitals whose studies are bad, or have changed. This file is also the node that reads them."""

import asyncio
import sys
from pathlib import Path

import numpy as np
import pytest

from splitledger import cli
from splitledger.cluster.launcher import launch
from splitledger.cluster.processes import Command, node_command
from splitledger.config.folder import RunFolder
from splitledger.errors import FatalError
from splitledger.identity.credentials import Credentials
from splitledger.learning import numerics
from tests.clusters import Run, event, write_job

THIS_MODULE = "tests.faults.test_bad_studies"
BAD_BATCH = 3
SIZE = "studies = [640, 640]\ntrunk_servers = 2"


def spoiling(how: str, folder: RunFolder) -> Command:
    def command(name: str, node_file: Path) -> list[str]:
        is_restart = folder.history(name).exists()
        if name == "hospital-0" and (is_restart or how != "changed"):
            return [sys.executable, "-m", THIS_MODULE, how, "hospital", str(node_file)]
        return node_command(name, node_file)

    return command


def train(home: Path, how: str, *lines: str, size: str = SIZE) -> None:
    async def finish() -> None:
        folder = RunFolder(home / "run")
        job = write_job(home, size, *lines)
        async with launch(job, folder.root, spoiling(how, folder)) as cluster:
            await cluster.finish()

    asyncio.run(finish())


def outcomes_of_bad_batch(run: Run) -> list[str]:
    own = (step for step in run.steps() if step["hospital"] == "hospital-0")
    told = (step.get("reason", "saved") for step in own if step["batch"] == BAD_BATCH)
    return [outcome for outcome in told if outcome in ("saved", "non-finite")]


@pytest.mark.parametrize("how", ["label-once", "scan-once"])
def test_a_non_finite_step_is_refused_and_poisons_nothing(tmp_path: Path, how: str) -> None:
    train(tmp_path, how)
    run = Run(RunFolder(tmp_path / "run"))
    assert outcomes_of_bad_batch(run) == ["non-finite", "saved"]
    run.assert_promises_kept()


def test_a_batch_that_never_succeeds_ends_in_an_error(tmp_path: Path) -> None:
    with pytest.raises(FatalError, match=f"hospital-0 .* Batch {BAD_BATCH} gave a non-finite"):
        train(tmp_path, "label")
    assert outcomes_of_bad_batch(Run(RunFolder(tmp_path / "run"))) == ["non-finite"] * 3


def test_a_hospital_blames_its_studies_only_if_they_are_at_fault(tmp_path: Path) -> None:
    for how, words in [("label", "Fix its studies"), ("trunk", "The batch's studies are finite")]:
        (home := tmp_path / how).mkdir()
        with pytest.raises(FatalError, match=f"(?s)hospital-0 .*{words}"):
            train(home, how)


def test_a_rebuild_from_changed_studies_names_the_step(tmp_path: Path) -> None:
    """Made-up studies cannot change, so these are files. The record of them is lost as well."""
    from tests.scans.sites import make_scans  # imports torch, which a node must not do so early

    job = make_scans(tmp_path, "--hospitals", 2, "--studies", 80, "--epochs", 1).read_text()
    size = f"trunk_servers = 2\nbatch_size = 4\n{job}"
    said = rf"hospital-0/1/\d+ \(batch {BAD_BATCH}\), which trunk-\d computed, now gives"
    with pytest.raises(FatalError, match=said):
        train(tmp_path, "changed", event(0.8, "wipe", "hospital-0"), size=size)


def change_a_label(node_file: Path) -> None:
    from splitledger.data.opening import open_held
    from tests.scans.test_corrections import flip_label

    folder = RunFolder(node_file.parent.parent)
    node, changed = folder.node("hospital-0"), folder.root.with_name("changed")
    if not changed.exists():
        own = Credentials(Path(node.credentials))
        _, taken = open_held(node.own_job(), node.name, own.secret(), own.studies)
        flip_label(changed.with_name(node.name) / "labels.csv", taken.names_in(BAD_BATCH)[0])
        for record in own.folder.glob("studies*"):
            record.unlink()
        changed.touch()


def spoil(how: str) -> None:
    numerics.pin()
    if how == "changed":
        change_a_label(Path(sys.argv[-1]))
        return
    from splitledger.hospital.boundary import Exchange
    from splitledger.learning.hospital import BottomAndHead
    from splitledger.learning.studies import Batch

    read, times_spoilt = BottomAndHead._as_trained, 0

    async def diverged(self: Exchange) -> memoryview:
        return np.full(len(await features(self)) // 4, 1e30, np.float32).data.cast("B")

    if how == "trunk":
        features, Exchange.features = Exchange.features, diverged
        return

    def spoilt(self: BottomAndHead, true: Batch, batch: int) -> Batch:
        nonlocal times_spoilt
        scans, labels = read(self, true, batch)
        if batch != BAD_BATCH or (how.endswith("-once") and times_spoilt):
            return Batch(scans, labels)
        times_spoilt += 1
        if how == "scan-once":
            return Batch(scans * float("nan"), labels)
        # A label that is NaN is only missing.
        return Batch(scans, labels + float("inf"))

    BottomAndHead._as_trained = spoilt


if __name__ == "__main__":
    spoil(sys.argv.pop(1))
    cli.main()
