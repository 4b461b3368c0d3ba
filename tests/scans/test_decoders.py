"""Scans that go to the decoders in parcels are still answered, and blamed, one by one."""

import asyncio
import errno
import functools
import multiprocessing
import os
from unittest.mock import Mock

import numpy as np
import pytest

from splitledger.data import decoders
from splitledger.errors import FatalError, is_passing
from splitledger.learning.studies import Floats
from splitledger.results.exported import ExportedModel
from splitledger.results.predict import predict

SHAPE = (1, 2, 2)
BAD = 261  # in the second batch, and in the middle of a parcel


def numbered(bad: decoders.Decode) -> list[decoders.Decode]:
    scans = (functools.partial(np.full, SHAPE, number, np.float32) for number in range(300))
    return [bad if number == BAD else scan for number, scan in enumerate(scans)]


def crash() -> Floats:
    os._exit(1)


def falter() -> Floats:
    raise OSError(errno.EIO, "Input/output error")


@pytest.mark.parametrize("processes", [1, 3])
def test_only_the_scan_that_crashes_is_blamed(
    processes: int, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(decoders, "DECODERS", processes)
    results = list(decoders.decoded(numbered(crash), True, SHAPE))
    assert "decoder crashed" in results.pop(BAD)
    assert [np.max(each) for each in results] == [*range(BAD), *range(BAD + 1, 300)]


def test_a_passing_error_comes_at_its_own_scans_turn() -> None:
    results = decoders.decoded(numbered(falter), True, SHAPE)
    assert [np.max(next(results)) for _ in range(BAD)] == [*range(BAD)]
    with pytest.raises(OSError, match="Input/output") as raised:
        next(results)
    assert is_passing(raised.value)


def test_an_error_in_scoring_ends_the_decoders() -> None:
    model = Mock(ExportedModel, batch_size=2, network=Mock(input_shape=SHAPE), untrained=Mock())
    model.score.side_effect, before = FatalError("declined"), {*multiprocessing.active_children()}
    scans = dict.fromkeys("abcdef", functools.partial(np.zeros, SHAPE))
    with pytest.raises(FatalError, match="declined"):
        asyncio.run(anext(predict(model, scans, in_parallel=True)))
    assert {*multiprocessing.active_children()} <= before
