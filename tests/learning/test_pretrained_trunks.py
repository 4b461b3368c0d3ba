"""What a trunk has learnt before its job began must survive the default settings."""

from collections import OrderedDict
from pathlib import Path
from unittest import mock

import pytest
import torch
from msgspec.structs import replace
from safetensors.torch import load_file, save_file
from torch import nn

from splitledger import Setting, SplitNetwork
from splitledger.config.job import Data, Job, Privacy
from splitledger.config.network import NetworkChoice
from splitledger.config.training import Training
from splitledger.config.versions import FIRST
from splitledger.learning.fine_tuning import FineTuning, last_layer_rules
from splitledger.learning.hospital import BottomAndHead
from splitledger.learning.network.building import network_of
from splitledger.learning.optimisers import Rule
from splitledger.learning.studies import Studies
from splitledger.learning.tensors import Tensors, decode, encode
from splitledger.learning.trunk import Trunk
from splitledger.protocol.models import RoundFacts

ROUNDS = 700
WHOLE_MODEL = """
from splitledger import SplitNetwork
from tests.learning.test_pretrained_trunks import model

def build(setting):
    return SplitNetwork(model=model(), input_shape=(1, 4, 4))
"""


def model() -> nn.Sequential:
    layers = OrderedDict(stem=nn.Conv2d(1, 8, 4), flat=nn.Flatten())
    layers |= {"first": nn.Linear(8, 8), "second": nn.Linear(8, 8), "out": nn.Linear(8, 1)}
    return nn.Sequential(layers)


def build(setting: Setting, file: str = "", only: str = "", noise: float = 0) -> SplitNetwork:
    """Loads the tensors of `file` whose names begin with `only`, as timm or Hugging Face would."""
    whole = model()
    if file:
        given = {name: each for name, each in load_file(file).items() if name.startswith(only)}
        noisy = {name: each + noise * torch.randn_like(each) for name, each in given.items()}
        whole.load_state_dict(noisy, strict=False)
    return SplitNetwork(bottom=whole[:2], trunk=whole[2:4], head=whole[4:], input_shape=(1, 4, 4))


@pytest.fixture
def file(tmp_path: Path) -> str:
    with torch.random.fork_rng():
        torch.manual_seed(0)
        save_file(model().state_dict(), path := tmp_path / "start.safetensors")
    return str(path)


def job_with(network: NetworkChoice | None = None, **options: object) -> Job:
    network = network or NetworkChoice(build=f"{__name__}:build", options=options)
    return Job(studies=(32 * 24 * ROUNDS,), network=network, data=Data(findings=("finding",)))


def shares_left(job: Job, start: bytes | None = None) -> list[float]:
    """Returns what is left of each matrix after a job in which only the decay moves it."""
    trunk, size = Trunk(job, start), job.round_steps
    first = decode(state := trunk.initial_state())
    total = encode({name: torch.zeros_like(each) for name, each in first.items()})
    for number in range(ROUNDS):
        state = trunk.advance(state, total, RoundFacts(number + 1, size, size, 0, number / ROUNDS))
    last = decode(state)
    return [float(last[n].norm() / each.norm()) for n, each in first.items() if each.dim() > 1]


KEPT, FORGOTTEN = pytest.approx(1), pytest.approx(0.05, abs=0.01)


def test_a_trunk_that_was_drawn_at_random_is_forgotten() -> None:
    assert shares_left(job_with()) == [FORGOTTEN, FORGOTTEN]


def test_the_weights_that_the_job_names_are_kept(file: str, tmp_path: Path) -> None:
    (tmp_path / "whole_with_weights.py").write_text(WHOLE_MODEL)
    network = NetworkChoice(
        build="whole_with_weights:build",
        path=str(tmp_path),
        cut_after=("flat", "second"),
        weights=Path(file).name,
    )
    assert shares_left(job_with(network)) == [KEPT, KEPT]


@pytest.mark.parametrize("noise", [0, 0.02])
def test_weights_that_the_function_loads_are_kept(file: str, noise: float) -> None:
    assert shares_left(job_with(file=file, noise=noise)) == [KEPT, KEPT]


def test_a_new_layer_beside_a_pretrained_one_is_forgotten(file: str) -> None:
    assert shares_left(job_with(file=file, only="first")) == [KEPT, FORGOTTEN]


def test_the_trunk_of_an_earlier_run_is_kept() -> None:
    earlier: Tensors = {n: 3 * each for n, each in network_of(job_with()).trunk.initial.items()}
    assert shares_left(job_with(), encode(earlier)) == [KEPT, KEPT]


def test_a_stored_run_decays_as_it_did(file: str) -> None:
    assert shares_left(job_with(file=file).with_versions(FIRST)) == [FORGOTTEN, FORGOTTEN]


def test_a_pretrained_matrix_decays_towards_its_start(file: str) -> None:
    trunk = Trunk(job := job_with(file=file))
    first = decode(trunk.initial_state())
    total = encode({name: torch.zeros_like(each) for name, each in first.items()})
    moved = encode({name: each + 1 for name, each in first.items()})
    facts = RoundFacts(1, job.round_steps, job.round_steps, 0, 0.1)
    offset = decode(trunk.advance(moved, total, facts))["trunk.first.weight"]
    offset -= first["trunk.first.weight"]
    assert 0.99 < offset.min() <= offset.max() < 0.999


