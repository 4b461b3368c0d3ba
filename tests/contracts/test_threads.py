"""A system call that fails once on a thread costs that thread's pool, or its work, nothing."""

import asyncio
import errno
import io
import os
import threading
from unittest import mock

import pytest

from splitledger.installation import children
from splitledger.process import ThreadWorkers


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


def test_a_jobs_log_is_copied_on_after_a_read_that_fails(capfd: pytest.CaptureFixture[str]) -> None:
    reads = [b"first\n", OSError(errno.EIO, "failed"), b"error: second\n", b""]

    class Pipe(io.RawIOBase):
        def readable(self) -> bool:
            return True

        def readinto(self, buffer) -> int:
            if isinstance(read := reads.pop(0), OSError):
                raise read
            buffer[: len(read)] = read
            return len(read)

    children._pass_on(io.BufferedReader(Pipe()), last := [])
    assert last == ["error: second"] and capfd.readouterr().err == "first\nerror: second\n"
