"""A finding that only one hospital labels must reach the trunk through that hospital's steps."""

from statistics import fmean

import pytest

from benchmarks.late import WAVES, wavy
from splitledger.audit import models
from splitledger.config.job import Data, Job
from splitledger.config.network import NetworkChoice
from splitledger.config.versions import FIRST
from splitledger.learning.hospital import BottomAndHead
from splitledger.learning.hyperparameters import trunk_rule
from splitledger.learning.trunk import Trunk
from splitledger.protocol.models import RoundFacts


@pytest.mark.parametrize(
    "turns",
    [
        pytest.param([(0, 1, 2, 3)], id="together"),
        pytest.param([(0, 1, 2), (3,)], id="after the others"),
    ],
)
def test_a_hospital_learns_a_finding_that_it_alone_labels(turns: list[tuple[int, ...]]) -> None:
    network = NetworkChoice(build="benchmarks.late:pooling", cut="float32")
    job = Job(studies=(1280,) * 4, epochs=5, network=network, data=Data(findings=WAVES))
    sites = [
        BottomAndHead(job, name, name.encode(), wavy(n, labels_rows=n == 3))
        for n, name in enumerate(job.hospitals)
    ]
    trunk, own = Trunk(job), [site.initial_state() for site in sites]
    shared = trunk.initial_state()
    steps = [(n, batch) for turn in turns for batch in range(200) for n in turn]
    for number, first in enumerate(range(0, 800, size := job.round_steps), start=1):
        served, terms = trunk.served(shared), []
        for n, batch in steps[first : first + size]:
            gradient, of_trunk = models.train_step(sites[n], own[n], batch, trunk, served)
            own[n] = sites[n].apply(own[n], gradient, first / 800)
            terms.append((1.0, of_trunk))
        unfinished = len({n for n, _ in steps[first + len(terms) - 1 :]}) / 4
        progress = min(first / 800, fmean(batch / 200 for _, batch in steps[first : first + size]))
        facts = RoundFacts(number, len(terms), len(terms), 0.0, progress, unfinished)
        shared = trunk.advance(shared, trunk.add(None, terms), facts)
    scores = models.evaluate(sites[3], own[3], trunk, trunk.served(shared))
    assert scores.measures["rows"].value > 0.9
    for site, state in zip(sites[:3], own, strict=False):
        assert models.evaluate(site, state, trunk, trunk.served(shared)).mean > 0.995


def test_the_trunk_slows_down_for_the_last_hospital_and_almost_stops_in_a_stored_run() -> None:
    def share_left(job: Job) -> float:
        whole, late = (trunk_rule(job, RoundFacts(9, 4, 4, 0, 0.1, each)) for each in (1, 0.1))
        return late.learning_rate / whole.learning_rate

    job = Job(studies=(1280,) * 10)
    assert share_left(job) == pytest.approx(0.28)
    assert share_left(job.with_versions(FIRST)) == pytest.approx(0.01)
