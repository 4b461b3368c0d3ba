"""`evaluate`, `predict` and `export` agree with each other and with plain PyTorch, or the model is
refused before it is trained."""

import asyncio
import io
import typing
from pathlib import Path
from types import SimpleNamespace

import numpy as np
import pytest
import torch
from msgspec.structs import replace
from torch import nn

from splitledger import Setting, SplitNetwork, load_model
from splitledger.audit.models import held_out_results, train_step
from splitledger.config.job import Data, Job
from splitledger.config.network import CutFormat, NetworkChoice
from splitledger.config.training import Training
from splitledger.errors import BadInputError
from splitledger.learning import tensors
from splitledger.learning.adding import MISSING, add_up
from splitledger.learning.hospital import BottomAndHead
from splitledger.learning.network.building import network_of
from splitledger.learning.network.check import check_last_batch, check_network
from splitledger.learning.network.stateless import kept_by_forward
from splitledger.learning.network.torch_draws import KeyedDraws
from splitledger.learning.optimisers import Rule, update
from splitledger.learning.studies import Batch, Studies
from splitledger.learning.trunk import Trunk
from splitledger.learning.untrained import Untrained
from splitledger.learning.wire import wire_of
from splitledger.protocol.models import RoundFacts
from splitledger.results import predict
from splitledger.results.about import Reading
from splitledger.results.export import as_program, as_weights, export_warning
from tests.learning import awkward
from tests.learning.plain import weights_in

FINDINGS, SECRET, STEPS = ("a", "b", "c"), b"secret", 3
SCANS = np.random.default_rng(0).normal(size=(9, 1, awkward.SIDE, awkward.SIDE)).astype("f")
IN_A_LAYER = [
    *("caches in eval", "merges in eval", "len in a layer", "keeps its maps"),
    "detaches in a layer",
]
HABITS = [
    *("scales in place", "scales in place in eval", "draws lists", "len", "batch norm"),
    *("frozen bottom", "frozen branch", "len in another file", *IN_A_LAYER),
    "len in a class of another file",
]


def job_of(habit: str, task: str = "findings", is_whole: bool = True) -> Job:
    network = NetworkChoice(
        build="tests.learning.awkward:build",
        options={"task": task, "habit": habit, "is_whole": is_whole},
        cut_after=("stem", "deep") if is_whole else None,
    )
    training = Training(round_steps=1, staleness_steps=0, schedule="constant")
    sizes = {"studies": (8,), "batch_size": 8, "epochs": STEPS}
    return Job(**sizes, network=network, training=training, data=Data(findings=FINDINGS))


