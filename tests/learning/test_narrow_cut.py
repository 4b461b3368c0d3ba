"""`network.cut_kib` bounds what a study sends, for any network, and all else works as before."""

import io
import json
import re
from pathlib import Path

import numpy as np
import onnx
import pytest
import torch
from msgspec.structs import replace
from onnx.reference import ReferenceEvaluator

from splitledger import load_model
from splitledger.audit.baseline import Inherited, train_baseline, unapplied
from splitledger.audit.leakage.scans import attack_scans
from splitledger.audit.leakage.wiretap import rehearse
from splitledger.config.job import Data, Job, Start
from splitledger.config.network import NetworkChoice, left_wide
from splitledger.config.scans import Scans
from splitledger.data.sides import Sides
from splitledger.errors import BadInputError
from splitledger.learning import draws
from splitledger.learning.chains.layers import kernel
from splitledger.learning.network import building, narrowing
from splitledger.learning.network.bases import fitted, made_up_pictures
from splitledger.learning.network.building import as_cut, narrow_start, network_of
from splitledger.learning.network.check import check_network
from splitledger.learning.network.constants import require_same_constants
from splitledger.learning.network.origin import is_bottom_known
from splitledger.learning.network.projections import Patches, is_projection
from splitledger.learning.tensors import decode
from splitledger.learning.trunk import Trunk
from splitledger.learning.update_rules import RoundRules
from splitledger.protocol.models import RoundFacts
from splitledger.results import export
from splitledger.results.as_onnx import as_onnx
from splitledger.results.fit import fit
from tests import clusters
from tests.learning import shaped, whole_models
from tests.learning.one_site import OneSite, job_of
from tests.scans.test_shades import DRAWN, write

STUDIES = 4
CASES = {
    **{kind: (kind, {}) for kind in ("maps", "viewing", "channels last", "tokens", "vector")},
    **{kind: (kind, {}) for kind in ("volume", "segmenting", "branching")},
    "views": ("maps", {"views": 3}),
    "views with skips": ("branching", {"views": 2}),
    "variables": ("tokens", {"variables": {"age": (0, 99)}}),
    "bfloat16": ("maps", {"cut": "bfloat16"}),
    "one model": ("maps", {"one_model": True}),
    "one model with skips": ("branching", {"one_model": True}),
    "one model with views": ("branching", {"one_model": True, "views": 2}),
}


def narrow_job(kind="maps", kib=4, network=None, **options):
    cut_after = {"cut_after": ("coarse", "middle")} if kind == "branching" else {}
    choice = {"cut": None, "cut_kib": kib} | cut_after | (network or {})
    keys = {"studies": (STUDIES,), "batch_size": STUDIES}
    return job_of(shaped.build, {"kind": kind} | options, choice, **keys)


def site_of(job):
    network = network_of(job)
    packing, shape = network.packing, network.packing.view_shape(network.input_shape)
    values = [0.5] * sum(packing.widths.values())
    pictures = made_up_pictures(2 * STUDIES, shape, 1000).numpy().reshape(STUDIES, 2, *shape)
    scans = [packing.pack([*each[: packing.views]], values, shape) for each in pictures]
    labels = np.random.default_rng(0).integers(0, 2, (STUDIES, *network.label_shape))
    return OneSite(job, np.array(scans), labels)


def after_a_step(job):
    own = site_of(job)
    private, shared = own.step()
    own.state = own.site.apply(own.state, private, 0.5)
    total, facts = own.trunk.add(None, [(1.0, shared)]), RoundFacts(1, 1, 1.0, 0.0, 0.5)
    own.trunk_part = own.trunk.whole(own.trunk.advance(own.trunk_part, total, facts))
    own.served = own.trunk.served(own.trunk_part)
    return own


def bytes_each_way(own):
    outer = own.site.begin(own.state, 0)
    inner = own.trunk.forward(own.served, outer.activations)
    features, pulled = len(inner.features), outer.turn(inner.features)
    return len(outer.activations) + len(pulled), features + len(inner.backward(pulled)[0])


@pytest.mark.parametrize("case", CASES)
def test_a_step_fills_the_size_and_trains_the_projections(case):
    kind, keys = CASES[case]
    check_network(job := narrow_job(kind, network=keys))
    up, down = bytes_each_way(first := site_of(job))
    assert 0.75 * 4096 * STUDIES < up <= 4096 * STUDIES and down <= up
    later = after_a_step(job)
    before, after = (decode(each.state) | decode(each.served) for each in (first, later))
    matrices = [name for name in before if re.fullmatch(r"[^o].*\.cut_kib\..*matrix", name)]
    assert {name.partition(".")[0] for name in matrices} >= {"bottom", "trunk"}
    for name in matrices:
        is_frozen = job.network.one_model and name.startswith("bottom")
        assert after[name].equal(before[name]) == is_frozen, name
    assert not any(name.startswith("bottom") for name in decode(later.trunk_part))


