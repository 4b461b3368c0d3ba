"""No news of a lost time moves a restored node, and no cut of another log takes a stored entry."""

import asyncio
import itertools
from pathlib import Path
from types import SimpleNamespace
from unittest import mock

import pytest

from splitledger.errors import FatalError
from splitledger.identity.authorities import Authorities
from splitledger.identity.revocations import Revocations
from splitledger.jobs.queue_follower import QueueFollower
from splitledger.ledger import succession
from splitledger.ledger.member import process
from splitledger.ledger.member.rules import Found
from splitledger.protocol.entries import NO_OP, Mark, Pause
from splitledger.protocol.generations import FIRST_GENERATION, Generation
from splitledger.protocol.messages import AskRevoked, Revoked, SwapRevoked
from splitledger.protocol.ports import DamagedError
from splitledger.protocol.release import QUEUE
from splitledger.storage.ownership import own_records
from splitledger.storage.queue_log import Bookmark
from splitledger.system.concurrency import Waits, race
from splitledger.trunk.log.archive import Archive
from tests.installation.test_queue_follower import TRUE, trimmed_with, unfounded
from tests.simulation.queues.servers import FakeCopy
from tests.simulation.world import Process, World
from tests.trunk.lone import JOB, OPENING, chain_hash_of, encoded

NODES = "trunk-0", "trunk-1", "ledger-0"
LATER = Generation((9,))


class Nodes:
    def __init__(self, home: Path) -> None:
        self.authorities = Authorities.found(home / "authorities")
        self.credentials = {name: self.authorities.issue(name, home / name) for name in NODES}
        self.running, self.said = {}, []
        self.restore(*NODES)

    def restore(self, *names: str) -> None:
        for name in names:
            self.credentials[name].generation.unlink(missing_ok=True)
            self.running[name] = Revocations(self.credentials[name], lambda: None)

    async def ask(self, caller: str, server: str, opening) -> Revoked:
        await self.running[server].answer(channel := mock.AsyncMock(peer=caller), opening)
        self.said += [opening, answer := channel.send.call_args.args[0]]
        return answer

    async def swap(self, caller: str, server: str) -> None:
        own = self.running[caller]
        opening = SwapRevoked(own.lists.core, own.lists.edge, nonce=own.succession.nonce)
        await own.take(await self.ask(caller, server, opening))

    async def summon(self, generation: Generation) -> None:
        """The operator reaches only trunk-0."""
        nonces = []
        for _ in range(3):
            news = self.authorities.summon(generation, nonces)
            nonces = (await self.ask("operator", "trunk-0", news)).nonces
            for name in NODES[1:]:
                await self.swap(name, "trunk-0")
            await self.ask("hospital-0", "trunk-0", AskRevoked())


@pytest.fixture
def nodes(tmp_path: Path, monkeypatch) -> Nodes:
    monkeypatch.setattr("splitledger.identity.revocations.REVOCATIONS_DELAY_S", 0)
    return Nodes(tmp_path)


@pytest.mark.parametrize("restored", NODES[1:])
def test_nothing_that_was_said_in_a_lost_time_moves_a_restored_node(nodes, restored) -> None:
    async def play() -> None:
        for generation in Generation(is_ending=True), LATER:
            await nodes.summon(generation)
            assert all(each.generation == generation for each in nodes.running.values())
        nodes.restore(restored)
        await nodes.swap(restored, "trunk-0")
        for news in [each for each in nodes.said if isinstance(each, Revoked)]:
            await nodes.running[restored].take(news)
            await nodes.ask("operator", restored, news)

    asyncio.run(play())
    assert nodes.running[restored].generation == FIRST_GENERATION
    assert not nodes.credentials[restored].generation.exists()


