"""A network of the user's own: it trains as plain PyTorch would, repeats, and is checked first."""

import re
import shutil
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest
import torch
from msgspec.structs import replace

from splitledger import Setting, loss_of_known_labels
from splitledger.audit.models import evaluate, train_step
from splitledger.cluster.preparation import prepared
from splitledger.config.folder import RunFolder
from splitledger.config.job import Data, Job, load_job
from splitledger.config.network import NetworkChoice
from splitledger.config.training import Training
from splitledger.data.opening import open_hospital
from splitledger.errors import BadInputError, FatalError
from splitledger.learning import stand_in
from splitledger.learning.chains.routing import using_chains
from splitledger.learning.network.building import build_network, network_of
from splitledger.learning.network.check import check_network
from splitledger.learning.network.torch_draws import KeyedDraws
from splitledger.learning.network.user_code import code_digest
from splitledger.learning.norms import mending_norms
from splitledger.learning.tasks.findings import auroc
from splitledger.learning.tensors import decode
from splitledger.learning.terms import own_terms
from splitledger.learning.trunk import Trunk
from splitledger.protocol.models import RoundFacts
from tests.clusters import event, splitledger, train, write_job
from tests.learning import test_cutting
from tests.learning.plain import weights_in
from tests.repository import EXAMPLES, ROOT

NETWORKS = EXAMPLES / "networks"
UNSTALE = Training(round_steps=1, staleness_steps=0, schedule="constant")


def job_of(**options):
    network = NetworkChoice(build="tests.learning.networks:build", options=options, cut="float32")
    return Job(studies=(129,), network=network, training=UNSTALE, data=Data(held_out=40))


def example(name, *lines):
    return "\n".join(["[network]", f'build = "{name}:build"', f'path = "{NETWORKS}"', *lines])


def test_batch_norm_and_torch_optimisers_train_as_in_plain_pytorch(monkeypatch) -> None:
    job = job_of(dropout=0.0)
    hospital, trunk = open_hospital(job, "hospital-0", b"secret"), Trunk(job)
    private, shared = hospital.initial_state(), trunk.initial_state()
    plain = build_network(job.network, Setting(14))
    whole = torch.nn.ModuleDict({name: getattr(plain, name) for name in plain.optimisers})
    whole.load_state_dict(weights_in(private, shared))
    optimisers = [make(list(whole[name].parameters())) for name, make in plain.optimisers.items()]

    for batch in range(4):
        own, of_trunk = train_step(hospital, private, batch, trunk, trunk.served(shared))
        private = hospital.apply(private, own, 0.5)
        shared = trunk.advance(shared, of_trunk, RoundFacts(batch + 1, 1, 1.0, 0.0, 0.5))

        scans, labels = hospital.read(batch)
        whole.zero_grad()
        with using_chains(), mending_norms():
            logits = plain.head(plain.trunk(plain.bottom(network_of(job).images(scans))))
            plain.task.loss(logits, torch.tensor(labels)).backward()
        with monkeypatch.context() as patch:  # ours take roots that are the same on any processor
            patch.setattr(torch.Tensor, "sqrt", lambda self: torch.tensor(np.sqrt(self.numpy())))
            for optimiser in optimisers:
                optimiser.step()

    ours = weights_in(private, shared)
    assert {"bottom.1.running_var", "trunk.1.running_mean"} < ours.keys()
    for name in ("trunk.1.running_mean", "trunk.1.running_var"):  # see test_own_statistics.py
        del ours[name]
    for name, weight in ours.items():
        exactly = {} if "running" in name else {"rtol": 0, "atol": 0}
        torch.testing.assert_close(weight, whole.state_dict()[name], **exactly)


def test_dropout_repeats_in_any_thread_and_differs_from_batch_to_batch() -> None:
    job = job_of()
    hospital, trunk = open_hospital(job, "hospital-0", b"secret"), Trunk(job)
    private, served = hospital.initial_state(), trunk.served(trunk.initial_state())

    def step(batch):
        torch.rand(1)  # others may use the shared generator meanwhile
        return train_step(hospital, private, batch, trunk, served)

    with ThreadPoolExecutor(4) as threads:
        assert list(threads.map(step, [0, 1, 2] * 10)) == [step(0), step(1), step(2)] * 10

    def dropped(batch):
        """What the bottom, the trunk and the head each dropped for a batch's first study."""
        outer = hospital.begin(private, batch)
        first = outer.activations[: trunk.cut.activation_bytes]
        inner = trunk.forward(served, first)
        of_trunk = decode(inner.backward(inner.features)[1])["trunk.4.weight"][0].numpy()
        of_head = outer.turn(trunk.forward(served, outer.activations).features)
        return [np.frombuffer(values, np.float32) == 0 for values in (first, of_trunk, of_head)]

    batch = hospital.read(0)
    hospital.read = lambda _: batch  # so that nothing but the dropout differs
    for first, second in zip(dropped(0), dropped(1), strict=True):
        assert (first != second).mean() > 0.15


