"""A user's loss, optimiser, hooks and constants work as in plain PyTorch, or are refused."""

from unittest import mock

import numpy as np
import pytest
import torch
from msgspec.structs import replace
from torch import nn

from splitledger import SplitNetwork
from splitledger.audit.models import held_out_results, train_step
from splitledger.config.job import Data, Job
from splitledger.config.network import NetworkChoice
from splitledger.config.training import Training
from splitledger.errors import BadInputError
from splitledger.learning.hospital import BottomAndHead, HeldOut
from splitledger.learning.network import parts
from splitledger.learning.network.building import network_of
from splitledger.learning.network.check import check_network, loss_takes
from splitledger.learning.optimisers import step_with
from splitledger.learning.studies import Batch, Studies
from splitledger.learning.tensors import decode, encode
from splitledger.learning.trunk import Trunk
from splitledger.protocol.models import RoundFacts
from splitledger.results.export import as_weights
from splitledger.results.model import OwnModel

SCANS = np.random.default_rng(0).normal(size=(12, 1, 8, 8)).astype("f")
LABELS = np.float32([0, 1, 1, 0, 1, *[np.nan] * 7])[:, None]


class WarmingUp(torch.optim.Optimizer):
    """Each habit is another way to write the same rule."""

    def __init__(self, weights, habit: str) -> None:
        super().__init__(weights, {"lr": 0.1})
        self.habit, self.count = habit, 0

    @torch.no_grad()
    def step(self) -> None:
        [group] = self.param_groups
        if self.habit == "counts in an attribute":
            count = self.count = self.count + 1
        elif self.habit == "counts in Python":
            count = group["count"] = group.get("count", 0) + 1
        elif self.habit == "counts in a nested table":
            count = self.state["all"]["count"] = self.state["all"].get("count", torch.zeros(())) + 1
        else:
            places = {"counts in its group": group, "counts in its state": self.state}
            place = places.get(self.habit, self.state[group["params"][0]])
            count = place["count"] = place.get("count", torch.zeros(())) + 1
        for weight in group["params"]:
            change = group["lr"] * count * weight.grad
            if self.habit == "replaces the data":
                weight.data = weight.data - change
            else:
                weight.sub_(change)


class LookingBack(torch.optim.SGD):
    def __init__(self, weights, habit: str) -> None:
        super().__init__(weights, lr=0.1)
        self.habit = habit
        self.first = [each.detach().clone() for each in weights if habit == "looks far back"]

    def step(self) -> None:
        self.last_norm = float(self.param_groups[0]["params"][0].grad.norm())
        super().step()


class Small(nn.Module):
    def __init__(self, habit: str) -> None:
        super().__init__()
        self.stem, self.deep, self.out = nn.Conv2d(1, 2, 3), nn.Linear(72, 4), nn.Linear(4, 1)
        self.register_buffer("mixing", torch.randn(4, 4), persistent=habit != "hides a constant")
        for layer in self.stem, self.deep, self.out:
            if habit == "masks gradients":
                layer.weight.register_hook(lambda gradient: gradient * (gradient > 0))
            if habit == "clips by the weight":
                layer.weight.register_hook(lambda grad, own=layer.weight: grad * (own.norm() > 0))
            if habit == "hooks after accumulating":
                layer.weight.register_post_accumulate_grad_hook(lambda weight: None)

    def forward(self, scans):
        return self.out(self.deep(self.stem(scans).flatten(1)) @ self.mixing)


def scribbling(logits, labels):
    known = ~labels.isnan()
    labels[~known] = 0
    logits /= 2
    return (nn.functional.binary_cross_entropy_with_logits(logits, labels) * known).mean()


def build(setting, habit):
    model, optimisers = Small(habit), {}
    if habit.startswith("counts"):
        optimisers = {"head": lambda weights: WarmingUp(weights, habit)}
    if habit in ("looks far back", "notes a norm"):
        optimisers = {"head": lambda weights: LookingBack(weights, habit)}
    if habit == "names its own weights":
        optimisers = {"head": lambda _: torch.optim.SGD(model.out.parameters(), lr=0.1)}
    loss = scribbling if habit == "scribbles" else None
    return SplitNetwork(model=model, input_shape=(1, 8, 8), loss=loss, optimisers=optimisers)


def job_of(habit: str) -> Job:
    network = NetworkChoice(
        build=f"{__name__}:build", options={"habit": habit}, cut_after=("stem", "deep")
    )
    training = Training(round_steps=1, schedule="constant")
    data = Data(findings=("mass",))
    return Job(studies=(4,), batch_size=4, network=network, training=training, data=data)


def site_of(job: Job) -> BottomAndHead:
    def read(rows: np.ndarray) -> Batch:
        return Batch(SCANS[rows], LABELS[rows])

    return BottomAndHead(job, "hospital-0", b"secret", Studies(("mass",), read, read, len(SCANS)))


