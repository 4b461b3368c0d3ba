"""A trunk of which one large layer is frozen, and has weights of negative zero."""

from torch import nn

from splitledger import Setting, SplitNetwork

FROZEN = "trunk.2.weight"


def build(setting: Setting) -> SplitNetwork:
    bottom = nn.Sequential(nn.Conv2d(1, 4, 4, stride=4), nn.ReLU(), nn.AvgPool2d(4), nn.Flatten())
    layers = nn.Linear(256, 509), nn.BatchNorm1d(509), nn.Linear(509, 2048), nn.ReLU()
    trunk = nn.Sequential(*layers, nn.Linear(2048, 16))
    trunk[2].requires_grad_(False).weight[:, :9] = -0.0
    head = nn.Linear(16, setting.findings)
    return SplitNetwork(bottom=bottom, trunk=trunk, head=head, input_shape=(1, 128, 128))
