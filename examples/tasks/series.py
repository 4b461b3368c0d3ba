"""A 3-D classifier of CT series: does the lung have a nodule, a cavity, or neither?"""

import math

from torch import nn

from splitledger import Classes, Setting, SplitNetwork


def block(inputs: int, outputs: int) -> nn.Module:
    return nn.Sequential(nn.Conv3d(inputs, outputs, 3, 2, 1), nn.GroupNorm(2, outputs), nn.ReLU())


def build(setting: Setting) -> SplitNetwork:
    return SplitNetwork(
        bottom=block(1, 8),
        trunk=nn.Sequential(block(8, 32), nn.AdaptiveMaxPool3d(1), nn.Flatten(), nn.LayerNorm(32)),
        head=nn.Linear(32, setting.findings),
        input_shape=(1, 12, 24, 24),  # channels, slices, height, width
        task=Classes(),
        schedule=lambda done: (1 + math.cos(math.pi * done)) / 2,
    )
