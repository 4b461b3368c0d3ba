"""Tiles flow into a fork and out of it, and an upload that stalls keeps nothing from the others."""

import asyncio
import gc
import itertools
from types import SimpleNamespace

import numpy as np
import psutil
import pytest

from splitledger.learning.trunk import Trunk
from splitledger.protocol.models import ModelError, NonFiniteError
from splitledger.trunk import forks
from splitledger.trunk.calls import AwaitedWorkers
from splitledger.trunk.head_starts import ABOUT_TO_ARRIVE_S, HeadStart
from tests.clusters import wait_until
from tests.learning.test_forks import JOB, floats, forked

SIZE_BYTES = 16 << 20
PIECE_BYTES = SIZE_BYTES // 32


@pytest.fixture(scope="module")
def server():
    with forked(JOB) as (trunk, fork_server):
        yield trunk, trunk.served(trunk.initial_state()), fork_server


@pytest.fixture(autouse=True)
def a_quick_link_and_an_idle_fork(server, monkeypatch) -> None:
    gc.collect()  # as an earlier test's traceback may hold the fork
    ticks = itertools.count()
    monkeypatch.setattr(forks, "time", SimpleNamespace(monotonic=lambda: next(ticks) * 1e-5))
    server[0].forward(server[1], floats(PIECE_BYTES, 0))


def features_of(served, activations) -> bytes:
    return Trunk(JOB).forward(bytes(served), activations).features


def upload(trunk, served, seed: int, until_bytes: int = SIZE_BYTES) -> memoryview:
    """The room is NaN where nothing has come yet."""
    room, activations = trunk.room(SIZE_BYTES), floats(SIZE_BYTES, seed)
    np.frombuffer(room, np.uint8).fill(255)
    arriving = trunk.arriving(room, lambda: served)
    for end in range(PIECE_BYTES - 4, until_bytes, PIECE_BYTES):
        room[max(0, end - PIECE_BYTES) : end] = activations[max(0, end - PIECE_BYTES) : end]
        arriving(end)
    room[:until_bytes] = activations[:until_bytes]
    return room


def until_idle(fork_server: psutil.Process) -> None:
    wait_until(lambda: all(each.status() == "sleeping" for each in fork_server.children()))


def test_a_fork_has_done_with_the_first_studies_before_the_last_have_come(server) -> None:
    trunk, served, fork_server = server
    room = upload(trunk, served, 1)
    until_idle(fork_server)
    np.frombuffer(room, np.uint8)[: SIZE_BYTES // 2] = 255  # which nobody reads again
    assert trunk.forward(served, room).features == features_of(served, floats(SIZE_BYTES, 1))


def test_a_head_start_on_other_weights_is_not_used(server) -> None:
    trunk, served, _ = server
    newer = trunk.shared(bytes(served[:-900_000]) + bytes(floats(900_000, 0)))
    room = upload(trunk, served, 2)
    assert trunk.forward(newer, room).features == features_of(newer, room)


def test_another_pass_takes_the_fork_of_an_upload_that_has_stalled(server) -> None:
    trunk, served, fork_server = server
    stalled = upload(trunk, served, 3, SIZE_BYTES // 2)
    for seed in 4, 5:
        room = upload(trunk, served, seed)
        assert trunk.forward(served, room).features == features_of(served, room)
    assert len(fork_server.children()) == 1
    stalled[:] = floats(SIZE_BYTES, 3)
    assert trunk.forward(served, stalled).features == features_of(served, stalled)


def test_the_head_start_of_a_failed_upload_is_not_taken_for_the_next_ones(server) -> None:
    trunk, served, _ = server
    upload(trunk, served, 6, SIZE_BYTES // 2)
    (room := trunk.room(SIZE_BYTES))[:] = floats(SIZE_BYTES, 7)
    assert trunk.forward(served, room).features == features_of(served, room)


def test_a_fork_outlives_the_room_that_it_was_about_to_read(server) -> None:
    trunk, served, fork_server = server
    [fork] = fork_server.children()
    fork.suspend()
    upload(trunk, served, 8)
    while trunk._idle_rooms:
        trunk._free(trunk._idle_rooms.pop())
    fork.resume()
    room = upload(trunk, served, 9)
    assert trunk.forward(served, room).features == features_of(served, room)
    assert fork_server.children() == [fork]


@pytest.mark.parametrize("upload_s", [0.004, 0.03, 0.1, 5])
def test_it_begins_only_when_the_rest_is_about_to_arrive(upload_s: float) -> None:
    early = HeadStart(1, 1000, bytes)
    left_s = [
        upload_s * (1 - n / 1000)
        for n in range(1001)
        if early.is_worth_telling(n, n * upload_s / 1000)
    ]
    assert 0.5 * min(upload_s, ABOUT_TO_ARRIVE_S) < max(left_s) < ABOUT_TO_ARRIVE_S + 1e-9


def download(trunk, served, pulled, meanwhile=lambda: None):
    """Returns how `finish` has ended, and each early piece as it was when it left."""
    inner, pieces = trunk.forward(served, floats(SIZE_BYTES, 0)), []

    def leaving(data: memoryview, final_bytes: int) -> None:
        pieces.append(bytes(data[sum(map(len, pieces)) : final_bytes]))
        meanwhile()

    try:
        return asyncio.run(AwaitedWorkers(1).run(inner.finish, pulled, None, leaving)), pieces
    except (ModelError, NonFiniteError) as error:
        return error, pieces


def test_the_gradient_leaves_in_pieces_that_are_final(server) -> None:
    trunk, served, _ = server
    pulled = floats(32 * trunk.cut.feature_bytes, 1)
    found, pieces = download(trunk, served, pulled)
    expected = Trunk(JOB).forward(bytes(served), floats(SIZE_BYTES, 0)).finish(pulled)
    assert len(pieces) > 1 and bytes(expected.of_activations).startswith(b"".join(pieces))
    assert found.of_activations == expected.of_activations
    assert found.trunk_digest == expected.trunk_digest


def test_a_gradient_that_is_not_finite_never_leaves_whole(server) -> None:
    trunk, served, _ = server
    pulled = np.full(32 * trunk.cut.feature_bytes // 4, np.inf, np.float32).tobytes()
    found, pieces = download(trunk, served, pulled)
    assert isinstance(found, NonFiniteError)
    assert 0 < sum(map(len, pieces)) < SIZE_BYTES
