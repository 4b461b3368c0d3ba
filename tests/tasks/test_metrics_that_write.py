"""A user's metric may write to its arguments, as a loss may."""

import numpy as np
import pytest

from splitledger import Classes, Findings, Regression


@pytest.mark.parametrize("kind", [Findings, Classes, Regression])
def test_a_metric_that_rounds_in_place_spoils_no_other_figure(kind):
    class Rounding(kind):
        def measure(self, predictions, labels, findings):
            found = super().measure(predictions, labels, findings)
            predictions[:], labels[:] = predictions.round(), 0
            return found

    def figures(task):
        chances = np.linspace(0.1, 0.7, 8)
        labels = np.eye(2)[[1] * 6 + [0] * 2]
        return task.figures(np.c_[chances, 1 - chances], labels, ["a", "b"], [0.9])

    options = (0, 1) if kind is Regression else ()
    assert figures(Rounding(*options)) == figures(kind(*options))
