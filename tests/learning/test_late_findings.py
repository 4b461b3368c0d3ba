"""A finding that only one hospital labels must reach the trunk through that hospital's steps."""

import numpy as np
import pytest
from torch import nn

from splitledger import Setting, SplitNetwork
from splitledger.audit import models
from splitledger.config.job import Data, Job
from splitledger.config.network import NetworkChoice
from splitledger.learning.hospital import BottomAndHead
from splitledger.learning.studies import Batch, Studies
from splitledger.learning.trunk import Trunk
from splitledger.protocol.models import RoundFacts

FINDINGS = "columns", "rows"


def pooling(setting: Setting) -> SplitNetwork:
    def block(inputs: int, outputs: int) -> nn.Module:
        return nn.Sequential(
            nn.Conv2d(inputs, outputs, 3, 2, 1), nn.BatchNorm2d(outputs), nn.ReLU()
        )

    trunk = nn.Sequential(block(8, 16), block(16, 32), nn.AdaptiveAvgPool2d(1), nn.Flatten())
    head = nn.Linear(32, setting.findings)
    return SplitNetwork(bottom=block(1, 8), trunk=trunk, head=head, input_shape=(1, 28, 28))


def wavy(seed: int, labels_rows: bool) -> Studies:
    draws = np.random.default_rng(seed)
    labels = np.float32(draws.random((1792, 2)) < 0.3)
    waves = (
        0.2 * labels[..., None] * np.sin(1.3 * np.arange(28) + draws.uniform(0, 6, (1792, 2, 1)))
    )
    noise = draws.normal(0, 0.5, (1792, 1, 28, 28))
    scans = np.float32(noise + waves[:, :1, None, :] + waves[:, 1:, :, None])
    if not labels_rows:
        labels[:, 1] = np.nan

    def read(rows: np.ndarray) -> Batch:
        return Batch(scans[rows], labels[rows])

    return Studies(FINDINGS, read, lambda rows: read(1280 + rows), held_out_count=512)


@pytest.mark.parametrize(
    "turns",
    [
        pytest.param([(0, 1, 2, 3)], id="together"),
        pytest.param(
            [(0, 1, 2), (3,)],
            id="after the others",
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="The trunk has all but stopped."
            ),
        ),
    ],
)
def test_a_hospital_learns_a_finding_that_it_alone_labels(turns: list[tuple[int, ...]]) -> None:
    network = NetworkChoice(build="tests.learning.test_late_findings:pooling", cut="float32")
    job = Job(studies=(1280,) * 4, epochs=5, network=network, data=Data(findings=FINDINGS))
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
        facts = RoundFacts(number, len(terms), len(terms), 0.0, first / 800, unfinished)
        shared = trunk.advance(shared, trunk.add(None, terms), facts)
    scores = models.evaluate(sites[3], own[3], trunk, trunk.served(shared))
    assert scores.measures["rows"].value > 0.9