def scored(habit: str) -> HeldOut:
    site, trunk = site_of(job_of(habit)), Trunk(job_of(habit))
    served = trunk.served(trunk.initial_state())
    return site.held_out(held_out_results(site, site.initial_state(), trunk, served))


def test_a_loss_that_writes_to_its_arguments_changes_no_label_and_no_prediction() -> None:
    found = scored("scribbles")
    np.testing.assert_array_equal(found.labels, LABELS)
    np.testing.assert_array_equal(found.predictions, scored("plain").predictions)


@pytest.mark.parametrize("masks", [False, True])
def test_a_loss_must_not_take_an_unknown_label_for_the_first_class(masks: bool) -> None:
    def loss(logits, labels):
        each = nn.functional.cross_entropy(logits, labels.argmax(1), reduction="none")
        return (each * ~labels.isnan().any(1) if masks else each).mean()

    network = mock.Mock(logit_shape=(2,), loss=loss)
    assert loss_takes(network, np.float32([[0, 1], [np.nan, np.nan]])) == masks


def test_a_layer_for_distributed_training_is_refused_by_its_name() -> None:
    with pytest.raises(BadInputError, match=r"trunk\.0 is a `SyncBatchNorm`"):
        parts._take_over_statistics("trunk", nn.Sequential(nn.SyncBatchNorm(2)))


def test_the_held_out_loss_is_the_mean_over_the_known_labels() -> None:
    predictions, labels, loss = scored("plain")
    chances = np.where(labels == 1, predictions, 1 - predictions)[~np.isnan(labels)]
    assert loss == pytest.approx(-np.log(chances).mean(), rel=1e-5)


@pytest.mark.parametrize(
    "habit", ["replaces the data", "counts in its group", "counts in its state", "counts by weight"]
)
def test_an_optimiser_takes_the_steps_that_it_takes_in_plain_pytorch(habit: str) -> None:
    check_network(job_of(habit))
    state = {"head.weight": torch.zeros(2)}
    for _ in range(3):
        step_with(lambda own: WarmingUp(own, habit), state, {"head.weight": torch.ones(2)}, 1)
        state = decode(encode(state))
    assert state["head.weight"].tolist() == pytest.approx([-0.6, -0.6])


@pytest.mark.parametrize(
    ("habit", "complaint"),
    [
        ("counts in an attribute", "it keeps `count`"),
        ("counts in Python", "it keeps `count`"),
        ("counts in a nested table", "it keeps `all`"),
        ("looks far back", "it keeps `first`"),
        ("names its own weights", "other weights than it was given"),
        ("hooks after accumulating", "register_post_accumulate_grad_hook"),
    ],
)
def test_what_would_be_lost_between_steps_is_refused(habit: str, complaint: str) -> None:
    with pytest.raises(BadInputError, match=complaint):
        check_network(job_of(habit))


def test_an_optimiser_may_note_what_it_works_out_afresh_in_each_step() -> None:
    check_network(job_of("notes a norm"))


def test_a_hook_that_reads_its_weight_is_given_that_of_the_pass() -> None:
    def gradients(habit: str) -> tuple[bytes, bytes]:
        site, trunk = site_of(job_of(habit)), Trunk(job_of(habit))
        return train_step(site, site.initial_state(), 0, trunk, trunk.served(trunk.initial_state()))

    assert gradients("clips by the weight") == gradients("plain")


def test_a_hook_on_a_weight_changes_its_gradient_in_every_part() -> None:
    check_network(job := job_of("masks gradients"))
    site, trunk = site_of(job), Trunk(job)
    both = train_step(site, site.initial_state(), 0, trunk, trunk.served(trunk.initial_state()))
    gradients = decode(both[0]) | decode(both[1])
    for name in "bottom.stem.weight", "trunk.deep.weight", "head.out.weight":
        assert gradients[name].min() >= 0


@pytest.mark.parametrize("habit", ["plain", "hides a constant"])
def test_a_state_dict_is_exported_only_if_it_holds_every_random_constant(habit: str) -> None:
    job = job_of(habit)
    model = OwnModel(job, b"secret", ("mass",), network_of(job), site_of(job).initial_state(), {})
    if habit == "plain":
        assert as_weights(model, Trunk(job).initial_state())
    else:
        with pytest.raises(BadInputError, match="its tensors alone do not give the trained model"):
            as_weights(model, Trunk(job).initial_state())


def test_a_run_starts_from_the_trunk_that_was_scored() -> None:
    job = replace(job_of("plain"), epochs=8)
    site, trunk = site_of(job), Trunk(job)
    state = trunk.initial_state()
    _, gradient = train_step(site, site.initial_state(), 0, trunk, trunk.served(state))
    state = trunk.advance(state, gradient, RoundFacts(1, 1, 1.0, 3.0, 0.5))
    assert decode(state)["optimiser.lead.trunk.deep.weight"].any()
    assert trunk.served(Trunk(job, state).initial_state()) == trunk.served(state)
