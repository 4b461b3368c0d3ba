"""Each hospital scores by running statistics of its own, measured on the trunk that scores."""

import json
from pathlib import Path
from unittest import mock

import numpy as np
import pytest
import safetensors.numpy
import safetensors.torch
import torch
from torch import nn

from splitledger import Setting
from splitledger.audit import models
from splitledger.config.folder import RunFolder
from splitledger.config.job import Data, Job
from splitledger.config.network import NetworkChoice
from splitledger.config.training import Optimiser, Training
from splitledger.console.report.scores import final_scores, read_notes
from splitledger.data.opening import open_hospital
from splitledger.errors import BadInputError
from splitledger.hospital.state import HospitalState
from splitledger.identity.credentials import Credentials
from splitledger.learning import own_statistics
from splitledger.learning.hospital import BottomAndHead
from splitledger.learning.network.building import network_of
from splitledger.learning.studies import Batch, Studies
from splitledger.learning.tensors import decode
from splitledger.learning.trunk import Trunk
from splitledger.protocol.accounts import Batches
from splitledger.protocol.models import RoundFacts
from splitledger.protocol.snapshots import Snapshot
from splitledger.results.model import _as_noted
from tests.alliance.kits import Kits
from tests.clusters import splitledger, wait_until
from tests.learning import normed
from tests.learning.plain import weights_in

EARLY, LATE = "hospital-0", "hospital-1"
JOB = """
studies = [80, 320]
epochs = 2
trunk_servers = 2
[network]
build = "normed:build"
path = "%s"
cut = "float32"
[data]
held_out = 64
"""


def in_plain_pytorch(weights: dict[str, torch.Tensor], use: str = "once") -> nn.Sequential:
    whole = nn.ModuleDict(normed.build(Setting(14), use).parts)
    whole.load_state_dict(weights, strict=False)
    return nn.Sequential(*whole.values()).requires_grad_(False)


@pytest.mark.parametrize("use", ["twice", "directly"])
def test_a_layer_has_the_statistics_of_plain_pytorch_however_it_is_called(use: str) -> None:
    network = NetworkChoice(build=f"{normed.__name__}:build", options={"use": use}, cut="float32")
    job = Job(studies=(32,), network=network, training=Training(round_steps=1))
    hospital, trunk = open_hospital(job, EARLY, b"secret"), Trunk(job)
    own, served = hospital.initial_state(), trunk.served(trunk.initial_state())
    plain = in_plain_pytorch(weights_in(own, served), use)
    plain(scans := network_of(job).images(hospital.read(0).scans))
    own_after = decode(
        hospital.apply(own, models.train_step(hospital, own, 0, trunk, served)[0], 0)
    )
    for name, norm in ("bottom.1.norm", plain[0][1].norm), ("head.0.norm", plain[2][0].norm):
        torch.testing.assert_close(own_after[f"{name}.running_mean"], norm.running_mean)
        torch.testing.assert_close(own_after[f"{name}.running_var"], norm.running_var)
    for _ in range(200):
        plain(scans)
    measured = decode(models.statistics_of(hospital, own, [0], trunk, served))
    torch.testing.assert_close(measured["trunk.1.norm.running_mean"], plain[1][1].norm.running_mean)
    torch.testing.assert_close(measured["trunk.1.norm.running_var"], plain[1][1].norm.running_var)


@pytest.mark.parametrize("batches", [[0, 1, 2], [2, 0, 1], [0, 2, 2, 1]])
def test_a_pass_that_leaves_a_layer_out_adds_nothing_to_its_statistics(batches: list[int]) -> None:
    network = NetworkChoice(build=f"{normed.__name__}:build", options={"use": "sometimes"})
    job = Job(studies=(67,), network=network)  # so batch 2 has three studies
    hospital, trunk = open_hospital(job, EARLY, b"secret"), Trunk(job)
    own, served = hospital.initial_state(), trunk.served(trunk.initial_state())
    found, wanted = (
        decode(models.statistics_of(hospital, own, each, trunk, served))
        for each in (batches, [0, 1])
    )
    for name in network_of(job).trunk.momenta:
        torch.testing.assert_close(found[name], wanted[name])


def test_a_run_cannot_freeze_statistics_that_the_run_before_it_did_not_keep() -> None:
    def trained(use: str, start: bytes | None = None) -> bytes:
        network = NetworkChoice(build=f"{normed.__name__}:build", options={"use": use})
        job = Job(studies=(32,), network=network, training=Training(round_steps=1))
        hospital, trunk = open_hospital(job, EARLY, b"secret"), Trunk(job, start)
        own, shared = hospital.initial_state(), trunk.initial_state()
        gradient = models.train_step(hospital, own, 0, trunk, trunk.served(shared))[1]
        return trunk.advance(shared, gradient, RoundFacts(1, 1, 1.0, 0.0, 0.5))

    thawed = trained("twice", trained("twice", trained("frozen", trained("frozen"))))
    with pytest.raises(BadInputError, match=r"freezes `trunk\.1\.norm`"):
        trained("frozen", thawed)


