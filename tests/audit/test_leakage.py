"""That the attacks work where they should, and that the protections hold where they claim to."""

import json
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
import torch
from msgspec.structs import replace

from benchmarks.staleness import Simulation, Timing
from splitledger.audit.baseline import baseline, central_job
from splitledger.audit.leakage.labels import FROM_SCANS, _Head, _windows, attack_labels
from splitledger.audit.leakage.scans import _compare, attack_scans
from splitledger.audit.leakage.wiretap import Victim, rehearse
from splitledger.audit.models import train_step
from splitledger.config.job import Data, Job, Privacy, load_job
from splitledger.data.opening import open_hospital, open_studies
from splitledger.identity.credentials import Credentials
from splitledger.learning.hospital import BottomAndHead
from splitledger.learning.network.building import network_of
from splitledger.learning.studies import Batch, Census, Studies
from splitledger.learning.tasks.guesses import bound
from splitledger.learning.tensors import decode, from_wire
from splitledger.learning.trunk import Trunk
from tests.alliance.kits import Kits
from tests.clusters import event, splitledger, train
from tests.learning.test_head_outputs import site_of
from tests.medmnist import write_npz
from tests.repository import EXAMPLES

SMALL_NETWORK = load_job(EXAMPLES / "small-network.toml").network


def leakage(*arguments):
    return json.loads(splitledger("leakage", *arguments, "--json").stdout)


@pytest.fixture
def patches(tmp_path):
    """Noise in which the ill have a faint patch, for a network with dropout and BatchNorm."""
    chance = np.random.default_rng(0)
    labels = chance.integers(0, 2, (7000, 1), dtype=np.uint8)
    images = chance.integers(60, 160, (7000, 16, 16), dtype=np.uint8)
    images[:, 4:8, 4:8] += 20 * labels[:, :, None]
    write_npz(tmp_path / "scans.npz", images, labels, train=slice(6500), test=slice(6500, None))
    return Job(studies=(6500,), network=SMALL_NETWORK, data=Data(npz=str(tmp_path / "scans.npz")))


def test_an_unprotected_run_gives_away_its_labels_and_its_scans(folder, tmp_path) -> None:
    found = leakage(folder.root, "--pictures", tmp_path / "scans.png")
    assert found["steps"] == folder.job().total_steps
    assert found["label_attack_auroc"]["public_head"] > 0.99
    assert found["label_attack_auroc"]["known_head"] > 0.99
    assert found["scan_recovery"]["known_bottom"]["detail"] > 0.99
    assert (tmp_path / "scans.png").read_bytes().startswith(b"\x89PNG")


def test_what_a_trunk_never_received_is_not_attacked(folder) -> None:
    Credentials(folder.credentials("hospital-1")).secret_file.write_text("00" * 32)
    assert "now gives a different result" in splitledger("leakage", folder.root, status=1).stderr


def test_a_protected_run_is_rebuilt_replayed_and_overheard_bit_for_bit(tmp_path) -> None:
    privacy = ["[privacy]", "label_epsilon = 1", "scan_noise = 0.5"]
    wipe = event(0.5, "wipe", "hospital-0", for_s=1)
    run = train(tmp_path, "studies = [640]", "trunk_servers = 1", *privacy, wipe)
    run.assert_promises_kept()
    found = leakage(run.folder.root, "--labels-only")
    assert (found["steps"], found["study_epsilon"]) == (20, 14)
    assert max(found["label_attack_auroc"].values()) < bound(1) + found["auroc_margin"]


def test_a_hospital_rehearses_from_its_kit(tmp_path) -> None:
    with Kits(tmp_path, "studies = [64, 6400]") as kits:
        kits.provision()
    said = splitledger("leakage", kits.kit("hospital-1"), "--steps", 5, "--labels-only").stdout
    assert "5 steps of a rehearsal" in said and "known head" in said
    assert "kit of trunk-0" in splitledger("leakage", kits.kit("trunk-0"), status=2).stderr


def test_the_attacks_that_know_no_head_work_too() -> None:
    found = attack_labels([rehearse(Job(studies=(1920,)), None, 60)]).as_sent
    assert found["norm"] > 0.7
    assert min(found[name] for name in ("direction", "clustering", "regression")) > 0.85


def test_at_epsilon_1_the_gradients_reach_the_bound_and_only_the_scans_pass_it(patches) -> None:
    found = attack_labels([rehearse(replace(patches, privacy=Privacy(label_epsilon=1)), None, 200)])
    from_gradients = [area for name, area in found.as_sent.items() if name not in FROM_SCANS]
    assert found.margin < 0.025
    assert max(from_gradients) == pytest.approx(bound(1), abs=found.margin)
    assert max(found.shuffled.values()) == pytest.approx(bound(1), abs=found.margin)
    assert found.as_sent["scans_and_gradients"] > bound(1) + found.margin


