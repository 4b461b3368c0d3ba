"""How a network is described to splitledger: a function from a `Setting` to a `SplitNetwork`.

The function is named in the job file and installed at each party. Importing this module imports
neither torch nor NumPy, so that the numerics can still be pinned.
"""

from __future__ import annotations

from collections.abc import Callable, Mapping
from dataclasses import dataclass, field
from typing import TYPE_CHECKING, Any, Literal

if TYPE_CHECKING:
    from torch import Tensor, nn
    from torch.optim import Optimizer

    from splitledger.learning.tasks.task import Task

PartName = Literal["bottom", "trunk", "head"]
Loss = Callable[["Tensor", "Tensor"], "Tensor"]  # of logits and labels
Augment = Callable[[dict[str, Any]], Mapping[str, Any]]  # of one study's `image` and `label`
Schedule = Callable[[float], float]  # from the share of the work done to that of a learning rate
OptimiserFactory = Callable[[list["nn.Parameter"]], "Optimizer"]


def loss_of_known_labels(logits: Tensor, labels: Tensor) -> Tensor:
    """Binary cross-entropy, averaged over the labels that are not missing (NaN)."""
    from torch.nn.functional import binary_cross_entropy_with_logits

    known = ~labels.isnan()
    if not known.any():
        return logits.sum() * 0
    return binary_cross_entropy_with_logits(logits[known], labels[known])


def _findings() -> Task:
    from splitledger.learning.tasks.findings import Findings

    return Findings()


@dataclass(frozen=True, kw_only=True)
class SplitNetwork:
    """A whole `model` that gives the task's logits, which is cut where the job's `cut_after` says.

    Or else three modules, such that `head(trunk(bottom(scans)))` gives them.
    """

    model: nn.Module | None = None
    bottom: nn.Module | None = None
    trunk: nn.Module | None = None
    head: nn.Module | None = None
    input_shape: tuple[int, ...]  # of one scan: channels, any slices or frames, height and width
    task: Task = field(default_factory=_findings)
    loss: Loss | None = None  # in place of the task's own
    augment: Augment | None = None  # changes each training study at random
    schedule: Schedule | None = None  # in place of the job's `training.schedule`
    # A part that is left out follows the job's `[training]` table.
    optimisers: Mapping[PartName, OptimiserFactory] = field(default_factory=dict)

    @property
    def parts(self) -> dict[str, nn.Module]:
        """The three modules. A whole model has them once it has been cut."""
        given = {"bottom": self.bottom, "trunk": self.trunk, "head": self.head}
        return {name: module for name, module in given.items() if module is not None}


@dataclass(frozen=True)
class Setting:
    """What a network is built for. Meanwhile torch's own random numbers are keyed by `key`."""

    findings: int  # made up at a trunk server if the job names none: it keeps only the trunk
    key: tuple[int | bytes, ...] = field(default=(0,), repr=False)  # may hold a hospital's secret

    @property
    def is_secret(self) -> bool:
        """Whether the bottom is one hospital's own. If not, all may start from it."""
        return len(self.key) > 1

    def uniform(self, shape: tuple[int, ...], name: str) -> Tensor:
        """Numbers in [0, 1) that depend on `name` and the key, and not on PyTorch's version."""
        import torch

        from splitledger.learning import draws

        return torch.tensor(draws.uniform(shape, "initial weights", name, *self.key))
