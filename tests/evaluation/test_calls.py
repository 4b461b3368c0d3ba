"""`splitledger.train`, the best epoch and stopping early, on real processes."""

import asyncio
import json
import sys
from pathlib import Path
from types import ModuleType

import pytest
from torch import nn

import splitledger
from splitledger.audit.log import read_facts
from splitledger.cli.calls.process import Call
from splitledger.config.folder import RunFolder
from splitledger.results import places
from tests import clusters
from tests.alliance.kits import Kits
from tests.clusters import Run
from tests.evaluation.sites import JOB, write_sites

FROZEN = dict.fromkeys(["bottom_learning_rate", "trunk_learning_rate", "head_learning_rate"], 0)


def test_a_run_keeps_its_best_epoch_through_faults_stops_early_and_is_trained_on(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, capsys: pytest.CaptureFixture[str]
) -> None:
    """As in a notebook, an event loop is running and torch has been imported."""
    write_sites(tmp_path)
    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("FORCE_COLOR", "1")
    monkeypatch.syspath_prepend(tmp_path)
    from spots import build

    job = {
        "studies": [64] * 3,
        "batch_size": 4,
        "data": {"findings": ["spot"]},
        "scans": {"folder": Path("{hospital}")},
    }
    faults = [("kill", "hospital-0"), ("wipe", "hospital-1"), ("kill", "trunk-0")]
    events = [{"at": n / 150, "action": a, "target": t} for n, (a, t) in enumerate(faults, start=1)]

    async def in_a_loop() -> dict:
        training = {"patience": 2, "look_ahead": False}  # which would depend on the optimiser too
        return splitledger.train(
            "run", build=build, **job, epochs=100, training=training, event=events
        )

    report, said = asyncio.run(in_a_loop()), capsys.readouterr().out
    assert "The best epoch was" in said and "\x1b" not in said
    Run(RunFolder(tmp_path / "run")).assert_promises_kept()
    assert report["stopped_early"] and report["saved_steps"] < 4800 and report["events_fired"] == 3
    best, epochs = report["best"], report["epochs"]
    marked = [
        each for each in read_facts(RunFolder(tmp_path / "run")).state.snapshots if each.epochs
    ]
    assert [len(each["hospitals"]) for each in epochs] == [3] * len(marked)
    means = [each["mean"] for each in epochs if not each["behind"]]
    in_time = [e["mean"] for e in epochs if not e["behind"] and e["epoch"] <= best["epoch"] + 2]
    assert best["auroc"]["mean"] == pytest.approx(max(in_time), abs=1e-3)
    assert min(best["trained"].values()) >= best["epoch"] - 1
    # Two epochs were no better than an earlier one. Training went on while they were scored.
    gains = [max(means[n : n + 2]) - max(means[:n]) for n in range(1, len(means) - 2)]
    assert min(gains) < 1e-4  # to which scores are compared. The final snapshot is after the stop.
    [kept] = (each for each in epochs if each["snapshot"] == best["snapshot"])
    assert kept["mean"] == pytest.approx(best["auroc"]["mean"], abs=1e-4)
    is_last = kept is epochs[-1]
    assert (best["auroc"]["hospitals"] == report["auroc"]["hospitals"]) == is_last

    figures = splitledger.evaluate("run", hospital="hospital-1", specificities=[0.5])
    assert figures["hospital-1"]["spot"]["auroc"] == best["auroc"]["hospitals"]["hospital-1"]
    assert "slightly optimistic" in Path("run/evaluation/hospital-1.html").read_text()
    more = splitledger.train("more", build=build, **job, start={"run": "run"}, training=FROZEN)
    assert more["auroc"]["hospitals"] == best["auroc"]["hospitals"]
    assert not list(tmp_path.glob(".job-*"))


