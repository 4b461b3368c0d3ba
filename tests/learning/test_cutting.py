"""A whole model that is cut by the names of two layers trains as it would uncut, or is refused."""

import copy
import json
import re
import shutil
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest
import safetensors.torch
import torch
from msgspec.structs import replace

from splitledger import load_model, loss_of_known_labels
from splitledger.audit.models import held_out_results, statistics_of, train_step
from splitledger.config.job import Data, Job
from splitledger.config.network import NetworkChoice
from splitledger.config.training import Training
from splitledger.data.opening import open_hospital, open_studies
from splitledger.errors import BadInputError
from splitledger.learning.network.building import network_of
from splitledger.learning.network.check import check_network
from splitledger.learning.network.lacking_files import listing_files
from splitledger.learning.network.user_code import code_digest
from splitledger.learning.trunk import Trunk
from splitledger.protocol.models import RoundFacts
from tests.clusters import event, splitledger, train, write_job
from tests.learning import whole_models
from tests.learning.plain import weights_in
from tests.learning.whole_models import model_of

HERE = Path(__file__).parent
UNSTALE = Training(round_steps=1, staleness_steps=0, schedule="constant")
PLAIN = ("clipped", "wide")
CUTS = {
    "densenet": ("features.denseblock1.denselayer1.layers.conv1", "features"),
    "resnet": ("layer1.0.bn1", "avgpool"),
    "vit": ("blocks.0.attn.qkv", "norm"),
    "unet": ("net.down_1", "net.upcat_2"),
    "tokens": ("patches", "layer"),
}
HABITS = ["none", "skips to the head", "frozen norm", "no gradient"]


def job_of(kind, cut_after=None, **options):
    network = NetworkChoice(
        build="tests.learning.whole_models:build",
        options={"kind": kind, **options},
        cut_after=cut_after or CUTS.get(kind, PLAIN),
        cut="float32",
    )
    return Job(studies=(67,), network=network, training=UNSTALE, data=Data(held_out=33))


def own_names(*states):
    return {name.partition(".")[2]: each for name, each in weights_in(*states).items()}


def logits_of(model, scans):
    return logits[0] if isinstance(logits := model(scans), tuple) else logits


def measure_anew(model, names, batches) -> None:
    """Sets these running statistics to the mean of the batches', with the model's last weights."""
    probe, sums = copy.deepcopy(model), dict.fromkeys(names, 0)
    for layer in probe.modules():
        layer.momentum = 1.0
    for scans in batches:
        probe(scans.clone())
        sums = {name: each + len(scans) * probe.state_dict()[name] for name, each in sums.items()}
    model.load_state_dict({n: each / sum(map(len, batches)) for n, each in sums.items()}, False)


@pytest.mark.parametrize("kind", [*CUTS, *HABITS])
def test_it_trains_and_scores_as_the_whole_model_does_in_plain_pytorch(kind) -> None:
    check_network(job := job_of(kind), findings=14)
    hospital, trunk = open_hospital(job, "hospital-0", b"secret"), Trunk(job)
    private, shared = hospital.initial_state(), trunk.initial_state()
    plain, images = model_of(kind, 14).train(), network_of(job).images
    plain.load_state_dict(first := own_names(private, shared), strict=False)
    optimiser = torch.optim.SGD(plain.parameters(), lr=0.05)

    for batch in range(3):  # the last has three studies
        own, of_trunk = train_step(hospital, private, batch, trunk, trunk.served(shared))
        private = hospital.apply(private, own, 0.5)
        shared = trunk.advance(shared, of_trunk, RoundFacts(batch + 1, 1, 1.0, 0.0, 0.5))
        scans, labels = hospital.read(batch)
        optimiser.zero_grad()
        loss_of_known_labels(logits_of(plain, images(scans)), torch.tensor(labels)).backward()
        optimiser.step()

    statistics = statistics_of(hospital, private, [0, 1, 2], trunk, trunk.served(shared))
    measured = own_names(statistics) if statistics else {}
    ours = {name: each for name, each in own_names(private, shared).items() if name not in measured}
    assert {name for name, each in plain.named_parameters() if each.grad is not None} <= ours.keys()
    for name, weight in ours.items():
        wanted = plain.state_dict()[name]
        assert (weight - wanted).norm() <= 0.02 * (wanted - first[name]).norm() + 1e-6, name

    if measured:  # on the same weights, as fresh statistics magnify the rounding allowed above
        plain.load_state_dict(ours, strict=False)
        measure_anew(plain, measured, [images(hospital.read(n).scans) for n in range(3)])
        torch.testing.assert_close(measured, {name: plain.state_dict()[name] for name in measured})
    served, held_out = trunk.served(shared), open_studies(job, "hospital-0").held_out(np.arange(33))
    results = held_out_results(
        hospital, private, trunk, served, statistics
    )  # the last of one study
    wanted = logits_of(plain.eval(), images(held_out.scans)).sigmoid().detach()
    np.testing.assert_allclose(hospital.held_out(results).predictions, wanted, atol=1e-4)


