"""A metric that the held-out labels leave undefined is not blamed on the model."""

import numpy as np
import pytest

from splitledger import Findings, Measure, Segmentation
from splitledger.learning.tasks.missed import missed


class ByF1(Findings):
    def measure(self, predictions, labels, findings):
        said, true = predictions > 0.5, labels == 1
        pairs = zip(findings, 2 * (said & true).sum(0), said.sum(0) + true.sum(0), strict=True)
        return {
            name: Measure(right / both if right or both else None, {})
            for name, right, both in pairs
        }


def test_a_model_that_rightly_calls_no_study_positive_has_missed_nothing():
    labels = np.float32([[1, 0], [0, 0], [1, np.nan], [0, 0]])
    given = np.nan_to_num(labels), labels, ("a", "b")
    assert not missed(ByF1(), ByF1().measure(*given), *given)


@pytest.mark.parametrize("masks", [[[5, 4, 0], [9, 0, 0]], [[[[0, 1]]], [[[0, 0]]]]])
def test_only_a_structure_that_some_study_has_can_be_missed(masks):
    measures = {
        "ground": Measure(0.9, {}),
        "liver": Measure(np.nan, {}),
        "tumour": Measure(np.nan, {}),
    }
    found = missed(Segmentation(), measures, np.zeros((2, 3, 2)), np.float32(masks), [*measures])
    assert found == {"liver": True}


class ByRatio(Findings):
    """Gives no value unless a study is called positive. Youden's index may be below 0."""

    def __init__(self, is_youden):
        self.is_youden = is_youden

    def measure(self, predictions, labels, findings):
        said, true = predictions[:, 0] > 0.5, labels[:, 0] == 1
        hits, alarms = said[true].mean(), said[~true].mean()
        value = hits - alarms if self.is_youden else hits / alarms if alarms else None
        return {"a": Measure(value if said.any() else None, {})}


@pytest.mark.parametrize("is_youden", [True, False])
@pytest.mark.parametrize("place", range(3))
def test_the_place_of_the_only_case_does_not_decide_whether_a_miss_counts(is_youden, place):
    task, given = ByRatio(is_youden), (np.zeros((9, 1)), np.eye(9)[:, [place]], ["a"])
    assert missed(task, task.measure(*given), *given) == {"a": True}


def test_nor_can_a_finding_without_labels_whatever_shape_the_predictions_have():
    measures = {"a": Measure(0.9, {}), "b": Measure(np.nan, {}), "c": Measure(np.nan, {})}
    labels = np.float32([[1, np.nan, 0], [0, np.nan, 1]])
    assert missed(Findings(), measures, np.zeros((2, 6)), labels, [*measures]) == {"c": True}
