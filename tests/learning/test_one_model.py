"""With `network.one_model`, a job ends with one model, which no hospital's state is needed for."""

import dataclasses
import shutil
from collections.abc import Callable
from pathlib import Path

import numpy as np
import pytest
import safetensors.torch
import torch
from msgspec.structs import replace
from PIL import Image
from torch import Tensor, nn

from splitledger import Classes, Segmentation, Setting, SplitNetwork, read_scans
from splitledger.audit import models
from splitledger.audit.baseline import baseline
from splitledger.audit.leakage.labels import attack_labels
from splitledger.audit.leakage.wiretap import rehearse
from splitledger.audit.log import read_facts
from splitledger.config.job import Data, Job, Privacy
from splitledger.config.network import NetworkChoice
from splitledger.config.policy import Policy
from splitledger.config.training import Training
from splitledger.data.opening import open_hospital
from splitledger.errors import BadInputError
from splitledger.learning.hospital import BottomAndHead
from splitledger.learning.network.building import network_of
from splitledger.learning.network.check import check_network
from splitledger.learning.network.constants import require_same_constants
from splitledger.learning.studies import Batch, Studies
from splitledger.learning.tensors import decode, from_wire
from splitledger.learning.trunk import Trunk
from splitledger.learning.untrained import Untrained
from splitledger.protocol.entries import Saved
from splitledger.protocol.models import RoundFacts
from splitledger.results import calibrating
from splitledger.results.export import as_program, as_weights
from splitledger.results.exported import ExportedModel
from splitledger.results.one_model import one_model
from tests.alliance.kits import Kits
from tests.clusters import splitledger
from tests.learning import normed

FINDINGS = "a", "b", "c"
JOB = """
studies = [80, 160]
epochs = 2
trunk_servers = 2
[network]
build = "normed:build"
path = "%s"
one_model = true
[privacy]
label_epsilon = 3
"""


class UNet(nn.Module):
    def __init__(self, classes: int) -> None:
        super().__init__()
        self.first = nn.Sequential(nn.Conv2d(1, 4, 3, padding=1), nn.BatchNorm2d(4), nn.ReLU())
        self.inner = nn.Sequential(nn.Conv2d(4, 4, 3, padding=1), nn.BatchNorm2d(4), nn.ReLU())
        self.last = nn.Conv2d(8, classes, 1)

    def forward(self, scans: Tensor) -> Tensor:
        skip = self.first(scans)
        return self.last(torch.cat([self.inner(skip), skip], 1))


def segmenting(setting: Setting) -> SplitNetwork:
    return SplitNetwork(model=UNet(setting.findings), input_shape=(1, 16, 16), task=Segmentation())


def with_optimisers(setting: Setting) -> SplitNetwork:
    def descending(rate: float) -> Callable[[list[nn.Parameter]], torch.optim.SGD]:
        return lambda weights: torch.optim.SGD(weights, rate)

    own = {"bottom": descending(1), "trunk": descending(0), "head": descending(1)}
    return dataclasses.replace(normed.build(setting), optimisers=own)


def job_of(build: Callable[..., SplitNetwork] = normed.build, **choice: object) -> Job:
    network = NetworkChoice(build=f"{build.__module__}:{build.__name__}", one_model=True, **choice)
    data, training = Data(findings=FINDINGS), Training(round_steps=2)
    return Job(studies=(128, 128), epochs=4, network=network, data=data, training=training)


def site(brightness: float, unlabelled: tuple[int, ...] = (), has_masks: bool = False) -> Studies:
    draws = np.random.default_rng(0)
    scans = np.float32(draws.normal(brightness, 0.5, (128, 1, 16, 16)))
    labels = np.float32(draws.integers(0, 3, scans.shape) if has_masks else scans[:, 0, 0, :3] > 0)
    labels[:, [*unlabelled]] = np.nan

    def read(rows: np.ndarray) -> Batch:
        return Batch(scans[rows], labels[rows])

    return Studies(FINDINGS, read, read, held_out_count=32)


