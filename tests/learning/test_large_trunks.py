"""What keeps a large trunk cheap changes no bit: owners, shared memory, and frozen weights."""

import contextlib
import errno
import gc
import os
import time
from pathlib import Path
from unittest import mock

import numpy as np
import psutil
import pytest
import safetensors.numpy
import torch

from splitledger import Setting, SplitNetwork
from splitledger.config.folder import RunFolder
from splitledger.config.job import Job
from splitledger.config.network import NetworkChoice
from splitledger.config.training import Training
from splitledger.config.versions import FIRST, NEWEST
from splitledger.learning import layout, optimisers, owners, terms
from splitledger.learning.adding import MISSING
from splitledger.learning.network.building import network_of
from splitledger.learning.tensors import decode, encode, in_place
from splitledger.learning.trunk import Trunk, sizes_of
from splitledger.protocol.budget import SMALL_BYTES
from splitledger.protocol.models import NonFiniteError, RoundFacts
from splitledger.protocol.rounds import rounds_within
from splitledger.storage.files import part_path
from splitledger.trunk import shared_memory
from splitledger.trunk.aggregation.states import States
from splitledger.trunk.aggregation.versions import Versions
from splitledger.trunk.forks import ForkedTrunk
from splitledger.trunk.membership.reserve import Reserve
from tests.clusters import Run, event, splitledger, train, without_descriptors, write_job
from tests.learning import partly_frozen
from tests.learning.partly_frozen import FROZEN

PARTLY_FROZEN = NetworkChoice(build="tests.learning.partly_frozen:build")


def test_a_table_has_exactly_the_bytes_that_the_library_gives() -> None:
    chance = np.random.default_rng(0)
    kinds = ["?", "u1", "i1", "i2", "u2", "f2", "i4", "u4", "f4", "c8", "f8", "i8", "u8"]
    shapes = {"b": (3, 5), 'a"\\\n': (), "é": (0, 2), "Z.10": (7,), "Z.9": (1,)}
    arrays = {
        f"{name}{kind}": np.asarray(100 * chance.random(shape)).astype(kind)
        for name, shape in shapes.items()
        for kind in kinds
    }
    table = layout.pack(arrays, layout.private_memory)
    assert bytes(table) == safetensors.numpy.save(arrays)
    assert bytes(table) == encode({name: torch.from_numpy(each) for name, each in arrays.items()})
    assert all(np.array_equal(each, arrays[name]) for name, each in layout.views(table).items())


def made_up_sum(job: Job, number: int) -> bytes:
    """In the second round one weight has no gradient, and in the third one overflows."""
    trunk, chance = network_of(job).trunk, torch.Generator().manual_seed(number)
    sums = {
        name: torch.randn(trunk.initial[name].shape, generator=chance) for name in trunk.trained
    }
    if number in (2, 3):
        sums[trunk.trained[1]].fill_(MISSING if number == 2 else 3e38)
    return encode(sums)


@pytest.mark.parametrize("optimiser", ["muon", "adam"])
def test_the_bits_do_not_depend_on_the_number_of_owners(optimiser) -> None:
    job = Job(studies=(3200,), network=PARTLY_FROZEN, training=Training(optimiser=optimiser))

    def states(count: int | None) -> list[bytes]:
        trunk = Trunk(job)
        trunk._owners, made = count, [trunk.initial_state()]
        for number in range(1, 6):
            facts = RoundFacts(number, 2, 2.0, 3.0, number / 10)
            made.append(trunk.advance(made[-1], made_up_sum(job, number), facts))
        return made

    as_one_table = states(None)
    assert states(1) == states(3) == states(16) == as_one_table
    assert optimisers.skipped_in(decode(as_one_table[-1])) == 1


def test_only_a_large_trunk_gets_several_owners() -> None:
    with mock.patch.object(os, "sched_getaffinity", return_value=range(32)):
        assert owners.owners_for([1 << 18] * 4) == owners.owners_for([]) == 1
        assert owners.owners_for([9 << 20] * 3 + [1 << 20] * 63) == 10
        assert owners.owners_for([9 << 20] * 360) == 16


def test_owners_have_at_most_two_fifths_of_the_trunk_in_hand() -> None:
    weights = {f"weight{n}": torch.ones(10_000) for n in range(10)}
    in_hand: list[object] = []
    counts = []

    def update(tensors: object, sums: dict[str, torch.Tensor]) -> None:
        in_hand.extend(sums)
        time.sleep(0.02)
        counts.append(len(in_hand))
        for name in sums:
            in_hand.remove(name)

    state = memoryview(bytearray(encode(weights)))
    owners.update_in_place(state, encode(weights), update, 10, layout.private_memory)
    assert max(counts) <= 4


def test_a_reader_of_shared_memory_copies_nothing_and_can_spoil_nothing() -> None:
    table = encode({"a": torch.ones(32), "b": torch.ones(4, 16)})
    before = psutil.Process().num_fds()
    shared = shared_memory.shared(table)
    attached = shared_memory.attach(os.dup(shared_memory.file_of(shared)), len(shared))
    for weight in in_place(attached).values():
        weight.zero_()
    assert not any(each.any() for each in layout.views(attached).values())
    assert shared == table
    del shared, attached, weight
    gc.collect()
    assert psutil.Process().num_fds() <= before


def test_a_process_without_descriptors_keeps_its_weights_in_private_memory() -> None:
    with without_descriptors(os.getpid()):
        kept = shared_memory.shared(b"weights")
    assert kept == b"weights" and shared_memory.file_of(kept) is None


