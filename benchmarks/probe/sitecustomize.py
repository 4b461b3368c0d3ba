"""Loaded into every Python process of a benchmark, from whichever commit, to show where time goes.

It gives each thread's name to the kernel, which keeps the time of each. An event loop serves
several stages in one thread, so one of its callbacks in sixteen is timed, and booked to the stage
of the task that it resumes. The totals lie in a file named after the process.
"""

import asyncio
import collections
import functools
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
_run = asyncio.Handle._run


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


def _run_and_sample(handle: asyncio.Handle) -> None:
    turn = next(_turns)
    if turn * 0.618034 % 1 * _ONE_IN >= 1:  # evenly spread, and in step with no cycle of callbacks
        return _run(handle)
    _start_publishing(os.getpid())
    callback = handle._callback
    stage, began_s = _stage_of(callback), time.thread_time()
    _run(handle)
    spent_s = time.thread_time() - began_s
    _spent_s[stage or _stage_of(callback) or "other"] += spent_s * _ONE_IN
    return None


def _publish(path: Path) -> None:
    while True:
        time.sleep(1)
        if _spent_s:
            path.with_suffix(".new").write_text(json.dumps(dict(_spent_s)))
            path.with_suffix(".new").replace(path)


@functools.cache
def _start_publishing(pid: int) -> None:
    """Once in each process, as a fork inherits no thread."""
    path = Path(os.environ["BENCHMARK_PROBE"], f"{pid}.json")
    threading.Thread(target=_publish, args=(path,), name="probe", daemon=True).start()


if os.environ.get("BENCHMARK_PROBE"):
    threading.setprofile(_name_thread)
    asyncio.Handle._run = _run_and_sample
