"""What `recover` decides, in virtual time, with the trunk servers played by the test.

test_recover.py gives the command to real clusters.
"""

import asyncio
from collections.abc import Callable
from dataclasses import dataclass, field
from pathlib import Path
from unittest import mock

import pytest

from splitledger.config.timing import LOSS_NOTICED_S
from splitledger.errors import BadInputError, FatalError
from splitledger.identity.authorities import Authorities
from splitledger.operations import recovery
from splitledger.protocol.generations import (
    AWAITED_LOG,
    AWAITED_RECOVERY,
    AWAITED_RECOVERY_WITHOUT,
    Generation,
)
from splitledger.protocol.roster import Place, Roster, Stage
from tests.simulation.world import Process, World

PRESENT = Generation((2,))


def cut_at(end: int) -> Generation:
    return Generation((2, end), hashes={1: {"": "abcde"[:end]}})


@dataclass
class Server:
    """It takes a second over each piece of news, and another to sync its log or become ready."""

    log: str  # a letter for each entry
    waits: str = AWAITED_RECOVERY
    ready: bool = False
    has_yet_to_notice: bool = False  # that the ledger is lost
    closed: bool = False
    stages: dict[str, Stage] = field(default_factory=dict)  # as its log has them
    generation: Generation = PRESENT
    unread: str = ""  # what it reads from the old ledger before it stops
    durable: int = 0
    once_stored: int = 0
    silent_for: int = 0  # so many questions about its log
    then: Callable[[], None] = lambda: None  # as it fails to answer one
    has_heard: Generation | None = None

    async def hear(self, news: Generation) -> None:
        if news.rank <= (self.has_heard or self.generation).rank:
            return
        self.has_heard = news
        await asyncio.sleep(1)
        self.log, self.unread, self.generation = self.log + self.unread, "", news
        self.waits = "" if news.number > PRESENT.number or self.waits == "stale" else self.waits
        await asyncio.sleep(1)
        self.durable = len(self.log)
        self.ready = not news.is_ending and "added" not in self.stages.values()

    def status(self) -> mock.Mock:
        places = {name: Place(stage) for name, stage in self.stages.items()}
        return mock.Mock(
            **{name: getattr(self, name) for name in ("generation", "ready", "closed", "durable")},
            once_stored=self.once_stored,
            saved=0,
            position=len(self.log),
            chain_hash=self.log[: self.durable],
            roster=Roster({"trunk-0": Place(), "trunk-1": Place()} | places, 2),
        )


class Alliance:
    """Plays the operator's connection and its authorities. A server that is None is down."""

    def __init__(self, folder: Path, *servers: Server | None) -> None:
        self.servers = {f"trunk-{number}": server for number, server in enumerate(servers)}
        self.network, self.nonces = mock.Mock(servers=self.servers), set()
        self.generation, self.declared, self.took_s = PRESENT, [], 0.0
        self.generation_file = folder / "generation"
        self._folder, self._hearing = mock.Mock(authorities=folder), []

    def recover(self, *without: str, start_s: float = 0, **accepted: int) -> object:
        world = World(0)
        process = Process(world, "operator")
        stand_ins = dict.fromkeys(["Operator", "Authorities"], lambda *_: self)
        with mock.patch.multiple(recovery, RunFolder=mock.Mock(), **stand_ins):
            work = recovery.recover_ledger(self._folder, [*without], start_s, **accepted)
            task = process.create_task(work)
            world.run(lambda: task.done() or world.now_s > 1000)
            process.unwind()
        self.took_s = world.now_s
        assert not world.failure
        return task.result()

    def generation_numbered(self, number: int) -> Generation:
        return self.generation.back_to(number)

    def summon(self, generation: Generation, *_) -> Generation:
        return generation

    def declare(self, generation: Generation) -> Generation:
        self.declared.append(generation)
        return generation

    async def revoke(self, news: Generation) -> None:
        assert news
        for server in filter(None, self.servers.values()):
            self._hearing.append(asyncio.create_task(server.hear(news)))

    async def survey(self) -> dict[str, mock.Mock | None]:
        statuses = {name: server and server.status() for name, server in self.servers.items()}
        for name, status in statuses.items():
            if status:
                waits = self.servers[name].waits.replace("stale", AWAITED_RECOVERY)
                status.waiting = {name: waits} if waits else {}
        return statuses

    async def inspect(self, name: str, seen: tuple[int, str]) -> mock.Mock | None:
        await asyncio.sleep(0.1)
        server = self.servers[name]
        if server.silent_for:
            server.silent_for -= 1
            server.then()
            return None
        if len(server.log) >= seen[0] and server.log[: seen[0]] != seen[1]:
            raise FatalError("forked")
        return server.status()

    async def reaches_the_ledger(self, name: str) -> bool:
        """One that finds it gone says so from then on."""
        if (server := self.servers[name]).has_yet_to_notice:
            server.ready, server.waits, server.has_yet_to_notice = False, AWAITED_RECOVERY, False
        return server.ready

    def close(self) -> None:
        pass


