"""A node's event loop keeps asyncio's contract, and reads its sockets first after a pause."""

import asyncio
import contextvars
import gc
import os
import random
import signal
import socket
import subprocess
import sys
import threading
import weakref
from collections.abc import Iterator

import pytest

from splitledger.event_loop import SparingLoop, WakefulLoop

_PAUSED = """

from splitledger.event_loop import SparingLoop

loop = SparingLoop()
loop.add_reader(0, lambda: (print("read"), loop.remove_reader(0)))
loop.call_later(1, lambda: (print("timed out"), loop.stop()))
loop.call_soon(lambda: print("waits", flush=True))
loop.run_forever()
"""


@pytest.fixture(params=[SparingLoop, WakefulLoop])
def runner(request: pytest.FixtureRequest) -> Iterator[asyncio.Runner]:
    with asyncio.Runner(loop_factory=request.param) as runner:
        yield runner


def test_timers_run_in_order_never_early_and_not_if_cancelled(runner: asyncio.Runner) -> None:
    loop, chance, ran = runner.get_loop(), random.Random(0), []
    dues_s = [loop.time() + chance.randrange(50) / 1000 for _ in range(1000)]
    for number, due_s in enumerate(dues_s):
        timer = loop.call_at(due_s, lambda number: ran.append((number, loop.time())), number)
        assert timer.when() == due_s
        if number % 3:
            timer.cancel()
    runner.run(asyncio.sleep(0.05))
    assert [number for number, _ in ran] == sorted(range(0, 1000, 3), key=dues_s.__getitem__)
    assert all(at_s >= dues_s[number] for number, at_s in ran)


def test_cancelled_timers_do_not_pile_up(runner: asyncio.Runner) -> None:
    loop, timers = runner.get_loop(), []
    loop.call_later(1000, print)
    for _ in range(10_000):
        timers.append(weakref.ref(timer := loop.call_later(2000, print)))
        timer.cancel()
    assert sum(each() is not None for each in timers) < 100


def test_no_call_from_a_thread_is_missed(runner: asyncio.Runner) -> None:
    """The loop has no timer, so a missed call would leave it asleep for good."""
    loop, interval_s = runner.get_loop(), sys.getswitchinterval()

    def ask_and_wait() -> int:
        for _ in range(2000):
            loop.call_soon_threadsafe((answered := threading.Event()).set)
            assert answered.wait(60)
        return 1

    async def ask_from_threads() -> int:
        return sum(await asyncio.gather(*(asyncio.to_thread(ask_and_wait) for _ in range(3))))

    sys.setswitchinterval(1e-6)
    try:
        assert runner.run(ask_from_threads()) == 3
    finally:
        sys.setswitchinterval(interval_s)


def test_a_task_that_never_waits_keeps_nothing_from_its_turn(runner: asyncio.Runner) -> None:
    loop, (near, far), seen = runner.get_loop(), socket.socketpair(), set()

    async def spin() -> None:
        loop.add_reader(near, seen.add, "readable")
        loop.add_writer(far, seen.add, "writable")
        loop.add_signal_handler(signal.SIGUSR1, seen.add, "signal")
        loop.call_later(0.01, seen.add, "timer")
        far.send(b"x")
        os.kill(os.getpid(), signal.SIGUSR1)
        while len(seen) < 4:
            await asyncio.sleep(0)
        assert loop.remove_reader(near) and loop.remove_writer(far)

    with near, far:
        runner.run(spin())


def test_a_call_has_its_context_and_its_failure_is_told(runner: asyncio.Runner) -> None:
    loop, word, seen = runner.get_loop(), contextvars.ContextVar[str]("word"), []
    loop.set_exception_handler(lambda _, told: seen.append(type(told["exception"])))
    word.set("first")
    loop.call_soon(int, "no number")
    loop.call_soon(lambda: seen.append(word.get()))
    word.set("second")
    runner.run(asyncio.sleep(0))
    assert seen == [ValueError, "first"]


def test_a_closed_loop_takes_no_call_and_keeps_no_descriptor() -> None:
    gc.collect()
    before = set(os.listdir("/proc/self/fd"))  # noqa: PTH208
    (loop := SparingLoop()).close()
    with pytest.raises(RuntimeError):
        loop.call_soon_threadsafe(print)
    del loop
    gc.collect()
    assert set(os.listdir("/proc/self/fd")) <= before  # noqa: PTH208


def test_after_a_pause_what_has_come_is_read_before_any_timer_runs() -> None:
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
    with subprocess.Popen([sys.executable, "-c", _PAUSED], **pipes) as node:
        assert node.stdout.readline() == "waits\n"
        threading.Event().wait(0.05)
        node.send_signal(signal.SIGSTOP)
        os.waitpid(node.pid, os.WUNTRACED)
        node.stdin.close()
        threading.Event().wait(1.1)
        node.send_signal(signal.SIGCONT)
        assert node.stdout.read() == "read\ntimed out\n"
