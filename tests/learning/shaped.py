"""Small networks whose cuts have every kind of shape."""

import torch
from torch import nn

from splitledger import Segmentation, SplitNetwork
from tests.learning.networks import Apply


class Branching(nn.Module):
    """Maps of two sizes and one number cross its first cut, and its head takes a skip."""

    def __init__(self, findings):
        super().__init__()
        self.fine, self.coarse = nn.Conv2d(1, 8, 3, padding=1), nn.Conv2d(8, 12, 3, 2, 1)
        self.mixing, self.middle = nn.Conv2d(8, 12, 2, 2), nn.Conv2d(12, 6, 3, padding=1)
        self.last = nn.Linear(14, findings)

    def forward(self, scans):
        fine = self.fine(scans).relu()
        level = 1000 * fine.mean((1, 2, 3))
        coarse = self.coarse(fine)
        maps = self.middle(coarse + self.mixing(fine) + level.view(-1, 1, 1, 1) / 1000)
        return self.last(torch.cat([maps.mean((2, 3)), fine.amax((2, 3))], 1))


def _pooled(*axes):
    return Apply(lambda values: values.mean(axes))


def build(setting, kind="maps", is_pretrained=False, has_optimisers=False):
    shape, ends = (1, 30, 27), {}  # which no patch divides
    bottom = [nn.Conv2d(1, 16, 3, padding=1), nn.BatchNorm2d(16), nn.ReLU()]
    trunk, head = [nn.Conv2d(16, 8, 3, 2), nn.Tanh(), _pooled(2, 3)], nn.Linear(8, setting.findings)
    match kind:
        case "branching":
            return SplitNetwork(model=Branching(setting.findings), input_shape=(1, 24, 24))
        case "viewing":  # which cannot take maps that are channels last
            trunk = [Apply(lambda maps: maps.view(maps.shape[0], -1)), nn.Linear(16 * 30 * 27, 8)]
        case "pixels":
            bottom = [nn.Conv2d(1, 16, 1)]
        case "channels last":
            bottom.append(Apply(lambda maps: maps.movedim(1, -1)))
            trunk = [nn.Linear(16, 8), nn.Tanh(), _pooled(1, 2)]
        case "tokens":
            bottom = [nn.Conv2d(1, 96, 3, 3), Apply(lambda maps: maps.flatten(2).mT)]
            trunk = [nn.Linear(96, 8), nn.TransformerEncoderLayer(8, 2, 8, 0, batch_first=True)]
            trunk.append(_pooled(1))
        case "vector":
            bottom, trunk = [nn.Conv2d(1, 6, 3), nn.Flatten()], [nn.Linear(6 * 28 * 25, 8)]
        case "volume":
            shape, bottom = (1, 7, 16, 16), [nn.Conv3d(1, 8, 3, padding=1), nn.ReLU()]
            trunk = [nn.Conv3d(8, 8, 3), nn.Tanh(), _pooled(2, 3, 4)]
        case "segmenting":
            trunk, ends = [nn.Conv2d(16, 8, 3, padding=1), nn.Tanh()], {"task": Segmentation()}
            head = nn.Conv2d(8, setting.findings, 1)
    parts = {"bottom": nn.Sequential(*bottom), "trunk": nn.Sequential(*trunk), "head": head}
    if is_pretrained:
        own = torch.Generator().manual_seed(0)
        for weight in (each for part in ("bottom", "trunk") for each in parts[part].parameters()):
            if weight.dim() > 1:
                nn.init.kaiming_normal_(weight, generator=own)
            elif not weight.eq(1).all():
                nn.init.zeros_(weight)
    if has_optimisers:
        ends["optimisers"] = dict.fromkeys(("bottom", "trunk"), _taking_only_its_own)
    return SplitNetwork(**parts, input_shape=shape, **ends)


def _taking_only_its_own(weights):
    assert len(weights) in (2, 4)
    return torch.optim.SGD(weights, 0.01)