class Trained:
    """A job that has been trained in this process, with a step of each hospital in every round."""

    def __init__(self, job: Job, *sites: Studies) -> None:
        self.job, self.network, self.trunk = job, network_of(job), (trunk := Trunk(job))
        named = zip(job.hospitals, sites or (site(-1), site(1)), strict=True)
        self.sites = [BottomAndHead(job, name, name.encode(), own) for name, own in named]
        self.states = [each.initial_state() for each in self.sites]
        state, rounds = trunk.initial_state(), job.total_steps // 2
        for batch in range(rounds):
            served, terms = trunk.served(state), []
            for n, each in enumerate(self.sites):
                own, shared = models.train_step(each, self.states[n], batch, trunk, served)
                self.states[n] = each.apply(self.states[n], own, batch / rounds)
                terms.append((1.0, shared))
            facts = RoundFacts(batch + 1, 2, 2.0, 0.0, batch / rounds)
            state = trunk.advance(state, trunk.add(None, terms), facts)
        self.served, self.part = trunk.served(state), trunk.whole(state)
        self.model = one_model(job, self.part, {})

    def logits_in_a_step(self, number: int) -> tuple[Tensor, Tensor]:
        """Returns a batch of a hospital's scans, and what a further step would make of them."""
        own = self.sites[number]
        features = self.trunk.forward(self.served, own.begin(self.states[number], 0).activations)
        scans = self.network.images(own.read(0).scans).contiguous()
        return scans, from_wire(features.features, self.network.logit_shape)

    def exported(self, folder: Path) -> ExportedModel:
        (path := folder / "model.pt2").write_bytes(as_program(self.model, self.part))
        return ExportedModel(path)


@pytest.mark.parametrize("cut", [None, "sparse", "int8"])
def test_the_stand_in_has_one_bottom_which_gets_no_gradient(cut) -> None:
    job = Job(studies=(4,), network=NetworkChoice(one_model=True, cut=cut))
    own, other = (open_hospital(job, "hospital-0", secret) for secret in (b"one", b"other"))
    state = own.initial_state()
    assert state == other.initial_state()
    trunk, outer = Trunk(job), own.begin(state, 0)
    inner = trunk.forward(trunk.served(trunk.initial_state()), outer.activations)
    answer, gradient = inner.backward(outer.turn(inner.features))
    assert len(answer) == trunk.cut.gradient_bytes(4, len(outer.activations)) == 0
    assert decode(gradient)["trunk.head.linear.weight"].any()
    after = decode(own.apply(state, outer.finish(answer), 0.5))
    for name, weight in network_of(job).bottom.initial.items():
        assert after[name].equal(weight)


@pytest.mark.parametrize("use", ["once", "twice", "directly", "frozen"])
def test_with_batchnorm_every_hospital_trains_the_function_that_is_exported(use, tmp_path) -> None:
    check_network(job := job_of(options={"use": use}))
    model = (trained := Trained(job)).exported(tmp_path)
    for scans, logits in map(trained.logits_in_a_step, (0, 1)):
        found = model.score(scans.numpy(), as_logits=True)
        np.testing.assert_allclose(found, logits.numpy(), atol=1e-4)
    means = [each for name, each in decode(trained.served).items() if "running_mean" in name]
    assert [bool(each.any()) for each in means] == [use != "frozen"] * 2


def test_one_enormous_batch_does_not_spoil_the_pooled_statistics() -> None:
    own, trunk = BottomAndHead(job_of(), "hospital-0", b"", site(1e6)), Trunk(job_of())
    state = trunk.initial_state()
    gradient = models.train_step(own, own.initial_state(), 0, trunk, trunk.served(state))[1]
    after = decode(trunk.advance(state, gradient, RoundFacts(1, 1, 1.0, 0.0, 0.0)))
    assert 1 < after["trunk.trunk.1.0.running_var"].max() < 10


