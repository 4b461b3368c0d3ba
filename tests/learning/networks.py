"""Networks for the tests to name in a job: a sound one, and a way to spoil each part of it."""

import random

import numpy as np
import torch
from torch import nn

from splitledger import SplitNetwork


class Apply(nn.Module):
    def __init__(self, function):
        super().__init__()
        self.function = function

    def forward(self, inputs):
        return self.function(inputs)


class Counter(nn.Module):
    def __init__(self):
        super().__init__()
        self.register_buffer("seen", torch.zeros(()))

    def forward(self, inputs):
        self.seen += 1
        return inputs


class Beside(nn.Conv2d):
    """Keeps its input as one more channel, as a dense block does."""

    def forward(self, inputs):
        return torch.cat([super().forward(inputs), inputs], 1)


def from_numpy():
    layer = nn.Conv2d(1, 4, 3, padding=1)
    layer.bias.data += np.random.rand()
    return layer


def build(setting, spoilt=None, dropout=0.5):
    parts = {
        "bottom": nn.Sequential(
            nn.Conv2d(1, 4, 3, padding=1), nn.BatchNorm2d(4), nn.ReLU(), nn.Dropout(dropout)
        ),
        "trunk": nn.Sequential(
            nn.Conv2d(4, 4, 4, stride=4),
            nn.BatchNorm2d(4, momentum=0.3),
            nn.Flatten(),
            nn.Dropout(dropout),
            nn.Linear(64, 8),
        ),
        "head": nn.Sequential(nn.Dropout(dropout, inplace=True), nn.Linear(8, setting.findings)),
        "input_shape": (1, 16, 16),
        "optimisers": {
            "bottom": lambda weights: torch.optim.SGD(weights, lr=0.1, momentum=0.9),
            "trunk": lambda weights: torch.optim.AdamW(weights, lr=0.01),
            "head": lambda weights: torch.optim.RMSprop(weights, lr=0.01),
        },
    }

    def before_trunk(layer):
        return {"trunk": nn.Sequential(layer, parts["trunk"])}

    def bottom_of(function):
        return {"bottom": Apply(lambda scans: function(scans).expand(-1, 4, -1, -1))}

    idle = Apply(lambda features: features)
    idle.owned = parts["trunk"]  # a copy of `idle` has a copy of this, which a closure does not see

    changes = {
        None: {},
        "narrow cut": {"bottom": nn.Conv2d(1, 3, 3, padding=1)},
        "wide head": {"head": nn.Linear(9, setting.findings)},
        "colour": {"input_shape": (3, 16, 16)},
        "fixed head": {"head": nn.Linear(8, 5)},
        "tuple": {"bottom": Apply(lambda scans: (scans, scans))},
        "double": {"head": nn.Linear(8, setting.findings).double()},
        "shared": {"head": parts["trunk"][-1]},
        "lazy": before_trunk(nn.LazyConv2d(4, 1)),
        "closure": {"trunk": nn.Sequential(Apply(lambda maps: parts["trunk"](maps)), idle)},
        "numpy": before_trunk(Apply(lambda maps: maps * np.random.rand())),
        "rarely": before_trunk(Apply(lambda maps: maps * (random.random() > 1e-9))),
        "counter": before_trunk(Counter()),
        "weights": {"bottom": from_numpy()},
        "one study": {"head": nn.Sequential(nn.BatchNorm1d(8), parts["head"])},
        "line search": {"optimisers": {"trunk": torch.optim.LBFGS}},
        "loss": {"loss": lambda logits, labels: (logits - labels) ** 2},
        "plain loss": {"loss": nn.BCEWithLogitsLoss()},
        "lone scan": before_trunk(Apply(lambda maps: maps if maps.shape[0] > 1 else -maps)),
        "identity": bottom_of(lambda scans: scans),
        "shuffled": bottom_of(lambda scans: scans.flatten(1).flip(1).view_as(scans).mT),
        "rescaled": bottom_of(lambda scans: 3 - 0.01 * scans),
        "standardised": bottom_of(lambda scans: scans / scans.std((2, 3), keepdim=True)),
        "pointwise": {"bottom": nn.Sequential(nn.Conv2d(1, 4, 1), nn.ReLU())},
        "beside": {"bottom": Beside(1, 3, 3, padding=1)},
    }
    return SplitNetwork(**parts | changes[spoilt])