@pytest.mark.parametrize("in_use", [0, 1])
def test_a_node_that_missed_the_summons_goes_where_the_members_are(nodes, in_use: int) -> None:
    async def play() -> None:
        await nodes.summon(LATER)
        nodes.restore("trunk-1")
        await nodes.swap("trunk-1", "trunk-0")
        looks, enough = itertools.count(), asyncio.Event()

        async def commits_in(_, number: int) -> bool:
            if next(looks) == 5:
                enough.set()
            return number == in_use

        own = nodes.running["trunk-1"], nodes.credentials["trunk-1"]
        with mock.patch.multiple(succession, commits_in=commits_in, LOOK_S=0):
            await race(succession.until_replaced((0, False), *own, ["member:1"]), enough.wait())

    asyncio.run(play())
    assert Revocations(nodes.credentials["trunk-1"], lambda: None).generation.number == in_use


@pytest.mark.parametrize("waiting", [1, 2])
@pytest.mark.parametrize("found", [None, Found(), Found(reached=5), Found(epoch=1)])
def test_only_a_blank_member_joins_two_that_wait_in_a_later_generation(found, waiting) -> None:
    member = mock.MagicMock(_startup=mock.Mock(found=found), _config=JOB)
    member._endpoints.of_generation().nonces = mock.AsyncMock(return_value=[*range(waiting)])
    is_awaited = asyncio.run(process._Member.is_awaited_in(member, 1))
    assert is_awaited == (found == Found() and waiting == 2)


def test_each_backup_has_its_own_cuts_after_restores_from_two(nodes: Nodes) -> None:
    first = nodes.authorities.declare(FIRST_GENERATION.cut_off(100, 1, {"": b"a"}))
    second = nodes.authorities.declare(FIRST_GENERATION.cut_off(50, 2, {"": b"b"}))
    found = map(nodes.authorities.generation_numbered, range(3))
    assert [*found] == [FIRST_GENERATION, first, second]


SHARED = encoded(*OPENING)
OWN, OTHER = [*SHARED, *encoded(Mark(0)), NO_OP], [*SHARED, *encoded(Pause(0)), NO_OP, NO_OP]


@pytest.mark.parametrize("label", ["", "later"])
@pytest.mark.parametrize("end", range(len(SHARED), len(OTHER) + 1))
def test_a_log_is_cut_only_where_its_hash_is_the_cuts(tmp_path, end: int, label: str) -> None:
    hashes = {label: chain_hash_of(OTHER[:end])}
    generation = FIRST_GENERATION.cut_off(99, 2, hashes, {label: end}).of_job(label)

    async def reopened() -> int:
        async with own_records(tmp_path, "a server", Waits()) as records:
            (archive := Archive(JOB, "run", records)).extend(OWN)
            await race(archive.keep_writing(), archive.until_durable(len(OWN)))
            try:
                return Archive(JOB, "run", records, generation).state.position
            except (DamagedError, FatalError) as error:  # the first has the records moved aside
                return type(error)

    expected = DamagedError if end == len(SHARED) else len(OWN) if end > len(OWN) else FatalError
    assert asyncio.run(reopened()) == expected


def test_a_queue_is_not_cut_where_another_was_measured() -> None:
    server = SimpleNamespace(files={}, addresses={"trunk-0": "host-0:1"})
    server.write, bookmarks = server.files.__setitem__, mock.AsyncMock(read=Bookmark)
    (own := FakeCopy("trunk-0", unfounded(), server)).take(0, TRUE.records)
    generation = FIRST_GENERATION.cut_off(
        TRUE.records[-1].position - 1, 1, {QUEUE: b"another"}, {"": 0}
    )
    follower = QueueFollower("trunk-0", own, bookmarks, mock.AsyncMock(), mock.Mock(), Waits())
    running = Process(world := World(0), "trunk-0")
    running.create_task(follower.run(trimmed_with(), generation))
    world.run(lambda: world.now_s > 5)
    assert own.queue.records == TRUE.records and "queue is not the one" in follower.describe()
    running.unwind()


def test_only_a_process_from_before_the_declaration_has_seen_a_generation_begin(nodes) -> None:
    older, newer = (nodes.running[name].succession for name in NODES[1:])
    news = nodes.authorities.summon(LATER, [older.nonce, newer.nonce], [older.nonce])
    assert older.hear(b"", news.summons) and newer.hear(b"", news.summons)
    assert (older.seen_to_begin, newer.seen_to_begin) == (LATER.number, None)
