"""How a server's `serve` gets past a stretch of the ledger that has been trimmed."""

import asyncio
from types import SimpleNamespace
from unittest import mock

import pytest

from splitledger.concurrency import Waits
from splitledger.installation.scribe import Scribe
from splitledger.protocol.entries import encode
from splitledger.protocol.generations import AWAITED_LOG, Generation
from splitledger.protocol.messages import QueueNews
from splitledger.protocol.notices import Answer
from splitledger.protocol.ports import LinkError
from splitledger.protocol.turns import TRIMMED, labelled
from splitledger.storage.queue_log import Bookmark
from tests.notices import FIRST
from tests.protocol.test_queue import queue_of, unfounded
from tests.simulation.queues.servers import FakeCopy
from tests.simulation.world import Process, World
from tests.trunk.test_window import Listed


@pytest.mark.parametrize("is_recovered", [False, True])
@pytest.mark.parametrize("had_a_queue", [False, True])
def test_a_server_with_an_empty_disk_skips_only_what_was_written_without_serve(
    had_a_queue: bool, is_recovered: bool
) -> None:
    sign = labelled(TRIMMED, encode(5)) if had_a_queue and not is_recovered else b""
    ledger, cuts = Listed([b""] * 9 + [sign], trimmed=5), {0: {"": 5}} if had_a_queue else {}
    generation = Generation((5,), cuts=cuts) if is_recovered else Generation()
    server = SimpleNamespace(files={}, addresses={"trunk-0": "a:1", "trunk-1": "b:1"})
    server.write, bookmarks = server.files.__setitem__, mock.AsyncMock(read=Bookmark)
    copy, down = FakeCopy("trunk-0", unfounded(), server), mock.AsyncMock(side_effect=LinkError)
    scribe = Scribe("trunk-0", copy, bookmarks, down, mock.Mock(), Waits())
    task = (process := Process(world := World(0), "trunk-0")).create_task(
        scribe.run(ledger, generation)
    )
    world.run(lambda: world.now_s > 10)
    position, words, is_done = scribe.position, scribe.describe(), task.done()
    process.unwind()
    assert (position, AWAITED_LOG in words, is_done) == (
        0 if had_a_queue else 10,
        had_a_queue,
        False,
    )


BELIEVED = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="It believes the only server that answers."
)


@pytest.mark.parametrize(
    ("lies", "others_s"), [(False, 0.1), (True, 0.1), pytest.param(True, 3, marks=BELIEVED)]
)
def test_one_server_hides_no_notice_from_a_server_that_catches_up(lies, others_s) -> None:
    true = queue_of(("mercy", Answer(FIRST, "declined", bytes(16))))

    async def hear(peer: str) -> tuple[QueueNews, int, list]:
        await asyncio.sleep(0.01 if peer == "trunk-1" else others_s)
        records = true.records[:-1] if lies and peer == "trunk-1" else true.records
        return QueueNews(copy.count, 0, read_to=30), copy.count, records[copy.count :]

    ledger = Listed([b""] * 29 + [labelled(TRIMMED, encode(25))], trimmed=25)
    ledger.trim = mock.AsyncMock()
    server = SimpleNamespace(files={}, addresses={f"trunk-{n}": f"host-{n}:1" for n in range(4)})
    server.write, bookmarks = server.files.__setitem__, mock.AsyncMock(read=Bookmark)
    copy = FakeCopy("trunk-0", unfounded(), server)
    scribe = Scribe("trunk-0", copy, bookmarks, hear, mock.Mock(), Waits())
    (process := Process(world := World(0), "trunk-0")).create_task(scribe.run(ledger, Generation()))
    world.run(lambda: world.now_s > 10)
    is_current = scribe.is_in_touch
    process.unwind()
    assert is_current
    assert copy.queue.first.declined == {"mercy"}
