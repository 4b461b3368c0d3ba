"""A network that is nearly all trunk weights: little to compute, and next to nothing at the cut.

Each block has the two matrices of an average DenseNet-121 layer, which weigh 0.44 MB.
"""

import torch
from torch import Tensor, nn

from splitledger.learning.network.definition import Setting, SplitNetwork

WIDTH = 1152


class Blocks(nn.Module):
    def __init__(self, count: int) -> None:
        super().__init__()
        self.tall = nn.ModuleList(nn.Linear(WIDTH // 2, 128) for _ in range(count))
        self.flat = nn.ModuleList(nn.Linear(WIDTH, 32) for _ in range(count))

    def forward(self, inputs: Tensor) -> Tensor:
        half = inputs[:, : WIDTH // 2]
        outputs = sum(layer(half) for layer in self.tall), sum(layer(inputs) for layer in self.flat)
        return nn.functional.layer_norm(torch.cat(outputs, 1), [160])


def build(setting: Setting, blocks: int) -> SplitNetwork:
    return SplitNetwork(
        bottom=nn.Sequential(nn.Conv2d(1, 18, 4, stride=4), nn.AvgPool2d(4), nn.Flatten()),
        trunk=Blocks(blocks),
        head=nn.Linear(160, setting.findings),
        input_shape=(1, 128, 128),
    )