@pytest.mark.parametrize("case", sorted(CASES.keys() - {"bfloat16", "views", "one model"}))
def test_every_export_predicts_what_the_hospital_does(case, tmp_path, caplog):
    kind, keys = CASES[case]
    own = after_a_step(narrow_job(kind, 8, {"cut": "float32"} | keys))
    model, scans = own.model(own.state), torch.tensor(own.scans)
    program = torch.export.load(io.BytesIO(export.as_program(model, own.trunk_part))).module()
    (path := tmp_path / "it.safetensors").write_bytes(export.as_weights(model, own.trunk_part))
    assert "differ" not in caplog.text
    wanted = program(scans)
    np.testing.assert_allclose(load_model(path, shaped.build)(scans), wanted, atol=1e-5)
    if kind != "segmenting":  # whose predictions a hospital condenses
        np.testing.assert_allclose(wanted, own.predictions(own.state), atol=2e-3)
    if case in ("maps", "tokens"):
        graph = ReferenceEvaluator(onnx.load_from_string(as_onnx(model, own.trunk_part)))
        np.testing.assert_allclose(graph.run(None, {"scans": own.scans})[0], wanted, atol=1e-5)


@pytest.mark.parametrize(
    ("kind", "cut_after"), [("vit", ("patch_embedding", "norm")), ("tokens", ("patches", "layer"))]
)
def test_a_transformer_is_narrowed_at_both_cuts(kind, cut_after):
    choice = {"cut": None, "cut_kib": 1, "cut_after": cut_after, "views": 4}
    check_network(job := job_of(whole_models.build, {"kind": kind}, choice, studies=(STUDIES,)))
    assert network_of(job).narrowing.features
    assert max(bytes_each_way(after_a_step(job))) <= 1024 * STUDIES


def first_error(narrow, secret=b""):
    """Of the features, as a share of how much they vary without the projections."""

    def features(job):
        network = network_of(job)
        bottom, trunk = network.secret_bottom(secret), network.trunk
        scans = network.images(made_up_pictures(16, network.input_shape, 1000).numpy())
        sent = network.wire.pack(bottom.train(bottom.initial, scans).output)
        return trunk.train(trunk.initial, network.wire.unpack(sent)).output.detach()

    wanted = features(replace(narrow, network=left_wide(narrow.network)))
    return features(narrow).dist(wanted) / wanted.dist(wanted.mean(0))


@pytest.mark.parametrize("kind", ["maps", "channels last", "tokens", "volume"])
def test_a_pretrained_network_starts_near_what_it_computed(kind):
    job = narrow_job(kind, is_pretrained=True)
    assert network_of(job).narrowing.activations
    assert first_error(job, b"one") == first_error(job, b"another") < 0.2


def test_the_codes_keep_what_the_trunk_reads_and_not_what_varies_most():
    samples = torch.from_numpy(draws.bell((64, 16, 8), "samples")) * torch.tensor([0.5] + [1] * 7)
    pulls = torch.from_numpy(draws.bell((64, 16, 8), "pulls")) * torch.eye(8)[0]

    def share_kept(*given):
        basis = fitted(Patches((8, 4, 4), True, 1, 2), samples, *given)
        return (basis.narrowing.T @ basis.widening)[0, 0]

    assert share_kept() < 0.1 and share_kept(pulls) > 0.9


@pytest.mark.parametrize("is_pretrained", [False, True])
def test_only_a_pretrained_trunk_is_asked_what_it_reads(is_pretrained, monkeypatch):
    usual = first_matrices(job := narrow_job(is_pretrained=is_pretrained))
    monkeypatch.setattr(narrowing, "fitted", lambda patches, samples, _: fitted(patches, samples))
    assert first_matrices(job).equal(usual) != is_pretrained


def first_matrices(job):
    building._narrow_start.cache_clear()
    [basis] = narrow_start(job.network, network_of(job).setting).bases
    building._narrow_start.cache_clear()
    return torch.stack([basis.narrowing, basis.widening])


@pytest.mark.parametrize("kind", ["maps", "tokens"])
def test_every_processor_fits_the_same_bits(kind):
    wanted = first_matrices(job := narrow_job(kind, is_pretrained=True))
    try:
        for lanes in 8, 4:
            kernel().limit_lanes(lanes)
            assert first_matrices(job).equal(wanted)
    finally:
        kernel().limit_lanes(16)