def assert_own_and_fresh(path: Path, folder: RunFolder, name: str) -> None:
    """The exported running mean is that of the last epoch's last 8 batches, on these weights."""
    job, weights = folder.job(), safetensors.torch.load_file(path)
    hospital = open_hospital(job, name, Credentials(folder.credentials(name)).secret())
    bottom, trunk, _ = in_plain_pytorch(weights)
    last_epoch = range(job.batches_of(name), job.steps_of(name))
    batches = (hospital.read(n).scans for n in last_epoch[-8:])
    inputs = torch.cat([trunk[0](bottom(network_of(job).images(each))) for each in batches])
    exported = weights["trunk.1.0.running_mean"]
    torch.testing.assert_close(exported, inputs.mean((0, 2, 3)), atol=1e-4, rtol=0)


def test_a_hospital_that_has_finished_early_gets_its_own_statistics_of_the_final_trunk(
    tmp_path: Path,
) -> None:
    (tmp_path / "code").mkdir()
    (tmp_path / "code" / "normed.py").write_text(Path(normed.__file__).read_text())
    trunk, model = tmp_path / "trunk.safetensors", tmp_path / "model.safetensors"
    with Kits(tmp_path, JOB % (tmp_path / "code")) as kits:
        kits.provision("--trial")
        kits.start(*(name for name in kits.job.nodes if name != LATE))
        wait_until(lambda: kits.saved_by(EARLY) == kits.job.steps_of(EARLY))
        kits.start(LATE)
        assert [kits.processes[name].wait(300) for name in (EARLY, LATE)] == [0, 0]
        early = RunFolder(kits.kit(EARLY))

        for others in (), ("--hospital", LATE), ("--hospital", EARLY):
            splitledger("export", kits.root, "--out", trunk, *others)
            status = 0 if EARLY in others else 2
            done = splitledger(
                "export", early.root, "--trunk", trunk, "--out", model, status=status
            )
            assert not status or f"--hospital {EARLY}" in done.stderr
        figures = json.loads(splitledger("evaluate", early.root, "--json").stdout)[EARLY]
        own = final_scores(read_notes(early, [EARLY]))["hospitals_by_finding"][EARLY]
        assert {finding: each["auroc"] for finding, each in figures.items()} == pytest.approx(own)
        splitledger("replay", early.root)

        weights = model.with_suffix(".safetensors")
        export = "export", early.root, "--trunk", trunk, "--out", weights
        splitledger(*export)
        with_servers = safetensors.numpy.load(weights.read_bytes())
        folder = kits.gather()
        for server in kits.job.servers:  # as when the job has been removed
            kits.processes[server].kill()
        splitledger(*export)
        np.testing.assert_equal(safetensors.numpy.load(weights.read_bytes()), with_servers)
        run = early.node(EARLY).run.encode()
        trunk.write_bytes(trunk.read_bytes().replace(run, run[::-1], 1))
        assert "Give `--trunk` a file of that run" in splitledger(*export, status=2).stderr
        assert_own_and_fresh(model, folder, EARLY)
        splitledger("export", folder.root, "--hospital", LATE, "--out", model)
        assert_own_and_fresh(model, folder, LATE)
        splitledger("replay", folder.root)


def test_without_a_server_the_file_names_statistics_that_the_checkpoint_lacks(tmp_path) -> None:
    """The hospital's last checkpoint may be from before the log had its part."""
    logged = Snapshot(9, False, 3, [], {"trunk": b"t", EARLY: b"own"}, statistics={EARLY: b"s"})
    origin = own_statistics.Origin("run", 0, logged.as_told_to(EARLY))
    part = safetensors.numpy.save({"weight": np.zeros(1)})
    (path := tmp_path / "trunk").write_bytes(own_statistics.side_by_side(part, b"", origin))
    state = HospitalState(Batches(9), [], b"", parts={0: b"own"}, unfiled=[0])
    (config := mock.Mock(run="run", state=str(tmp_path))).name = EARLY
    with mock.patch("splitledger.audit.disks.read_hospital_state", return_value=state):
        assert _as_noted(config, b"secret", path, None)[1].snapshot.statistics == {EARLY: b"s"}


def striped(seed: int, share_ill: float, gain: float, offset: float) -> Studies:
    draws = np.random.default_rng(seed)
    labels = np.float32(draws.random((1792, 1)) < share_ill)
    return _with_stripes(draws, labels, 0.02, gain, offset)


def graded(seed: int, mean: float, gain: float, offset: float) -> Studies:
    draws = np.random.default_rng(seed)
    labels = np.float32(draws.normal(mean, 12, (1792, 1)).clip(0, 100))
    return _with_stripes(draws, labels, 0.002, gain, offset)


