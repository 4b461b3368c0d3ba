"""Trains a model by federated averaging, in plain PyTorch and in one process.

With one site and one round, that is ordinary training on pooled studies. Each site keeps its own
optimiser from round to round. The learning rate rises briefly, holds, and then falls to zero.
"""

import copy
from typing import NamedTuple

import torch
from torch import Tensor, nn

from splitledger.learning import muon
from splitledger.learning.studies import Batch

BATCH_SIZE = 32


class Recipe(NamedTuple):
    optimiser: str
    learning_rate: float
    rounds: int = 1
    server_momentum: float = 0.0


class Muon(torch.optim.Optimizer):
    """Muon for convolutions too, which `torch.optim.Muon` does not take."""

    def __init__(self, weights: list[Tensor], learning_rate: float) -> None:
        super().__init__(weights, {"lr": learning_rate})

    @torch.no_grad()
    def step(self) -> None:
        [group] = self.param_groups
        for weight in group["params"]:
            mean = self.state[weight].setdefault("mean", torch.zeros_like(weight))
            direction = weight.grad.lerp(mean.lerp_(weight.grad, 0.1), 0.9).flatten(1)
            step = muon.step(direction, direction, 0.0).reshape(weight.shape)
            weight.mul_(1 - 0.1 * group["lr"]).sub_(step, alpha=group["lr"])


class Site:
    def __init__(self, model: nn.Module, studies: Batch, epochs: int, recipe: Recipe) -> None:
        self.model, self._rounds = copy.deepcopy(model), recipe.rounds
        self._scans, self._labels = map(torch.from_numpy, studies[:2])
        orders = (torch.randperm(len(self._labels)) for _ in range(epochs))
        self._batches = [batch for order in orders for batch in order.split(BATCH_SIZE)]
        steps = len(self._batches)
        self._schedules = [
            torch.optim.lr_scheduler.LambdaLR(
                each, lambda step: min(1, (step + 1) / steps / 0.02, (1 - step / steps) / 0.8)
            )
            for each in _optimisers([*self.model.parameters()], recipe)
        ]

    def train(self, common: dict[str, Tensor], number: int) -> dict[str, Tensor]:
        """Trains this site's share of round `number`, and returns its weights."""
        self.model.load_state_dict(common)
        first, last = (len(self._batches) * each // self._rounds for each in (number, number + 1))
        for batch in self._batches[first:last]:
            self.model.zero_grad()
            logits = self.model(self._scans[batch])
            nn.functional.binary_cross_entropy_with_logits(logits, self._labels[batch]).backward()
            for schedule in self._schedules:
                schedule.optimizer.step()
                schedule.step()
        return self.model.state_dict()


def _optimisers(weights: list[Tensor], recipe: Recipe) -> list[torch.optim.Optimizer]:
    rate = recipe.learning_rate
    if recipe.optimiser == "sgd":
        return [torch.optim.SGD(weights, rate, momentum=0.9, weight_decay=5e-4)]
    if recipe.optimiser == "adam":
        return [torch.optim.AdamW(weights, rate)]
    *hidden, last = (each for each in weights if each.dim() > 1)
    others = [last, *(each for each in weights if each.dim() < 2)]
    return [Muon(hidden, rate), torch.optim.Adam(others, 0.15 * rate)]


def train(model: nn.Module, sites: list[Batch], epochs: int, recipe: Recipe) -> int:
    """Trains the model in place. Returns the bytes of weights that the sites sent and received."""
    members = [Site(model, studies, epochs, recipe) for studies in sites]
    sizes = [len(studies.labels) for studies in sites]
    common = copy.deepcopy(model.state_dict())
    velocity = {name: torch.zeros_like(weight) for name, weight in model.named_parameters()}
    for number in range(recipe.rounds):
        ends = [member.train(common, number) for member in members]
        for name in common:
            mean = sum(end[name] * size for end, size in zip(ends, sizes, strict=True)) / sum(sizes)
            if name in velocity:
                velocity[name] = recipe.server_momentum * velocity[name] + mean - common[name]
                mean = common[name] + velocity[name]
            common[name] = mean
    model.load_state_dict(common)
    return 2 * len(sites) * recipe.rounds * sum(each.nbytes for each in common.values())