def test_a_model_with_skips_is_exported_as_its_own_state_dict() -> None:
    check_network(job := job_of(segmenting, cut_after=("first", "inner")))
    trained = Trained(job, site(-1, has_masks=True), site(1, has_masks=True))
    (plain := UNet(3)).load_state_dict(
        safetensors.torch.load(as_weights(trained.model, trained.part))
    )
    scans, logits = trained.logits_in_a_step(0)
    torch.testing.assert_close(plain.eval()(scans), logits, atol=1e-4, rtol=0)


def test_a_study_may_have_several_views(tmp_path) -> None:
    check_network(job := job_of(views=2))
    scans = np.float32(np.random.default_rng(0).normal(size=(128, 3, 16, 16)))

    def read(rows: np.ndarray) -> Batch:
        return Batch(scans[rows], np.float32(scans[rows, 0, 0, :3] > 0))

    trained = Trained(job, *[Studies(FINDINGS, read, read, held_out_count=32)] * 2)
    given, logits = trained.logits_in_a_step(0)
    found = trained.exported(tmp_path).score(given.numpy(), as_logits=True)
    np.testing.assert_allclose(found, logits.numpy(), atol=1e-4)


def test_the_head_keeps_its_own_optimiser_at_the_servers() -> None:
    check_network(job := job_of(with_optimisers))
    trunk, after = network_of(job).trunk, decode(Trained(job).served)
    moved = {name for name in trunk.trained if not after[name].equal(trunk.initial[name])}
    assert moved == {name for name in trunk.trained if name.startswith("trunk.head.")}


def test_a_finding_is_untrained_only_if_no_hospital_has_labelled_it(tmp_path) -> None:
    trained = Trained(job_of(), site(0, unlabelled=(1, 2)), site(0, unlabelled=(2,)))
    assert trained.exported(tmp_path).untrained.findings == ["c"]
    own = trained.sites[0], trained.states[0], trained.trunk, trained.served
    settled, statistics = models.as_in_a_snapshot(*own)
    assert (Untrained(settled, trained.network, FINDINGS).findings, statistics) == (["c"], b"")


def test_labels_are_protected_although_the_servers_see_the_logits() -> None:
    def leak(epsilon: float | None) -> float:
        job = replace(job_of(), studies=(640,), epochs=1, data=Data(held_out=32))
        victim = rehearse(replace(job, privacy=Privacy(label_epsilon=epsilon)), None, 20)
        return attack_labels([victim]).as_sent["known_head"]

    assert leak(None) > 0.99
    assert leak(1) < 0.8  # randomised response allows 0.73


def test_the_baseline_trains_one_model() -> None:
    assert 0 < baseline(replace(job_of(), epochs=1, data=Data(held_out=64)))["mean"] < 1


def test_a_hospital_must_allow_the_public_bottom() -> None:
    with pytest.raises(BadInputError, match=r"`network\.one_model`.*allow_common_start"):
        Policy().require_privacy(job_of())
    Policy(allow_common_start=True).require_privacy(job_of())


def test_settings_that_one_model_cannot_follow_are_refused() -> None:
    with pytest.raises(ValueError, match="freezes the bottom"):
        Job(studies=(1,), network=job_of().network, training=Training(bottom_learning_rate=0.1))
    with pytest.raises(ValueError, match="`variables` must never go"):
        job_of(variables={"age": (0, 120)})
    with pytest.raises(BadInputError, match="npz_findings = 9"):
        network_of(replace(job_of(), data=Data(npz="paths.npz")), 9)
    assert network_of(replace(job_of(), data=Data(npz="paths.npz", npz_findings=9))).findings == 9


