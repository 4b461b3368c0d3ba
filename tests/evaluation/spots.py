"""A network that is quick to train, for the pictures of `sites.py`."""

from torch import nn

from splitledger import Setting, SplitNetwork


def build(setting: Setting) -> SplitNetwork:
    return SplitNetwork(
        bottom=nn.Sequential(nn.Conv2d(1, 4, 3), nn.ReLU()),
        trunk=nn.Sequential(nn.Conv2d(4, 8, 3), nn.ReLU(), nn.AdaptiveAvgPool2d(1), nn.Flatten()),
        head=nn.Linear(8, setting.findings),
        input_shape=(1, 8, 8),
    )
