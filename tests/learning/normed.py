"""Networks with BatchNorm in the trunk, and with unusual ways to run a BatchNorm layer."""

import dataclasses

from torch import Tensor, nn

from splitledger import Regression, Setting, SplitNetwork


class Twice(nn.Module):
    """One encoder reads two views."""

    def __init__(self, norm: nn.Module) -> None:
        super().__init__()
        self.norm = norm

    def forward(self, inputs: Tensor) -> Tensor:
        return self.norm(inputs) + self.norm(2 * inputs + 1).relu()


class Directly(Twice):
    """Called in this way, a layer runs none of its hooks."""

    def forward(self, inputs: Tensor) -> Tensor:
        return self.norm.forward(inputs)


class Sometimes(Twice):
    """As with stochastic depth, a pass may leave the layer out."""

    def forward(self, inputs: Tensor) -> Tensor:
        return inputs if self.training and len(inputs) == 3 else self.norm(inputs)


class Frozen(Directly):
    def train(self, mode: bool = True) -> nn.Module:
        return super().train(False)


USES = {
    "once": nn.Sequential,
    "twice": Twice,
    "directly": Directly,
    "sometimes": Sometimes,
    "frozen": Frozen,
}


def build(setting: Setting, use: str = "once") -> SplitNetwork:
    used = USES[use]
    return SplitNetwork(
        bottom=nn.Sequential(nn.Conv2d(1, 4, 4, 4), used(nn.BatchNorm2d(4)), nn.ReLU()),
        trunk=nn.Sequential(
            nn.Conv2d(4, 4, 2, 2), used(nn.BatchNorm2d(4)), nn.Flatten(), nn.Linear(16, 8)
        ),
        head=nn.Sequential(used(nn.BatchNorm1d(8, momentum=0.3)), nn.Linear(8, setting.findings)),
        input_shape=(1, 16, 16),
    )


def as_in_the_readme(setting: Setting) -> SplitNetwork:
    def block(inputs: int, outputs: int) -> nn.Module:
        return nn.Sequential(
            nn.Conv2d(inputs, outputs, 3, 2, 1), nn.BatchNorm2d(outputs), nn.ReLU()
        )

    trunk = nn.Sequential(block(8, 16), nn.Flatten(), nn.Linear(16 * 16 * 16, 64))
    head = nn.Linear(64, setting.findings)
    return SplitNetwork(bottom=block(1, 8), trunk=trunk, head=head, input_shape=(1, 64, 64))


def measuring(setting: Setting) -> SplitNetwork:
    return dataclasses.replace(as_in_the_readme(setting), task=Regression(0, 100))