class Trained:
    """A few steps in this process. Nine studies are held out, so the last batch has only one."""

    def __init__(self, job: Job) -> None:
        task = job.network.options["task"]
        labels = (
            np.float32(SCANS > 0) if task == "segmentation" else np.eye(3, dtype="f")[[0, 1, 2] * 3]
        )

        def read(rows: np.ndarray) -> Batch:
            return Batch(SCANS[rows], labels[rows])

        self.job, self.labels = job, torch.tensor(labels)
        self.site = site = BottomAndHead(
            job, "hospital-0", SECRET, Studies(FINDINGS, read, read, 9)
        )
        self.trunk = trunk = Trunk(job)
        self.first = own, shared = site.initial_state(), trunk.initial_state()
        for step in range(STEPS):
            gradient, of_trunk = train_step(site, own, step, trunk, trunk.served(shared))
            own = site.apply(own, gradient, 0.5)
            shared = trunk.advance(shared, of_trunk, RoundFacts(step + 1, 1, 1.0, 0.0, 0.5))
        self.own, self.shared = own, shared

    def model(self) -> SimpleNamespace:
        async def features(_: object, activations: memoryview) -> bytes:
            return self.trunk.infer(self.trunk.served(self.shared), activations)

        network = network_of(self.job)
        return SimpleNamespace(
            job=self.job,
            secret=SECRET,
            findings=FINDINGS,
            network=network,
            own_part=self.own,
            origin={},
            reading=Reading(),
            untrained=Untrained(self.own, network, FINDINGS),
            bottom=network.bottom_of(self.job, SECRET),
            chosen=None,
            trunk=SimpleNamespace(features=features),
        )

    def evaluated(self) -> np.ndarray:
        results = held_out_results(self.site, self.own, self.trunk, self.trunk.served(self.shared))
        return self.site.held_out(results).predictions

    def predicted(self) -> np.ndarray:
        async def rows() -> list[object]:
            scans = {str(n): scan.copy for n, scan in enumerate(SCANS)}
            return [row async for _, row in predict.predict(self.model(), scans, False)]

        return np.stack(asyncio.run(rows()))

    def in_plain_pytorch(self) -> torch.Tensor:
        """Takes only the first weights and the batches from our code."""

        def built(*key: object) -> object:
            with KeyedDraws("initial weights", *key):
                return awkward.build(Setting(3), **self.job.network.options)

        network, first = built(self.job.seed), weights_in(*self.first)
        if model := network.model:
            model.rows = built(self.job.seed, SECRET).model.rows  # which the bottom uses
            first = {name.partition(".")[2]: weight for name, weight in first.items()}
        else:
            model = nn.Sequential()
            for name, part in network.parts.items():
                model.add_module(name, part)
        model.load_state_dict(first, strict=False)
        optimiser = awkward.OPTIMISER(model.parameters())
        for scans, labels in map(self.site.read, range(STEPS)):
            optimiser.zero_grad()
            network.task.loss(model(torch.tensor(scans)), torch.tensor(labels)).backward()
            optimiser.step()
        return network.task.predict(model.eval()(torch.tensor(SCANS))).detach()


@pytest.mark.filterwarnings("ignore:The tensor attribute")
@pytest.mark.parametrize(
    ("habit", "task", "is_whole"),
    [
        *(("scales in place", task, True) for task in awkward.TASKS if task != "findings"),
        *((habit, "findings", True) for habit in HABITS),
        *((habit, "classes", False) for habit in IN_A_LAYER),
    ],
)
def test_every_way_to_a_prediction_gives_the_same(
    habit: str, task: str, is_whole: bool, tmp_path: Path
) -> None:
    check_network(job := job_of(habit, task, is_whole))
    trained = Trained(job)
    wanted, model = trained.in_plain_pytorch(), trained.model()

    def require(found: object, wanted: object = wanted) -> None:
        np.testing.assert_allclose(found, wanted, atol=2e-5)

    require(trained.evaluated(), trained.site.task.condense(wanted, trained.labels)[0])
    require(trained.predicted())
    assert export_warning(job) is None
    program = torch.export.load(io.BytesIO(as_program(model, trained.shared))).module()
    require(program(torch.tensor(SCANS)))
    require(program(torch.tensor(SCANS[:1])), wanted[:1])
    if habit == "draws lists":  # a `state_dict` has no place for them
        with pytest.raises(BadInputError, match="its tensors alone do not give the trained model"):
            as_weights(model, trained.shared)
    else:
        (path := tmp_path / "model.safetensors").write_bytes(as_weights(model, trained.shared))
        require(load_model(path, awkward.build)(torch.tensor(SCANS)))


