"""Random transforms replay and leave label protection whole, and a schedule is followed."""

from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
import torch
from msgspec.structs import replace

from splitledger import Setting
from splitledger.audit.models import train_step
from splitledger.config.job import Job, Privacy
from splitledger.config.training import Training
from splitledger.errors import BadInputError
from splitledger.learning.augmentation import augmented
from splitledger.learning.hospital import BottomAndHead
from splitledger.learning.network.check import check_network
from splitledger.learning.studies import Batch, Studies
from splitledger.learning.tensors import decode
from splitledger.learning.trunk import Trunk
from splitledger.protocol.models import RoundFacts
from tests.tasks.tasked import NAME, build, job_of

SCANS = np.random.default_rng(0).normal(size=(8, 1, 8, 8)).astype(np.float32)


def hospital_of(job: Job, secret: bytes = b"secret") -> BottomAndHead:
    """A mask is where its scan is bright, and a finding is whether a corner is."""
    labels = np.float32(SCANS > 0)
    if job.network.options.get("task") != "segmentation":
        labels = labels[:, 0, 0, :2]

    def read(indices: np.ndarray) -> Batch:
        return Batch(SCANS[indices], labels[indices])

    return BottomAndHead(job, NAME, secret, Studies(("a", "b"), read, read, 8))


@pytest.mark.parametrize("change", ["monai", "torch"])
def test_a_batch_is_augmented_alike_in_any_order_and_thread(change: str) -> None:
    job = replace(job_of(task="segmentation", change=change), epochs=12)
    in_turn = [hospital_of(job).read(batch).scans.tobytes() for batch in range(12)]
    with ThreadPoolExecutor(4) as threads:
        at_once = list(threads.map(hospital_of(job).read, reversed(range(12))))[::-1]
    assert [batch.scans.tobytes() for batch in at_once] == in_turn
    elsewhere = hospital_of(job, b"another secret").read(0)
    assert len({scan.tobytes() for batch in [*at_once, elsewhere] for scan in batch.scans}) == 104


@pytest.mark.parametrize("change", ["nested", "bare"])
def test_a_transform_inside_another_is_seeded_too(change: str) -> None:
    def drawn(key: int) -> bytes:
        augment = build(Setting(2), change=change).augment  # anew, as in another process
        return augmented(augment, torch.zeros(32, 1, 8, 8), np.zeros((32, 2)), key).scans.tobytes()

    assert drawn(0) == drawn(0) != drawn(1)
    check_network(job_of(change=change))


@pytest.mark.parametrize("is_nested", [False, True])
def test_transforms_that_were_seeded_alike_still_draw_alike(is_nested: bool) -> None:
    """That is how MONAI keeps a mask on its scan without dictionary transforms."""
    from monai.transforms import Compose, Lambdad, RandFlip

    def flip() -> object:
        return (Compose([RandFlip(0.5)]) if is_nested else RandFlip(0.5)).set_random_state(7)

    augment = Compose([Lambdad("image", flip()), Lambdad("label", flip())])
    images = torch.arange(64.0).view(1, 1, 8, 8).expand(32, -1, -1, -1)
    first, second = (augmented(augment, images, images.numpy().copy(), key) for key in (0, 1))
    assert np.array_equal(first.scans, first.labels)
    assert not np.array_equal(first.scans, second.scans)


def test_so_do_the_transforms_of_the_outer_compose() -> None:
    from monai.transforms import Compose, RandFlipd

    augment = Compose([RandFlipd("image", 0.5), RandFlipd("label", 0.5)])
    for each in augment.transforms:
        each.set_random_state(7)
    images = torch.arange(64.0).view(1, 1, 8, 8).expand(32, -1, -1, -1)
    first, second = (augmented(augment, images, images.numpy().copy(), key) for key in (0, 1))
    assert np.array_equal(first.scans, first.labels)
    assert not np.array_equal(first.scans, second.scans)


def test_a_generator_that_cannot_be_seeded_is_refused_however_seldom_it_matters() -> None:
    with pytest.raises(BadInputError, match="`augment` is not deterministic"):
        check_network(job_of(change="closure"))


def test_a_mask_moves_with_its_scan() -> None:
    scans, masks = hospital_of(job_of(task="segmentation", change="monai")).read(0)
    assert {mask.tobytes() for mask in masks} - {np.float32(scan > 0).tobytes() for scan in SCANS}
    assert (masks == (scans > 0))[np.abs(scans) > 0.5].all()


def test_held_out_studies_are_not_augmented() -> None:
    plain, augmenting = hospital_of(job_of()), hospital_of(job_of(change="torch"))
    state = plain.initial_state()
    assert plain.held_out_activations(state, 0) == augmenting.held_out_activations(state, 0)


def test_augmentation_draws_no_new_noise_for_the_labels() -> None:
    job = replace(job_of(), epochs=6, privacy=Privacy(label_epsilon=0.1))
    plain, augmenting = job, replace(job, network=job_of(change="torch").network)
    for epoch in range(6):
        expected = hospital_of(plain).read(epoch).labels
        np.testing.assert_array_equal(hospital_of(augmenting).read(epoch).labels, expected)


def test_every_part_follows_the_networks_schedule() -> None:
    job = replace(job_of(change="first half"), epochs=4, training=Training(round_steps=1))
    hospital, trunk = hospital_of(job), Trunk(job)
    private, shared, moved = hospital.initial_state(), trunk.initial_state(), []
    for batch in range(4):
        before = decode(private) | decode(shared)
        own, of_trunk = train_step(hospital, private, batch, trunk, trunk.served(shared))
        private = hospital.apply(private, own, batch / 4)
        shared = trunk.advance(shared, of_trunk, RoundFacts(batch + 1, 1, 1.0, 0.0, batch / 4))
        after = decode(private) | decode(shared)
        names = ("bottom.weight", "trunk.weight", "head.1.weight")
        moved.append(sum(not before[name].equal(after[name]) for name in names))
    assert moved == [3, 3, 0, 0]
