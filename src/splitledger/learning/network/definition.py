"""How a network is described to splitledger: a function from a `Setting` to a `SplitNetwork`.

The function is named in the job file and installed at each party. Importing this module imports
neither torch nor NumPy, so that the numerics can still be pinned.
"""

from __future__ import annotations

from collections.abc import Callable, Mapping
from dataclasses import dataclass, field
from typing import TYPE_CHECKING, Any, Literal

from splitledger.config.versions import NEWEST
from splitledger.learning.losses import Loss

if TYPE_CHECKING:
    from torch import Tensor, nn
    from torch.optim import Optimizer

    from splitledger.learning.tasks.task import Task

PartName = Literal["bottom", "trunk", "head"]
Augment = Callable[[dict[str, Any]], Mapping[str, Any]]  # of one study's `image` and `label`
Schedule = Callable[[float], float]  # from the share of the work done to that of a learning rate
OptimiserFactory = Callable[[list["nn.Parameter"]], "Optimizer"]


def _findings() -> Task:
    from splitledger.learning.tasks.findings import Findings

    return Findings()


@dataclass(frozen=True, kw_only=True)
class SplitNetwork:
    """A network and how to train it. The function that the job's `network.build` names returns one.

    Give either `model`, or all three of `bottom`, `trunk` and `head`. All weights must be float32.

    Args:
        model: A whole model that takes a batch of scans and returns logits, probabilities or their
            logarithms. The job's `network.cut_after` says where the model is cut.
        bottom: The first layers, which run at each hospital.
        trunk: The middle layers, which run on the trunk servers.
        head: The last layers, which run at each hospital. `head(trunk(bottom(scans)))` must give
            the outputs. Each part takes one tensor and returns one tensor, with the batch first.
        input_shape: The shape of one scan: `(channels, height, width)` for pictures, or
            `(channels, slices, height, width)` for volumes and clips. Scans are resized to it.
        task: What the network is trained to do. The default is `Findings()`.
        loss: A function `loss(outputs, labels)` that returns one number, in place of the task's own
            loss. A missing label is NaN.
        augment: A random transform for training studies. It takes and returns a dictionary with
            the keys `image` and `label`, and must keep both shapes.
        schedule: A function from the share of the training that is done (0 to 1) to a factor for
            every learning rate. It replaces the job's `training.schedule`.
        optimisers: For `"bottom"`, `"trunk"` or `"head"`, a function that takes a list of
            parameters and returns a `torch.optim` optimiser. A part that is left out follows the
            job's `[training]` table.
    """

    model: nn.Module | None = None
    bottom: nn.Module | None = None
    trunk: nn.Module | None = None
    head: nn.Module | None = None
    input_shape: tuple[int, ...]
    task: Task = field(default_factory=_findings)
    loss: Loss | None = None
    augment: Augment | None = None
    schedule: Schedule | None = None
    optimisers: Mapping[PartName, OptimiserFactory] = field(default_factory=dict)

    @property
    def parts(self) -> dict[str, nn.Module]:
        """The bottom, trunk and head by name. A whole `model` has none until it has been cut."""
        given = {"bottom": self.bottom, "trunk": self.trunk, "head": self.head}
        return {name: module for name, module in given.items() if module is not None}


@dataclass(frozen=True)
class Setting:
    """The first argument that splitledger passes to the function that builds your network.

    Attributes:
        findings: The number of findings in the job, which is usually the number of outputs. The
            trunk must not depend on this number: if the job has no `data.findings`, the trunk
            servers are given a made-up number.
        key: What seeds torch's random numbers while the network is built. Your code does not need
            the key, and must not print it, because it may hold a hospital's secret.
        arithmetic: For splitledger's own use.
    """

    findings: int
    key: tuple[int | bytes, ...] = field(default=(0,), repr=False)
    arithmetic: int = field(default=NEWEST.arithmetic, repr=False)

    @property
    def is_secret(self) -> bool:
        """Whether the bottom starts from one hospital's secret, and not from the public seed."""
        return len(self.key) > 1

    def uniform(self, shape: tuple[int, ...], name: str) -> Tensor:
        """Returns random numbers in [0, 1) that are the same in every version of PyTorch.

        The numbers depend on `name` and on the key, so use a different `name` for each tensor.
        """
        import torch

        from splitledger.learning import draws

        return torch.tensor(draws.uniform(shape, "initial weights", name, *self.key))
