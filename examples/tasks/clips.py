"""A regression on echo loops: what share of its blood does the ventricle eject?"""

from torch import nn

from splitledger import Regression, Setting, SplitNetwork

FRAMES = 8


def each_frame(inputs: int, outputs: int) -> nn.Module:
    return nn.Sequential(nn.Conv3d(inputs, outputs, (1, 3, 3), (1, 2, 2), (0, 1, 1)), nn.ReLU())


def build(setting: Setting) -> SplitNetwork:
    return SplitNetwork(
        bottom=each_frame(1, 8),
        trunk=nn.Sequential(
            each_frame(8, 8),
            nn.AdaptiveAvgPool3d((FRAMES, 1, 1)),
            nn.Flatten(),
            nn.LayerNorm(8 * FRAMES),
            nn.Linear(8 * FRAMES, 32),
            nn.ReLU(),
        ),
        head=nn.Linear(32, setting.findings),
        input_shape=(1, FRAMES, 24, 24),  # channels, frames, height, width
        task=Regression(low=10, high=90),  # per cent
    )