def test_every_way_of_drawing_is_keyed_and_leaves_the_shared_generator_alone() -> None:
    def draw(key):
        ones = torch.ones(50)
        with KeyedDraws(key):
            made = [torch.rand(50), torch.randn(50), torch.randint(9, (50,)), torch.randperm(50)]
            alike = [torch.rand_like(ones), torch.randn_like(ones), torch.randint_like(ones, 2, 9)]
            of_values = [torch.bernoulli(ones / 2), torch.bernoulli(ones, 0.5), torch.poisson(ones)]
            shaped = [
                torch.normal(ones),
                torch.multinomial(ones, 9),
                torch.rrelu(-ones, training=True),
            ]
            layers = [torch.nn.Linear(9, 9).weight, torch.nn.init.trunc_normal_(ones.clone())]
            return made + alike + of_values + shaped + layers

    shared = torch.get_rng_state()
    for first, again, other in zip(draw("a"), draw("a"), draw("b"), strict=True):
        assert torch.equal(first, again) and not torch.equal(first, other)
    assert torch.equal(shared, torch.get_rng_state())


def test_scoring_is_without_dropout_and_by_the_running_statistics() -> None:
    def scores(dropout):
        job = job_of(dropout=dropout)
        hospital, trunk = open_hospital(job, "hospital-0", b"secret"), Trunk(job)
        state, served = hospital.initial_state(), trunk.served(trunk.initial_state())
        batch = hospital.held_out_activations(state, 0)
        alone = trunk.infer(served, batch[: trunk.cut.activation_bytes])
        together = trunk.infer(served, batch)[: len(alone)]
        np.testing.assert_allclose(*(np.frombuffer(f, "f") for f in (alone, together)), atol=1e-6)
        return evaluate(hospital, state, trunk, served, statistics=b"")

    assert scores(0.5) == scores(0.0)


def test_only_the_bottom_depends_on_the_secret() -> None:
    ours, theirs = (
        decode(open_hospital(job_of(), "hospital-0", secret).initial_state())
        for secret in (b"a", b"b")
    )
    assert not torch.equal(ours["bottom.0.weight"], theirs["bottom.0.weight"])
    assert torch.equal(ours["head.1.weight"], theirs["head.1.weight"])
    with KeyedDraws("any key"):
        drawn = torch.rand(10_000)
    assert drawn.mean() == pytest.approx(0.5, abs=0.02) and len(drawn.unique()) > 9_900


def test_missing_labels_count_in_neither_loss_nor_score() -> None:
    logits = torch.tensor([[0.5, 9.0], [-1.0, 2.0]], requires_grad=True)
    labels = torch.tensor([[1.0, np.nan], [0.0, np.nan]])
    loss = loss_of_known_labels(logits, labels)
    assert loss == torch.nn.BCEWithLogitsLoss()(logits[:, 0], labels[:, 0])
    assert not torch.autograd.grad(loss, logits)[0][:, 1].any()
    assert not torch.autograd.grad(loss_of_known_labels(logits, labels * np.nan), logits)[0].any()
    assert auroc(np.array([9, 1, 2, 0.0]), np.array([np.nan, 0, 1, np.nan])) == 1


def the_stand_in(setting):
    return stand_in.build(setting)


def test_sound_networks_pass_the_check(caplog) -> None:
    check_network(job_of(), findings=14)
    check_network(job_of(spoilt="fixed head"))
    check_network(replace(job_of(), network=NetworkChoice(build=f"{__name__}:the_stand_in")))
    assert not caplog.records


@pytest.mark.parametrize(
    ("spoilt", "complaint"),
    [
        ("narrow cut", "the trunk cannot take the bottom's output, which is 3×16×16 .* agree"),
        ("wide head", "the head cannot take the trunk's output, which is 8 "),
        ("colour", "the bottom cannot take `input_shape`"),
        ("fixed head", "the head gives 5 values .* `setting.findings`"),
        ("tuple", "the bottom's output is not one float32 tensor"),
        ("double", "the head has weights that are not float32"),
        ("shared", "the trunk and the head share a weight"),
        ("numpy", "the trunk is not deterministic"),
        ("rarely", "the trunk is not deterministic"),
        ("counter", "the trunk is not deterministic"),
        ("weights", "the bottom's initial weights differ"),
        ("one study", "the head cannot train on a batch of 1"),
        ("lazy", "the trunk has a lazy layer"),
        ("closure", "the trunk cannot take .* docs/how-to/networks.md"),
        ("line search", "the trunk's optimiser fails"),
        ("loss", "the loss fails"),
        ("unheard of", "the function fails .* `network.options`"),
        *[
            (how, "the bottom passes pixels on")
            for how in ["identity", "shuffled", "rescaled", "standardised", "pointwise", "beside"]
        ],
    ],
)
def test_the_check_names_what_is_wrong(spoilt, complaint) -> None:
    with pytest.raises(BadInputError, match=complaint):
        check_network(job_of(spoilt=spoilt), findings=14)


