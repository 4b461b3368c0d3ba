"""The processes among which `replay` shares its tasks."""

import asyncio
import os
import time

import pytest

from splitledger.audit.replay.tasks import Fetching, Made, Recall, Start, Task
from splitledger.audit.replay.workers import _in_memory, _read, forked, run_tasks
from splitledger.hospital.home import PrunedError
from splitledger.protocol.entries import encode


def test_a_replay_that_begins_again_takes_no_result_of_its_first_try() -> None:
    """A hospital's replay finds a step pruned while a worker is applying the step before it."""
    first, second = (Start("hospital-0", (), (name,)) for name in ("first", "second"))
    done: list[tuple[Task, list[bytes]]] = []

    def perform(task: bytes, _: list[bytes]) -> Made:
        time.sleep(0.1)
        return [task], [b"weights"]

    async def fetch(*_: Fetching | list[bytes]) -> Made:
        raise PrunedError

    with forked(perform, 2) as workers:
        tasks = [first, Recall("hospital-0", (), ("pruned",))]
        with pytest.raises(PrunedError):
            asyncio.run(run_tasks(tasks, workers, fetch, lambda *_: None))
        asyncio.run(run_tasks([second], workers, fetch, lambda *each: done.append(each)))
    assert done == [(second, [encode(second)])]


@pytest.mark.parametrize("size_bytes", [0, 2**31 + 1])
def test_a_value_longer_than_one_system_call_moves_is_handed_on_whole(size_bytes: int) -> None:
    with os.fdopen(_in_memory(bytes(size_bytes)), "rb") as value:
        length = len(_read(value.fileno()))
    assert length == size_bytes
