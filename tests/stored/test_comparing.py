"""The comparison with a stored answer excuses a processor's rounding, and nothing larger."""

import numpy as np
import pytest

from splitledger import Findings
from tests.evaluation.cohorts import Cohort
from tests.stored.folders import assert_includes


def assert_alike(figure: str, now: float, then: float) -> None:
    assert_includes(*({figure: {"value": each}} for each in (now, then)), "evaluate run")


def test_only_figures_that_depend_on_the_processor_may_differ_in_their_last_bit() -> None:
    assert_alike("average_precision", 0.23216988109461226, 0.23216988109461228)
    for figure in "auroc", "brier", "prevalence", "threshold_at_90":
        with pytest.raises(AssertionError):
            assert_alike(figure, 0.23216988109461226, 0.23216988109461228)


def test_one_bit_of_one_prediction_is_noticed() -> None:
    said, labels, _ = Cohort(32).findings(0)
    other = (said := said.astype(np.float32)).copy()
    other[0] = np.nextafter(said[0], np.float32(1))
    measures = (Findings().figures(each, labels, ["it"], [])["it"] for each in (said, other))
    with pytest.raises(AssertionError):
        assert_alike("calibration_slope", *(each.others["calibration_slope"] for each in measures))