def test_at_epsilon_2_the_smallest_site_still_beats_training_alone(patches) -> None:
    job = replace(patches, studies=(96, 6000), epochs=2, privacy=Privacy(label_epsilon=2))
    with ThreadPoolExecutor(1) as threads:
        together = Simulation(job, Timing(pass_ticks=2, round_ticks=2), threads).run()
    alone = baseline(job, "hospital-0")["mean"]
    assert together["auroc"]["hospitals"]["hospital-0"] > alone + 0.05


def test_a_secret_bottom_does_not_hide_the_scans() -> None:
    """A rehearsal's secret is fixed. The attack does worse against a few others."""
    job = Job(studies=(256,), data=Data(held_out=64))
    recovery = attack_scans(rehearse(job, None, 8)).recoveries["secret_bottom"]
    assert recovery.likeness > 0.9 and recovery.detail > 0.7


def test_noise_hides_the_detail_of_a_scan_but_not_whose_it_is() -> None:
    job = Job(studies=(256,), data=Data(held_out=64), privacy=Privacy(scan_noise=1))
    recoveries = attack_scans(rehearse(job, None, 8)).recoveries
    assert max(each.detail for each in recoveries.values()) < 0.5
    assert recoveries["secret_bottom"].matched > 0.9


def test_a_trunk_can_follow_a_head_that_starts_from_the_public_seed() -> None:
    """So `known_head` is a real attack: solve for the labels, then train a copy on them."""
    job = central_job(Job(studies=(1,)), studies=640)
    victim = Victim(job, "hospital-0", b"secret", open_studies(job, "hospital-0"))
    trunk, state = Trunk(job), victim.initial_state()
    served = trunk.served(trunk.initial_state())
    copy = open_hospital(job, "hospital-0", b"a guess").initial_state()
    for batch in range(job.total_steps):
        progress = batch / job.total_steps
        state = victim.apply(state, train_step(victim, state, batch, trunk, served)[0], progress)

        _, _, features, gradient = victim.overheard[batch]
        weight, bias = (decode(copy)[f"head.linear.{name}"] for name in ("weight", "bias"))
        errors = from_wire(gradient, (128,)) @ torch.linalg.pinv(weight) * 32 * len(bias)
        labels = (torch.sigmoid(from_wire(features, (128,)) @ weight.T + bias) - errors).round()
        solved = Batch(np.zeros((32, 128, 128), np.float32), labels.numpy())
        studies = Studies(
            victim.studies.findings, lambda _, b=solved: b, victim.studies.held_out, 0
        )
        attacker = BottomAndHead(job, "hospital-0", b"a guess", studies)
        own = attacker.begin(copy, batch)
        own.turn(features)
        copy = attacker.apply(copy, own.finish(bytes(len(own.activations))), progress)
    real, followed, first = (
        decode(s)["head.linear.weight"] for s in (state, copy, victim.initial_state())
    )
    assert torch.equal(real, followed) and not torch.equal(real, first)


def test_batches_of_one_study_leak_as_larger_ones_do(patches) -> None:
    victim = rehearse(replace(patches, batch_size=1), None, 40)
    assert attack_scans(victim).recoveries["known_bottom"].likeness > 0.5
    as_sent, shuffled = next(_windows(victim))
    assert not torch.equal(as_sent[0], shuffled[0])


def test_a_negative_of_a_scan_is_a_perfect_reconstruction() -> None:
    scans = torch.rand(8, 1, 16, 16, generator=torch.Generator().manual_seed(0))
    assert _compare(-scans[:4], scans) == pytest.approx((1, 1, 1), abs=1e-4)


def test_a_known_head_is_solved_exactly_with_missing_labels_and_behind_a_sigmoid() -> None:
    own = site_of("sigmoid, with the task's loss", privacy=Privacy(label_epsilon=1))
    census = Census(studies=9000, missing=[6000] * 3, ranks={})
    studies = Studies(own.job.data.findings, own._read, own._read, 128, census=lambda: census)
    site, network = BottomAndHead(own.job, "hospital-0", b"", studies), network_of(own.job)
    step = site.begin(own.state, 0)
    features = own.trunk.forward(own.served, step.activations).features
    received, pulled = (
        from_wire(e, network.feature_shape) for e in (features, step.turn(features))
    )
    head = _Head(network, site.loss, decode(own.state), received, ())
    np.testing.assert_allclose(head.labels(pulled), site.read(0).labels, atol=0.01)
    assert head.logits.min() < 0
