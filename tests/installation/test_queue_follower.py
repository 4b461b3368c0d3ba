"""How a server's `serve` gets past a stretch of the ledger that has been trimmed."""

import asyncio
from collections.abc import Sequence
from types import SimpleNamespace
from unittest import mock

import pytest

from splitledger.errors import FatalError
from splitledger.jobs.queue_follower import QueueFollower
from splitledger.operations.recovery import _require_one_queue
from splitledger.protocol.alliance import Alliance, Record
from splitledger.protocol.entries import encode
from splitledger.protocol.generations import (
    AWAITED_LOG,
    AWAITED_RECOVERY,
    FIRST_GENERATION,
    Generation,
)
from splitledger.protocol.messages import QueueNews
from splitledger.protocol.notices import Answer, Enrolled
from splitledger.protocol.ports import LinkError
from splitledger.protocol.release import QUEUE
from splitledger.protocol.turns import TRIMMED, labelled
from splitledger.storage.queue_log import Bookmark
from splitledger.system.concurrency import Waits
from tests.notices import FIRST, notice
from tests.protocol.test_queue import queue_of, unfounded
from tests.simulation.queues.servers import FakeCopy
from tests.simulation.world import Process, World
from tests.trunk.test_window import Listed

TRUE = queue_of(("mercy", Answer(FIRST, "declined", bytes(16))))
FALSE = unfounded()
assert all(map(FALSE.read, TRUE.records[:-1]))


def sign_of(queue: Alliance, through: int = 25) -> bytes:
    return labelled(TRIMMED, encode((through, queue.chain_at(through))))


@pytest.mark.parametrize("is_recovered", [False, True])
@pytest.mark.parametrize("had_a_queue", [False, True])
def test_a_server_with_an_empty_disk_skips_only_what_was_written_without_serve(
    had_a_queue: bool, is_recovered: bool
) -> None:
    sign = sign_of(TRUE, 5) if had_a_queue and not is_recovered else b""
    ledger, cuts = Listed([b""] * 9 + [sign], trimmed=5), {0: {"": 5}} if had_a_queue else {}
    generation = Generation((5,), cuts=cuts) if is_recovered else Generation()
    server = SimpleNamespace(files={}, addresses={"trunk-0": "a:1", "trunk-1": "b:1"})
    server.write, bookmarks = server.files.__setitem__, mock.AsyncMock(read=Bookmark)
    copy, down = FakeCopy("trunk-0", unfounded(), server), mock.AsyncMock(side_effect=LinkError)
    follower = QueueFollower("trunk-0", copy, bookmarks, down, mock.Mock(), Waits())
    task = (process := Process(world := World(0), "trunk-0")).create_task(
        follower.run(ledger, generation)
    )
    world.run(lambda: world.now_s > 10)
    position, words, is_done = follower.position, follower.describe(), task.done()
    process.unwind()
    assert (position, AWAITED_LOG in words, is_done) == (
        0 if had_a_queue else 10,
        had_a_queue,
        False,
    )


def played(
    ledger: Listed,
    told: dict[str, tuple[Alliance, float]],
    generation: Generation = FIRST_GENERATION,
    known: Sequence[Record] = (),
    in_its_file: int = 4,
) -> set[str] | None:
    """Returns who has declined, by the queue of trunk-0, or None if it does not call that current.

    `told` has the queue of each other server that answers, and how long that one takes.
    """

    async def hear(peer: str) -> tuple[QueueNews, int, list]:
        if peer not in told:
            raise LinkError
        queue, after_s = told[peer]
        await asyncio.sleep(after_s)
        news = QueueNews(copy.count, 0, generation=queue.generation, read_to=30)
        return news, copy.count, queue.records[copy.count :]

    ledger.trim, ledger.append = mock.AsyncMock(), mock.AsyncMock()
    server = SimpleNamespace(
        files={}, addresses={f"trunk-{n}": f"host-{n}:1" for n in range(in_its_file)}
    )
    server.write, bookmarks = server.files.__setitem__, mock.AsyncMock(read=Bookmark)
    (copy := FakeCopy("trunk-0", unfounded(), server)).take(0, known)
    follower = QueueFollower("trunk-0", copy, bookmarks, hear, mock.Mock(), Waits())
    (process := Process(world := World(0), "trunk-0")).create_task(follower.run(ledger, generation))
    world.run(lambda: world.now_s > 12)
    is_current = follower.is_in_touch and copy.queue.is_founded
    process.unwind()
    return copy.queue.first.declined if is_current else None


def trimmed_with(*signs: bytes) -> Listed:
    return Listed([b""] * (30 - len(signs)) + [*signs], trimmed=25)


def three_others(first: Alliance, rest: Alliance, rest_s: float) -> dict:
    return {"trunk-1": (first, 0.01), "trunk-2": (rest, rest_s), "trunk-3": (rest, rest_s)}


