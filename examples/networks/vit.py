"""A vision transformer, given as three modules. By default its trunk has 2.7 million weights.

ViT-B/16 has `options = { side = 224, patch = 16, layers = 12, width = 768 }`.
"""

import torch
from torch import Tensor, nn

from splitledger import Setting, SplitNetwork


class Encoder(nn.Module):
    def __init__(self, tokens: int, layers: int, width: int) -> None:
        super().__init__()
        self.places = nn.Parameter(0.02 * torch.randn(tokens * width))
        self.layers = nn.Sequential(*(_layer(width) for _ in range(layers)), nn.LayerNorm(width))

    def forward(self, patches: Tensor) -> Tensor:
        tokens = patches.flatten(2).transpose(1, 2)
        return self.layers(tokens + self.places.view(tokens.shape[1:])).mean(1)


def _layer(width: int) -> nn.Module:
    heads = width // 64
    return nn.TransformerEncoderLayer(
        width, heads, 4 * width, dropout=0.0, activation="gelu", batch_first=True, norm_first=True
    )


def build(
    setting: Setting, side: int = 112, patch: int = 8, layers: int = 6, width: int = 192
) -> SplitNetwork:
    return SplitNetwork(
        bottom=nn.Conv2d(1, width, patch, stride=patch),
        trunk=Encoder((side // patch) ** 2, layers, width),
        head=nn.Linear(width, setting.findings),
        input_shape=(1, side, side),
    )
