"""The figures agree with scikit-learn's, and their intervals cover the truth as they claim."""

import re

import numpy as np
import pytest
from sklearn import metrics
from sklearn.calibration import calibration_curve
from sklearn.linear_model import LogisticRegression

from splitledger import Classes, Findings, Regression, Segmentation, Task
from splitledger.learning.intervals import Estimate, Result, estimate
from splitledger.results.evaluation import page
from splitledger.results.evaluation.alliance import mean_of
from tests.evaluation.cohorts import Cohort, coverage


def results(task: Task, predictions, labels, groups, findings=("it",)) -> dict[str, Result]:
    def measuring(rows: np.ndarray):
        return task.figures(predictions[rows], labels[rows], findings, [0.8, 0.95])

    return estimate(task, measuring, groups, resamples=200)


@pytest.mark.parametrize("decimals", [12, 1], ids=["no ties", "many ties"])
def test_a_finding_agrees_with_scikit_learn(decimals: int) -> None:
    predictions, labels, groups = Cohort(200, 3).findings(seed=1)
    predictions, labels[::7] = predictions.round(decimals).clip(0.01, 0.99), np.nan
    result = results(Findings(), predictions, labels, groups)["it"]
    known = ~np.isnan(labels[:, 0])
    said, true = predictions[known, 0], labels[known, 0]
    alarms, found, thresholds = metrics.roc_curve(true, said, drop_intermediate=False)
    at = {percent: np.flatnonzero(alarms <= 1 - percent / 100 + 1e-9)[-1] for percent in (80, 95)}
    line = LogisticRegression(C=1e12, tol=1e-10).fit(np.log(said / (1 - said))[:, None], true)
    assert {name: each.value for name, each in result.figures.items()} == pytest.approx(
        {
            "auroc": metrics.roc_auc_score(true, said),
            "average_precision": metrics.average_precision_score(true, said),
            **{f"sensitivity_at_{percent}": found[index] for percent, index in at.items()},
            **{f"threshold_at_{percent}": thresholds[index] for percent, index in at.items()},
            "prevalence": true.mean(),
            "observed_to_expected": true.sum() / said.sum(),
            "calibration_slope": line.coef_.item(),
            "brier": metrics.brier_score_loss(true, said),
        },
        abs=1e-5,
    )
    assert result.counts == {"positives": true.sum(), "negatives": len(true) - true.sum()}
    assert result.patients["positives"] == len(set(groups[labels[:, 0] == 1]))


@pytest.mark.parametrize("share_of_nan", [0, 0.3, 1])
def test_an_evaluation_has_the_very_auroc_and_counts_of_training(share_of_nan: float) -> None:
    chance, findings = np.random.default_rng(0), ["tied", "untied", "unlabelled"]
    for studies in 1, 2, 5, 300:
        labels = chance.choice([0, 0.5, 0.7, 1, np.nan], (studies, 3)).astype(np.float32)
        said = chance.random(labels.shape)
        said[:, 0], labels[:, 2] = said[:, 0].round(1), np.nan
        said[chance.random(said.shape) < share_of_nan] = np.nan
        figures = Findings().figures(said, labels, findings, [0.9])
        for finding, own in Findings().measure(said, labels, findings).items():
            assert (figures[finding].value, figures[finding].counts) == (own.value, own.counts)


def test_the_page_gives_a_threshold_in_full() -> None:
    predictions, labels, groups = Cohort(200, 3).findings(seed=1)
    result = results(Findings(), 1 - (1 - predictions.astype(float)) * 1e-5, labels, groups)["it"]
    text = "".join(page._finding(Findings(), "it", result, []))
    [shown] = re.findall(r"Threshold at 95% specificity</td><td>([^ <]+)", text)
    assert float(shown) == result.figures["threshold_at_95"].value


@pytest.mark.parametrize("scale", [1, 1e-5], ids=["usual", "all near 1"])
def test_a_thresholds_interval_has_only_the_digits_that_show_its_width(scale: float) -> None:
    predictions, labels, groups = Cohort(200, 3).findings(seed=1)
    result = results(Findings(), 1 - (1 - predictions.astype(float)) * scale, labels, groups)["it"]
    text = "".join(page._finding(Findings(), "it", result, []))
    [(low, high)] = re.findall(r"Threshold at 95% specificity</td><td>\S+ \((\S+) to (\S+)\)", text)
    _, true_low, true_high = result.figures["threshold_at_95"]
    assert float(high) - float(low) == pytest.approx(true_high - true_low, rel=0.1)
    assert len(low) == len(high) < 12


def test_the_calibration_slope_is_that_of_very_sure_probabilities_too() -> None:
    chance = np.random.default_rng(0)
    odds = chance.uniform(-60, 30, (400, 1))
    labels = np.float32(chance.random((400, 1)) < 1 / (1 + np.exp(-odds / 20)))

    def slope(odds: np.ndarray) -> float | None:
        measure = Findings().figures(1 / (1 + np.exp(-odds)), labels, ["it"], [])["it"]
        return measure.others["calibration_slope"]

    line = LogisticRegression(C=1e12, tol=1e-10).fit(odds, labels[:, 0])
    assert slope(odds) == pytest.approx(line.coef_.item(), rel=1e-3)
    assert slope(odds * 3) is None  # many probabilities are then exactly 1


def test_the_plots_are_scikit_learns_curves() -> None:
    predictions, labels, _ = Cohort(400).findings(seed=2)
    roc, precision, calibration = Findings().plots(predictions, labels, ["it"])["it"]
    true, said = labels[:, 0], predictions[:, 0]
    assert np.allclose((roc.x, roc.y), metrics.roc_curve(true, said, drop_intermediate=False)[:2])
    backwards = precision.y[:0:-1], precision.x[:0:-1]
    assert np.allclose(backwards, [v[:-1] for v in metrics.precision_recall_curve(true, said)[:2]])
    curve = calibration_curve(true, said, n_bins=10, strategy="quantile")
    assert np.allclose((calibration.y, calibration.x), curve)


