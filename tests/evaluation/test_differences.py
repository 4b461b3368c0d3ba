"""The differences of `compare` equal an independent computation, and their intervals are honest."""

import numpy as np
import pytest
from scipy import stats
from sklearn import metrics

from splitledger import Classes, Findings, Regression
from splitledger.results.comparison import differences
from splitledger.results.comparison.differences import (
    ALL_PATIENTS,
    MEAN_OF_FINDINGS,
    MEAN_OF_SITES,
    Pair,
    compare,
)
from splitledger.results.comparison.pairing import _linked
from tests.evaluation import paired


@pytest.fixture
def chance() -> np.random.Generator:
    return np.random.default_rng(0)


def gain(score, pair: Pair, column: int = 0, rows=slice(None)) -> float:
    truth, first, second = (each[rows, column] for each in (pair.labels, *pair[:2]))
    known = ~np.isnan(truth)
    return score(truth[known], first[known]) - score(truth[known], second[known])


def test_every_auroc_is_scikit_learns_with_ties_and_unknown_labels(chance) -> None:
    pairs = {}
    for name, size in {"a": 40, "b": 15}.items():
        pair = paired.ranked(chance, size, 2 * size, (0.9, 0.8), 0.5, name, findings=2)
        pair.labels[chance.random(pair.labels.shape) < 0.1] = np.nan
        pairs[name] = pair._replace(first=pair.first.round(), second=pair.second.round(1))
    found = compare(Findings(), "xy", pairs)
    everyone = Pair(*(np.concatenate([p[n] for p in pairs.values()]) for n in range(4)), "")
    rows = pairs | {ALL_PATIENTS: everyone}
    wanted = {n: [gain(metrics.roc_auc_score, p, c) for c in (0, 1)] for n, p in rows.items()}
    wanted[MEAN_OF_SITES] = np.mean([wanted["a"], wanted["b"]], 0)
    for name, (x, y) in wanted.items():
        values = [found[name][finding].value for finding in ("x", "y", MEAN_OF_FINDINGS)]
        assert values == pytest.approx([x, y, (x + y) / 2])
    assert found[MEAN_OF_SITES]["x"].counts == found[ALL_PATIENTS]["x"].counts
    assert found[ALL_PATIENTS]["x"].counts["positives"] == (everyone.labels[:, 0] == 1).sum()


def test_with_one_study_for_each_patient_the_variance_is_delongs(chance, monkeypatch) -> None:
    monkeypatch.setattr(differences, "_UNSEEN_IN_RANK", 0)
    pair = paired.ranked(chance, 30, 50, (0.8, 0.7), 0.5)
    pair = pair._replace(first=pair.first.round(), groups=np.arange(len(pair.labels)))
    has = pair.labels[:, 0] == 1
    first, second = ((np.sign(each[has] - each[~has].T) + 1) / 2 for each in pair[:2])
    covariance = sum(np.cov(first.mean(n), second.mean(n)) / first.shape[1 - n] for n in (0, 1))
    found = compare(Findings(), "x", {"a": pair})["a"]["x"]
    assert found.variance == pytest.approx([1, -1] @ covariance @ [1, -1])
    wanted = stats.t.interval(0.95, found.freedom, found.value, found.variance**0.5)
    assert found.interval == pytest.approx(wanted, abs=1e-3)


@pytest.mark.parametrize("kind", ["AUROC", "MAE"])
def test_the_standard_error_is_that_of_scipys_bootstrap_of_patients(chance, kind: str) -> None:
    task, score = Findings(), metrics.roc_auc_score
    pair = paired.ranked(chance, 60, 90, (0.85, 0.75), 0.5)
    if kind == "MAE":
        task, score = Regression(-9, 9), metrics.mean_absolute_error
        pair = paired.measured(chance, 150, (1, 1.2))
    studies = [np.flatnonzero(pair.groups == patient) for patient in range(150)]

    def of(drawn: np.ndarray) -> float:
        return gain(score, pair, rows=np.concatenate([studies[each] for each in drawn]))

    wanted = stats.bootstrap([np.arange(150)], of, n_resamples=600, method="basic", rng=chance)
    found = compare(task, "x", {"a": pair})["a"]["x"]
    assert found.value == pytest.approx(gain(score, pair))
    assert found.variance**0.5 == pytest.approx(wanted.standard_error, rel=0.1)


def test_the_mean_over_classes_is_the_balanced_accuracy(chance) -> None:
    pair = paired.classified(chance, 41, (0.9, 0.7))
    found = compare(Classes(), "xy", {"a": pair}, 20)["a"][MEAN_OF_FINDINGS]
    assert found.value == pytest.approx(gain(metrics.balanced_accuracy_score, pair))


def test_copies_of_a_study_do_not_narrow_the_interval(chance) -> None:
    pair = paired.ranked(chance, 20, 40, (0.9, 0.8), 0.5)
    copied = Pair(*(np.repeat(each, 5, 0) for each in pair[:4]), "a")
    once, often = (compare(Findings(), "x", {"a": each})["a"]["x"] for each in (pair, copied))
    assert often.interval == pytest.approx(once.interval)


def test_only_the_very_same_predictions_are_known_not_to_differ(chance) -> None:
    pair = paired.ranked(chance, 12, 40, (0.9, 0.8), 0.5)
    same = pair._replace(second=pair.first)
    assert compare(Findings(), "x", {"a": same})["a"]["x"].interval == (0, 0)
    perfect = pair._replace(first=pair.labels, second=pair.labels / 2)
    low, high = compare(Findings(), "x", {"a": perfect})["a"]["x"].interval
    assert low < 0 < high


def test_a_site_is_left_out_of_a_finding_that_its_model_does_not_predict(chance) -> None:
    pairs = {name: paired.ranked(chance, 20, 40, (0.9, 0.8), 0.5, name, 2) for name in "ab"}
    pairs["b"] = pairs["b"]._replace(withheld=frozenset("y"))
    found = compare(Findings(), "xy", pairs)
    assert found["b"]["y"].value is None and found["b"]["y"].interval == (None, None)
    for name in MEAN_OF_SITES, ALL_PATIENTS:
        assert found[name]["y"].interval == pytest.approx(found["a"]["y"].interval)
        assert found[name][MEAN_OF_FINDINGS].interval[0] is not None


def test_a_finding_with_hardly_a_patient_has_no_interval(chance) -> None:
    pairs = {
        name: paired.ranked(chance, n, 30, (0.9, 0.8), 0.5, name) for n, name in enumerate("abc")
    }
    found = compare(Findings(), "x", pairs)
    assert found["a"]["x"].value is None and found["c"]["x"].value is not None
    assert found["c"]["x"].interval == found[MEAN_OF_SITES]["x"].interval == (None, None)


def test_studies_that_either_model_relates_are_one_patients() -> None:
    assert _linked(np.array([5, 5, 3, 3, 9]), np.array([0, 1, 1, 2, 4])).tolist() == [3, 3, 3, 3, 9]


@pytest.mark.parametrize("title", paired.CASES)
def test_an_interval_covers_the_true_difference_about_95_times_in_100(title: str) -> None:
    case = paired.CASES[title]
    trials = 1000 if isinstance(case.task, Findings) else 300
    for place, share in paired.coverage(case, trials, resamples=60).items():
        assert 0.92 <= share <= 0.99, place
