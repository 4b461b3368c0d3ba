"""No trial vouches for a user's code: any pass may draw, write to its input or share a tensor."""

import threading

import numpy as np
import pytest
import safetensors.torch
import torch
from torch import nn
from torch.utils.checkpoint import checkpoint

from splitledger import Regression, SplitNetwork, load_model
from splitledger.config.job import Data, Privacy, require_same_outputs
from splitledger.config.versions import NEWEST, SECOND
from splitledger.errors import BadInputError
from splitledger.learning.augmentation import augmented
from splitledger.learning.network.agreement import agreement_checks
from splitledger.learning.network.building import network_of
from splitledger.learning.network.check import check_network
from splitledger.learning.network.constants import require_same_constants
from splitledger.learning.network.parts import Part
from splitledger.learning.tensors import decode, encode
from splitledger.learning.trunk import Trunk
from splitledger.results import export
from tests.learning.one_site import OneSite, job_of

shared = {}


class Calling(nn.Module):
    def __init__(self, function):
        super().__init__()
        self.function = function

    def forward(self, values):
        return self.function(values)


def drawing(values):
    return values * torch.rand(values.shape) if len(values) > 8 else values


def clipping(values):
    values.data.mul_(torch.where(values.abs() > 20, 0.5, 1))
    return values


def let_another_thread_try(values):
    """The other thread ends within the wait only if nothing holds it back."""
    if other := shared.pop("other", None):
        other.start()
        other.join(0.3)
    return values


def through_a_global(values):
    shared["kept"] = values
    let_another_thread_try(values)
    return shared["kept"]


class MaskingItsGradient(nn.Module):
    def __init__(self, in_a_global=False):
        super().__init__()
        self.in_a_global = in_a_global

    def forward(self, values):
        place = shared if self.in_a_global else vars(self)
        place["mask"] = values.detach() > 0
        if values.requires_grad:
            values.register_hook(lambda gradient: gradient * place["mask"])
        return values


class Renormalising(nn.BatchNorm2d):
    def forward(self, maps):
        shift = self.running_mean.clone()[:, None, None] if self.training else 0
        return super().forward(maps) - shift


class FrozenByForward(nn.BatchNorm2d):
    def forward(self, maps):
        given = self.running_mean, self.running_var, self.weight, self.bias
        return nn.functional.batch_norm(maps, *given, training=False)


class Assigning(nn.BatchNorm2d):
    """Makes new tensors of its statistics, as a norm layer that is written by hand may."""

    reads = False

    def forward(self, maps):
        if not self.training:
            return super().forward(maps)
        shift, seen = self.running_mean[:, None, None] * self.reads, maps.detach()
        self.running_mean = self.running_mean.lerp(seen.mean((0, 2, 3)), self.momentum)
        self.running_var = self.running_var.lerp(seen.var((0, 2, 3)), self.momentum)
        return nn.functional.batch_norm(maps, None, None, self.weight, self.bias, True) - shift


class AssigningAndReading(Assigning):
    reads = True


class Tied(nn.Sequential):
    def __init__(self, is_disjoint=False):
        super().__init__(nn.Conv2d(4, 4, 1), nn.Conv2d(4, 4, 1))
        both = torch.randn(2, 4, 4, 1, 1)
        self[0].weight = nn.Parameter(both[0])
        self[1].weight = nn.Parameter(both[int(is_disjoint)].transpose(0, 1))


class Caching(nn.Conv2d):
    def train(self, mode=True):
        self.cached = None if mode else 2 * self.weight.detach()
        return super().train(mode)

    def forward(self, maps):
        weight = 2 * self.weight if self.cached is None else self.cached
        return self._conv_forward(maps, weight, self.bias)


class Merging(nn.Conv2d):
    def train(self, mode=True):
        if mode != self.training:
            self.weight.data += -1 if mode else 1
        return super().train(mode)

    def forward(self, maps):
        return self._conv_forward(maps, self.weight + self.training, self.bias)


class KeptInEval(nn.Sequential):
    def train(self, mode=True):
        return super().train(False)


