"""A small vision transformer, given as three modules. Its trunk has 2.7 million weights."""

import torch
from torch import Tensor, nn

from splitledger import Setting, SplitNetwork

WIDTH = 192


class Encoder(nn.Module):
    def __init__(self, tokens: int, layers: int) -> None:
        super().__init__()
        self.places = nn.Parameter(0.02 * torch.randn(tokens * WIDTH))
        self.layers = nn.Sequential(*(_layer() for _ in range(layers)), nn.LayerNorm(WIDTH))

    def forward(self, patches: Tensor) -> Tensor:
        tokens = patches.flatten(2).transpose(1, 2) + self.places.view(-1, WIDTH)
        return self.layers(tokens).mean(1)


def _layer() -> nn.Module:
    return nn.TransformerEncoderLayer(
        WIDTH, 3, 4 * WIDTH, dropout=0.0, activation="gelu", batch_first=True, norm_first=True
    )


def build(setting: Setting, side: int = 112, patch: int = 8, layers: int = 6) -> SplitNetwork:
    return SplitNetwork(
        bottom=nn.Conv2d(1, WIDTH, patch, stride=patch),
        trunk=Encoder((side // patch) ** 2, layers),
        head=nn.Linear(WIDTH, setting.findings),
        input_shape=(1, side, side),
    )
