"""A network with the stand-in's cuts, whose trunk is large enough for its steps to share sums."""

from torch import nn

from splitledger import Setting, SplitNetwork


def build(setting: Setting) -> SplitNetwork:
    return SplitNetwork(
        bottom=nn.Sequential(nn.Conv2d(1, 32, 5, stride=2, padding=2), nn.ReLU()),
        trunk=nn.Sequential(
            nn.Conv2d(32, 8, 8, stride=8),
            nn.ReLU(),
            nn.Flatten(),
            nn.Linear(8 * 8 * 8, 3072),
            nn.ReLU(),
            nn.Linear(3072, 128),
        ),
        head=nn.Linear(128, setting.findings),
        input_shape=(1, 128, 128),
    )
