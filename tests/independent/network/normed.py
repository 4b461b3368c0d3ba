"""A network with the stand-in's cuts, whose trunk has running statistics."""

from torch import Tensor, nn

from splitledger import Setting, SplitNetwork


class Glare(nn.Module):
    """Gives a short batch activations that are far larger than all others."""

    def forward(self, activations: Tensor) -> Tensor:
        return activations * (100 if self.training and len(activations) in (8, 10) else 1)


def build(setting: Setting) -> SplitNetwork:
    return SplitNetwork(
        bottom=nn.Sequential(nn.Conv2d(1, 32, 5, stride=2, padding=2), nn.ReLU(), Glare()),
        trunk=nn.Sequential(
            nn.Conv2d(32, 8, 8, stride=8),
            nn.BatchNorm2d(8),
            nn.ReLU(),
            nn.Flatten(),
            nn.Linear(8 * 8 * 8, 128),
        ),
        head=nn.Linear(128, setting.findings),
        input_shape=(1, 128, 128),
    )
