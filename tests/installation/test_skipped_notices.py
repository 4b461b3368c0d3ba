"""A server's queue has every notice, also if the server is upgraded late."""

import contextlib
from collections.abc import Iterator, Sequence
from types import SimpleNamespace
from unittest import mock

import pytest

from splitledger.jobs.queue_follower import QueueFollower
from splitledger.protocol.alliance import Alliance, Record
from splitledger.protocol.entries import encode
from splitledger.protocol.generations import FIRST_GENERATION
from splitledger.protocol.messages import QueueNews
from splitledger.protocol.notices import Answer, StopAt
from splitledger.protocol.ports import LinkError, OtherReleaseError
from splitledger.protocol.release import QUEUE, WIRE
from splitledger.protocol.turns import labelled
from splitledger.storage.queue_log import Bookmark
from splitledger.system.concurrency import Waits
from tests.installation.test_queue_follower import sign_of
from tests.notices import FIRST, notice
from tests.protocol.test_queue import queue_of, unfounded
from tests.simulation.queues.servers import FakeCopy
from tests.simulation.world import Process, World
from tests.trunk.test_late_upgrades import upgraded
from tests.trunk.test_window import Listed

DECLINED = "mercy", Answer(FIRST, "declined", bytes(16))
TRUE = queue_of(("operator", StopAt(FIRST, 5)), DECLINED)  # at 11, 22 and 33
END = 40


def ledger_with(records: Sequence[Record], trimmed: int = 0) -> Listed:
    values = {each.position: labelled(QUEUE, each.notice) for each in records}
    ledger = Listed([values.get(position, b"") for position in range(1, END + 1)], trimmed)
    if trimmed:
        ledger.values[-1] = sign_of(TRUE, trimmed)
    ledger.trim, ledger.append = mock.AsyncMock(), mock.AsyncMock(return_value=END)
    return ledger


@contextlib.contextmanager
def following(
    ledger: Listed, own: Sequence[Record], told: dict[str, Alliance | None], **marked: int
) -> Iterator[SimpleNamespace]:
    """`told` has the queue of each other server that answers, or None if it has another wire."""

    async def hear(peer: str) -> tuple[QueueNews, int, list[Record]]:
        if not (queue := told.get(peer)):
            raise OtherReleaseError if peer in told else LinkError
        after = copy.count if queue.chains[copy.count : copy.count + 1] == [copy.chain] else 0
        return QueueNews(after, 0, read_to=END), after, queue.records[after:]

    server = SimpleNamespace(files={}, addresses={f"trunk-{n}": f"host-{n}:1" for n in range(3)})
    server.write, waits = server.files.__setitem__, Waits()
    (copy := FakeCopy("trunk-0", unfounded(), server)).take(0, own)
    mark = Bookmark(**{"position": END * bool(own), "chain": copy.chain} | marked)
    bookmarks = mock.AsyncMock(read=lambda: mark)
    follower = QueueFollower("trunk-0", copy, bookmarks, hear, mock.Mock(), waits)
    process = Process(world := World(0), "trunk-0")
    task = process.create_task(follower.run(ledger, FIRST_GENERATION))
    world.run(lambda: world.now_s > 30)
    assert not task.done()
    with process.as_running():
        words = waits.describe()
    seen = SimpleNamespace(copy=copy, follower=follower, words=words, process=process, world=world)
    try:
        yield seen
    finally:
        process.unwind()


@pytest.mark.parametrize("skipped", [1, 2])
@pytest.mark.parametrize(("trimmed", "others"), [(0, 1), (0, 2), (35, 2)])
def test_a_skipped_notice_is_read_after_the_upgrade(skipped, trimmed, others) -> None:
    own = [each for number, each in enumerate(TRUE.records) if number != skipped]
    told = {f"trunk-{number + 1}": TRUE for number in range(others)}
    with following(ledger_with(TRUE.records, trimmed), own, told) as seen:
        assert seen.copy.queue.records == TRUE.records and seen.follower.is_in_touch


@pytest.mark.parametrize("trimmed", [0, 35])
def test_one_liar_makes_no_server_drop_its_records(trimmed: int) -> None:
    false = unfounded()
    assert all(map(false.read, [TRUE.records[0], Record(15, TRUE.records[2].notice)]))
    with (
        mock.patch.object(FakeCopy, "take", autospec=True, side_effect=FakeCopy.take) as take,
        following(ledger_with(TRUE.records, trimmed), TRUE.records, {"trunk-1": false}) as seen,
    ):
        assert seen.copy.queue.records == TRUE.records and take.call_count == 1


@pytest.mark.parametrize("is_true", [True, False])
def test_a_server_stops_where_a_later_release_has_taken_the_queue_over(is_true: bool) -> None:
    ledger = ledger_with([*TRUE.records, Record(21, upgraded(WIRE + 1))])
    told = {"trunk-1": None, "trunk-2": None if is_true else TRUE}
    with following(ledger, [], told) as seen:
        assert (seen.follower.position, seen.copy.count) == ((20, 1) if is_true else (END, 3))
        assert seen.words.startswith("an upgrade") == is_true


@pytest.mark.parametrize("wire", [WIRE - 1, WIRE])
def test_an_upgraded_server_names_its_wire_before_its_first_notice(wire: int) -> None:
    ledger, said = ledger_with(TRUE.records[:2]), notice(*DECLINED)
    with following(ledger, TRUE.records[:2], {}, wire=wire) as seen:
        task = seen.process.create_task(seen.follower.submit(said))
        seen.world.run(task.done)
    written = [call.args[0] for call in ledger.append.await_args_list]
    due = [upgraded(WIRE)] * (wire != WIRE) + [encode(said)]
    assert written == [labelled(QUEUE, each) for each in due]
