"""A network of about the stand-in's size, which shares none of the stand-in's shapes."""

from torch import nn

from splitledger import Setting, SplitNetwork


def _block(layer: nn.Conv2d) -> nn.Sequential:
    return nn.Sequential(layer, nn.GroupNorm(4, layer.out_channels), nn.ReLU())


def build(setting: Setting) -> SplitNetwork:
    return SplitNetwork(
        bottom=nn.Sequential(nn.Conv2d(1, 24, 7, 2, 3), nn.ReLU()),
        trunk=nn.Sequential(
            _block(nn.Conv2d(24, 40, 3, 3, 1)),
            _block(nn.Conv2d(40, 56, 5, 3, 2)),
            _block(nn.Conv2d(56, 72, 2, 2)),
            nn.Flatten(),
            nn.Linear(72 * 4 * 4, 100),
        ),
        head=nn.Linear(100, setting.findings),
        input_shape=(1, 128, 128),
    )