@pytest.mark.parametrize(("lies", "others_s"), [(False, 0.1), (True, 0.1), (True, 3)])
def test_one_server_hides_no_notice_from_a_server_that_catches_up(lies, others_s) -> None:
    told = three_others(FALSE if lies else TRUE, TRUE, others_s)
    assert played(trimmed_with(sign_of(TRUE)), told) == {"mercy"}


def recovered(queue: Alliance) -> Alliance:
    later = queue.anew()
    assert all(map(later.read, [*queue.records, Record(25, cuts={"": 25})]))
    return later


RECOVERED = Generation((25,), cuts={0: {"": 25}})


@pytest.mark.parametrize("generation", [FIRST_GENERATION, RECOVERED])
@pytest.mark.parametrize("lies", [False, True])
def test_a_lone_server_is_believed_only_if_the_ledger_vouches_for_it(lies, generation) -> None:
    true, false = map(recovered, (TRUE, FALSE)) if generation.cuts else (TRUE, FALSE)
    told = {"trunk-1": (false if lies else true, 0.01)}
    assert played(trimmed_with(sign_of(true)), told, generation) == (None if lies else {"mercy"})


def test_a_new_ledger_is_told_the_queues_hash_and_nothing_is_copied_until_then() -> None:
    assert played(trimmed_with(), {"trunk-1": (recovered(FALSE), 0.01)}, RECOVERED) is None
    ledger = trimmed_with()
    assert played(ledger, {}, RECOVERED, recovered(TRUE).records) == {"mercy"}
    ledger.append.assert_awaited_once_with(sign_of(recovered(TRUE)))


def test_a_false_sign_neither_misleads_a_server_nor_stops_it_for_good() -> None:
    signs = sign_of(TRUE), sign_of(FALSE, 26)
    assert played(trimmed_with(*signs), {"trunk-1": (FALSE, 0.01)}) is None
    assert played(trimmed_with(*signs), three_others(FALSE, TRUE, 3)) == {"mercy"}


def test_a_server_answers_a_false_sign_with_a_true_one() -> None:
    played(ledger := Listed([b""] * 29 + [sign_of(FALSE)]), {}, known=TRUE.records)
    ledger.append.assert_awaited_once_with(sign_of(TRUE))


def test_recover_refuses_servers_whose_queues_differ() -> None:
    def statuses(*queues: Alliance) -> dict:
        return {
            f"trunk-{n}": mock.Mock(chain_hash=e.chain_of_notices) for n, e in enumerate(queues)
        }

    _require_one_queue(statuses(TRUE, recovered(TRUE)))
    with pytest.raises(FatalError, match="trunk-0, trunk-1 differs from that of trunk-2"):
        _require_one_queue(statuses(FALSE, FALSE, TRUE))


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="Nothing that it can reach has the truth any more."
)
def test_nor_is_a_liar_believed_that_has_erased_the_true_signs_from_the_ledger() -> None:
    assert played(trimmed_with(sign_of(FALSE)), {"trunk-1": (FALSE, 0.01)}) != set()


@pytest.mark.parametrize("is_trimmed_since", [False, True])
def test_an_emptied_server_finds_one_that_its_node_file_lacks(is_trimmed_since: bool) -> None:
    enrolled = Enrolled(FIRST, "host-2:1")
    named = labelled(QUEUE, encode(notice("trunk-2", enrolled)))
    if is_trimmed_since:
        records = recovered(queue_of(("trunk-2", enrolled))).records
        played(ledger := trimmed_with(), {}, RECOVERED, records)
        named = ledger.append.await_args_list[0].args[0]
    told = {"trunk-2": (TRUE, 0.01)}
    assert played(trimmed_with(named, sign_of(TRUE)), told, in_its_file=2) == {"mercy"}


def test_a_server_of_the_lost_time_does_not_ask_for_another_recovery() -> None:
    """The others were restored from a backup, and `recover` has gone by their queue."""
    generation = Generation((1,), cuts={0: {"": 1}}, hashes={0: {QUEUE: b"another queue's"}})
    server = SimpleNamespace(files={}, addresses={"trunk-0": "a:1", "trunk-1": "b:1"})
    server.write, bookmarks = server.files.__setitem__, mock.AsyncMock(read=Bookmark)
    (copy := FakeCopy("trunk-0", unfounded(), server)).take(0, TRUE.records)
    down = mock.AsyncMock(side_effect=LinkError)
    follower = QueueFollower("trunk-0", copy, bookmarks, down, mock.Mock(), Waits())
    process = Process(world := World(0), "trunk-0")
    process.create_task(follower.run(Listed([b""] * 30, trimmed=1), generation))
    world.run(lambda: world.now_s > 10)
    words = follower.describe()
    process.unwind()
    assert AWAITED_RECOVERY not in words and "move its folders" in words
    assert copy.queue.records == TRUE.records
