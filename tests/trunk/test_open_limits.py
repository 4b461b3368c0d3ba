"""Faults of the servers' disks and memory that have no fix yet: see the known issues."""

import errno
from unittest import mock

import pytest

from splitledger.protocol.budget import SMALL_BYTES
from splitledger.protocol.entries import TRUNK, Mark, Part, Prune
from splitledger.trunk import shared_memory
from tests.protocol.conftest import state
from tests.protocol.scripts import DIGEST, A, close, land, save, step

__all__ = ["state"]  # a fixture

pytestmark = pytest.mark.xfail(strict=True, raises=AssertionError)


def test_an_operator_can_prune_while_a_hospital_is_absent(state) -> None:
    land(state, save(step(0)), close(1, 1), Mark(0))
    land(state, Part(0, TRUNK, 0, DIGEST), Part(0, A, 1, DIGEST), Prune(0))
    assert state.pruned == 1


def test_what_a_full_disk_cannot_take_stays_out_of_uncounted_memory(tmp_path) -> None:
    with (
        mock.patch.object(shared_memory, "_reserve", side_effect=OSError(errno.ENOSPC, "full")),
        mock.patch.object(shared_memory, "allocate") as in_memory,
    ):
        shared_memory.allocate_aside(str(tmp_path), SMALL_BYTES + 1)
    assert not in_memory.called