def _with_stripes(
    draws: np.random.Generator, labels: np.ndarray, depth: float, gain: float, offset: float
) -> Studies:
    stripes = depth * labels[:, :, None, None] * np.tile([1, 1, -1, -1], 16)
    scans = np.float32(gain * (draws.normal(0, 0.5, (1792, 1, 64, 64)) + stripes) + offset)

    def read(rows: np.ndarray) -> Batch:
        return Batch(scans[rows], labels[rows])

    return Studies(("stripes",), read, lambda rows: read(1280 + rows), held_out_count=512)


def losses_of(
    *turns: tuple[int, ...],
    optimiser: Optimiser = "muon",
    studies: tuple[int, ...] = (1280,) * 3,
    is_regression: bool = False,
) -> tuple[list[float], list[float]]:
    """Each site's at its own end, and at the job's. Site 1 differs. The groups train in turn."""
    build = "measuring" if is_regression else "as_in_the_readme"
    network = NetworkChoice(build=f"{normed.__name__}:{build}", cut="float32")
    training, data = Training(optimiser=optimiser), Data(findings=("stripes",))
    job = Job(studies=studies, epochs=10, network=network, training=training, data=data)
    draw, usual, other = (graded, 60, 35) if is_regression else (striped, 0.3, 0.8)
    kinds = draw(0, usual, 1, 0), draw(1, other, 1.3, 0.4), draw(2, usual, 1, 0)
    sites = [
        BottomAndHead(job, n, n.encode(), own) for n, own in zip(job.hospitals, kinds, strict=True)
    ]
    trunk, own = Trunk(job), [site.initial_state() for site in sites]
    shared, at_own_end = trunk.initial_state(), dict[int, float]()
    of, total = [job.steps_of(name) for name in job.hospitals], job.total_steps
    steps = [(n, batch) for turn in turns for batch in range(400) for n in turn if batch < of[n]]

    def loss(n: int) -> float:
        return models.evaluate(sites[n], own[n], trunk, trunk.served(shared)).loss

    for number, first in enumerate(range(0, total, size := job.round_steps), start=1):
        served, terms = trunk.served(shared), []
        for n, batch in steps[first : first + size]:
            gradient, of_trunk = models.train_step(sites[n], own[n], batch, trunk, served)
            own[n] = sites[n].apply(own[n], gradient, first / total)
            terms.append((1.0, of_trunk))
        unfinished = sum(of[n] for n in {n for n, _ in steps[first + len(terms) - 1 :]}) / total
        own_progress = np.mean([batch / of[n] for n, batch in steps[first : first + size]])
        progress = min(first / total, float(own_progress))
        facts = RoundFacts(number, len(terms), len(terms), 0.0, progress, unfinished)
        shared = trunk.advance(shared, trunk.add(None, terms), facts)
        at_own_end |= {n: loss(n) for n, batch in steps[first : first + size] if batch == of[n] - 1}
    return [at_own_end[n] for n in range(3)], [loss(n) for n in range(3)]


@pytest.mark.parametrize(
    "turns",
    [
        pytest.param([(0, 1), (2,)], id="another comes last"),
        pytest.param([(0, 2), (1,)], id="it comes last"),
        pytest.param([(1,), (0, 2)], id="it finishes before the others begin"),
    ],
)
def test_a_long_late_finish_leaves_the_probabilities_of_a_hospital_that_differs(
    turns: list[tuple[int, ...]],
) -> None:
    """And those of the others. With GroupNorm and nobody late, each loss is 0.2 to 0.3."""
    for at_its_own_end, at_the_end in zip(*losses_of(*turns), strict=True):
        assert at_the_end < min(0.33, 1.25 * at_its_own_end)


def test_a_small_hospital_that_comes_late_reaches_its_own_mean_measurement() -> None:
    """To predict the hospital's own mean for every study gives a loss of 0.23."""
    _, losses = losses_of((0,), (1, 2), studies=(1280, 160, 160), is_regression=True)
    assert max(losses) < 0.1


def test_a_small_hospital_that_comes_late_reaches_its_own_prevalence_with_adam() -> None:
    _, losses = losses_of((0,), (1, 2), studies=(1280, 160, 160), optimiser="adam")
    assert losses[1] < 0.5


@pytest.mark.parametrize(
    ("turns", "changes"),
    [
        pytest.param([(0, 2), (1,)], {"optimiser": "adam"}, id="it comes last, with Adam"),
        pytest.param([(0, 1, 2)], {"studies": (1280, 320, 1280)}, id="it is small and as fast"),
    ],
)
def test_so_does_any_other_uneven_finish(turns: list[tuple[int, ...]], changes: dict) -> None:
    for at_its_own_end, at_the_end in zip(*losses_of(*turns, **changes), strict=True):
        assert at_the_end < 1.25 * at_its_own_end