@pytest.mark.parametrize("kind", ["densenet", "vit", "unet", "functional dropout"])
def test_dropout_draws_in_training_alone_and_repeats_in_any_thread(kind) -> None:
    check_network(job := job_of(kind, dropout=0.3), findings=14)
    hospital, trunk = open_hospital(job, "hospital-0", b"secret"), Trunk(job)
    private, served = hospital.initial_state(), trunk.served(trunk.initial_state())
    part, given = network_of(job).trunk, torch.rand(2, *network_of(job).activation_shape)
    assert not torch.equal(*(part.train(part.initial, given, key).output for key in "ab"))

    def step(batch):
        open_hospital(job, "hospital-0", b"other")  # which cuts a model while others are training
        return train_step(hospital, private, batch, trunk, served)

    with ThreadPoolExecutor(3) as threads:
        assert list(threads.map(step, [1, 2] * 3)) == [step(1), step(2)] * 3
    sent = hospital.held_out_activations(private, 0)
    alone = trunk.infer(served, sent[: trunk.cut.activation_bytes])
    together = trunk.infer(served, sent)[: len(alone)]
    np.testing.assert_allclose(*(np.frombuffer(f, "f") for f in (alone, together)), atol=1e-4)


@pytest.mark.parametrize(
    ("kind", "values"),
    [
        ("resnet", 2 * 8 * 16 * 16),  # the block's input crosses too
        ("unet", 4 * 16 * 16),  # the first maps go round the trunk
        ("skips to the head", 4 * 16 * 16),
        ("none", 4 * 16 * 16),  # `offset` is read before the cut, but is the trunk's
    ],
)
def test_only_what_the_trunk_needs_is_sent(kind, values) -> None:
    hospital = open_hospital(job_of(kind), "hospital-0", b"secret")
    assert len(hospital.begin(hospital.initial_state(), 0).activations) == 32 * 4 * values


@pytest.mark.parametrize(
    ("kind", "cut_after", "complaint"),
    [
        ("densenet", ("features.pool", "features"), "no layer `features.pool`. Did you mean `fea"),
        ("densenet", ("pool0", "features"), "Did you mean `features.pool0`"),
        ("vit", ("blocks", "norm"), "nothing calls `blocks`"),
        ("none", ("wide", "stem"), "`stem` returns before `wide` does"),
        ("none", ("relu", "wide"), "`relu` runs 2 times"),
        ("none", ("stem", "stem"), "the trunk would have nothing"),
        ("none", ("stem", "clipped"), "the trunk would have no weights"),
        ("none", ("stem", "last"), "the head would have nothing"),
        ("unet", ("net.down_1", "net.final_conv"), "the head would have no weights"),
        ("none", ("scaling", "wide"), "would send the scans themselves to the trunk, for `stem`"),
        ("skip from the scans", PLAIN, "would send the scans themselves .* first cut later"),
        ("hidden scans", PLAIN, "would send the scans themselves"),
        ("written scans", PLAIN, "would send the scans themselves"),
        ("scans through NumPy", PLAIN, "would send the scans themselves"),
        ("shared", PLAIN, "the bottom and the trunk would share `middle.weight`. Move a cut"),
        ("branch", PLAIN, "`Plain.forward` cannot be traced, as it reads .* a layer of its own"),
        ("loop", PLAIN, "`Plain.forward` cannot be traced, as it does something else"),
        ("own gradient", PLAIN, "the three parts give other gradients of .* a layer of its own"),
        ("own gradient behind zeros", PLAIN, "the three parts give other gradients of"),
        ("full batch", PLAIN, "the three parts give other logits .* on a batch of 32"),
        ("random", PLAIN, "draws from `random`"),
        ("tokens", ("patches", "last"), "not float32 with a row for each study"),
    ],
)
def test_a_cut_that_cannot_be_made_is_refused_with_the_fix(kind, cut_after, complaint) -> None:
    with pytest.raises(BadInputError, match=f"`network.cut_after`: .*{complaint}"):
        check_network(job_of(kind, cut_after), findings=14)


def test_a_hospital_approves_the_cut_with_the_code() -> None:
    chosen = job_of("none").network
    assert code_digest(chosen) != code_digest(replace(chosen, cut_after=("stem", "wide")))


def test_cuts_are_for_a_whole_model_and_it_needs_them() -> None:
    job = job_of("none")
    with pytest.raises(BadInputError, match="cut_after`: it is missing"):
        network_of(replace(job, network=replace(job.network, cut_after=None)))
    with pytest.raises(BadInputError, match="returns a bottom, a trunk and a head"):
        network_of(replace(job, network=NetworkChoice(cut_after=PLAIN)))


def with_weights(home, name):
    shutil.copy(HERE / "whole_models.py", home / "theirs.py")
    job = job_of("resnet")
    chosen = replace(job.network, build="theirs:build", path=str(home), weights=name)
    return replace(job, network=chosen)


