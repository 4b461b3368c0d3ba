"""The studies: synthetic, from a MedMNIST file, and with protected labels."""

import numpy as np
import pytest
from blake3 import blake3

from splitledger.config.job import Data, Job, Privacy, load_job
from splitledger.data import chest
from splitledger.data.opening import check_data, open_hospital, open_studies
from splitledger.errors import BadInputError
from tests.repository import EXAMPLES


def test_the_main_job_is_the_one_promised() -> None:
    job = load_job(EXAMPLES / "alliance.toml")
    assert (len(job.studies), job.trunk_servers, job.in_flight) == (40, 16, 4)
    assert (min(job.studies), max(job.studies), sum(job.studies)) == (20_000, 180_000, 3_200_000)
    assert job.total_steps == 100_000


def test_synthetic_studies_have_the_same_bits_on_every_machine() -> None:
    scans, labels = open_studies(Job(studies=(64,)), "hospital-0").training(np.arange(64))
    assert scans.dtype == labels.dtype == np.float32
    assert blake3(scans.tobytes() + labels.tobytes()).hexdigest(8) == "2000e5bddf20af0d"


def test_a_study_depends_on_its_site_split_and_number_alone() -> None:
    here, there = (open_studies(Job(studies=(9, 9)), f"hospital-{n}") for n in (0, 1))
    seventh = here.training(np.array([7])).scans[0]
    assert np.array_equal(seventh, here.training(np.array([2, 7])).scans[1])
    for other in (here.held_out, there.training):
        assert not np.array_equal(seventh, other(np.array([7])).scans[0])


def test_findings_are_as_rare_as_in_life() -> None:
    job = Job(studies=(200,) * 40)
    labels = [open_studies(job, name).training(np.arange(200)).labels for name in job.hospitals]
    expected = [finding.prevalence for finding in chest.findings()]
    assert np.concatenate(labels).mean(axis=0) == pytest.approx(expected, rel=0.2, abs=0.003)


def epoch_of(hospital, batches):
    """Each study's labels as trained, by a digest of its scan, in the order of training."""
    read = [pair for batch in batches for pair in zip(*hospital.read(batch), strict=True)]
    return {blake3(scan.tobytes()).digest(): labels.tolist() for scan, labels in read}


def test_each_epoch_has_every_study_once_with_the_same_label_noise() -> None:
    job = Job(studies=(70,), epochs=2, privacy=Privacy(label_epsilon=1))
    hospital, other = (open_hospital(job, "hospital-0", secret) for secret in (b"one", b"two"))
    first, second = epoch_of(hospital, [0, 1, 2]), epoch_of(hospital, [3, 4, 5])
    assert len(first) == 70 and first == second and list(first) != list(second)
    elsewhere = epoch_of(other, [0, 1, 2])
    assert elsewhere.keys() == first.keys() and elsewhere != first


def npz_job(home, studies=(7, 13), **changes):
    """Image n is a flat grey of n, and its label is n's parity."""
    images = np.arange(20, dtype=np.uint8)[:, None, None] * np.ones((28, 28), np.uint8)
    labels = np.arange(20, dtype=np.uint8)[:, None] % 2
    arrays = {"train_images": images, "train_labels": labels}
    arrays |= {"test_images": images[:5], "test_labels": labels[:5]} | changes
    np.savez(home / "scans.npz", **{k: v for k, v in arrays.items() if v is not None})
    return Job(studies=studies, data=Data(npz=str(home / "scans.npz")))


def test_a_file_is_dealt_out_with_no_study_twice(tmp_path) -> None:
    job, seen = npz_job(tmp_path), []
    for name in job.hospitals:
        studies = open_studies(job, name)
        scans, labels = studies.training(np.arange(job.studies_of(name)))
        greys = (scans[:, 50, 50] * 64 + 128).astype(int)
        assert scans.shape[1:] == (128, 128) and studies.held_out_count == 5
        assert np.array_equal(labels[:, 0], greys % 2)
        seen += greys.tolist()
    assert sorted(seen) == list(range(20)) != seen


def test_each_of_many_classes_becomes_a_finding(tmp_path) -> None:
    job = npz_job(tmp_path, test_labels=np.arange(5)[:, None])
    labels = open_studies(job, "hospital-0").held_out(np.arange(5)).labels
    assert np.array_equal(labels, np.eye(5))


@pytest.mark.parametrize(
    ("changes", "complaint"),
    [
        ({"studies": (7, 14)}, "`studies` adds up to 21"),
        ({"test_images": None}, "lacks `test_images`"),
        ({"train_images": np.zeros((20, 28, 28, 3), np.uint8)}, "not 8-bit grey"),
        ({"train_labels": np.zeros((19, 1), np.uint8)}, "`train_labels` without"),
        ({"train_labels": np.zeros((20, 2), np.uint8)}, "disagree"),
        ({"train_labels": np.array([{}] * 20)}, "not an npz file"),  # would need unpickling
    ],
)
def test_a_bad_file_is_explained(tmp_path, changes, complaint) -> None:
    with pytest.raises(BadInputError, match=f"scans.npz.*{complaint}"):
        check_data(npz_job(tmp_path, **changes))


@pytest.mark.parametrize("content", [None, b"", b"<html>", b"PK\x03\x04 and no more"])
def test_a_missing_or_broken_download_says_where_to_get_it(tmp_path, content) -> None:
    if content is not None:
        (tmp_path / "scans.npz").write_bytes(content)
    with pytest.raises(BadInputError, match=r"`data\.npz`.*medmnist\.com"):
        check_data(Job(studies=(1,), data=Data(npz=str(tmp_path / "scans.npz"))))
