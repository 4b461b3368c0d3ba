"""How work goes to threads, and that a system call which fails once there costs nothing."""

import asyncio
import errno
import os
import threading
import weakref
from unittest import mock

import pytest

from splitledger.node.process import ThreadWorkers
from splitledger.system.threads import Threads


def test_workers_go_on_if_a_thread_cannot_lower_its_priority() -> None:
    workers = ThreadWorkers(1, "passes", 10)
    with mock.patch.object(os, "setpriority", side_effect=OSError(errno.ENOMEM, "no memory")):
        assert asyncio.run(workers.run(int, "1")) == 1


def test_work_for_which_no_thread_could_be_started_is_not_done_later() -> None:
    """Its caller has been told that it failed, and may have started afresh."""
    workers, done = ThreadWorkers(1, "updates"), []
    failing = mock.patch.object(threading.Thread, "start", side_effect=RuntimeError("no thread"))
    with failing, pytest.raises(RuntimeError, match="no thread"):
        asyncio.run(workers.run(done.append, "stale"))
    asyncio.run(workers.run(done.append, "new"))
    assert done == ["new"]


def test_work_that_is_given_up_has_ended_or_never_begins() -> None:
    async def cancel_both() -> None:
        threads = Threads(1, "one")
        running = asyncio.create_task(threads.run(slow, give_up=may_end.set))
        queued = asyncio.create_task(threads.run(done.append, "queued"))
        await asyncio.to_thread(has_begun.wait)
        threads.start(done.append, "unheeded").cancel()
        for task in queued, running:
            task.cancel()
            await asyncio.wait([task])
        assert done == ["slow"]
        threads.close()

    def slow() -> None:
        has_begun.set()
        may_end.wait()
        done.append("slow")

    has_begun, may_end, done = threading.Event(), threading.Event(), []
    asyncio.run(cancel_both())
    assert done == ["slow"]


def test_a_thread_keeps_nothing_of_its_work_and_ends_with_its_pool() -> None:
    async def work() -> threading.Thread:
        threads, given = Threads(4, "four"), {1}
        made = await threads.run(set, given)
        left = weakref.ref(given), weakref.ref(made)
        del given, made
        await asyncio.sleep(0)
        assert [each() for each in left] == [None, None]
        [thread] = {await threads.run(threading.current_thread) for _ in range(20)}
        return thread

    (thread := asyncio.run(work())).join(60)
    assert not thread.is_alive()


def test_one_thread_works_in_order_whatever_its_calls_raise() -> None:
    async def work() -> list[object]:
        threads = Threads(1, "one")
        calls = (done.append, 1), (next, iter(())), (int, "x"), (done.append, 2)
        return await asyncio.gather(*(threads.run(*call) for call in calls), return_exceptions=True)

    done: list[int] = []
    assert [*map(type, asyncio.run(work()))][1:3] == [RuntimeError, ValueError] and done == [1, 2]
