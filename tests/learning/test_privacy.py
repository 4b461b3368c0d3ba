"""The guarantee on labels, however often and however differently a study is trained."""

import math

import numpy as np
import pytest
import torch
from msgspec.structs import replace

from splitledger import Classes, Findings, Regression, loss_of_known_labels
from splitledger.config.job import Job, Privacy
from splitledger.config.scans import Scans
from splitledger.data.opening import open_studies
from splitledger.errors import BadInputError
from splitledger.learning.hospital import BottomAndHead
from splitledger.learning.privacy import noisy_scans
from splitledger.learning.studies import Batch, Studies
from splitledger.learning.tensors import decode, encode
from tests.tasks.tasked import NAME, job_of

FINDINGS = tuple("abcdefghijklmn")
SCANS = np.arange(5000, dtype=np.float32).reshape(-1, 1, 1)


def answers(truth, epsilon):
    labels = np.full((len(SCANS), len(FINDINGS)), truth, np.float32)
    return Findings().answers(Batch(SCANS, labels), FINDINGS, epsilon, b"secret")


def worst_log_odds(seen):
    """The most that any outcome says of the label, given each label's outcomes as numbers."""
    absent, present = (np.bincount(seen(truth).ravel(), minlength=4) for truth in (0, 1))
    return np.abs(np.log((present + 0.5) / (absent + 0.5))).max()


@pytest.mark.parametrize("truth", [0, 1])
def test_randomised_response_flips_as_epsilon_says(truth) -> None:
    noisy = answers(truth, 2.0)
    assert noisy.dtype == np.float32
    assert ((noisy > 0.5) != truth).mean() == pytest.approx(1 / (1 + math.exp(2)), abs=0.005)


@pytest.mark.parametrize("epsilon", [0.5, 2, 1e9])
def test_the_default_loss_becomes_the_likelihood_of_the_answers(epsilon) -> None:
    logits, said = torch.linspace(-9, 9, 12).view(4, 3), torch.tensor([[0, 1, math.nan]] * 4)
    flip = math.exp(-epsilon) / (1 + math.exp(-epsilon))
    yes = flip + (1 - 2 * flip) * logits.double().sigmoid()
    expected = -torch.cat([1 - yes[:, 0], yes[:, 1]]).log().mean()
    loss = Findings().loss_of_answers(loss_of_known_labels, epsilon)
    assert float(loss(logits, said)) == pytest.approx(float(expected), rel=1e-5)


def test_a_hospital_trains_on_the_likelihood() -> None:
    """Stretched targets would let the loss fall without end, and raw ones would let it rise."""
    job = Job(studies=(32,), privacy=Privacy(label_epsilon=2))
    hospital = BottomAndHead(job, "hospital-0", b"secret", open_studies(job, "hospital-0"))
    state = decode(hospital.initial_state())
    state["head.linear.bias"].fill_(-100)
    sure_of_no = hospital.begin(encode(state), 0)
    sure_of_no.turn(bytes(32 * hospital.cut.feature_bytes))
    said_yes = hospital.read(0).labels.mean()
    assert sure_of_no.loss == pytest.approx(math.log(1 + math.exp(-2)) + 2 * said_yes, rel=1e-4)


@pytest.mark.parametrize("truth", [0, 1])
def test_a_networks_own_loss_gets_its_own_logits_and_unbiased_targets(truth) -> None:
    loss = Findings().loss_of_answers(lambda logits, labels: (logits + labels).mean(), 2)
    said = torch.tensor(answers(truth, 2.0))
    assert float(loss(torch.full_like(said, 5), said)) == pytest.approx(5 + truth, abs=0.007)


def test_two_runs_with_different_epsilons_cost_only_the_larger() -> None:
    def both(truth):
        return 2 * (answers(truth, 1.0) > 0.5) + (answers(truth, 2.0) > 0.5)

    assert worst_log_odds(both) == pytest.approx(2, abs=0.1)


def test_an_answer_that_changes_with_a_corrected_label_is_not_thereby_true() -> None:
    def before_and_after(truth):
        return 2 * (answers(1 - truth, 1.0) > 0.5) + (answers(truth, 1.0) > 0.5)

    assert worst_log_odds(before_and_after) == pytest.approx(2, abs=0.1)  # 1 for each version


def test_a_missing_label_stays_missing_and_an_unsure_one_is_not_passed_on() -> None:
    assert np.isnan(answers(math.nan, 1.0)).all()
    assert np.array_equal(answers(0.7, 1.0), answers(1, 1.0))


