"""Each task's loss, metrics and label protection, and what is refused before training."""

import math

import numpy as np
import pytest
import torch
from monai import losses as monai_losses
from monai import metrics as monai_metrics
from msgspec.structs import replace
from sklearn import metrics

from splitledger import Classes, Findings, Regression, Segmentation
from splitledger.config.job import Data, Privacy
from splitledger.errors import BadInputError
from splitledger.learning.network.building import network_of
from splitledger.learning.network.check import check_network
from splitledger.learning.scores import summarise
from splitledger.learning.studies import Batch
from splitledger.protocol.entries import Score, decode_entry, encode
from splitledger.protocol.models import Measure, Scores
from tests.repository import EXAMPLES
from tests.tasks.tasked import job_of

CLASSES = ("a", "b", "c")
SCANS = np.arange(20_000, dtype=np.float32).reshape(-1, 1, 1)


@pytest.fixture
def chance() -> np.random.Generator:
    return np.random.default_rng(0)


def test_findings_are_measured_as_by_scikit_learn(chance) -> None:
    labels = chance.integers(2, size=(200, 1)).astype(np.float32)
    predictions = (labels + chance.normal(size=labels.shape)).round(1)
    [measure] = Findings().measure(predictions, labels, ["a"]).values()
    assert measure.value == pytest.approx(metrics.roc_auc_score(labels, predictions))


def test_classes_are_measured_as_by_scikit_learn_without_the_unknown(chance) -> None:
    true = chance.choice(3, 200, p=[0.7, 0.2, 0.1])
    labels = np.eye(3)[true]
    predictions = Classes().predict(torch.tensor(labels + chance.normal(size=(200, 3)))).numpy()
    labels[:20], true, said = np.nan, true[20:], predictions[20:].argmax(1)
    scores = Scores(0, "", Classes().measure(predictions, labels, CLASSES))
    assert scores.mean == pytest.approx(metrics.balanced_accuracy_score(true, said))
    assert scores.measures["b"].others == pytest.approx(
        {
            "precision": metrics.precision_score(true == 1, said == 1),
            "auroc": metrics.roc_auc_score(true == 1, predictions[20:, 1]),
        }
    )


def test_a_regression_is_measured_as_by_scikit_learn_without_the_unknown(chance) -> None:
    labels = chance.uniform(10, 90, (50, 1))
    predictions = labels + chance.normal(2, 5, labels.shape)
    labels[0], known = np.nan, (labels[1:], predictions[1:])
    [measure] = Regression(10, 90).measure(predictions, labels, ["a"]).values()
    assert measure.value == pytest.approx(metrics.mean_absolute_error(*known))
    assert measure.others["rmse"] == pytest.approx(metrics.root_mean_squared_error(*known))
    assert measure.others["r2"] == pytest.approx(metrics.r2_score(*known))


def test_a_segmentation_is_trained_and_measured_as_by_monai(chance) -> None:
    task, masks = Segmentation(), torch.tensor(chance.integers(3, size=(6, 1, 4, 9, 9))).float()
    masks[0].clamp_(max=1)  # a study without the second structure
    truth = torch.cat([masks == number for number in range(3)], 1)
    logits = truth + torch.tensor(chance.normal(size=truth.shape)).float()
    theirs = monai_losses.DiceCELoss(
        False, True, softmax=True, batch=True, smooth_nr=1, smooth_dr=1
    )
    assert float(task.loss(logits, masks)) == pytest.approx(float(theirs(logits, masks)))

    kept = [each.numpy() for each in task.condense(task.predict(logits), masks)]
    chosen = logits == logits.amax(1, keepdim=True)
    dice = monai_metrics.compute_dice(chosen, truth, include_background=False).nanmean(0)
    measures = task.measure(*kept, CLASSES)
    assert [each.value for each in measures.values()] == pytest.approx(dice.tolist())
    assert measures["c"].counts == {"studies": 5} and measures["c"].others["false_alarms"] == 1


@pytest.mark.parametrize("task", [Classes(), Regression(-2, 2)])
def test_an_unknown_label_gives_no_gradient(task) -> None:
    logits = torch.tensor([[0.5, 1.5], [-1.0, 2.0]], requires_grad=True)
    for labels, moved in ([[1, 0], [math.nan] * 2], [True, False]), ([[math.nan] * 2] * 2, [0, 0]):
        [gradient] = torch.autograd.grad(task.loss(logits, torch.tensor(labels)), logits)
        assert gradient.any(1).tolist() == moved


@pytest.mark.parametrize("change", ["", "own loss"])
def test_a_regressions_loss_is_least_where_it_predicts_the_label(change: str) -> None:
    network, logits = (
        network_of(job_of(task="regression", change=change)),
        torch.tensor([[-1.0, 1]]),
    )
    assert network.task.predict(logits).tolist() == [[30, 70]]
    assert network.loss(logits, torch.tensor([[30.0, 70]])) == 0


