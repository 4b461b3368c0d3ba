"""The network of `unseen.py`: three convolutions and two linear layers, for 28×28 X-rays."""

from torch import nn

from splitledger import Setting, SplitNetwork


def build(setting: Setting, norm: str) -> SplitNetwork:
    def block(inputs: int, outputs: int) -> nn.Sequential:
        layer = nn.BatchNorm2d(outputs) if norm == "batch" else nn.GroupNorm(4, outputs)
        return nn.Sequential(nn.Conv2d(inputs, outputs, 3, 2, 1), layer, nn.ReLU())

    trunk = nn.Sequential(block(16, 32), block(32, 32), nn.Flatten(), nn.Linear(512, 64), nn.ReLU())
    head = nn.Linear(64, setting.findings)
    return SplitNetwork(bottom=block(1, 16), trunk=trunk, head=head, input_shape=(1, 28, 28))