def test_noise_follows_the_study_to_another_seed_and_another_number() -> None:
    privacy = Privacy(label_epsilon=1, scan_noise=0.5)
    studies = open_studies(Job(studies=(32,)), "hospital-0")
    backwards = Studies(studies.findings, lambda at: studies.training(31 - at), studies.held_out, 0)

    def sent(seed, studies, secret):
        job = Job(studies=(32,), seed=seed, privacy=privacy)
        batch = BottomAndHead(job, "hospital-0", secret, studies).read(0)
        return {(scan.tobytes(), labels.tobytes()) for scan, labels in zip(*batch, strict=True)}

    assert sent(0, studies, b"one") == sent(1, backwards, b"one")
    assert not sent(0, studies, b"one") & sent(0, studies, b"two")


def test_scan_noise_has_its_spread_and_is_another_at_another_spread() -> None:
    blank = np.zeros((1, 128, 128), np.float32)
    weak, strong = (noisy_scans(blank, Privacy(scan_noise=s), b"secret").ravel() for s in (0.5, 1))
    assert (weak.std(), strong.std()) == pytest.approx((0.5, 1), rel=0.02)
    assert abs(np.corrcoef(weak, strong)[0, 1]) < 0.05


def test_held_out_scans_get_noise_too() -> None:
    def sent(privacy):
        job = Job(studies=(32,), privacy=privacy)
        hospital = BottomAndHead(job, "hospital-0", b"secret", open_studies(job, "hospital-0"))
        return hospital.held_out_activations(hospital.initial_state(), 0)

    assert sent(Privacy(scan_noise=0.5)) != sent(Privacy())


@pytest.mark.parametrize(
    "task",
    [Findings(), Classes(), Regression(low=0, high=2)],
    ids=["findings", "classes", "regression"],
)
def test_another_spelling_or_order_of_the_findings_draws_the_same_noise(task) -> None:
    labels = np.eye(2, dtype=np.float32)[np.arange(len(SCANS)) % 2]
    first = task.answers(Batch(SCANS, labels), ("lung mass", "nodule"), 1.0, b"secret")
    again = task.answers(Batch(SCANS, labels[:, ::-1]), ("NODULE", "Lung_Mass"), 1.0, b"secret")
    assert np.array_equal(first, again[:, ::-1])


@pytest.mark.parametrize("other", [Findings(), Regression(low=0, high=4)], ids=["task", "range"])
def test_two_runs_that_ask_other_things_of_a_label_cost_no_more_than_their_sum(other) -> None:
    def both(truth):
        batch = Batch(SCANS, np.full((len(SCANS), len(FINDINGS)), truth, np.float32))
        tasks = Regression(low=0, high=2), other
        first, second = (task.answers(batch, FINDINGS, 1.0, b"secret") > 0.5 for task in tasks)
        return 2 * first + second

    assert worst_log_odds(both) < 2


def labelled_by_place(hospital: str) -> list:
    return [(torch.full((1, 8, 8), n / 64), [1, 1]) for n in range(64)]


def labelled_by_name(hospital: str) -> list:
    return [{"image": scan, "a": 1, "b": 1} for scan, _ in labelled_by_place(hospital)]


@pytest.mark.parametrize(("how", "order"), [("place", [0, 1]), ("name", [1, 0])])
def test_a_label_of_a_dataset_keeps_its_noise_when_the_findings_change_places(how, order) -> None:
    """If it took that of another label, two answers that differ would show that the labels do."""

    def said(*findings: str) -> np.ndarray:
        scans = Scans(dataset=f"{__name__}:labelled_by_{how}", one_study_per_patient=True)
        job = job_of(findings, replace(scans, one_answer=findings))
        job = replace(job, studies=(58,), privacy=Privacy(label_epsilon=0.1))
        studies = open_studies(job, NAME)
        job = job.counting({NAME: studies.training_count})
        return BottomAndHead(job, NAME, b"secret", studies).read(0).labels

    assert np.array_equal(said("a", "b"), said("b", "a")[:, order])


def labelled_in_both_ways(hospital: str) -> list:
    return [*labelled_by_name(hospital)[:60], *labelled_by_place(hospital)[60:]]


def test_a_dataset_that_names_only_some_of_its_labels_is_refused() -> None:
    """Whether the noise went by names or by places, a job could give two labels the same."""
    job = job_of(
        ("a", "b"), Scans(dataset=f"{__name__}:labelled_in_both_ways", one_study_per_patient=True)
    )
    with pytest.raises(BadInputError, match="labels in the same way"):
        open_studies(replace(job, studies=(58,), privacy=Privacy(label_epsilon=1)), NAME)