@pytest.mark.parametrize("spoilt", [None, "plain loss"])
def test_the_check_warns_of_a_loss_that_a_missing_label_would_spoil(spoilt, caplog) -> None:
    check_network(replace(job_of(spoilt=spoilt), data=Data(findings=("mass",))), findings=1)
    assert ("cannot take a missing label" in caplog.text) == bool(spoilt)


def test_run_does_not_resume_with_changed_code(tmp_path) -> None:
    code = shutil.copy(NETWORKS / "small.py", tmp_path / "mine.py")
    job = write_job(tmp_path, 'studies = [64]\n[network]\nbuild = "mine:build"\npath = "."')
    with prepared(job, RunFolder(tmp_path / "run")):
        code.write_text(code.read_text() + "\nFIXED = True\n")
    said = splitledger("run", job, "--dir", tmp_path / "run", status=2).stderr
    assert "before the code of mine:build changed. Give `--dir` a new folder" in said


def test_a_run_inside_the_networks_package_is_no_part_of_its_code(tmp_path) -> None:
    (tmp_path / "ours").mkdir()
    shutil.copy(NETWORKS / "small.py", tmp_path / "ours/net.py")
    job = write_job(tmp_path, 'studies = [64]\n[network]\nbuild = "ours.net:build"\npath = "."')
    with prepared(job, folder := RunFolder(tmp_path / "ours/run")) as (_, logbook):
        assert logbook.code == code_digest(folder.job().network)


def test_run_refuses_a_wrong_cut_before_it_writes_anything(tmp_path) -> None:
    network = f'build = "networks:build"\npath = "{Path(__file__).parent}"'
    job = write_job(tmp_path, "studies = [64]\n[network]", network, 'options.spoilt = "narrow cut"')
    said = splitledger("run", job, "--dir", tmp_path / "run", status=2).stderr
    assert "job.toml" in said and "`network.build`" in said and "3×16×16" in said
    assert not (tmp_path / "run").exists()


def test_the_digest_covers_the_whole_package_and_runs_none_of_it(tmp_path) -> None:
    (tmp_path / "theirs").mkdir()
    (tmp_path / "theirs" / "__init__.py").write_text("raise SystemExit")
    (tmp_path / "theirs" / "models.py").write_text("raise SystemExit")
    choice = NetworkChoice(build="theirs.models:build", path=str(tmp_path))
    before = code_digest(choice)
    (tmp_path / "theirs" / "layers.py").write_text("WIDTH = 1")
    assert len({before, code_digest(choice), code_digest(replace(choice, options={"a": 1}))}) == 3
    with pytest.raises(BadInputError, match="Install it"):
        code_digest(NetworkChoice(build="nowhere:build"))

    terms = own_terms(job_of())
    with pytest.raises(FatalError, match="Install the same version of the package"):
        terms.require(replace(terms, code=before))


def test_the_package_imports_no_torch() -> None:
    script = "import sys, splitledger; assert not {'torch', 'numpy'} & sys.modules.keys()"
    subprocess.run([sys.executable, "-c", script], check=True)


@pytest.mark.parametrize("kind", ["small", "resnet", "vit"])  # the last two send several tensors
def test_held_bytes_bound_what_a_pass_really_takes(kind) -> None:
    small = Job(studies=(32,), network=NetworkChoice(build="small:build", path=str(NETWORKS)))
    job = small if kind == "small" else test_cutting.job_of(kind)
    hospital, trunk = open_hospital(job, "hospital-0", b"secret"), Trunk(job)
    activations = bytes(hospital.begin(hospital.initial_state(), 0).activations)
    served = trunk.served(trunk.initial_state())
    with torch.autograd.profiler.profile(profile_memory=True) as profile:
        inner = trunk.forward(served, activations)
        inner.backward(inner.features)
    changes = [each for each in profile.kineto_results.events() if each.name() == "[memory]"]
    peak = np.cumsum([each.nbytes() for each in sorted(changes, key=lambda e: e.start_ns())]).max()
    assert peak <= trunk.held_bytes(32) <= 2 * peak


def test_a_cluster_replays_dropout_and_a_compressed_cut_through_a_lost_disk(tmp_path) -> None:
    run = train(
        tmp_path,
        "studies = [1280, 650]",
        example("small", 'cut = "int8"'),
        event(0.3, "kill", "trunk-0", for_s=1),
        event(0.5, "wipe", "hospital-0", for_s=1),
    )
    run.assert_promises_kept()
    assert run.report["events_fired"] == 2
    assert run.report["activation_bytes"] == 1930 * (8 * 32 * 32 + 4 * 32)


def test_the_guides_example_passes_the_check(tmp_path) -> None:
    guide = (ROOT / "docs/how-to/networks.md").read_text()
    for name, text in re.findall(r"```\w+\n# (\S+)\n(.*?)```", guide, re.DOTALL):
        (tmp_path / name).write_text(text)
    job = load_job(tmp_path / "job.toml")
    check_network(job, findings=14)
    assert network_of(job).activation_shape == (64, 8, 8)
