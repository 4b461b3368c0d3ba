"""Tiles change no bit, whatever the network, the batch and the way in which its bytes arrive."""

import random
from collections.abc import Iterator
from typing import Any, NamedTuple
from unittest import mock

import numpy as np
import pytest
import torch
from msgspec.structs import replace
from torch import nn

from splitledger.config.job import Job
from splitledger.config.network import NetworkChoice
from splitledger.config.versions import FIRST, NEWEST, SECOND, THIRD
from splitledger.data.opening import open_hospital
from splitledger.learning.chains import layers, sequences, tiles
from splitledger.learning.chains.layers import kernel
from splitledger.learning.flows import Flow
from splitledger.learning.tensors import decode, encode, is_missing
from splitledger.learning.trunk import Trunk
from splitledger.learning.wire import wire_of
from splitledger.protocol.models import NonFiniteError
from splitledger.system.buffers import aligned_buffer
from tests.learning import beside_the_cut
from tests.learning.beside_the_cut import BOTTOMS, TRUNKS

LEAVING_WHOLE = "a hook", "no gradient", "a sign"  # of the trunks that begin in tiles


@pytest.fixture(autouse=True)
def widest_vectors_afterwards() -> Iterator[None]:
    yield
    kernel().limit_lanes(16)


def job_of(cut: str = "float32", versions: Any = NEWEST, **options: str) -> Job:
    """It has a full batch and then one of a single study."""
    network = NetworkChoice(build=f"{beside_the_cut.__name__}:build", options=options, cut=cut)
    return Job(studies=(8,), batch_size=7, network=network, versions=versions)


class Streamed(NamedTuple):
    bits: list[bytes]
    tiles_up: int
    tiles_down: int


def whole(job: Job, batch: int) -> list[bytes]:
    """By the network's own `forward`, which PyTorch calls."""
    hospital, trunk = open_hospital(job, job.hospitals[0], bytes(32)), Trunk(job)
    with mock.patch.object(sequences, "is_pytorch_plain", lambda: False):
        outer = hospital.begin(hospital.initial_state(), batch)
        inner = trunk.forward(trunk.served(trunk.initial_state()), outer.activations)
        pushed, of_trunk = inner.backward(outer.turn(inner.features))
        return [
            *map(bytes, (outer.activations, inner.features, pushed, of_trunk)),
            outer.finish(pushed),
        ]


def poisoned(size_bytes: int) -> memoryview:
    np.frombuffer(room := aligned_buffer(size_bytes), np.uint8).fill(255)  # which is NaN
    return room


def streamed(job: Job, batch: int, chance: random.Random) -> Streamed:
    """Each byte crosses once, as soon as it is called final, and what has yet to come is NaN."""
    hospital, trunk = open_hospital(job, job.hospitals[0], bytes(32)), Trunk(job)
    served = trunk.served(trunk.initial_state())
    outer = hospital.begin(hospital.initial_state(), batch)
    sent, make = outer.leaving()
    room, ends = poisoned(len(sent)), [0]
    prepared = trunk.prepare(served, room, is_early=True) if trunk.can_start_early else None
    tiles = {0}
    while ends[-1] < len(sent):
        make(end := min(len(sent), ends[-1] + chance.randint(1, hospital.cut.activation_bytes)))
        tiles.add(outer._last.made_studies if outer._last else job.batch_size)
        for arrived in sorted([chance.randint(ends[-1], end), end]):
            room[ends[-1] : arrived] = sent[ends[-1] : arrived]
            if prepared:
                prepared.arrived(arrived)
        ends.append(end)
    activations = bytes(room)
    if prepared and prepared.first and batch == 0:
        assert prepared.first.made_studies == job.batch_size
    inner = trunk.go_on(prepared or trunk.prepare(served, room), may_overwrite=True)
    pulled = outer.turn(inner.features)
    into = poisoned(hospital.cut.gradient_bytes(len(hospital.cut.split(sent)), len(sent)))
    arriving, told = outer.arriving(into), [0]

    def cross(source: memoryview, end: int) -> None:
        for arrived in sorted([chance.randint(told[-1], end), end]):
            into[told[-1] : arrived] = source[told[-1] : arrived]
            arriving(arrived)
        told.append(end)

    found = inner.finish(pulled, tell=lambda end, _: cross(room, end))
    cross(found.of_activations, len(into))
    bits = [activations, inner.features, bytes(into), bytes(found.of_trunk), outer.finish(into)]
    return Streamed(bits, len(tiles) - 1, len(told) - 2)


def assert_same_bits(job: Job) -> Streamed:
    """Returns the full batch's run with the smallest tiles."""
    for batch, tile_bytes in (1, 1), (0, 1 << 30), (0, 90_000), (0, 1):
        with mock.patch.object(tiles, "TILE_BYTES", tile_bytes):
            found = streamed(job, batch, random.Random(tile_bytes))
        assert found.bits == whole(job, batch)
    return found


