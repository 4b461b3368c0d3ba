"""Each interval rests on the patients of its own figure."""

import numpy as np
import pytest
from scipy.stats import binomtest, pearsonr

from splitledger import Classes, Findings, Measure, Regression, Segmentation
from splitledger.learning.intervals import Estimate
from splitledger.results.evaluation import page, tables
from tests.evaluation.cohorts import AtAThreshold, Cohort, coverage
from tests.evaluation.test_figures import results


def assert_near_the_exact_interval(found: Estimate, hits: int, trials: int) -> None:
    low, high = binomtest(hits, trials).proportion_ci()
    assert found == pytest.approx((hits / trials, low, high), abs=0.2 * (high - low))


def at_a_threshold(found: int, missed: int, alarms: int, cleared: int) -> dict[str, Estimate]:
    sizes = found, missed, alarms, cleared
    said, labels = np.repeat([0.9, 0.1, 0.9, 0.1], sizes), np.repeat([1.0, 1, 0, 0], sizes)
    patients = np.arange(sum(sizes))
    return results(AtAThreshold(0.5), said[:, None], labels[:, None], patients)["it"].figures


def test_a_predictive_value_rests_on_the_calls() -> None:
    assert_near_the_exact_interval(
        at_a_threshold(5, 200, 0, 200)["positive_predictive_value"], 5, 5
    )
    assert_near_the_exact_interval(
        at_a_threshold(200, 0, 200, 6)["negative_predictive_value"], 6, 6
    )


@pytest.mark.parametrize("rare", [0, 3, 12])
def test_few_patients_of_one_label_do_not_blur_the_other_labels_share(rare: int) -> None:
    assert_near_the_exact_interval(at_a_threshold(rare, 0, 24, 776)["specificity"], 776, 800)
    assert_near_the_exact_interval(at_a_threshold(776, 24, 0, rare)["sensitivity"], 776, 800)


def test_a_prevalence_rests_on_all_patients() -> None:
    assert_near_the_exact_interval(at_a_threshold(12, 0, 0, 788)["prevalence"], 12, 800)


def test_a_class_is_compared_with_no_more_patients_than_the_others_have() -> None:
    labels, patients = np.eye(3)[np.repeat([0, 1, 2], [200, 2, 2])], np.arange(204)
    as_class = results(Classes(), labels, labels, patients, ["it", "b", "c"])["it"]
    as_finding = results(Findings(), labels[:, :1], labels[:, :1], patients)["it"]
    assert as_class.figures["auroc"] == as_finding.figures["auroc"]
    assert as_class.figures["auroc"].low < 0.5 < 0.97 < as_class.figures["balanced_accuracy"].low


@pytest.mark.parametrize(("having", "lacking"), [(200, 5), (4, 200), (0, 200)])
def test_false_alarms_rest_on_the_patients_without_the_structure(having: int, lacking: int) -> None:
    true = np.repeat([[50, 50], [100, 0]], [having, lacking], axis=0)
    said, patients = np.stack([true, true], 2), np.arange(len(true))
    found = results(Segmentation(), said, true, patients, ["background", "it"])["it"]
    assert_near_the_exact_interval(found.figures["false_alarms"], 0, lacking)


def test_means_over_few_patients_are_covered() -> None:
    outlines = coverage(Segmentation(), Cohort(40, 1, 0.2).outlines, trials=300, resamples=300)
    errors = coverage(Regression(0, 100), Cohort(12).measurements, trials=300, resamples=200)
    assert min(outlines["dice"], outlines["iou"], errors["bias"]) >= 0.915, (outlines, errors)


def test_a_predictive_value_of_few_calls_is_covered() -> None:
    shares = coverage(AtAThreshold(0.85), Cohort(150).findings, trials=200, resamples=60)
    assert shares["positive_predictive_value"] >= 0.915, shares