@pytest.mark.parametrize(
    ("habit", "is_whole", "complaint"),
    [
        ("squeezes", True, r"the head gives 3 values for a batch of one study, and not 1×3"),
        ("running mean", True, "`forward` changes `centre`"),
        ("running mean for training", True, "`forward` changes `centre`"),
        ("clips a weight", True, "`forward` changes `out.bias`"),
        ("bounds a weight", True, "`forward` changes `out.weight`"),
        ("keeps its first mean", True, "`forward` changes `centre`"),
        ("keeps its first mean of scaled scans", True, "`forward` changes `centre`"),
        ("counts its calls", True, "`forward` changes `gain.calls`"),
        ("remembers a batch", True, "`forward` changes `gain.mean`"),
        ("remembers a batch", False, "`forward` changes `trunk.mean`"),
        ("trains nothing", True, "no gradient reaches any weight"),
        ("large batches", True, "other logits .* in training on a batch of 8"),
    ],
)
def test_a_model_that_cannot_be_trained_rightly_is_refused(
    habit: str, is_whole: bool, complaint: str
) -> None:
    with pytest.raises(BadInputError, match=complaint):
        check_network(job_of(habit, is_whole=is_whole))


@pytest.mark.parametrize(
    "habit",
    ["detaches", "trains only the head", "frozen trunk", "leaves a weight unused", "takes turns"],
)
def test_a_weight_that_gets_no_gradient_is_passed_over_as_in_plain_pytorch(habit: str) -> None:
    check_network(job := job_of(habit))
    trained = Trained(job)
    np.testing.assert_allclose(trained.predicted(), trained.in_plain_pytorch(), atol=2e-5)


@pytest.mark.parametrize("habit", ["detaches by the values", "detaches by the size"])
def test_so_is_a_weight_before_a_part_that_may_detach_its_input(habit: str) -> None:
    trained = Trained(job_of(habit, is_whole=False))
    np.testing.assert_allclose(trained.predicted(), trained.in_plain_pytorch(), atol=2e-5)


def test_so_is_a_weight_that_a_layer_leaves_out_for_some_sizes_of_batch() -> None:
    trained = Trained(job_of("detaches large batches in a layer"))
    np.testing.assert_allclose(trained.predicted(), trained.in_plain_pytorch(), atol=2e-5)


@pytest.mark.parametrize("cut", typing.get_args(CutFormat))
@pytest.mark.parametrize("is_missing", [False, True])
def test_a_cut_tells_a_missing_gradient_from_one_of_zero(cut: CutFormat, is_missing: bool) -> None:
    wire, activations = wire_of(cut, (2, 3, 3)), torch.arange(-9.0, 27).view(2, 2, 3, 3).relu()
    bitmaps = wire.bitmaps_in(wire.pack(activations))
    sent = wire.pack_gradient(torch.full_like(activations, MISSING if is_missing else 0), bitmaps)
    received = wire.unpack_gradient(sent, bitmaps)
    assert tensors.is_missing(received) == is_missing and not received.any()


def test_a_filter_that_is_conjugated_trains_as_in_plain_pytorch() -> None:
    trained = Trained(job_of("conjugates a filter", is_whole=False))
    np.testing.assert_allclose(trained.predicted(), trained.in_plain_pytorch(), atol=2e-5)


@pytest.mark.parametrize("cut", ["sparse", "sparse-bfloat16"])
def test_a_sparse_cut_takes_no_zeros_for_a_missing_gradient(cut: CutFormat) -> None:
    wire, maps = wire_of(cut, (2, 3, 3)), torch.arange(-9.0, 27).view(2, 2, 3, 3).relu()
    bitmaps, maps = wire.bitmaps_in(wire.pack(maps)), maps.requires_grad_()
    gradient = tensors.pull_back([(-maps.relu(), torch.zeros_like(maps))], {"": maps})[""]
    received = wire.unpack_gradient(wire.pack_gradient(gradient, bitmaps), bitmaps)
    assert not tensors.is_missing(received)


def test_a_gradient_is_missing_also_if_a_sparse_cut_has_nothing_but_zeros() -> None:
    job = job_of("detaches by the size", is_whole=False)
    trained = Trained(replace(job, network=replace(job.network, cut="sparse")))
    dead = tensors.encode(tensors.decode(trained.own) | {"bottom.0.bias": torch.full([4], -1e3)})
    served = trained.trunk.served(trained.shared)
    gradient, _ = train_step(trained.site, dead, 0, trained.trunk, served)
    assert tensors.is_missing(tensors.decode(gradient)["bottom.0.weight"])