@pytest.mark.parametrize("name", [f"{kind}/{name}" for kind in BOTTOMS for name in BOTTOMS[kind]])
def test_a_bottom_is_tiled_only_if_no_code_could_tell(name: str) -> None:
    waits = "tiled/" in name and "buffer" not in name  # which the next pass could write to
    assert assert_same_bits(job_of(bottom=name)).tiles_up == (7 if waits else 1)


@pytest.mark.parametrize("name", [f"{kind}/{name}" for kind in TRUNKS for name in TRUNKS[kind]])
def test_a_trunk_is_tiled_only_if_no_code_could_tell(name: str) -> None:
    found = assert_same_bits(job := job_of(trunk=name))
    assert Trunk(job).can_start_early == ("tiled/" in name)
    leaves_whole = "whole/" in name or name.endswith(LEAVING_WHOLE)
    assert (found.tiles_down == 0) == leaves_whole


@pytest.mark.parametrize("trunk", TRUNKS["tiled"])
@pytest.mark.parametrize("bottom", ["rectified", "deep"])
def test_the_gradient_flows_across_a_sparse_cut(bottom: str, trunk: str) -> None:
    found = assert_same_bits(job_of("sparse", bottom=f"tiled/{bottom}", trunk=f"tiled/{trunk}"))
    assert len(found.bits[0]) < 0.9 * 7 * 37 * 29 * 8 * 4
    assert found.tiles_up == 1 and (found.tiles_down == 0) == trunk.endswith(LEAVING_WHOLE)


@pytest.mark.parametrize("cut", ["bfloat16", "int8", "sparse-bfloat16", "sparse-int8"])
def test_other_formats_cross_whole(cut: str) -> None:
    assert assert_same_bits(job_of(cut))[1:] == (1, 0)


@pytest.mark.parametrize("versions", [FIRST, SECOND, THIRD])
def test_a_stored_job_keeps_its_bits(versions: Any) -> None:
    found = assert_same_bits(job_of(versions=versions, bottom="tiled/deep"))
    assert found.tiles_up == (1 if versions == FIRST else 7)


@pytest.mark.parametrize("one_model", [False, True])
def test_the_stand_in_keeps_its_bits(one_model: bool) -> None:
    job = Job(studies=(14,), batch_size=11, network=NetworkChoice(one_model=one_model))
    found = assert_same_bits(job)
    assert found[1:] == ((1, 0) if one_model else (11, 3))


def test_the_next_pass_cannot_change_what_a_frozen_bottom_has_yet_to_send() -> None:
    job = replace(job_of(bottom="tiled/frozen after a buffer"), studies=(14,))
    hospital = open_hospital(job, job.hospitals[0], bytes(32))
    first, _ = (hospital.begin(hospital.initial_state(), batch) for batch in range(2))
    assert bytes(first.activations) == whole(job, 0)[0]


@pytest.mark.parametrize("change", ["global hook", "class", "function"])
def test_nothing_is_tiled_once_pytorch_itself_has_been_changed(change: str, monkeypatch) -> None:
    job, centred = job_of(), beside_the_cut.centred
    before, convolve = whole(job, 0), nn.functional.conv2d
    if change == "class":
        monkeypatch.setattr(nn.ReLU, "forward", lambda _, maps: centred(maps))
    elif change == "function":
        monkeypatch.setattr(nn.functional, "conv2d", lambda *given: centred(convolve(*given)))
    else:
        hooks = {-1: lambda _, __, maps: centred(maps)}
        monkeypatch.setattr(nn.modules.module, "_global_forward_hooks", hooks)
    found = streamed(job, 0, random.Random(0))
    assert found.bits == whole(job, 0) != before