LAYERS = {
    "": nn.Identity,
    "draws": lambda: Calling(drawing),
    "draws from NumPy": lambda: Calling(lambda x: x + np.random.rand() if len(x) > 16 else x),
    "writes": lambda: Calling(clipping),
    "shares": lambda: Calling(through_a_global),
    "masks": MaskingItsGradient,
    "masks by a global": lambda: MaskingItsGradient(in_a_global=True),
    "renormalises": lambda: Renormalising(4),
    "is frozen by forward": lambda: FrozenByForward(4),
    "assigns": lambda: Assigning(4),
    "assigns and reads": lambda: AssigningAndReading(4),
    "ties": Tied,
    "splits": lambda: Tied(is_disjoint=True),
    "strides": lambda: Calling(lambda x: x.as_strided(x.shape, (16, 4, 2, 1))),
    "recomputes": lambda: Calling(lambda x: checkpoint(nn.Dropout(), x, use_reentrant=False)),
    "branches": lambda: Calling(lambda x: 2 * x if x.shape[0] == 64 else x),
    "caches": lambda: Caching(4, 4, 1),
    "merges": lambda: Merging(4, 4, 1),
    "is frozen": lambda: KeptInEval(Caching(4, 4, 1)).requires_grad_(False),
}


def build(setting, bottom="", trunk="", head="", loss="", by_hand=False):
    def own_loss(logits, labels):
        return nn.functional.binary_cross_entropy_with_logits(LAYERS[loss]()(logits), labels)

    model = nn.Sequential(
        nn.Sequential(nn.Conv2d(1, 4, 4, 4), LAYERS[bottom]()),
        nn.Sequential(LAYERS[trunk](), nn.Flatten(), nn.Linear(16, 8)),
        nn.Sequential(LAYERS[head](), nn.Linear(8, 3)),
    )
    parts = dict(zip(("bottom", "trunk", "head"), model, strict=True))
    return SplitNetwork(
        **parts if by_hand else {"model": model}, input_shape=(1, 8, 8), loss=own_loss
    )


def job_with(**options):
    return job_of(build, options, {} if "by_hand" in options else {"cut_after": ("0", "1")})


def site_with(brightness=1, **options):
    draws = np.random.default_rng(0)
    scans = draws.normal(0, brightness, (128, 1, 8, 8))
    return OneSite(job_with(**options), scans, draws.random((128, 3)) < 0.9)


@pytest.mark.parametrize("place", ["bottom", "trunk", "head", "loss"])
def test_what_only_a_full_batch_draws_is_drawn_again(place):
    own = site_with(**{place: "draws"})
    assert own.step() == own.step() != site_with().step()


def test_a_trunk_that_writes_only_to_real_activations_leaves_them_for_a_second_pass():
    own = site_with(brightness=100, trunk="writes")
    sent = bytes(own.site.begin(own.state, 0).activations)
    room = torch.frombuffer(bytearray(sent), dtype=torch.uint8).clone().numpy().data
    own.trunk.forward(own.served, room)
    assert room == sent


@pytest.mark.parametrize("place", ["bottom", "head", "loss"])
def test_two_threads_never_mix_up_their_steps(place):
    own = site_with(**{place: "shares"})
    alone = own.step()
    shared["other"] = other = threading.Thread(target=own.step, args=(1,))
    together = own.step()
    other.join()
    assert together == alone


def test_a_bottom_keeps_its_attributes_until_its_own_step_goes_back():
    own = site_with(bottom="masks")
    outer, _ = (own.site.begin(own.state, batch) for batch in (0, 1))
    inner = own.trunk.forward(own.served, outer.activations)
    assert outer.finish(inner.backward(outer.turn(inner.features))[0]) == own.step()[0]


@pytest.mark.parametrize(
    ("options", "words"),
    [
        ({"bottom": "masks by a global"}, "Steps in flight would mix theirs up"),
        ({"trunk": "renormalises", "by_hand": True}, "reads its running statistics in training"),
        ({"trunk": "assigns and reads", "by_hand": True}, "reads its running statistics"),
        ({"trunk": "ties"}, r"`1\.0\.0\.weight` and `1\.0\.1\.weight` share their memory"),
        ({"trunk": "strides"}, "other logits .* is `1.0`. Call `contiguous"),
        ({"trunk": "recomputes"}, "backward pass draws random numbers"),
        ({"head": "draws from NumPy"}, "draws from `random` or NumPy"),
    ],
    ids=str,
)
def test_what_cannot_be_trained_as_it_was_written_is_refused(options, words):
    with pytest.raises(BadInputError, match=words):
        check_network(job_with(**options))