def test_the_new_ledger_begins_at_the_end_of_the_longest_log_once_all_have_stopped(
    tmp_path,
) -> None:
    alliance = Alliance(tmp_path, Server("abcd", waits=""), Server("abc", unread="de"))
    status = alliance.recover()
    assert alliance.declared == [Generation((2,), is_ending=True), cut_at(5)]
    assert (status.position, status.ready, status.generation) == (5, True, cut_at(5))


@pytest.mark.parametrize("silent_for", [0, 3])
def test_no_ledger_begins_after_logs_that_differ(tmp_path: Path, silent_for: int) -> None:
    alliance = Alliance(tmp_path, Server("abX"), Server("abcd", silent_for=silent_for))
    with pytest.raises(FatalError, match="trunk-0 and trunk-1 have read different logs"):
        alliance.recover()
    assert [each.is_ending for each in alliance.declared] == [True]


def test_a_server_that_dies_as_logs_are_compared_is_not_called_wrong(tmp_path: Path) -> None:
    """The operator would be told to go without it, and lose the steps that only it holds."""
    alliance = Alliance(tmp_path, Server("abc"), longest := Server("abcde", silent_for=1))
    longest.then = lambda: alliance.servers.update({"trunk-1": None})
    with pytest.raises(FatalError, match=r"^trunk-1 did not answer"):
        alliance.recover()


@pytest.mark.parametrize("log_then", ["abcde", ""])
def test_a_server_that_restarts_as_logs_are_compared_cuts_no_log_short(tmp_path, log_then) -> None:
    alliance = Alliance(tmp_path, Server("abc"), longest := Server("abcde", silent_for=1))
    longest.then = lambda: setattr(longest, "log", log_then)
    assert alliance.recover().generation == cut_at(5)


def test_a_server_that_is_put_back_to_the_old_ledger_does_not_count_as_recovered(tmp_path) -> None:
    server = Server("abcde", silent_for=1, stages={"trunk-1": "retired"})
    server.then = lambda: vars(server).update(generation=PRESENT, ready=True)
    assert Alliance(tmp_path, server).recover().generation == cut_at(5)


def test_a_server_that_still_uses_the_old_ledger_is_waited_for(tmp_path: Path) -> None:
    """Another may say that the ledger is lost, and the ledger may come back all the same."""
    servers = (Server("abc", durable=3, ready=True, unread="d") for _ in range(2))
    assert Alliance(tmp_path, *servers).recover().generation == cut_at(4)


WITHOUT_A_MEMBER = AWAITED_RECOVERY_WITHOUT.format("ledger-3")


@pytest.mark.parametrize(
    ("waits", "without", "is_lost"),
    [
        ((AWAITED_LOG, AWAITED_LOG), (), True),
        ((AWAITED_LOG, ""), (), False),
        ((WITHOUT_A_MEMBER, ""), ("ledger-3",), True),
        ((WITHOUT_A_MEMBER, ""), ("ledger-2",), False),
        (("the ledger", "the ledger"), (), False),
    ],
)
def test_only_a_ledger_that_is_said_to_be_lost_is_ended(tmp_path, waits, without, is_lost) -> None:
    alliance = Alliance(tmp_path, Server("abc", waits[0]), Server("abc", waits[1], ready=True))
    if is_lost:
        assert alliance.recover(*without)
    else:
        with pytest.raises(FatalError, match="\ntrunk-0 waits for"):
            alliance.recover(*without)
        assert not alliance.declared and LOSS_NOTICED_S <= alliance.took_s < LOSS_NOTICED_S + 1


def test_a_ledger_that_works_is_left_alone_whatever_is_said_of_an_earlier_one(tmp_path) -> None:
    added = {"trunk-2": "added"}
    late, joining = Server("ab", "stale", generation=Generation()), Server("", "", stages=added)
    alliance = Alliance(tmp_path, Server("abc", "", ready=True, stages=added), late, joining)
    assert (alliance.recover(), alliance.recover("trunk-0"), alliance.declared) == (None, None, [])


