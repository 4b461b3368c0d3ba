"""U-shaped split learning in which every step is a transaction.

A hospital (or *site*) keeps the network's first layers and its last, and trunk servers run the
middle. A *step* trains one batch through all three. It is computed first, then decided in a log,
and only then applied.

    protocol/  the rules, with no I/O. Start there: it says when a step starts, and why it is safe
    hospital/  the node that submits steps, and keeps the bottom and the head
    trunk/     the node that runs the middle, and reads the log
    ledger/    the nodes that put the log's entries in order, with etcd
    learning/  the arithmetic, in PyTorch

docs/explanation/architecture.md has the other packages. The names below are the public API: all
that you need to describe, train and measure a network in a script. See docs/reference/python.md.
"""

import importlib
from typing import TYPE_CHECKING

from splitledger.cli.calls import baseline, combine, compare, evaluate, export, predict, train
from splitledger.errors import BadInputError, FatalError
from splitledger.learning.losses import loss_of_known_labels
from splitledger.learning.network.definition import Setting, SplitNetwork
from splitledger.learning.network.joined import load_model
from splitledger.protocol.models import Measure
from splitledger.results.about import read_scans

if TYPE_CHECKING:
    from splitledger.learning.tasks.classes import Classes
    from splitledger.learning.tasks.findings import Findings
    from splitledger.learning.tasks.regression import Regression
    from splitledger.learning.tasks.segmentation import Segmentation
    from splitledger.learning.tasks.task import Task

_TASKS = ("Classes", "Findings", "Regression", "Segmentation", "Task")

__all__ = [
    "BadInputError",
    "Classes",
    "FatalError",
    "Findings",
    "Measure",
    "Regression",
    "Segmentation",
    "Setting",
    "SplitNetwork",
    "Task",
    "baseline",
    "combine",
    "compare",
    "evaluate",
    "export",
    "load_model",
    "loss_of_known_labels",
    "predict",
    "read_scans",
    "train",
]


def __getattr__(name: str) -> object:
    """The tasks import torch, which a command must not do before it has pinned the numerics."""
    if name not in _TASKS:
        raise AttributeError(f"module 'splitledger' has no attribute {name!r}")
    return getattr(importlib.import_module(f"splitledger.learning.tasks.{name.lower()}"), name)
