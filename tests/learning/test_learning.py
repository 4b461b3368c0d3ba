"""That the default settings learn: pooled, alone, and split with the staleness of a cluster."""

from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
from msgspec.structs import replace

from benchmarks.pneumonia import HEALTHY_SHARES, skewed_order
from benchmarks.staleness import Simulation, Timing
from splitledger.audit.baseline import baseline
from splitledger.config.job import Data, Job
from splitledger.config.training import Training
from splitledger.data.medmnist import deal
from splitledger.errors import BadInputError
from tests.medmnist import write_npz


@pytest.fixture
def job(tmp_path):
    """Noise in which the ill have a bright patch. The small first site labels them backwards."""
    job = Job(studies=(8, 56), epochs=12, data=Data(npz=str(tmp_path / "scans.npz")))
    labels = np.arange(128, dtype=np.uint8)[:, None] % 2
    images = np.random.default_rng(0).integers(60, 160, (128, 16, 16), dtype=np.uint8)
    images[:, 4:8, 4:8] += 90 * labels[:, :, None]
    labels[deal(job, 64)[:8]] ^= 1
    write_npz(tmp_path / "scans.npz", images, labels, train=slice(64), test=slice(64, None))
    return job


def simulate(job, timing):
    with ThreadPoolExecutor(2) as threads:
        return Simulation(job, timing, threads).run()


def test_pooled_training_reads_every_site_and_training_alone_only_its_own(job) -> None:
    pooled, alone = baseline(job), baseline(job, "hospital-0")
    assert list(pooled["hospitals"]) == job.hospitals and list(alone["hospitals"]) == ["hospital-0"]
    assert pooled["worst"] > 0.95 and alone["mean"] < 0.3


def test_the_split_network_learns_from_stale_gradients(job) -> None:
    result = simulate(replace(job, epochs=24), Timing(pass_ticks=4, round_ticks=2))
    assert result["staleness_steps"]["p50"] >= 4
    assert result["auroc"]["hospitals"]["hospital-1"] > 0.95


def test_the_simulation_is_synchronous_when_the_cluster_would_be() -> None:
    training = Training(round_steps=1, staleness_steps=0)
    job = Job(studies=(100,), in_flight=1, data=Data(held_out=8), training=training)
    assert simulate(job, Timing())["staleness_steps"]["max"] == 0


def test_an_unknown_site_is_explained(job) -> None:
    with pytest.raises(BadInputError, match="hospital-0 to hospital-1"):
        baseline(job, "hospital-2")


def test_the_skewed_deal_is_skewed() -> None:
    job, labels = Job(studies=(100,) * 8), np.arange(800)[:, None] % 8 >= 3
    order = skewed_order(job, labels)
    healthy = 1 - labels[order][deal(job, 800)].reshape(8, 100).mean(axis=1)
    assert sorted(order) == list(range(800))
    assert healthy[:-1] == pytest.approx(HEALTHY_SHARES, abs=0.011)