def test_the_worst_site_has_the_largest_error() -> None:
    errors = {"hospital-0": 3.0, "hospital-1": 9.0}
    scores = {name: Scores(0, "MAE", {"a": Measure(e, {})}, False) for name, e in errors.items()}
    assert summarise(scores)["worst"] == 9


@pytest.mark.parametrize("mean", [-3.5, 250.0, 1e12, 0.0, 1.0, 0.9994, 182_900.0, 1.234e-7])
def test_any_score_can_be_shared_to_four_digits_and_no_more(mean: float) -> None:
    shared = decode_entry(encode(Score.of("hospital-0", 1, mean * (1 - 1e-5))))
    assert shared.value == mean


# Label protection.


def answers(task, label, epsilon: float) -> np.ndarray:
    labels = np.tile(np.float32(label), (len(SCANS), 1))
    return task.answers(Batch(SCANS, labels), CLASSES[: len(label)], epsilon, b"secret")


def test_an_answer_says_no_more_of_a_class_than_epsilon_allows() -> None:
    shares = np.stack([answers(Classes(), label, 1.5).mean(0) for label in np.eye(3)])
    assert np.log(shares.max(0) / shares.min(0)) == pytest.approx([1.5] * 3, abs=0.06)
    assert np.isnan(answers(Classes(), [np.nan] * 3, 1.5)).all()


def test_two_runs_on_classes_cost_only_the_larger_epsilon() -> None:
    def both(label) -> np.ndarray:
        first, second = (answers(Classes(), label, epsilon).argmax(1) for epsilon in (0.5, 1))
        return np.bincount(3 * first + second)

    assert np.abs(np.log(both([1, 0, 0]) / both([0, 1, 0]))).max() == pytest.approx(1, abs=0.15)


def test_an_answer_says_no_more_of_a_value_than_epsilon_allows() -> None:
    said = [answers(Regression(10, 90), [value], 1.5) for value in (10, 37.5, 90)]
    assert set(np.unique(said)) == {10, 90}
    low, middle, high = ((each == 90).mean() for each in said)
    assert low < middle < high and math.log(high / low) == pytest.approx(1.5, abs=0.06)


@pytest.mark.parametrize(
    ("task", "label", "within"),
    [(Classes(), [0.7, 0.2, 0.1], 0.03), (Regression(10, 90), [30], 1.5)],
)
def test_noisy_answers_still_teach_the_true_label(task, label, within, chance) -> None:
    labels = np.tile(np.float32(label), (len(SCANS), 1))
    if isinstance(task, Classes):
        labels = np.eye(3, dtype=np.float32)[chance.choice(3, len(SCANS), p=label)]
    said = torch.tensor(task.answers(Batch(SCANS, labels), CLASSES[: len(label)], 1, b"secret"))
    loss, logits = (
        task.loss_of_answers(task.loss, 1),
        torch.zeros(1, len(label), requires_grad=True),
    )
    for _ in range(150):
        [slope] = torch.autograd.grad(loss(logits.expand_as(said), said), logits)
        logits = logits - slope * (5 if isinstance(task, Classes) else 0.2)
    assert task.predict(logits)[0].tolist() == pytest.approx(label, abs=within)


@pytest.mark.parametrize(
    ("network", "words"),
    [
        ("tests.tasks.tasked:build", "protect nothing in a segmentation.* Remove the key"),
        (
            "survival:build",
            "protect nothing, because the task Survival .* Remove the key",
        ),
    ],
)
def test_protection_is_refused_where_it_would_promise_nothing(network: str, words: str) -> None:
    job = job_of(task="segmentation") if "tasked" in network else job_of()
    job = replace(job, network=replace(job.network, build=network, path=str(EXAMPLES / "tasks")))
    check_network(job)
    with pytest.raises(BadInputError, match=words):
        check_network(replace(job, privacy=Privacy(label_epsilon=2)))


@pytest.mark.parametrize(
    ("job", "words"),
    [
        (job_of(task="a class"), r"Give a `Task`, such as `Findings\(\)`"),
        (job_of(task="nameless"), "Name it in one word"),
        (job_of(task="unmeasured"), "Let `measure` return a `Measure`"),
        (job_of(("a",), task="classes"), "Name every class in `data.findings`"),
        (job_of(("liver",), task="segmentation"), 'Put "background" first'),
        (job_of(task="three ranges"), "3 ranges, and the job has 2 findings"),
        (
            replace(job_of(task="classes"), data=Data()),
            r"Give the job `data.findings` and `\[scans",
        ),
        (replace(job_of(task="forgetful"), privacy=Privacy(label_epsilon=1)), "same noisy labels"),
        (job_of(change="numpy"), "`augment` is not deterministic"),
        (job_of(change="crop"), r"`image` \(1, 7, 8\), not \(1, 8, 8\).* keeps their shapes"),
        (job_of(change="array"), "Use MONAI's dictionary transforms"),
        (job_of(change="negative"), "`schedule` fails .* for 0.501.* a factor of 0 or more"),
    ],
)
def test_a_mistake_is_named_before_training(job, words: str) -> None:
    with pytest.raises(BadInputError, match=words):
        check_network(job)