def test_an_operator_stops_a_run_on_separate_machines(tmp_path: Path) -> None:
    write_sites(tmp_path)
    with Kits(tmp_path, JOB.replace("epochs = 3", "epochs = 100_000")) as kits:
        kits.provision("--trial")
        kits.start(*kits.job.members, *kits.job.servers, "hospital-0", "hospital-1")
        kits.until_more_saved("hospital-1", 10)
        kits.processes["hospital-1"].kill()  # with steps open
        for _ in range(2):
            assert "The run ends after" in clusters.splitledger("stop", kits.root).stdout
        kits.start("hospital-1", "hospital-2")  # which joins only after the stop
        assert [kits.processes[name].wait(300) for name in kits.job.hospitals] == [0] * 3
        assert kits.saved_by("hospital-2") == RunFolder(kits.root).job().in_flight
        for command in ("verify", "replay"):
            clusters.splitledger(command, kits.kit("hospital-1"))
        assert "stopped early" in clusters.splitledger("verify", kits.gather().root).stdout
    parties = json.loads(clusters.splitledger("replay", kits.root, "--json").stdout).values()
    assert len(parties) == 6 and all(each["live"] == each["replayed"] for each in parties)


def test_a_model_from_a_notebooks_cell_is_refused_with_the_fix(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setitem(sys.modules, "__main__", cell := ModuleType("__main__"))
    exec("def build(setting): ...", vars(cell))
    for build in (cell.build, lambda setting: None, nn.Linear(1, 1)):
        with pytest.raises(splitledger.BadInputError, match="%%writefile"):
            splitledger.train(tmp_path / "run", studies=[32], build=build)


def test_a_bad_key_is_raised_with_the_fix(tmp_path: Path) -> None:
    job = clusters.write_job(tmp_path, "studies = [32]")
    with pytest.raises(splitledger.BadInputError, match=r"call's job.*Did you mean `patience`"):
        splitledger.train(tmp_path / "run", job, training={"patients": 2})
    with pytest.raises(splitledger.BadInputError, match=r"`network\.model` is a Linear"):
        splitledger.train(tmp_path / "run", job, network={"model": nn.Linear(1, 1)})


def test_a_callback_hears_of_epochs_while_the_run_goes_on_and_can_end_it(tmp_path: Path) -> None:
    write_sites(tmp_path)
    job, told = clusters.write_job(tmp_path, JOB), []

    def on_epoch(scores: dict) -> None:
        told.append(scores)
        if len(told) == 2:
            raise InterruptedError

    keys = {"studies": [64, 64], "trunk_servers": 1, "training": {"keep_best": True}}
    with pytest.raises(InterruptedError):
        splitledger.train(run := tmp_path / "run", job, **keys, epochs=2000, on_epoch=on_epoch)
    assert [(each["epoch"], len(each["hospitals"])) for each in told] == [(1, 2), (2, 2)]
    assert places.has_stopped(RunFolder(run)) and not RunFolder(run).report.exists()


@pytest.mark.parametrize(
    ("call", "refusal"),
    [
        (lambda: splitledger.compare("a", "b", split="testing"), "^`split`: .*'val', 'test'"),
        (lambda: splitledger.export("run", "m.pt2", snapshot=-1), "^`snapshot`: "),
        (lambda: splitledger.evaluate("run", specificities=[90]), "^`specificities` must be"),
        (lambda: splitledger.baseline("b", studies=[8]), "`pooled=True`, `local=True` and `alone`"),
        (lambda: splitledger.baseline("b", ".", local=True, seed=1), "`seed` cannot be given"),
        (lambda: splitledger.predict("m.pt2", [nn.Linear(1, 1)]), "given a Linear"),
        (lambda: splitledger.predict("m.pt2", []), "`scans` is empty"),
        (lambda: splitledger.train("run", studies=[8], on_epoch=3), "`on_epoch` must be"),
    ],
)
def test_an_error_speaks_of_pythons_arguments(tmp_path, monkeypatch, call, refusal: str) -> None:
    monkeypatch.chdir(tmp_path)
    with pytest.raises(splitledger.BadInputError, match=refusal):
        call()
    assert not [*tmp_path.iterdir()]


def test_a_whole_command_in_a_message_stays_one_for_a_shell() -> None:
    call = Call("evaluate", [], split=None, snapshot=None)
    said = "Give SCANS `--split test` or `--snapshot 3`, or run `splitledger fit SCANS --split x`."
    wanted = '`scans` `split="test"` or `snapshot=3`, or run `splitledger fit SCANS --split x`.'
    assert call.in_python(said) == f"Give {wanted}"