def test_a_job_starts_only_from_a_run_with_the_same_bottom() -> None:
    earlier, file = Trained(job := job_of()), Path("job.toml")
    require_same_constants(job, job, file)
    trunk = Trunk(job, earlier.part)
    unfixed = decode(earlier.served) | {"trunk.fixed": torch.zeros(1)}
    torch.testing.assert_close(decode(trunk.initial_state()), unfixed, atol=0, rtol=0)
    BottomAndHead(job, "hospital-0", b"", site(0), earlier.states[0]).initial_state()

    reseeded = replace(job, seed=job.seed + 1)
    with pytest.raises(BadInputError, match=r"`seed` differs.*frozen bottom"):
        require_same_constants(reseeded, job, file)
    with pytest.raises(BadInputError, match="another frozen bottom"):
        BottomAndHead(reseeded, "hospital-0", b"", site(0), earlier.states[0]).initial_state()
    with pytest.raises(BadInputError, match=r"`network\.one_model` differs"):
        require_same_constants(replace(job, network=NetworkChoice()), job, file)


def test_classes_are_calibrated_together() -> None:
    logits = torch.tensor(np.random.default_rng(0).normal((9, 0, -4), 6, (500, 3)))
    offsets = calibrating.offsets_for(Classes(), logits, {0: 0.1, 1: 0.6, 2: 0.3})
    found = (logits + offsets).softmax(1).mean(0).tolist()
    assert found == pytest.approx([0.1, 0.6, 0.3], abs=1e-4)


def test_a_site_calibrates_the_model_without_labels(tmp_path) -> None:
    model = Trained(job_of(), site(0, unlabelled=(2,)), site(0, unlabelled=(2,))).exported(tmp_path)
    for given, words in [("a=0", "between 0 and 1"), ("d=0.1", "cannot be"), ("0.1", "trained c")]:
        with pytest.raises(BadInputError, match=words):
            calibrating.prevalences_in([given], model)
    (scans := tmp_path / "scans").mkdir()
    for number, pixels in enumerate(np.random.default_rng(0).integers(0, 256, (40, 16, 16))):
        Image.fromarray(np.uint8(pixels)).save(scans / f"{number}.png")
    local = tmp_path / "local.pt2"
    done = splitledger("calibrate", model.path, scans, "--prevalence", "a=0.1", "--out", local)
    assert "Give at least 100" in done.stderr
    given = read_scans(local, scans.iterdir())
    found = torch.export.load(local).module()(torch.tensor(given)).detach().numpy()
    assert found[:, 0].mean() == pytest.approx(0.1, abs=1e-4)
    np.testing.assert_allclose(found[:, 1], model.score(given)[:, 1], atol=1e-6)
    assert np.isnan(found[:, 2]).all()
    np.testing.assert_allclose(ExportedModel(local).score(given[:1])[0, :2], found[0, :2], 1e-4)


def test_an_operator_exports_the_whole_model_without_any_hospital(tmp_path) -> None:
    (code := tmp_path / "code").mkdir()
    shutil.copy(normed.__file__, code)
    paths = [tmp_path / f"{name}.safetensors" for name in ("operator", "run", "hospital")]
    with Kits(tmp_path, JOB % code) as kits:
        kits.provision("--trial")
        kits.start(*kits.job.nodes)
        assert [kits.processes[name].wait(300) for name in kits.job.hospitals] == [0, 0]
        splitledger("export", kits.root, "--out", paths[0])
        folder = kits.gather()
        assert read_facts(folder).state.snapshots[-1].inputs.keys() == {*kits.job.hospitals}
        splitledger("replay", folder.root)
        splitledger("export", folder.root, "--out", paths[1])
        splitledger("export", folder.root, "--hospital", "hospital-1", "--out", paths[2])
        assert {each.save.gradient_bytes for each in read_facts(folder).facts(Saved)} == {0}
    operators, of_the_run, own = map(safetensors.torch.load_file, paths)
    torch.testing.assert_close(operators, of_the_run, atol=0, rtol=0)
    assert {name for name in own if not own[name].equal(operators[name])} <= {"head.1.bias"}
