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