@pytest.mark.parametrize("beside", [nn.Identity, LAYERS["is frozen"]])
@pytest.mark.parametrize("norm", [nn.BatchNorm2d, Assigning])
def test_a_pass_measures_statistics_however_a_layer_writes_them(norm, beside):
    maps = torch.arange(64.0).view(4, 4, 2, 2)

    def measured(versions):
        part = Part("trunk", nn.Sequential(norm(4), beside()), versions.arithmetic)
        return part.train(part.initial, maps).statistics["trunk.0.running_mean"]

    torch.testing.assert_close(measured(NEWEST), maps.mean((0, 2, 3)))
    if beside is nn.Identity:  # a stored job keeps its bits
        assert measured(SECOND).any() == (norm is not Assigning)


def test_a_norm_layer_may_read_statistics_that_it_never_changes():
    check_network(job_with(trunk="is frozen by forward", by_hand=True))


@pytest.mark.parametrize(
    "options",
    [{"trunk": "splits"}, {"trunk": "is frozen"}, {"bottom": "masks"}, {"bottom": "shares"}],
    ids=str,
)
def test_its_harmless_twin_is_accepted(options):
    check_network(job_with(**options))


def build_large(setting):
    return SplitNetwork(
        bottom=nn.Sequential(
            nn.Conv2d(1, 4, 3, padding=1), nn.GroupNorm(4, 4), nn.ReLU(), nn.AvgPool2d(2048)
        ),
        trunk=nn.Sequential(nn.Flatten(), nn.Linear(4, 8)),
        head=nn.Linear(8, 3),
        input_shape=(1, 2048, 2048),
    )


def test_a_norm_of_large_maps_is_not_refused_for_the_rounding_of_plain_pytorch():
    """The bias before the norm has no gradient, but PyTorch's long sums give it one."""
    for check in agreement_checks(network_of(job_of(build_large), 3), fewest=1, batch_size=1):
        check()


def test_a_layer_that_is_kept_in_eval_caches_the_weights_that_it_is_trained_with():
    own = site_with(trunk="is frozen")
    start = encode({name: each + 1 for name, each in decode(own.trunk_part).items()})
    trunk, sent = Trunk(own.job, start), own.site.begin(own.state, 0).activations
    served = trunk.served(trunk.initial_state())
    assert trunk.forward(served, sent).features == trunk.infer(served, sent)


@pytest.mark.parametrize("layer", ["caches", "merges"])
def test_a_layer_that_changes_in_eval_is_exported_with_the_offsets(layer, tmp_path):
    own, path = site_with(trunk=layer), tmp_path / "model.safetensors"
    own.state = own.site.apply(own.state, own.step()[0], 0)
    state = own.settled()
    assert decode(state)["offsets"].any()
    path.write_bytes(export.as_weights(own.model(state), own.trunk_part))
    found = load_model(path, build)(torch.tensor(own.scans))
    np.testing.assert_allclose(found, own.predictions(state), atol=1e-5)
    wanted = decode(own.trunk_part)["trunk.1.0.weight"]
    assert safetensors.torch.load_file(path)["1.0.weight"].equal(wanted)


class Traced(nn.Sequential):
    def forward(self, scans):
        is_flipped = torch.rand(()) < 0.001 if self.habit == "shares a draw" else 0
        maps = self[0](scans + is_flipped)
        if self.habit == "rewinds":
            with torch.random.fork_rng():
                maps = maps + torch.rand(())
        if self.habit == "keeps float32":
            with torch.autocast("cpu", enabled=False):
                return self[2](self[1](maps))
        if self.habit == "clips" and maps.requires_grad:
            maps.register_hook(lambda gradient: gradient.clamp(-10, 10))
        return self[2](self[1](maps)) - 1.0 * is_flipped


def build_traced(setting, habit):
    model = Traced(*build(setting).model)
    model.habit = habit
    return SplitNetwork(model=model, input_shape=(1, 8, 8))


