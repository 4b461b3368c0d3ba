"""Finds whether a bottom owes its first weights to the hospital's secret, whatever the job says.

A build function can load weights, or draw them from a generator of its own. The servers run the
same function, so they know whatever comes out the same with and without a secret.
"""

from splitledger.learning.network.building import BuiltNetwork
from splitledger.learning.network.pretrained import loaded_matrices
from splitledger.learning.network.projections import is_projection

_STUDIES = 4


def is_bottom_known(network: BuiltNetwork) -> bool:
    """Returns whether the servers know the matrix of any layer, or about what the bottom gives.

    A single row or column, such as a table of positions or each channel's mean, is no layer's
    matrix. Nor is a buffer, such as a fixed blur, or a narrow cut's projection. Those
    count only through the bottom's output.
    """
    common, secret = network.bottom, network.secret_bottom(b"made up")
    matrices = {
        name: weight
        for name, weight in common.initial.items()
        if weight.dim() > 1 and 1 < len(weight) < weight.numel() and not is_projection(name)
    }
    if loaded_matrices(matrices, secret.initial):
        return True
    outputs = [
        each.infer(each.initial, network.made_up_scans(_STUDIES)) for each in (common, secret)
    ]
    theirs, ours = (each - each.mean(0) for each in outputs)  # what tells the scans apart
    return bool(theirs.dist(ours) < ours.norm() / 2)