def test_the_page_names_each_figures_method() -> None:
    found = results(task := Findings(), *Cohort(100).findings(0))
    wilson, percentiles, log, linear = page._methods(task, found)
    assert "Wilson" in wilson and "AUROC" in wilson and "Threshold" in percentiles
    assert "log scale: Observed to expected, Brier score." in log
    assert "linear scale: Calibration slope." in linear


@pytest.mark.parametrize("patients", [1, 2])
def test_a_mean_of_one_or_two_patients_has_no_interval(patients: int) -> None:
    found = results(Regression(0, 100), *Cohort(patients, 3).measurements(0))["it"].figures
    assert found["mae"].value and all(each.low is None for each in found.values())


def test_the_size_of_the_errors_of_few_patients_is_covered() -> None:
    shares = coverage(Regression(0, 100), Cohort(15).measurements, trials=200, resamples=150)
    assert min(shares[name] for name in ("rmse", "lower_limit", "upper_limit")) >= 0.915, shares


def test_no_figure_at_a_threshold_has_the_heading_of_one_at_a_specificity() -> None:
    titles = [Findings().explain(name).title for name in ("sensitivity", "sensitivity_at_90")]
    assert titles == ["Sensitivity", "Sensitivity at 90% specificity"]


def test_one_patient_and_a_small_error_are_spelt_out() -> None:
    found = results(task := Regression(0, 1), np.array([[4.2e-4]]), np.zeros((1, 1)), np.arange(1))
    assert "1 study from 1 patient." in "".join(page._finding(task, "it", found["it"], []))
    assert tables.spelt(found["it"].figures["mae"]) == "0.00042"


class Correlated(Regression):
    metric = "pearson"

    def measure(self, predictions, labels, findings):
        value = pearsonr(predictions[:, 0], labels[:, 0]).statistic  # which raises for one study
        return {"it": Measure(float(value), {"studies": len(labels)})}


def test_a_metric_need_not_be_measurable_for_one_patient() -> None:
    found = results(Correlated(0, 100), *Cohort(40).measurements(0))["it"]
    value, low, high = found.figures["pearson"]
    assert found.patients == {"studies": 40} and 0.6 < low < value < high < 1


def test_one_poor_outline_widens_the_interval_downwards_but_not_below_zero() -> None:
    def dice_of(*right: int) -> Estimate:
        true = np.full((len(right), 2), 100)
        said, names = np.stack([true, np.c_[right, right]], 2), ["background", "it"]
        return results(Segmentation(), said, true, np.arange(len(true)), names)["it"].figures[
            "dice"
        ]

    assert 0.5 < dice_of(96, 96, 96, 60).low < 0.59 and dice_of(99, 99, 0).low == 0


class LikelihoodRatio(Findings):
    metric = "ratio"

    def __init__(self, scale):
        self.scale = scale

    def explain(self, figure):
        return super().explain(figure)._replace(scale=self.scale)

    def measure(self, predictions, labels, findings):
        called, has = predictions[:, 0] > 0.5, labels[:, 0] == 1
        with np.errstate(all="ignore"):
            rates = [called[each].sum() / each.sum() for each in (has, ~has)]
            return {"it": Measure(float(rates[0] / rates[1]), {})}


@pytest.mark.parametrize("scale", [None, "log"])
@pytest.mark.parametrize("alarms", [3, 4, 8])
def test_a_ratio_has_no_upper_end_if_many_resamples_are_infinite(alarms, scale) -> None:
    sizes = 150, 50, alarms, 200
    said, labels = np.repeat([0.9, 0.1, 0.9, 0.1], sizes), np.repeat([1.0, 1, 0, 0], sizes)
    found = results(LikelihoodRatio(scale), said[:, None], labels[:, None], np.arange(sum(sizes)))
    value, low, high = found["it"].figures["ratio"]
    assert value == pytest.approx(0.75 * (200 + alarms) / alarms)
    # One resample in twenty lacks all of three false alarms.
    assert (low, high) == (None, None) if alarms == 3 else low < value < high