def test_each_class_agrees_with_scikit_learn() -> None:
    chance = np.random.default_rng(3)
    true = chance.integers(3, size=300)
    labels = np.eye(3, dtype=np.float32)[true]
    odds = np.exp(chance.normal(size=(300, 3)) + labels)
    predictions = odds / odds.sum(1, keepdims=True)
    found = results(Classes(), predictions, labels, np.arange(300), "abc").values()
    chosen = predictions.argmax(1)
    for name, expected in {
        "balanced_accuracy": metrics.recall_score(true, chosen, average=None),
        "precision": metrics.precision_score(true, chosen, average=None),
        "auroc": metrics.roc_auc_score(labels, predictions, average=None),
        "average_precision": metrics.average_precision_score(labels, predictions, average=None),
    }.items():
        assert [each.figures[name].value for each in found] == pytest.approx(expected)
    bars = [plots[0].y for plots in Classes().plots(predictions, labels, "abc").values()]
    assert np.array_equal(bars, metrics.confusion_matrix(true, chosen))


def test_a_regression_agrees_with_scikit_learn() -> None:
    said, true, groups = Cohort(300, 2).measurements(seed=4)
    found = results(Regression(0, 100), said, true, groups)["it"].figures
    assert found["mae"].value == pytest.approx(metrics.mean_absolute_error(true, said))
    assert found["r2"].value == pytest.approx(metrics.r2_score(true, said))
    within = (found["lower_limit"].value < said - true) & (said - true < found["upper_limit"].value)
    assert within.mean() == pytest.approx(0.95, abs=0.02)


def test_a_segmentation_has_a_row_of_pixel_counts_for_each_study() -> None:
    kept = np.array([[60, 55], [4, 3]]), np.array([56, 8])
    row = Segmentation().held_out_row(*kept, ["background", "tumour"])
    assert row == {"predicted_tumour": 4, "true_tumour": 8, "shared_tumour": 3}


@pytest.mark.parametrize("cohort", [Cohort(150), Cohort(100, 4)], ids=["one study", "several"])
def test_intervals_cover_the_truth_95_times_in_100(cohort: Cohort) -> None:
    """Over 300 trials, a true 95% is seen as 91.5% to 98.5% all but once in 200 times."""
    shares = coverage(Findings(), cohort.findings, trials=300, resamples=100)
    for figure in ("auroc", "average_precision", "sensitivity_at_90"):
        assert 0.915 <= shares[figure] <= 0.985, shares


def test_intervals_of_calibration_cover_the_truth_for_a_nearly_perfect_model() -> None:
    """The middle 95% of the resamples covered the slope in 81% of such trials."""
    draw = Cohort(150, 3, 0.15, separation=3).findings
    shares = coverage(Findings(), draw, trials=300, resamples=100)
    for figure in ("calibration_slope", "brier", "observed_to_expected"):
        assert shares[figure] >= 0.915, shares


def test_intervals_of_a_regression_cover_the_truth_only_if_they_are_by_patient() -> None:
    task, draw = Regression(0, 100), Cohort(100, 4).measurements
    assert 0.915 <= coverage(task, draw, trials=300, resamples=200)["mae"] <= 0.985
    assert coverage(task, draw, trials=100, resamples=200, by_patient=False)["mae"] < 0.88


def test_the_interval_of_a_mean_over_hospitals_covers_the_truth() -> None:
    chance, truths = np.random.default_rng(5), np.array([0.7, 0.8, 0.9])
    errors = np.array([0.04, 0.01, 0.02])
    seen = chance.normal(truths, errors, (2000, 3))
    means = [mean_of(map(Estimate, s, s - 1.96 * errors, s + 1.96 * errors)) for s in seen]
    assert np.mean([each.low < 0.8 < each.high for each in means]) == pytest.approx(0.95, abs=0.015)


def test_a_perfect_score_on_few_patients_is_not_taken_for_certain() -> None:
    labels = (np.arange(120) < 24).astype(np.float32)[:, None]
    found = results(Findings(), 0.1 + 0.8 * labels, labels, np.arange(120) // 4)["it"].figures
    assert found["auroc"].value == found["auroc"].high == pytest.approx(1)
    assert 0.45 < found["sensitivity_at_95"].low < 0.55  # the exact bound for 6 of 6 is 0.54


def test_one_positive_patient_gives_no_interval_and_none_gives_no_figure() -> None:
    labels = np.stack([np.arange(50) < 5, np.zeros(50)], 1).astype(np.float32)
    said = np.random.default_rng(6).random((50, 2))
    found = results(Findings(), said, labels, np.arange(50) // 5, ["one", "none"])
    assert found["one"].figures["auroc"].value and found["one"].figures["auroc"].low is None
    assert found["none"].figures == {"auroc": Estimate(None)}


def test_no_figure_depends_on_how_many_threads_share_the_resamples(monkeypatch) -> None:
    chance, task = np.random.default_rng(0), Findings()
    labels = (chance.random((60, 1)) < 0.4).astype(np.float32)
    said = (labels + 3 * chance.random(labels.shape)) / 4

    def figures(cores: int) -> object:
        monkeypatch.setattr("os.sched_getaffinity", lambda _: set(range(cores)))
        return estimate(task, lambda at: task.figures(said[at], labels[at], "x", ()), np.arange(60))

    monkeypatch.setattr("splitledger.learning.intervals._FEWEST_FOR_THREADS", 0)
    assert figures(3) == figures(1)