def test_a_gradient_that_has_underflowed_does_not_leave_as_a_missing_one(monkeypatch) -> None:
    monkeypatch.setattr(tiles, "TILE_BYTES", 1)
    trunk = Trunk(job_of(trunk="tiled/with a weight's hook"))
    weights = {n: w.fill_(1e-20) for n, w in decode(trunk.served(trunk.initial_state())).items()}
    weights["trunk.3.weight"].fill_(1)
    np.frombuffer(room := aligned_buffer(7 * trunk.cut.activation_bytes), np.float32).fill(1)
    inner, told = trunk.forward(encode(weights), room, may_overwrite=True), []
    pulled = np.full(len(inner.features) // 4, -1e-30, np.float32).tobytes()
    pushed = inner.finish(pulled, tell=lambda end, _: told.append(end)).of_activations
    assert is_missing(torch.frombuffer(room, dtype=torch.float32))  # as the kernel has left it
    assert not any(told) and not any(bytes(pushed))


def test_a_sparse_gradient_whose_kept_values_are_all_minus_zero_does_not_flow() -> None:
    wire, maps = wire_of("sparse", (4, 3)), torch.ones(2, 3, 4).movedim(-1, 1)
    maps[:, 0] = 0
    bitmaps = wire.bitmaps_in(sent := wire.pack(maps))
    flow = Flow(torch.where(maps == 0, 1.0, -0.0), sent, bitmaps)
    flow.pack(2)
    assert flow.final_bytes == 0 and not flow.stands_for(flow.payload)


@pytest.mark.parametrize("name", ["tiled/after a norm", "whole/resnet", "whole/coupling unseen"])
def test_scoring_on_a_reused_module_and_with_no_copy_changes_no_bit(name: str) -> None:
    job = job_of(bottom=name, trunk="tiled/nested")
    hospital, trunk = open_hospital(job, job.hospitals[0], bytes(32)), Trunk(job)
    served, state = trunk.served(trunk.initial_state()), hospital.initial_state()

    def scored(batch: int) -> list[bytes]:
        sent = hospital.held_out_activations(state, batch)
        return [trunk.infer(served, sent), bytes(sent), bytes(hospital.begin(state, 0).activations)]

    found = [scored(0), scored(1), scored(0)]
    with mock.patch.object(sequences, "is_pytorch_plain", lambda: False):
        assert found == [scored(0), scored(1), scored(0)]


@pytest.mark.parametrize("place", [0, -1])
def test_a_value_that_is_not_finite_refuses_the_step_in_any_tile(place: int, monkeypatch) -> None:
    monkeypatch.setattr(tiles, "TILE_BYTES", 1)
    job = job_of(bottom="tiled/patches", trunk="tiled/nested")
    hospital, trunk = open_hospital(job, job.hospitals[0], bytes(32)), Trunk(job)
    outer = hospital.begin(hospital.initial_state(), 0)
    (room := aligned_buffer(len(outer.activations)))[:] = outer.activations
    served = trunk.served(trunk.initial_state())
    outer.turn(trunk.forward(served, room).features)
    np.frombuffer(room, np.float32)[place] = np.nan
    (prepared := trunk.prepare(served, room, is_early=True)).arrived(len(room) // 2)
    with pytest.raises(NonFiniteError):
        trunk.go_on(prepared, may_overwrite=True)
    outer.arriving(room)(len(room) // 2)
    with pytest.raises(NonFiniteError):
        outer.finish(room)


@pytest.mark.parametrize("seed", range(60))
def test_the_kernel_takes_its_sums_up_again_after_any_study(seed: int) -> None:
    chance, axes = random.Random(seed), 2 + (seed % 5 == 0)
    sizes = chance.choices([3, 5, 9, 20, 45, 140][: 6 if axes == 2 else 4], k=axes)
    taken, given = chance.choice([(1, 32), (3, 20), (17, 70), (8, 300), (200, 300)])
    sizes = [min(each, 9) for each in sizes] if taken > 100 else sizes
    studies, generator = chance.choice([1, 2, 7, 32]), torch.Generator().manual_seed(seed)
    inputs = torch.randn(studies, *sizes, taken, generator=generator).movedim(-1, 1)
    weight = torch.empty(given, taken, *[3] * axes)
    settings = (chance.randint(1, 2),), (chance.randint(0, 1),), (1,), (0,)
    layer = layers.layer_of(inputs.shape, weight.shape, False, *settings)
    pulled = torch.randn(layer.output_shape, generator=generator)
    expected = layers.gradients(layer, pulled, inputs, weight, (False, True, True))[1:]

    kernel().limit_lanes(chance.choice([8, 16]))
    arrived = np.full_like(all_pulled := layers.channels_last(pulled), np.nan)
    found, sums = (weight.numpy(), np.empty(given, np.float32)), kernel().new_sums()
    how = layer.settings, False, chance.choice([1, 3]), None
    for end in sorted([*chance.choices(range(studies + 1), k=5), studies]):
        arrived[:end] = all_pulled[:end]
        done = kernel().correlate(inputs.numpy(), arrived, *found, *how, (sums, end))
        assert done <= end
        arrived[:done] = all_pulled[:done] = np.nan  # which it must not read again
    assert done == studies
    assert [each.tobytes() for each in found] == [each.numpy().tobytes() for each in expected]


@pytest.mark.parametrize(("studies", "ends"), [(4, [0, 4]), (7, [0, 7]), (13, [0, 4, 8, 13])])
def test_no_burst_of_a_sparse_gradient_has_under_four_studies(studies: int, ends) -> None:
    wire, maps = wire_of("sparse", (4, 3)), torch.ones(studies, 3, 4).movedim(-1, 1)
    maps[:, 0] = 0
    flow, final = Flow(maps, sent := wire.pack(maps), wire.bitmaps_in(sent)), set()
    for done in range(1, studies + 1):
        flow.pack(done)
        final.add(flow.final_bytes * studies / len(flow.payload))
    assert sorted(final) == ends