def rates_of(job: Job) -> dict[str, float]:
    """Returns how far one round moves each weight of the trunk, at most."""
    trunk, size = Trunk(job), job.round_steps
    whole = decode(state := trunk.initial_state())
    first = {name: whole[name] for name in network_of(job).trunk.trained}
    gradients = {n: torch.eye(8) if w.dim() > 1 else torch.ones(8) for n, w in first.items()}
    last = decode(trunk.advance(state, encode(gradients), RoundFacts(1, size, size, 0, 0.1)))
    return {name: float((last[name] - first[name]).abs().max()) for name in first}


def without_decay(job: Job, **training: float) -> Job:
    return replace(job, training=Training(weight_decay=0, **training))


def test_a_pretrained_matrix_moves_by_a_share_of_its_size(file: str) -> None:
    weights = load_file(file)
    weights["second.weight"] = 10 * weights["first.weight"]
    save_file(weights, file)
    usual, tuned = (rates_of(without_decay(job)) for job in (job_with(), job_with(file=file)))
    gentleness, size = 0.06 / 3 / 0.015, float(weights["first.weight"].norm()) / 8**0.5
    factors = {"first.weight": size, "second.weight": 10 * size, "first.bias": 1}
    for name, factor in factors.items():
        expected = gentleness * factor * usual[f"trunk.{name}"]
        assert tuned[f"trunk.{name}"] == pytest.approx(expected, rel=0.01)


def test_a_chosen_rate_and_a_stored_run_treat_all_matrices_alike(file: str) -> None:
    usual = pytest.approx(rates_of(without_decay(job_with())), rel=0.001)
    assert rates_of(without_decay(job_with(file=file), trunk_learning_rate=0.015)) == usual
    assert rates_of(without_decay(job_with(file=file)).with_versions(FIRST)) == usual


def with_adapter(setting: Setting, file: str) -> SplitNetwork:
    network = build(setting, file, only="first")
    network.parts["trunk"].get_submodule("first").requires_grad_(False)
    return network


def test_an_adapter_beside_frozen_weights_learns_faster(file: str) -> None:
    job = job_with(NetworkChoice(build=f"{__name__}:with_adapter", options={"file": file}))
    usual, adapted = (rates_of(without_decay(each)) for each in (job_with(), job))
    name = "trunk.second.weight"
    assert adapted[name] == pytest.approx(3 * usual[name], rel=0.001)


def test_with_adapters_the_momentum_is_short_and_the_last_matrix_slow(file: str) -> None:
    job = job_with(NetworkChoice(build=f"{__name__}:with_adapter", options={"file": file}))
    chosen = replace(job, training=Training(momentum=0.8, head_learning_rate=1))
    network, usual = network_of(job), Rule("muon", 1.0, 0.8, 1.0)
    for each, momentum in (job, 0.5), (chosen, 0.8):
        rule = FineTuning(each, network, network.trunk).rules(usual)["trunk.second.weight"]
        assert rule.momentum == pytest.approx(momentum)
    slower = usual._replace(learning_rate=0.2)
    assert last_layer_rules(job, network, usual) == {"head.out.weight": slower}
    for other in chosen, job_with(file=file), job_with():
        assert not last_layer_rules(other, network_of(other), usual)


class WithTable(nn.Linear):
    """A new layer with one more matrix, which is worked out and so owes nothing to the seed."""

    def __init__(self, table: torch.Tensor, is_trained: bool) -> None:
        super().__init__(8, 8)
        self.table = nn.Parameter(table, is_trained)

    def forward(self, features: torch.Tensor) -> torch.Tensor:
        return super().forward(features) * self.table.mean(0)


def from_scratch(setting: Setting, table: str, is_trained: bool) -> SplitNetwork:
    tables = {"scale": torch.full((8, 8), 1e-6), "identity": torch.eye(8)}
    tables["positions"] = torch.arange(8.0).sin()[None]
    trunk = nn.Sequential(nn.Linear(8, 8), WithTable(tables[table], is_trained))
    return SplitNetwork(bottom=model()[:2], trunk=trunk, head=model()[4:], input_shape=(1, 4, 4))


@pytest.mark.parametrize("is_trained", [False, True])
@pytest.mark.parametrize("table", ["scale", "identity", "positions"])
def test_a_constant_or_a_table_does_not_make_a_new_trunk_pretrained(
    table: str, is_trained: bool
) -> None:
    """ConvNeXt begins each block with a scale of 1e-6, which has to grow."""
    options = {"table": table, "is_trained": is_trained}
    job = job_with(NetworkChoice(build=f"{__name__}:from_scratch", options=options))
    rules = FineTuning(job, network := network_of(job), network.trunk).rules(Rule("muon", 1, 0, 1))
    assert rules.keys() <= {"trunk", *["trunk.1.table"] * (table == "positions")}


@pytest.mark.parametrize("common_start", [False, True])
@pytest.mark.parametrize(("only", "is_tuned"), [("", True), ("first", False)])
def test_only_a_pretrained_bottom_has_rates_of_its_own(
    file: str, only: str, is_tuned: bool, common_start: bool
) -> None:
    job = replace(job_with(file=file, only=only), privacy=Privacy(common_start=common_start))
    studies = Studies(("finding",), mock.Mock(), mock.Mock(), held_out_count=0)
    rules = BottomAndHead(job, "hospital-0", b"secret", studies).rules(100, 0.1, 0.1)
    of_matrix = rules.get("bottom.stem.weight", rules["bottom"])
    assert (of_matrix.learning_rate < 0.5 * rules["bottom"].learning_rate) == is_tuned