@pytest.mark.parametrize("kind", ["maps", "tokens"])
def test_a_trunk_with_other_kernels_fits_nearly_the_same_projection(kind, monkeypatch):
    """Most directions of these tokens have no variance at all, so nothing ranks them."""

    def rounded_otherwise(*given):
        pictures = made_up_pictures(*given)
        return pictures * (1 + 3e-7 * torch.from_numpy(draws.bell(pictures.shape, "rounding")))

    wanted = first_matrices(job := narrow_job(kind, is_pretrained=True))
    monkeypatch.setattr(narrowing, "made_up_pictures", rounded_otherwise)
    assert 0 < first_matrices(job).dist(wanted) < 0.02 * wanted.norm()


@pytest.mark.parametrize(("kib", "cut"), [(513, "float32"), (512, "bfloat16"), (257, "bfloat16")])
def test_a_cut_that_fits_is_left_whole_and_rounded_least(kib, cut):
    network = network_of(Job(studies=(4,), network=NetworkChoice(cut_kib=kib)))
    assert (network.cut_format, network.activation_shape) == (cut, (32, 64, 64))
    assert not any(map(is_projection, network.bottom.initial | network.trunk.initial))


def test_the_stand_in_fits_every_size():
    for kib in 1, 16, 32, 128:
        cut = network_of(Job(studies=(4,), network=NetworkChoice(cut_kib=kib))).cut
        assert 0.8 * 1024 * kib < cut.activation_bytes + cut.feature_bytes <= 1024 * kib


@pytest.mark.parametrize(
    ("kind", "keys"),
    [
        ("tokens", {"views": 64}),
        ("tokens", {"views": 5, "cut": "float32"}),
        ("segmenting", {"one_model": True}),
    ],
)
def test_a_size_that_cannot_be_reached_is_refused_with_the_smallest_that_can(kind, keys):
    with pytest.raises(BadInputError, match=r"`network\.cut_kib` cannot be 1: ") as refusal:
        network_of(narrow_job(kind, 1, keys))
    least = int(re.findall(r"`cut_kib = (\d+)`", str(refusal.value))[0])
    with pytest.raises(BadInputError, match=f"reach is {least} KiB"):
        network_of(narrow_job(kind, least - 1, keys))
    cut = network_of(narrow_job(kind, least, keys)).cut
    assert cut.activation_bytes + cut.feature_bytes <= 1024 * least


def test_a_sparse_format_is_kept_only_for_a_cut_that_stays_whole():
    assert network_of(narrow_job(kib=60)).cut_format == "sparse"
    assert network_of(narrow_job(kib=51)).cut_format == "float32"  # with no room for the bitmap
    with pytest.raises(BadInputError, match="no zeros to leave out"):
        network_of(narrow_job(network={"cut": "sparse-int8"}))


def test_the_public_projection_neither_gives_a_secret_bottom_away_nor_hides_a_known_one():
    assert not is_bottom_known(network_of(narrow_job()))
    assert is_bottom_known(network_of(narrow_job(is_pretrained=True)))


def test_a_bottom_that_passes_pixels_on_is_refused_behind_a_projection_too():
    with pytest.raises(BadInputError, match="the scans would leave the hospital"):
        check_network(narrow_job("pixels"))


def test_a_tensor_of_small_values_is_not_rounded_away_beside_one_of_large_values():
    """All of its values would fit in int8, with one scale for the study."""
    network = network_of(job := narrow_job("branching", kib=9))
    scans = made_up_pictures(STUDIES, network.input_shape, 1000)
    bottom, trunk, _ = as_cut(job.network, network.setting).parts.values()
    found = trunk(network.wire.unpack(network.wire.pack(bottom(scans)[0])))
    wanted = trunk.wide(bottom.wide(scans)[0])
    assert network.cut_format == "int8" and found.dist(wanted) < 0.03 * wanted.norm()


@pytest.mark.parametrize("kind", ["tokens", "segmenting"])
def test_a_trunk_in_bfloat16_widens_its_codes_too(kind):
    own = site_of(job := narrow_job(kind))
    sent = own.site.held_out_activations(own.state, 0)
    exact, rough = (
        np.frombuffer(trunk.forward(own.served, sent).features, np.float32)
        for trunk in (own.trunk, Trunk(job, in_bfloat16=True))
    )
    assert 0 < np.linalg.norm(exact - rough) < 0.05 * np.linalg.norm(exact)


def test_a_users_optimiser_is_given_only_the_users_weights():
    check_network(job := narrow_job(has_optimisers=True))
    before, after = decode(site_of(job).state), decode(after_a_step(job).state)
    assert not any(after[name].equal(before[name]) for name in network_of(job).bottom.trained[2:])