def test_rounds_in_place_give_the_bits_of_rounds_that_copy(tmp_path: Path) -> None:
    job = Job(studies=(3200,), network=PARTLY_FROZEN)
    with contextlib.closing(ForkedTrunk(job, aside=tmp_path)) as forked:
        made, copies = [forked.initial_state()], [Trunk(job).initial_state()]
        for number in 1, 2, 4, 5:
            given = made_up_sum(job, number), RoundFacts(number, 2, 2.0, 3.0, number / 10)
            kept = forked.set_aside(made[-1])
            made.append(forked.advance_in_place(made[-1], *given))
            copies.append(Trunk(job).advance(copies[-1], *given))
            assert [kept, made[-1]] == copies[-2:]
        assert made[-1] is made[-2]
        with pytest.raises(NonFiniteError):
            forked.advance_in_place(made[-1], made_up_sum(job, 3), given[1])


def test_a_large_buffer_is_set_aside_on_a_disk_unless_that_is_full(tmp_path: Path) -> None:
    def is_on_the_disk(buffer) -> bool:
        return os.fstat(shared_memory.file_of(buffer)).st_dev == tmp_path.stat().st_dev

    data = os.urandom(SMALL_BYTES + 1)
    kept = shared_memory.set_aside(str(tmp_path), shared_memory.shared(data))
    assert kept == data and is_on_the_disk(kept) and not any(tmp_path.iterdir())
    assert shared_memory.set_aside(str(tmp_path), kept) is kept
    with mock.patch.object(os, "posix_fallocate", side_effect=OSError(errno.ENOSPC, "full")):
        kept = shared_memory.set_aside(str(tmp_path), data)
    assert kept == data and not is_on_the_disk(kept)


def test_what_a_disk_has_changed_is_never_used(tmp_path: Path) -> None:
    kept = shared_memory.set_aside(str(tmp_path), bytes(SMALL_BYTES + 1))
    os.pwrite(shared_memory.file_of(kept), b"rot", 1000)
    with mock.patch("signal.raise_signal", side_effect=SystemExit), pytest.raises(SystemExit):
        shared_memory.set_aside(str(tmp_path), kept)


def test_a_node_starts_without_a_round_on_the_trunk() -> None:
    with mock.patch.object(Trunk, "advance", side_effect=AssertionError):
        terms.fingerprint(Job(studies=(1,)))


@pytest.mark.parametrize("versions", [FIRST, NEWEST])
def test_new_runs_leave_frozen_weights_out_of_all_but_snapshots(versions) -> None:
    job = Job(studies=(3200,), network=PARTLY_FROZEN, versions=versions)
    trunk, facts = Trunk(job), RoundFacts(1, 2, 2.0, 3.0, 0.1)
    state = trunk.advance(trunk.initial_state(), made_up_sum(job, 1), facts)
    served, whole = trunk.served(state), trunk.whole(state)
    assert (FROZEN in decode(state)) == (FROZEN in decode(served)) == (versions == FIRST)
    assert len(served) == trunk.served_bytes == pytest.approx(sizes_of(job).weights_bytes, 0.01)
    assert decode(whole)[FROZEN].equal(decode(trunk.initial_state())[FROZEN])

    scans = np.random.default_rng(0).random((2, 256), np.float32)
    activations = network_of(job).wire.pack(torch.from_numpy(scans))
    other = Job(studies=(1,), network=PARTLY_FROZEN, seed=5, versions=versions)
    elsewhere = Trunk(other)  # with other frozen weights
    assert elsewhere.infer(elsewhere.served(whole), activations) == trunk.infer(served, activations)
    again = [trunk.advance(each, made_up_sum(job, 4), facts) for each in (state, whole)]
    assert again[0] == again[1]


def test_the_reserve_on_a_disk_holds_a_snapshot_with_its_frozen_weights() -> None:
    """Without that room, a server whose disk is nearly full could never be pruned."""
    trunk = Trunk(Job(studies=(3200,), network=NetworkChoice(build=f"{__name__}:mostly_frozen")))
    states = States("trunk-0", trunk, *[mock.Mock()] * 4)
    versions = Versions(trunk, *[mock.Mock()] * 3, states, *[mock.Mock()] * 3)
    reserve = Reserve(mock.Mock(), versions, mock.Mock(), mock.Mock())
    assert reserve.size_bytes > 2 * len(trunk.whole(trunk.initial_state()))


def mostly_frozen(setting: Setting) -> SplitNetwork:
    network = partly_frozen.build(setting)
    network.parts["trunk"].requires_grad_(False)[1].requires_grad_()
    return network


def test_a_partly_frozen_trunk_trains_through_faults_and_starts_another_run(tmp_path) -> None:
    code = Path(__file__).parent
    job = "studies = [640, 320]", "training.round_steps = 2"
    network = "[network]", 'build = "partly_frozen:build"', f'path = "{code}"'
    faults = event(0.4, "kill", "trunk-0", 1), event(0.7, "wipe", "hospital-1", 1)
    first = train(tmp_path, *job, *network, *faults)
    first.assert_promises_kept()
    splitledger(
        "export", first.folder.root, "--hospital", "hospital-0", "--out", tmp_path / "m.pt2"
    )

    (home := tmp_path / "second").mkdir()
    later = write_job(home, *job, "seed = 5", f'start.run = "{first.folder.root}"', *network)
    splitledger("run", later, "--dir", home / "run")
    (second := Run(RunFolder(home / "run"))).assert_promises_kept()
    parts = [
        decode(part_path(run.folder.state("trunk-1"), 0).read_bytes()) for run in (first, second)
    ]
    assert parts[0][FROZEN].equal(parts[1][FROZEN])
    assert not parts[0]["trunk.0.weight"].equal(parts[1]["trunk.0.weight"])


def test_the_history_of_a_wholly_frozen_trunk_fits_any_limit() -> None:
    assert rounds_within(1 << 20, weights_bytes=0, state_bytes=0) >= 1 << 20
