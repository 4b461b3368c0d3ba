"""Makes one server hold or compute wrong bytes, elsewhere than in a pass's arithmetic."""

import asyncio
import contextlib
import random
from collections.abc import Callable, Iterator
from typing import Literal
from unittest import mock

from msgspec.structs import replace

from splitledger.trunk.aggregation.states import States
from splitledger.trunk.passes.admission import Granted
from splitledger.trunk.passes.computing import Computing
from splitledger.trunk.passes.groups import Groups
from splitledger.trunk.server import TrunkServer
from tests.simulation.model import mix

Place = Literal["upload", "download", "waiting gradient", "round", "part", "terms"]


def now_and_then(server: str, chance: random.Random) -> contextlib.AbstractContextManager:
    """It errs once, in a place of which a job that checks every pass has to find every error."""
    left = [True]
    place = chance.choice(["upload", "download", "round", "part"])
    return flipping(server, place, lambda: left and chance.random() < 0.3 and left.pop())


def _flipped(data) -> memoryview:
    return memoryview(bytearray(data[:-1]) + bytes([data[-1] ^ 1]))


@contextlib.contextmanager
def flipping(server: str, place: Place, is_due: Callable[[], object] = lambda: True) -> Iterator:
    """Yields a list that has one item for each time that the server has gone wrong."""
    struck = []

    def strikes() -> bool:
        if is_here := asyncio.get_running_loop().name == server and bool(is_due()):
            struck.append(place)
        return is_here

    async def upload(computing, granted, studies, announced=None, weights=None):
        activations = await sound(computing, granted, studies, announced, weights)
        return _flipped(activations) if announced and strikes() else activations

    async def download(granted, said, gradient):
        is_wrong = granted.claim.is_step and strikes()
        return await sound(granted, said, _flipped(gradient) if is_wrong else gradient)

    def waiting_gradient(groups, gradient):
        return _flipped(gradient) if strikes() else sound(groups, gradient)

    def round_(states, advance, before, total, facts):
        return sound(states, advance, before, mix(total) if strikes() else total, facts)

    async def part(states, version):
        state = await sound(states, version)
        return _flipped(state) if strikes() else state

    def terms(own, name, run, job, given, *more):
        sound(own, name, run, job, replace(given, numerics="wrong") if strikes() else given, *more)

    owner, name, faulty = {
        "upload": (Computing, "_receive_activations", upload),
        "download": (Granted, "send_last", download),
        "waiting gradient": (Groups, "_copy", waiting_gradient),
        "round": (States, "_round", round_),
        "part": (States, "part", part),
        "terms": (TrunkServer, "__init__", terms),
    }[place]
    sound = getattr(owner, name)
    with mock.patch.object(owner, name, faulty):
        yield struck