def test_a_job_starts_only_from_a_run_with_the_same_projections():
    earlier = after_a_step(job := narrow_job())
    require_same_constants(later := replace(job, seed=job.seed + 1), job, Path("job.toml"))
    trunk = Trunk(later, earlier.trunk_part)
    sent = earlier.site.held_out_activations(earlier.state, 0)
    served = trunk.served(trunk.initial_state())
    assert trunk.infer(served, sent) == earlier.trunk.infer(earlier.served, sent)
    others = {"cut_kib": narrow_job(kib=8), "cut": narrow_job(network={"cut": "float32"})}
    for key, other in [*others.items(), ("cut_kib", narrow_job(kib=None))]:
        for pair in (job, other), (other, job):
            with pytest.raises(BadInputError, match=f"`network.{key}` differs"):
                require_same_constants(*pair, Path("job.toml"))
    require_same_constants(narrow_job(kib=30), narrow_job(kib=None), Path("job.toml"))


def test_a_baseline_has_the_whole_cut_unless_it_starts_from_narrow_weights():
    job = Job(studies=(8,), batch_size=4, network=NetworkChoice(cut_kib=4), data=Data(held_out=8))
    assert "`network.cut_kib` is not applied" in unapplied(job, None)[0]
    assert not any(map(is_projection, decode(train_baseline(job, None, Inherited()).own_part)))
    started = replace(job, start=Start(run="earlier"))
    assert not unapplied(started, None)
    inherited = Inherited(trunk=Trunk(job).initial_state())
    assert any(map(is_projection, decode(train_baseline(started, None, inherited).own_part)))


@pytest.mark.parametrize("kib", [4, 60])
def test_a_new_hospital_fits_its_projection_to_a_finished_trunk(kib, tmp_path):
    for number in range(12):
        write(tmp_path / f"{number}.dcm", np.roll(DRAWN, number + 1), PatientID=str(number))
    rows = (f"{number}.dcm,{number % 2},{number // 2 % 2},{number % 3 % 2}" for number in range(12))
    (tmp_path / "labels.csv").write_text("\n".join(["file,a,b,c", *rows]))
    trunk_part = after_a_step(job := narrow_job(kib=kib)).trunk_part
    model, part, _ = fit(job, Scans(folder=str(tmp_path)), trunk_part, Sides(), 1, print)
    first = model.network.secret_bottom(model.secret)
    assert not any(
        decode(model.own_part)[name].equal(first.initial[name]) for name in first.trained
    )
    assert any(map(is_projection, first.trained)) == (kib == 4)
    assert export.as_weights(model, part)


@pytest.mark.parametrize("case", ["maps", "one model with skips"])
def test_the_attacks_on_scans_see_the_codes(case):
    kind, keys = CASES[case]
    job = replace(narrow_job(kind, network=keys), studies=(32,), data=Data(held_out=16))
    leak = attack_scans(rehearse(job, None, steps=8))
    assert leak.recoveries["known_bottom"].likeness > 0.8  # so a narrow cut is no protection


def test_codes_that_many_pictures_would_give_are_not_taken_for_protection():
    job = Job(studies=(64,), batch_size=4, data=Data(held_out=32), network=NetworkChoice(cut_kib=4))
    leak = attack_scans(rehearse(job, None, steps=16))
    assert leak.recoveries["known_bottom"].likeness > 0.7


def test_the_trunk_takes_the_layout_that_it_can():
    assert network_of(narrow_job()).trunk.takes_channels_last
    job = narrow_job("viewing")
    assert not network_of(job).trunk.takes_channels_last
    whole = as_cut(job.network, network_of(job).setting).model
    assert whole(torch.zeros(2, 1, 30, 27)).shape == (2, 3)


@pytest.mark.parametrize(("is_pretrained", "share"), [(False, 1), (True, 0.1)])
def test_a_projection_never_decays_and_moves_gently_beside_pretrained_weights(is_pretrained, share):
    network = network_of(job := narrow_job(is_pretrained=is_pretrained))
    loaded = {"bottom.wide.0.weight", "trunk.wide.0.weight"} if is_pretrained else set()
    assert network.pretrained == loaded
    rules = RoundRules(job, network, None).at(RoundFacts(1, 1, 1.0, 0.0, 0.5), is_fixed=False)
    [own] = {rules[name] for name in network.trunk.trained if is_projection(name)}
    assert own.weight_decay == 0 < own.learning_rate == share * rules["trunk"].learning_rate


def test_a_run_sends_no_more_replays_and_is_continued(tmp_path):
    lines = "studies = [64, 96]", "trunk_servers = 2", "[network]", "cut_kib = 8"
    run = clusters.train(tmp_path, *lines)
    assert 7 * 1024 * 160 < run.report["activation_bytes"] <= 8 * 1024 * 160
    run.assert_promises_kept()
    (later := tmp_path / "later").mkdir()
    start = "[start]", f"run = {json.dumps(str(run.folder.root))}"
    clusters.train(later, *lines, *start).assert_promises_kept()
