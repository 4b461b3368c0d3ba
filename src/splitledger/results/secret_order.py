"""Sends new scans to the trunk in an order that hides their names: see `learning/orders.py`."""

import contextlib
import tempfile
from collections.abc import AsyncIterator, Callable, Mapping

import numpy as np

from splitledger.data.decoders import Decode, attempt, from_decoders
from splitledger.learning.orders import to_score
from splitledger.learning.studies import Floats, Shape
from splitledger.protocol.steps import digest

Results = AsyncIterator[tuple[str, Floats | str]]  # each scan's name, and its result or its problem


async def in_secret_order(
    scans: Mapping[str, Decode],
    in_turn: Callable[[dict[str, Decode]], Results],
    secret: bytes,
    in_parallel: bool,
    shape: Shape,
) -> Results:
    """Has `in_turn` score each different scan once, and yields the results as `scans` are listed.

    Each scan is decoded twice, and the results wait in a file without a name, as neither a
    hospital's scans nor their masks need fit its memory.
    """
    with contextlib.closing(from_decoders(_mark, [*scans.values()], in_parallel, shape)) as read:
        marks = dict(zip(scans, read, strict=True))
    problems = {name: each for name, each in marks.items() if isinstance(each, str)}
    readable = {name: each for name, each in marks.items() if isinstance(each, bytes)}
    names, takers = [*readable], to_score([*readable.values()], secret, is_once=True)
    sent = {names[places[0]]: scans[names[places[0]]] for places in takers}
    found: dict[bytes, int | str] = {}  # by mark, where its result is in the file, or its problem
    with tempfile.TemporaryFile() as waiting:
        async for name, result in in_turn(sent):
            found[readable[name]] = result if isinstance(result, str) else waiting.tell()
            if not isinstance(result, str):
                np.save(waiting, result)
        for name in scans:
            if isinstance(at := problems.get(name) or found[readable[name]], str):
                yield name, at
            else:
                waiting.seek(at)
                yield name, np.load(waiting)


def _mark(decode: Decode) -> bytes | str:
    return scan if isinstance(scan := attempt(decode), str) else digest(scan.tobytes())