def test_a_gradient_whose_zeros_all_have_a_minus_sign_is_not_taken_for_a_missing_one() -> None:
    used, unused = torch.ones(3, requires_grad=True), torch.ones(3, requires_grad=True)
    found = tensors.pull_back([(-used, torch.zeros(3))], {"used": used, "unused": unused})
    assert [tensors.is_missing(each) for each in found.values()] == [False, True]


def test_a_single_number_that_is_conjugated_has_a_gradient() -> None:
    weight = torch.ones(1, requires_grad=True)
    output = (torch.complex(torch.ones(1), weight).conj() * 2j).real
    found = tensors.pull_back([(output, torch.ones(1))], {"weight": weight})
    assert tensors.encode(found) == tensors.encode({"weight": torch.full([1], 2.0)})


def test_the_gradient_of_a_weights_sign_is_zero() -> None:
    weight = torch.ones(3, requires_grad=True)
    found = tensors.pull_back([(weight.sgn(), torch.ones(3))], {"weight": weight})
    assert tensors.encode(found) == tensors.encode({"weight": torch.zeros(3)})


def test_a_rounds_gradient_is_missing_only_if_that_of_every_step_is() -> None:
    def step(**values: float) -> tuple[float, bytes]:
        return 0.5, tensors.encode({name: torch.full([2], each) for name, each in values.items()})

    first, second = step(a=MISSING, b=MISSING, c=0.0), step(a=MISSING, b=0.0, c=MISSING)
    for total in add_up(None, [first, second]), add_up(add_up(None, [first]), [second]):
        missing = [name for name, each in tensors.decode(total).items() if tensors.is_missing(each)]
        assert missing == ["a"]


def test_a_sum_has_the_same_bits_however_many_terms_are_added_at_once() -> None:
    rows = [MISSING, MISSING], [MISSING, MISSING], [-0.0, 1.0], [MISSING, MISSING]
    terms = [(1.0, tensors.encode({"weight": torch.tensor(row)})) for row in rows]
    for first in range(1, len(terms)):
        assert add_up(add_up(None, terms[:first]), terms[first:]) == add_up(None, terms)


def test_a_gradient_of_zero_still_decays_a_weight_in_a_part_that_reads_values() -> None:
    trained = Trained(job_of("reads values and gives zeros", is_whole=False))
    first, last = weights_in(*trained.first), weights_in(trained.own, trained.shared)
    assert all(not first[name].equal(last[name]) for name in first if first[name].any())


def test_the_usual_optimiser_does_not_decay_a_trunk_that_gets_no_gradient() -> None:
    job = job_of("trains only the head")
    options = job.network.options | {"has_optimisers": False}
    trained = Trained(replace(job, network=replace(job.network, options=options)))
    first, last = weights_in(*trained.first), weights_in(trained.own, trained.shared)
    moved = {name.partition(".")[0] for name in first if not first[name].equal(last[name])}
    assert moved == {"head"}


def test_an_ignored_output_may_have_dropout_of_its_own() -> None:
    check_network(job_of("drops out for an ignored output"))  # as GoogLeNet's auxiliary heads do


@pytest.mark.parametrize(("habit", "studies"), [("lone study", 1), ("five studies", 5)])
def test_a_branch_for_one_size_is_refused_where_a_last_batch_has_it(
    habit: str, studies: int
) -> None:
    with pytest.raises(BadInputError, match=f"other logits .* in training on a batch of {studies}"):
        check_last_batch(network_of(job_of(habit)), "hospital-0", studies)