@pytest.mark.parametrize(
    ("stage", "without", "is_awaited"),
    [
        (None, (), True),  # only the operator's file knows of it
        *((stage, (), True) for stage in ("added", "serving", "draining")),
        *((stage, (), False) for stage in ("drained", "retired")),
        ("serving", ("trunk-2",), False),
    ],
)
def test_every_server_that_may_hold_more_is_heard(tmp_path, stage, without, is_awaited) -> None:
    latest = Server("abcd", stages={"trunk-2": stage} if stage else {})
    alliance = Alliance(tmp_path, Server("abc"), latest, None)
    if is_awaited:
        with pytest.raises(FatalError, match=r"^trunk-2 did not answer"):
            alliance.recover(*without, start_s=5)
        assert not alliance.declared and 5 <= alliance.took_s < 6
    else:
        assert alliance.recover(*without).generation == cut_at(4)


def test_a_server_that_the_operator_goes_without_has_no_say(tmp_path: Path) -> None:
    wrong = Server("abXYZ", stages={"trunk-0": "retired"})
    alliance = Alliance(tmp_path, Server("abcd"), Server("abc"), wrong)
    assert alliance.recover("trunk-2").generation == cut_at(4)


@pytest.mark.parametrize(
    ("servers", "without", "error", "words"),
    [
        ([None, None], (), FatalError, "trunk-0, trunk-1 did not"),
        ([Server("abc"), Server("abc")], ("trunk-7",), BadInputError, "trunk-7"),
        ([Server("abc"), Server("abc", generation=Generation((2, 3)))], (), FatalError, "old copy"),
    ],
)
def test_nothing_is_declared_in_doubt(tmp_path, servers, without, error, words) -> None:
    alliance = Alliance(tmp_path, *servers)
    with pytest.raises(error, match=words):
        alliance.recover(*without)
    assert not alliance.declared


def test_a_folder_without_authorities_recovers_nothing(tmp_path: Path) -> None:
    with pytest.raises(BadInputError, match="authorities"):
        Alliance(tmp_path / "missing", Server("abc"), Server("abc")).recover()


@pytest.mark.parametrize(
    ("logs", "once_stored", "stored"), [(("abc", ""), 9, 9), (("a", ""), 0, 2)]
)
def test_what_had_been_stored_is_cut_off_only_by_name(tmp_path, logs, once_stored, stored) -> None:
    end = len(logs[0])
    alliance = Alliance(tmp_path, Server(logs[0]), Server(logs[1], once_stored=once_stored))
    for accepted in {}, {"loss_after": end + 1}:
        with pytest.raises(FatalError, match=f"up to position {stored},.*-loss-after {end}`"):
            alliance.recover(**accepted)
    assert not alliance.declared
    assert alliance.recover(loss_after=end).generation == cut_at(end)


def test_a_log_that_is_lost_as_the_old_ledger_ends_is_not_cut_off(tmp_path: Path) -> None:
    alliance = Alliance(tmp_path, Server("abc"), longest := Server("abcde", once_stored=5))
    declare = alliance.declare
    alliance.declare = lambda news: (setattr(longest, "log", ""), declare(news))[1]
    with pytest.raises(FatalError, match="--accept-loss-after 3"):
        alliance.recover()
    assert [each.is_ending for each in alliance.declared] == [True]


def test_an_old_folder_is_told_which_file_has_the_generation(tmp_path: Path) -> None:
    alliance = Alliance(tmp_path, Server("abc"), Server("abc", generation=Generation((2, 3))))
    with pytest.raises(FatalError, match="old copy") as refused:
        alliance.recover()
    assert str(Authorities(tmp_path).generation_file) in str(refused.value)


def test_a_ledger_is_not_said_to_work_because_the_servers_of_its_log_have_left(tmp_path) -> None:
    keepers = [Server("abc", "the ledger") for _ in range(2)]
    alliance = Alliance(tmp_path, None, None, *keepers)
    with pytest.raises(FatalError, match="trunk-2 waits for the ledger"):
        alliance.recover("trunk-0", "trunk-1")


@pytest.mark.parametrize("is_enlisted", [False, True])
def test_a_later_server_is_awaited_if_the_servers_of_the_log_have_left(tmp_path, is_enlisted):
    alliance = Alliance(tmp_path, None, None, keeper := Server("abc"), Server("abc"))
    survey = alliance.survey

    async def enlisting() -> dict[str, mock.Mock | None]:
        if is_enlisted and keeper.generation.number > PRESENT.number:
            keeper.stages = {"trunk-2": "serving"}
        return await survey()

    alliance.survey = enlisting
    if is_enlisted:
        assert alliance.recover("trunk-0", "trunk-1").ready
    else:
        with pytest.raises(FatalError, match="has not reached the new ledger yet"):
            alliance.recover("trunk-0", "trunk-1")


