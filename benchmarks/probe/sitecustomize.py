"""Loaded into every Python process of a benchmark, from whichever commit, to show where time goes.

It gives each thread's name to the kernel, which keeps the time of each. An event loop serves
several stages in one thread, so one in sixteen of the calls that it queues is timed, and booked to
the stage of the task that it resumes. The totals lie in a file named after the process.
"""

import asyncio
import collections
import itertools
import json
import os
import re
import sys
import threading
import time
from pathlib import Path

# The outermost coroutine of a task that is in one of these modules decides its stage.
STAGES = {
    "rounds": (
        "trunk/aggregation/",
        "trunk/aggregator",
        "trunk/sums",
        "trunk/tally",
        "trunk/versions",
        "trunk/snapshots",
    ),
    "replication": (
        "trunk/replicas",
        "trunk/repair",
        "storage/blobs",
        "hospital/books",
        "hospital/store",
    ),
    "ledger": (
        "splitledger/ledger/",
        "aiohttp/",
        "trunk/coordination/",
        "trunk/log/",
        "trunk/membership/",
        "trunk/passes/proposals",
        "trunk/log_reader",
        "trunk/archive",
        "trunk/peers",
        "trunk/replication",
        "trunk/scribe",
        "hospital/errands",
        "hospital/home",
    ),
    "moving": ("splitledger/transport/channel", "splitledger/transport/tls"),
}
_ONE_IN = 16
_spent_s: collections.Counter[str] = collections.Counter()
_turns = itertools.count()
_run_forever = asyncio.BaseEventLoop.run_forever


def _name_thread(*_: object) -> None:
    sys.setprofile(None)
    name = re.sub(r"[-_][0-9].*", "", threading.current_thread().name)
    Path("/proc/thread-self/comm").write_text(name[:15])


def _stage_of(callback: object) -> str:
    task = getattr(callback, "__self__", None)
    coroutine = task.get_coro() if isinstance(task, asyncio.Task) else None
    while code := getattr(coroutine, "cr_code", None):
        if code.co_name == "receive_any":  # a server waits for a conversation, of any stage
            break
        for stage, modules in STAGES.items():
            if any(module in code.co_filename for module in modules):
                return stage
        coroutine = coroutine.cr_await
    return ""


def _timed(callback, *args: object) -> None:
    stage, began_s = _stage_of(callback), time.thread_time()
    callback(*args)
    spent_s = time.thread_time() - began_s
    _spent_s[stage or _stage_of(callback) or "other"] += spent_s * _ONE_IN


def _run_and_sample(loop: asyncio.BaseEventLoop) -> None:
    """Every loop resumes its tasks through `call_soon`, however it then runs them."""
    call_soon = type(loop).call_soon

    def sample(*call: object, context: object = None) -> asyncio.Handle:
        # These are evenly spread, and in step with no cycle of callbacks.
        if next(_turns) * 0.618034 % 1 * _ONE_IN < 1:
            call = _timed, *call
        return call_soon(loop, *call, context=context)

    loop.call_soon = sample
    if not any(thread.name == "probe" for thread in threading.enumerate()):  # a fork has none
        path = Path(os.environ["BENCHMARK_PROBE"], f"{os.getpid()}.json")
        threading.Thread(target=_publish, args=(path,), name="probe", daemon=True).start()
    _run_forever(loop)


def _publish(path: Path) -> None:
    while True:
        time.sleep(1)
        if _spent_s:
            path.with_suffix(".new").write_text(json.dumps(dict(_spent_s)))
            path.with_suffix(".new").replace(path)


if os.environ.get("BENCHMARK_PROBE"):
    threading.setprofile(_name_thread)
    asyncio.BaseEventLoop.run_forever = _run_and_sample