@pytest.mark.parametrize("name", ["start.safetensors", "start.pt"])
def test_it_starts_from_a_file_that_was_made_for_other_findings(tmp_path, name, caplog) -> None:
    given = model_of("resnet", findings=1000).state_dict()
    safetensors.torch.save_file(given, tmp_path / "start.safetensors")
    torch.save({"state_dict": {f"module.{n}": w for n, w in given.items()}}, tmp_path / "start.pt")
    check_network(job := listing_files(with_weights(tmp_path, name)), findings=14)
    assert [*job.network.files] == [name] and "the trunk servers know too" in caplog.text
    hospital = open_hospital(job, "hospital-0", b"secret")
    ours = own_names(hospital.initial_state(), Trunk(job).initial_state())
    assert {n for n, each in ours.items() if not each.equal(given[n])} == {"fc.bias", "fc.weight"}


def test_a_file_of_other_weights_is_refused(tmp_path) -> None:
    given = model_of("resnet", findings=14).state_dict()
    torch.save(given | {"conv1.weight": torch.zeros(8, 3, 7, 7)}, tmp_path / "colour.pt")
    torch.save(model_of("none", findings=14), tmp_path / "pickled.pt")
    complaints = {
        "colour.pt": "`conv1.weight` is [8, 1, 7, 7] in the model, but is [8, 3, 7, 7] there",
        "pickled.pt": "that `torch.save(model.state_dict(), FILE)`",
        "absent.pt": "No such file",
    }
    for name, complaint in complaints.items():
        with pytest.raises(BadInputError, match=re.escape(complaint)):
            network_of(with_weights(tmp_path, name))


def table_for(kind, cut_after, *options):
    lines = ["[network]", 'build = "whole_models:build"', f'path = "{HERE}"']
    return "\n".join([*lines, f"cut_after = {[*cut_after]}", f'options.kind = "{kind}"', *options])


def test_run_refuses_a_cut_that_does_not_exist_before_it_writes_anything(tmp_path) -> None:
    job = write_job(tmp_path, "studies = [64]", table_for("resnet", ("layer_1", "avgpool")))
    said = splitledger("run", job, "--dir", tmp_path / "run", status=2).stderr
    assert "job.toml: `network.cut_after`" in said and "Did you mean `layer1`?" in said
    assert not (tmp_path / "run").exists()


def listed(home, kind, cut_after, *arguments):
    job = write_job(home, "studies = [64]", table_for(kind, cut_after), "[data]\nheld_out = 32")
    found = json.loads(splitledger("cuts", job, "--json", *arguments).stdout)
    return found["cut_after"], *({r["layer"]: r for r in found[cut]} for cut in ("first", "second"))


def test_cuts_lists_the_bytes_that_a_step_really_sends_and_the_work(tmp_path) -> None:
    chosen, first, second = listed(tmp_path, "resnet", CUTS["resnet"], "--depth", 3)
    assert chosen == [*CUTS["resnet"]] and first[chosen[0]]["tensors"] == [[8, 16, 16]] * 2
    for layer in ("conv1", "layer2.0.bn1"):
        cut = network_of(job_of("resnet", (layer, "avgpool"))).cut
        assert first[layer]["step_bytes"] == 32 * (cut.activation_bytes + cut.feature_bytes)
    shares = [row["hospital_share"] for row in first.values() if "refused" not in row]
    assert shares == sorted(shares) and 0 < shares[0] < shares[-1] <= 1
    assert "the head would have nothing" in second["fc"]["refused"]


def test_cuts_offers_a_cut_when_the_jobs_does_not_exist_and_attacks_on_request(tmp_path) -> None:
    chosen, first, _ = listed(tmp_path, "none", ("no", "such"), "--attack", "stem", "--steps", 2)
    assert chosen == ["stem", "wide"] and "the scans themselves" in first["scaling"]["refused"]
    assert first["stem"]["scan_likeness"]["known_bottom"] > 0.8
    assert not first["clipped"]["scan_likeness"]


def test_cuts_says_so_when_it_passes_over_the_jobs_cut(tmp_path) -> None:
    job = write_job(tmp_path, "studies = [64]", table_for("none", ("relu", "wide")))
    assert 'cut_after = ["relu", "wide"] cannot be used' in splitledger("cuts", job).stdout


def test_a_cluster_replays_skips_and_several_tensors_through_lost_disks(tmp_path) -> None:
    cut_after = ("net.down_2.convs.conv_0", "net.upcat_2")  # two tensors cross, and one skips
    run = train(
        tmp_path,
        "studies = [640, 333]",
        table_for("unet", cut_after, "options.dropout = 0.1"),
        event(0.3, "kill", "trunk-0", for_s=1),
        event(0.5, "wipe", "hospital-0", for_s=1),
    )
    run.assert_promises_kept()
    assert run.report["events_fired"] == 2
    assert run.report["activation_bytes"] == 973 * 4 * (4 * 8 * 8 + 4 * 16 * 16)
    splitledger("leakage", run.folder.root, "--labels-only", "--steps", 4)

    exported = tmp_path / "model.safetensors"
    splitledger("export", run.folder.root, "--hospital", "hospital-1", "--out", exported)
    (plain := model_of("unet", 14)).load_state_dict(safetensors.torch.load_file(exported))
    scans = torch.rand(3, 1, 32, 32)
    assert load_model(exported, whole_models.build)(scans).equal(plain.eval()(scans).sigmoid())