def test_a_ledger_is_not_said_to_work_just_after_it_was_lost(tmp_path: Path) -> None:
    servers = (Server("abc", waits="", ready=True, has_yet_to_notice=True) for _ in range(2))
    alliance = Alliance(tmp_path, *servers)
    alliance.recover()
    assert alliance.declared


def test_one_number_accepts_the_losses_of_several_jobs_only_once_all_have_been_shown() -> None:
    serve = Server("abcdefgh", once_stored=20).status()
    serve.logs = dict.fromkeys(["", "later"], Generation())
    logs = {"": Server("abcde", once_stored=9), "later": Server("abc", once_stored=9)}
    given = {"trunk-0": serve}, {label: {"trunk-0": of.status()} for label, of in logs.items()}
    for accepted in None, 5:
        with pytest.raises(FatalError, match=r"job first.*job later.*the queue.*-loss-after 3`"):
            recovery._ServedRecovery(None, None, [], accepted, None)._require_none_lost(*given)
    recovery._ServedRecovery(None, None, [], 3, None)._require_none_lost(*given)


LOST_TIME = Generation((2, 3))  # which the operator began after the backup was made


def test_a_generation_of_a_lost_time_is_not_passed_on_to_restored_servers(tmp_path) -> None:
    servers = [Server("abXYZ", "", ready=True) for _ in range(2)]
    alliance = Alliance(tmp_path, *servers)
    alliance.generation = LOST_TIME
    assert alliance.recover() is None
    assert [server.has_heard for server in servers] == [None, None]


def test_restored_servers_are_recovered_at_the_end_of_their_own_log(tmp_path: Path) -> None:
    alliance = Alliance(tmp_path, Server("abXYZ"), Server("abXY"))
    alliance.generation = LOST_TIME
    new = alliance.recover().generation
    assert new.keeps(PRESENT, 5) and new.start == 5 and new.number > LOST_TIME.number


def test_neither_a_revocation_nor_a_new_kit_carries_the_generation(tmp_path: Path) -> None:
    authorities = Authorities.found(tmp_path / "authorities")
    assert authorities.declare(LOST_TIME) == authorities.generation
    assert not authorities.revoked().generation
    assert not authorities.issue("trunk-3", tmp_path / "kit").generation.exists()


@pytest.mark.parametrize(
    "later",
    [
        Server("abcdefg", durable=7),
        Server("abc", durable=3),
        Server("ab", "the ledger", generation=LOST_TIME),
    ],
)
def test_a_server_of_a_lost_time_is_named_and_stops_nothing(tmp_path, later: Server) -> None:
    restored = [Server("abXYZ", "", ready=True, durable=5) for _ in range(2)]
    alliance = Alliance(tmp_path, *restored, later)
    alliance.generation = later.generation
    with pytest.raises(FatalError, match="but trunk-2 has read a different log"):
        alliance.recover()
    assert not alliance.declared and not any(server.has_heard for server in restored)


def test_a_server_with_the_queue_of_a_lost_time_is_named_too(tmp_path: Path) -> None:
    restored = Server("abXYZ", "", ready=True, durable=5)
    alliance = Alliance(tmp_path, restored, Server("abcdefg", durable=7))
    alliance.generation = Generation((2,), cuts={0: {"": 2}})  # as under `serve`
    with pytest.raises(FatalError, match="but trunk-1 has read a different log"):
        alliance.recover()
    assert not alliance.declared


@pytest.mark.parametrize("waits", ["the ledger", AWAITED_RECOVERY])
@pytest.mark.parametrize("is_ending", [False, True])
def test_a_lost_generation_is_not_passed_on_while_the_ledger_is_down(tmp_path, waits, is_ending):
    own = Generation(PRESENT.ends, is_ending)
    restored = [Server("abXYZ", waits, durable=5, generation=own) for _ in range(2)]
    later = Server("ab", "the ledger", generation=LOST_TIME)
    (alliance := Alliance(tmp_path, *restored, later)).generation = LOST_TIME
    with pytest.raises(FatalError, match="but trunk-2 has read a different log"):
        alliance.recover()
    assert not any(server.has_heard for server in restored)