@pytest.mark.parametrize(
    ("habit", "where"),
    [
        ("five studies in eval", "5 than for one of 2, in `eval`"),
        ("seven studies in eval", "7 than for one of 2, in `eval`"),
        ("asks a layer", "5 than for one of 2, in `eval`"),
        ("rounds five studies in eval", "5 than for one of 2, in `eval`"),
        ("sets a layer up for five studies", "5 than for one of 2, in `eval`"),
        ("stops the gradients of large batches", "5 than for one of 2, in training"),
        ("five studies", "5 than for one of 2, in training"),
        ("detaches large batches", "5 than for one of 2, in training"),
        ("hooks large batches", "5 than for one of 2, in training"),
    ],
)
def test_every_traced_branch_on_the_size_of_the_batch_is_refused(habit: str, where: str) -> None:
    with pytest.raises(BadInputError, match=f"`Awkward.forward` .* a batch of {where}. Move that"):
        check_network(job_of(habit))


def test_a_branch_for_a_last_batch_of_one_study_is_refused_before_it_matters() -> None:
    with pytest.raises(BadInputError, match="a batch of 1 than for one of 2, in training"):
        check_last_batch(network_of(job_of("clamps a lone study")), "hospital-0", 1)


def test_no_program_is_exported_that_forgets_a_layers_branch_on_the_size_of_the_batch() -> None:
    trained = Trained(job_of("five studies in a layer"))
    with pytest.raises(BadInputError, match="cannot be exported"):
        as_program(trained.model(), trained.shared)


def test_adam_counts_only_the_steps_in_which_a_weight_has_had_a_gradient() -> None:
    part = network_of(job_of("takes turns")).trunk
    state = {name: weight.clone() for name, weight in part.initial.items()}
    plain = nn.Parameter(state[name := "trunk.gain.more"].clone())
    adam, rule = torch.optim.Adam([plain], 0.1), Rule("adam", 0.1, 0.9, share=1)
    for size in (0, 0, 0, 1, 0, 2):
        gradients = {each: torch.full_like(state[each], size or MISSING) for each in part.trained}
        plain.grad = gradients[name] if size else None
        adam.step()
        update(state, gradients, [part], {"trunk": rule}, {})
    torch.testing.assert_close(state[name], plain.detach())


@pytest.mark.parametrize(
    "habit",
    ["asserts", "asserts as torchvision's ViT does", "takes values by a mask", "lone study"],
)
def test_a_model_may_ask_for_the_size_of_the_batch_if_no_batch_takes_a_branch(habit: str) -> None:
    check_network(job_of(habit))


@pytest.mark.parametrize("part", ["bottom", "trunk", "head"])
def test_a_learning_rate_of_0_freezes_a_part_that_has_its_own_optimiser(part: str) -> None:
    job = job_of("none")
    trained = Trained(replace(job, training=replace(job.training, **{f"{part}_learning_rate": 0})))
    first, last = weights_in(*trained.first), weights_in(trained.own, trained.shared)
    moved = {name.partition(".")[0] for name in first if not first[name].equal(last[name])}
    assert moved == {"bottom", "trunk", "head"} - {part}


def test_predict_prints_enough_digits_to_compare_with_a_threshold() -> None:
    trained = Trained(job_of("none"))
    assert trained.predicted().dtype == trained.evaluated().dtype
    sure = np.array([1 - 3e-9, 1 - 2e-9, 1e-12])
    assert [*map(float, predict.cells(trained.model(), sure))] == [*sure]


def test_a_hook_may_keep_the_last_batchs_maps() -> None:
    """And two builds may differ in what no pass touches."""
    numbers = iter(range(9))

    def build() -> SplitNetwork:
        with KeyedDraws("hooked"):
            trunk = nn.Sequential(nn.Conv2d(1, 2, 3), nn.BatchNorm2d(2), nn.Flatten())
            head = nn.Linear(8, 1)
        trunk[1].register_forward_hook(lambda _, __, maps: setattr(trunk, "maps", maps.detach()))
        trunk.number = next(numbers)
        return SplitNetwork(bottom=nn.Identity(), trunk=trunk, head=head, input_shape=(1, 4, 4))

    assert kept_by_forward(build, torch.rand(2, 1, 4, 4)) is None
