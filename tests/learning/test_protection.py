"""A protected job hides that a label is missing, and gives copies of a picture their own noise."""

import math

import numpy as np
import pytest
import torch

from splitledger import Classes, Findings, Regression
from splitledger.config.job import Job, Privacy
from splitledger.config.versions import SECOND
from splitledger.learning.hospital import BottomAndHead
from splitledger.learning.network.ending import Ending
from splitledger.learning.protection import Protection
from splitledger.learning.studies import Batch, Studies, census_of

COUNT, NAMES, NAN = 6000, ("a", "b"), math.nan
SCANS = np.arange(COUNT, dtype=np.float32).reshape(-1, 1, 1)
JOB = Job(studies=(COUNT,), privacy=Privacy(label_epsilon=1))
TASKS = [Findings(), Classes(), Regression(0, 1)]


def studies_of(rows, scans=SCANS) -> Studies:
    labels = np.resize(np.array(rows, np.float32), (len(scans), len(NAMES)))
    census = census_of([each.tobytes() for each in scans], labels)
    return Studies(NAMES, lambda at: Batch(scans[at], labels[at]), None, 0, census=lambda: census)


def protected(task, rows, scans=SCANS, job=JOB) -> tuple[np.ndarray, Protection]:
    protection = Protection(job, task, studies := studies_of(rows, scans), b"secret")
    return protection.answers(studies.training(at := np.arange(len(scans))), at), protection


def fitted(task, loss, said) -> list[float]:
    optimiser = torch.optim.Adam([logits := torch.zeros(2, requires_grad=True)], 0.05)
    for _ in range(200):
        optimiser.zero_grad()
        loss(logits.expand(COUNT, 2), torch.tensor(said)).backward()
        optimiser.step()
    return task.predict(logits[None])[0].tolist()


@pytest.mark.parametrize("task", TASKS)
def test_no_answer_tells_a_missing_label_from_a_known_one(task) -> None:
    said, _ = protected(task, [[1, 0], [0, 1], [NAN, NAN]])
    assert len(np.unique(said[:, 0])) == 2 and np.isfinite(said).all()
    high = (said[:, 0] > 0.5).reshape(-1, 3).mean(0)
    assert high == pytest.approx([math.e / (1 + math.e), 1 / (1 + math.e), 0.5], abs=0.035)


@pytest.mark.parametrize("task", TASKS)
def test_the_mean_gradient_is_that_of_the_known_labels(task) -> None:
    said, protection = protected(task, [[1, 0], *[[0, 1]] * 4, *[[NAN, NAN]] * 5])
    loss = protection.weighing(task.loss_of_answers(task.loss, 1))
    assert fitted(task, loss, said) == pytest.approx([0.2, 0.8], abs=0.08)


@pytest.mark.parametrize("task", TASKS)
def test_whole_tables_and_stored_jobs_keep_their_answers(task) -> None:
    for rows, job in ([[1, 0], [0, 1]], JOB), ([[1, 0], [NAN, NAN]], JOB.with_versions(SECOND)):
        usual = task.answers(studies_of(rows).training(np.arange(500)), NAMES, 1, b"secret")
        assert protected(task, rows, SCANS[:500], job)[0].tobytes() == usual.tobytes()


def test_a_finding_that_the_hospital_never_labels_stays_untrained() -> None:
    said, _ = protected(Findings(), [[1, NAN]], SCANS[:500])
    assert np.isfinite(said[:, 0]).all() and np.isnan(said[:, 1]).all()


@pytest.mark.parametrize("task", TASKS)
def test_copies_with_the_same_label_get_independent_answers(task) -> None:
    said, _ = protected(task, [[1, 0]], SCANS // 2)
    differing = (said[::2, 0] != said[1::2, 0]).mean()
    assert differing == pytest.approx(2 * math.e / (1 + math.e) ** 2, abs=0.03)


def test_a_correction_changes_no_other_studys_answer() -> None:
    before = census_of([b"x", b"x", b"x", b"y"], np.array([[NAN], [0], [0], [0]]))
    after = census_of([b"y", b"x", b"x", b"y"], np.zeros((4, 1)), before, changed={0})
    assert after.missing == [1] and after.ranks == before.ranks | {0: 1}


def test_a_hospital_trains_on_those_answers() -> None:
    scans = np.broadcast_to(SCANS[:400, None], (400, 1, 128, 128))
    job = Job(studies=(400,), privacy=JOB.privacy)
    site = BottomAndHead(job, "hospital-0", b"secret", studies_of([[1, 1], [NAN, NAN]], scans))
    assert np.isfinite(site.read(0).labels).all()


@pytest.mark.parametrize(
    ("task", "rows"),
    [
        (Findings(), [[1, 0], *[[0, 1]] * 4, *[[NAN, NAN]] * 2, [NAN, 0], *[[NAN, 1]] * 4]),
        (Classes(), [[1, 0], *[[0, 1]] * 4, *[[NAN, NAN]] * 5]),
    ],
)
def test_a_users_loss_sees_only_plain_labels_and_still_finds_the_truth(task, rows) -> None:
    def own_loss(logits, labels):
        assert {*labels.unique().tolist()} <= {0, 1}
        return task.loss(logits, labels)

    said, protection = protected(task, rows)
    ending = Ending(task, own_loss, None, None, None, JOB.versions.arithmetic)
    loss = protection.weighing(ending.training_loss(1))
    assert fitted(task, loss, said) == pytest.approx([0.2, 0.8], abs=0.08)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="ε must hide so few missing labels.")
def test_a_tiny_site_trains_no_finding_that_it_has_never_labelled() -> None:
    said, _ = protected(Findings(), [[1, NAN]], SCANS[:8], JOB)
    assert np.isnan(said[:, 1]).all()
