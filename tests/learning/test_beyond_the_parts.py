"""What a build function shares between its parts, its loss and its optimisers."""

import pytest
import torch
from msgspec.structs import replace
from torch import nn

from splitledger import SplitNetwork
from splitledger.config.job import Data, Job, Privacy
from splitledger.config.network import NetworkChoice
from splitledger.errors import BadInputError
from splitledger.learning.network.check import check_network
from splitledger.learning.tensors import decode
from tests.learning.test_users_habits import site_of


class Shuffling(nn.Module):
    def __init__(self, order, inverse) -> None:
        super().__init__()
        self.stem, self.deep, self.out = nn.Conv2d(1, 2, 3), nn.Linear(72, 72), nn.Linear(72, 1)
        self.order, self.inverse = order, inverse
        self.shuffled = nn.Identity()

    def forward(self, scans):
        shuffled = self.shuffled(self.stem(scans).flatten(1)[:, self.order])
        return self.out(self.deep(shuffled)[:, self.inverse])


class ShufflingInTraining(Shuffling):
    def forward(self, scans):
        if self.training:
            return super().forward(scans)
        return self.out(self.deep(self.shuffled(self.stem(scans).flatten(1))))


class Tempered(nn.Module):
    def __init__(self) -> None:
        super().__init__()
        self.temperature = nn.Parameter(torch.ones(()))

    def forward(self, logits, labels):
        return (logits / self.temperature - labels.nan_to_num()).square().mean()


def build(setting, habit):
    own = torch.Generator().manual_seed(0)
    order = torch.randperm(72, generator=None if "permutation" in habit else own)
    if habit == "shares a draw of the setting":
        order = setting.uniform((72,), "order").argsort()
    inverse = torch.randperm(72) if "two permutations" in habit else order.argsort()
    if habit == "shares a permutation in lists":
        order, inverse = order.tolist(), inverse.tolist()
    model = (ShufflingInTraining if "in training" in habit else Shuffling)(order, inverse)
    model.out.bias._no_weight_decay = True

    def is_spared(weight) -> bool:
        if habit == "spares by identity":
            return weight is model.out.bias
        return hasattr(weight, "_no_weight_decay")

    def optimiser(weights):
        spared = {"params": [*filter(is_spared, weights)], "weight_decay": 0}
        others = {"params": [each for each in weights if not is_spared(each)]}
        return torch.optim.SGD([spared, others], lr=0.1, weight_decay=1)

    def penalised(logits, labels):
        return logits.square().mean() + model.out.weight.square().sum()

    losses = {
        "learns in its loss": Tempered(),
        "has a frozen loss": Tempered().requires_grad_(False),
        "penalises a weight": penalised,
    }
    return SplitNetwork(
        model=model, input_shape=(1, 8, 8), loss=losses.get(habit), optimisers={"head": optimiser}
    )


def job_of(habit: str) -> Job:
    network = NetworkChoice(
        build=f"{__name__}:build", options={"habit": habit}, cut_after=("shuffled", "deep")
    )
    return Job(studies=(4,), batch_size=4, network=network, data=Data(findings=("mass",)))


@pytest.mark.parametrize(
    "habit",
    [
        "shares a permutation",
        "shares a permutation in lists",
        "shares a permutation in training",
        "shares a draw of the setting",
    ],
)
def test_a_draw_that_the_bottom_shares_is_refused_unless_all_start_alike(habit: str) -> None:
    with pytest.raises(BadInputError, match="constants from the same random draw"):
        check_network(job_of(habit))
    check_network(replace(job_of(habit), privacy=Privacy(common_start=True)))


@pytest.mark.parametrize(
    "habit",
    ["plain", "has two permutations", "has two permutations in training", "has a frozen loss"],
)
def test_what_only_resembles_a_mistake_is_accepted(habit: str) -> None:
    check_network(job_of(habit))


@pytest.mark.parametrize("habit", ["learns in its loss", "penalises a weight"])
def test_a_loss_with_weights_that_it_would_not_train_is_refused(habit: str) -> None:
    with pytest.raises(BadInputError, match="the loss uses weights"):
        check_network(job_of(habit))


def test_an_optimiser_sees_the_attributes_of_its_weights() -> None:
    site = site_of(job_of("plain"))
    before, state = decode(site.initial_state()), decode(site.initial_state())
    gradients = {name: torch.full_like(each, 1e-30) for name, each in state.items()}
    site.update(state, gradients, site.rules(1, 0.5, 0.5))
    assert not state["head.out.weight"].equal(before["head.out.weight"])
    assert state["head.out.bias"].equal(before["head.out.bias"])


def test_an_optimiser_that_looks_for_the_models_own_weights_is_refused() -> None:
    with pytest.raises(BadInputError, match="it is given copies"):
        check_network(job_of("spares by identity"))


KERNEL = torch.linspace(-1, 1, 18).view(2, 1, 3, 3)


def ordinary(setting, habit):
    bottom = nn.Sequential(nn.Conv2d(1, 2, 3), nn.BatchNorm2d(2))
    trunk = nn.Sequential(nn.Conv2d(2, 2, 3), nn.BatchNorm2d(2), nn.Flatten())
    width = trunk(bottom(torch.zeros(1, 1, 8, 8))).numel() if habit == "tries itself" else 32
    if habit == "wraps a global":
        bottom[0].weight = nn.Parameter(KERNEL)

    def summed(logits, labels):
        return torch.tensor(0.0, requires_grad=True) + logits.square().mean()

    return SplitNetwork(
        model=nn.Sequential(bottom, trunk, nn.Linear(width, 1)),
        input_shape=(1, 8, 8),
        loss=summed if habit == "begins a sum" else None,
        optimisers={"bottom": lambda weights: torch.optim.SGD(weights, lr=0.1)},
    )


@pytest.mark.parametrize("habit", ["tries itself", "begins a sum", "wraps a global"])
def test_ordinary_habits_are_accepted(habit: str) -> None:
    before, build = KERNEL.clone(), f"{__name__}:ordinary"
    network = NetworkChoice(build=build, options={"habit": habit}, cut_after=("0", "1"))
    check_network(replace(job_of(habit), network=network))
    assert KERNEL.equal(before)