@pytest.mark.parametrize(
    ("habit", "words"),
    [
        ("shares a draw", "same random number"),
        ("clips", "other gradients"),
        ("rewinds", "rewinds torch"),
    ],
)
def test_what_a_traced_forward_would_lose_only_now_and_then_is_refused(habit, words):
    with pytest.raises(BadInputError, match=words):
        check_network(job_of(build_traced, {"habit": habit}, {"cut_after": ("0", "1")}))


def test_a_traced_forward_keeps_its_autocast_in_a_new_job():
    job = job_of(build_traced, {"habit": "keeps float32"}, {"cut_after": ("0", "1")})

    def stays_in_float32(job):
        own = OneSite(job, np.ones((128, 1, 8, 8)), np.ones((128, 3)))
        sent = own.site.begin(own.state, 0).activations
        trunks = own.trunk, Trunk(job, in_bfloat16=True)
        return len({each.forward(own.served, sent).features for each in trunks}) == 1

    assert stays_in_float32(job) and not stays_in_float32(job.with_versions(SECOND))


def test_no_program_is_exported_that_forgets_a_branch_above_the_jobs_batch_size():
    own = site_with(head="branches")
    state = own.site.apply(own.state, own.step()[0], 0)
    with pytest.raises(BadInputError, match="other scores for a batch of 64"):
        export.as_program(own.model(state), own.trunk_part)


def test_a_job_does_not_start_from_the_output_of_a_finding_that_it_replaces(tmp_path):
    job = job_of(build, data=Data(findings=("A", "b", "d")))
    with pytest.raises(BadInputError, match=r"has d where `start\.run` has c"):
        require_same_outputs(job, job_of(build), tmp_path)


def build_measuring(setting, high, loss="MSELoss", **of_loss):
    return SplitNetwork(
        **build(setting, by_hand=True).parts,
        input_shape=(1, 8, 8),
        task=Regression(0, high),
        loss=getattr(nn, loss)(**of_loss),
    )


def test_a_protected_measurement_needs_a_loss_that_seeks_the_mean():
    def check(loss, epsilon, **of_loss):
        options = {"high": [9, 9, 18], "loss": loss, **of_loss}
        check_network(job_of(build_measuring, options, privacy=Privacy(label_epsilon=epsilon)))

    check("MSELoss", 2)
    check("SmoothL1Loss", None)
    for beta in 1, 5:
        with pytest.raises(BadInputError, match="does not seek the labels' mean"):
            check("SmoothL1Loss", 0.5, beta=beta)


def test_nor_from_a_measurement_of_another_range(tmp_path):
    earlier, same, wider = (job_of(build_measuring, {"high": n}) for n in (9, [9] * 3, [9, 9, 18]))
    require_same_constants(same, earlier, tmp_path)
    with pytest.raises(BadInputError, match="another `low` or `high`"):
        require_same_constants(wider, earlier, tmp_path)


@pytest.mark.parametrize(
    ("note", "rewind"),
    [
        (torch.get_rng_state, torch.set_rng_state),
        (lambda: torch.randint(999, ()), torch.manual_seed),
    ],
)
def test_a_transform_may_rewind_the_generator_to_keep_a_mask_on_its_scan(note, rewind):
    def augment(study):
        noted = note()
        for field in study:
            rewind(noted)
            study[field] = study[field] + torch.rand(())
        return study

    before, blank = torch.get_rng_state(), torch.zeros(4, 1, 2, 2)
    scans, masks = augmented(augment, blank, blank.numpy(), "key")
    assert (scans == masks).all() and len(np.unique(scans)) == 4
    assert torch.get_rng_state().equal(before)


def build_rewinding(setting):
    def augment(study):
        state = torch.default_generator.get_state()
        image = study["image"] + torch.rand(())
        torch.default_generator.set_state(state)
        return study | {"image": image - torch.rand(())}

    parts = build(setting, by_hand=True).parts
    return SplitNetwork(**parts, input_shape=(1, 8, 8), augment=augment)


def test_a_transform_whose_rewinding_would_be_lost_is_refused():
    with pytest.raises(BadInputError, match="other numbers than in plain PyTorch"):
        check_network(job_of(build_rewinding))
