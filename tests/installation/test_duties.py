"""What one node's `serve` does with its copy of the queue. No process and no other node runs."""

import asyncio
import contextlib
import io
import os
import shutil
from collections.abc import Callable, Coroutine, Iterator
from functools import partial
from pathlib import Path
from typing import Any
from unittest import mock

import pytest
from msgspec.structs import replace

from splitledger.cli import jobs as cli
from splitledger.concurrency import Waits, race
from splitledger.config.files import read_toml, write_toml
from splitledger.config.folder import OPERATOR, RunFolder, load_kit
from splitledger.config.job import MEMBERS
from splitledger.config.node import NodeConfig
from splitledger.console.terminal import jobs as shown
from splitledger.errors import FatalError, FencedError
from splitledger.hospital.mirror import Seals
from splitledger.hospital.node import Hospital
from splitledger.hospital.state import HospitalState
from splitledger.identity.authorities import Authorities
from splitledger.identity.certificates import Certificate
from splitledger.identity.credentials import Credentials, read_key
from splitledger.installation import commands, duties, leaving, serving, steward
from splitledger.installation.children import Exit
from splitledger.installation.contacts import Contacts
from splitledger.installation.copy import Copy
from splitledger.installation.desk import Desk
from splitledger.installation.folders import lay_out
from splitledger.operations.provision import provision
from splitledger.protocol.accounts import Batches
from splitledger.protocol.entries import Add, Joined, encode
from splitledger.protocol.messages import QueueNews
from splitledger.protocol.notices import (
    Began,
    Dismissed,
    Ended,
    Enrolled,
    Grown,
    Offer,
    Plan,
    Reached,
    Removed,
    Statement,
    Warranted,
    signed,
)
from splitledger.protocol.ports import DeclinedError
from splitledger.protocol.queue import Queued
from splitledger.protocol.roster import Place, Roster
from splitledger.protocol.signatures import Signer
from splitledger.protocol.steps import private_digest
from splitledger.storage.files import make_folder
from splitledger.storage.ownership import own_records
from tests.clusters import write_job

SITE, SERVERS = "hospital-0", ("trunk-0", "trunk-1", "trunk-2", "trunk-3")


@pytest.fixture(scope="module")
def alliance(tmp_path_factory: pytest.TempPathFactory) -> RunFolder:
    home = tmp_path_factory.mktemp("alliance")
    write_job(home, "studies = [64]", "trunk_servers = 2")
    hosts = [f'{name} = "127.251.0.{n + 1}"' for n, name in enumerate([*MEMBERS, *SERVERS])]
    (home / "alliance.toml").write_text("\n".join(['job = "job.toml"', "[hosts]", *hosts]))
    provision(home / "alliance.toml", folder := RunFolder(home / "alliance"), is_trial=True)
    return folder


class Lonely:
    def __init__(self, alliance: RunFolder, home: Path, name: str) -> None:
        self._alliance = alliance
        kit = RunFolder(shutil.copytree(alliance.kit(name).root, home / name))
        self.copy = copy = Copy(kit.node_file(name))
        self.first, self.state = copy.config.run, make_folder(Path(copy.config.state))
        self.contacts = Contacts(copy, copy.config.queue_egress_path)
        self.contacts.with_each = mock.AsyncMock(return_value=[])

    async def hears(self, author: str, statement: Statement) -> Queued:
        kit = self._alliance if author == OPERATOR else self._alliance.kit(author)
        who = Credentials(kit.credentials(author))
        if isinstance(statement, Warranted):
            statement = Authorities(self._alliance.authorities).warrant(statement)
        notice = signed(statement, Certificate.read(who.certificate).der, read_key(who.key))
        await self.copy.take([notice])
        return self.copy.queue.by_run[statement.run]

    async def hears_that_first_has_finished(self) -> None:
        await self.hears("trunk-0", Ended(self.first, 0, "", (SITE,), final_position=9))

    async def hears_of_an_offer(self, servers: int = 2) -> Queued:
        text, queue = f"studies = [64]\ntrunk_servers = {servers}", self.copy.queue
        addresses = {name: self.copy.config.servers[name] for name in SERVERS[:servers]}
        plan = Plan(self.first, f"job-{queue.next_attempt}", text, "stand-in", {}, addresses)
        return await self.hears(OPERATOR, Offer(plan.run, queue.next_attempt, plan))

    async def hears_that_a_job_has_begun(self, servers: int = 2) -> Queued:
        job = await self.hears_of_an_offer(servers)
        return await self.hears("trunk-0", Began(job.run, job.attempt, self.copy.queue.next_place))

    def as_server(self) -> serving._Server:
        return serving._Server(self.copy, self.contacts, "text", Desk(self.copy))


Lonelies = Callable[[str], Lonely]


@pytest.fixture
def lonely(alliance: RunFolder, tmp_path: Path) -> Iterator[Lonelies]:
    def make(name: str) -> Lonely:
        stack.enter_context((node := Lonely(alliance, tmp_path, name)).contacts)
        return node

    with contextlib.ExitStack() as stack:
        yield make


def played(story: Callable[[], Coroutine[Any, Any, None]]) -> None:
    asyncio.run(story())


def test_a_finished_job_is_started_again_while_its_mirror_lacks_anything(
    lonely: Lonelies, monkeypatch: pytest.MonkeyPatch, tmp_path: Path
) -> None:
    for pause in "LOOK_S", "ENDED_SCRUB_S", "FAILED_APART_S", "FAILING_APART_S":
        monkeypatch.setattr(serving, pause, 0)

    @played
    async def _() -> None:
        node, share = lonely(SITE), tmp_path / "share"
        node.copy.config = replace(node.copy.config, mirror=str(share))
        await node.hears_that_first_has_finished()

        async def is_started() -> bool:
            site = serving._Site(node.copy, node.contacts, "text", None)
            assert site._check_mirrors in site._chores()
            await site._check_mirrors()
            return bool(site._duties())

        assert not await is_started()  # as it could not write there
        folder = make_folder(share / f"{node.first}.{SITE}")
        seals = Seals(node.first, SITE, partial(private_digest, node.copy.credentials.secret()))
        state = HospitalState(Batches(2), [], b"", parts={0: b""}, final_snapshot=0)
        state.versions[0] = 1
        for name in "checkpoint-9", "snapshot-0":
            assert await is_started()
            (folder / name).write_bytes(seals.on(name, encode(state)) + encode(state))
        assert not await is_started()
        (folder / "snapshot-0").write_bytes(b"rotten")
        assert await is_started()


SIGNER = Signer(b"secret", "run")


def fenced_by(next_nonce: Callable[[bytes], bytes], salt: bytes = bytes(16)) -> Exit:
    """How a process ends that has joined, and hears of a `Join` whose nonce follows its own."""
    state = HospitalState(Batches(2), [], b"")
    hospital = mock.Mock(_has_joined=False, _salt=salt, state=state)
    hospital._store.signer, hospital._job.steps_of.return_value = SIGNER, 2
    nonce = SIGNER.nonce_after(0, b"", hospital._salt)
    Hospital._note_joined(hospital, Joined(SITE, 1, nonce, SIGNER.key, 64))
    with pytest.raises(FencedError) as fenced:
        Hospital._note_joined(hospital, Joined(SITE, 2, next_nonce(nonce), SIGNER.key, 64))
    return Exit(1, str(fenced.value))


@pytest.mark.parametrize(
    "lie",
    [
        lambda own: own,
        lambda own: Signer(b"a guess", "run").nonce_after(1, own, b"s" * 16),
        lambda own: SIGNER.nonce_after(1, b"a dead process's", b"s" * 16),
        lambda own: SIGNER.nonce_after(0, own, b"s" * 16),
    ],
    ids=["repeated", "made up", "held back", "of another incarnation"],
)
def test_no_word_of_a_server_stops_a_hospital_for_good(
    lonely: Lonelies, monkeypatch: pytest.MonkeyPatch, lie: Callable[[bytes], bytes]
) -> None:
    ends = [fenced_by(lie), FatalError("It has started again.")]
    monkeypatch.setattr(duties, "run_command", mock.AsyncMock(side_effect=ends))
    monkeypatch.setattr(Contacts, "has_heard_all", True)

    @played
    async def _() -> None:
        node = lonely(SITE)
        with pytest.raises(FatalError, match="started again"):
            await serving._Site(node.copy, node.contacts, "text", None).run()
        assert not (node.copy.kit.queue / "replaced").exists()


def test_a_hospital_that_another_copy_has_replaced_stops_until_a_person_says_otherwise(
    lonely: Lonelies, monkeypatch: pytest.MonkeyPatch
) -> None:
    fenced = fenced_by(lambda own: SIGNER.nonce_after(1, own, b"s" * 16))
    ends = [fenced, *[FatalError("It has started again.")] * 2]
    monkeypatch.setattr(duties, "run_command", started := mock.AsyncMock(side_effect=ends))
    monkeypatch.setattr(Contacts, "has_heard_all", True)

    @played
    async def _() -> None:
        node = lonely(SITE)
        for _ in range(2):  # the second time as after a reboot
            with pytest.raises(FatalError, match=r"has taken over.*jobs/\.queue/replaced"):
                await serving._Site(node.copy, node.contacts, "text", None).run()
        assert started.call_count == 1
        (node.copy.kit.queue / "replaced").unlink()
        with pytest.raises(FatalError, match="started again"):
            await serving._Site(node.copy, node.contacts, "text", None).run()


def test_the_last_job_to_finish_is_listed_and_repaired_as_a_closed_job(lonely: Lonelies) -> None:
    @played
    async def _() -> None:
        node = lonely("trunk-0")
        node.contacts.waiting |= dict.fromkeys(SERVERS[1:], "")
        await node.hears_that_first_has_finished()
        server = node.as_server()
        assert "checked and repaired: first" in server._describe_repairs()
        await server._scrub()
        [duty] = server._duties()
        assert "--closed-at" in server._arguments(duty)  # so it needs none of the job's code


def test_a_closed_job_is_repaired_at_once_if_its_disk_is_replaced_while_the_server_runs(
    lonely: Lonelies, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(duties, "LOOK_S", 0)

    @played
    async def _() -> None:
        node = lonely("trunk-0")
        node.contacts.waiting |= dict.fromkeys(SERVERS[1:], "")
        await node.hears_that_first_has_finished()
        server = node.as_server()
        await server._note_whole(duty := server._keeping(node.copy.queue.jobs[0]))
        await server._scrub()
        assert not (server._describe_repairs() or server._duties())
        assert "--whole" in server._arguments(duty)  # as if a caller had it opened just now
        shutil.rmtree(node.state)
        make_folder(node.state)
        await server._scrub()
        assert "checked and repaired: first" in server._describe_repairs() and server._duties()
        await server._finish(duty, is_retired=False)  # that process has asked no other server
        assert server._describe_repairs() and "--whole" not in server._arguments(duty)
        await server._finish(duty, is_retired=False)
        assert not server._describe_repairs()


@pytest.mark.parametrize("name", ["trunk-0", "ledger-0"])
@pytest.mark.parametrize("is_its_own", [True, False])
def test_a_removal_deletes_only_what_is_that_jobs(
    lonely: Lonelies, name: str, is_its_own: bool
) -> None:
    @played
    async def _() -> None:
        node = lonely(name)
        run = node.first if is_its_own else "0" * 8
        if name in SERVERS:
            async with own_records(node.state, f"a trunk server of run {run}", Waits()):
                model = make_folder(node.state / "snapshots") / "0.safetensors"
        else:
            model = make_folder(node.state / f"etcd-{run}-0-abcd") / "log"
        strangers = make_folder(node.state / "foreign-1") / "model", node.state / "notes.txt"
        for path in model, *strangers:
            path.touch()
        await node.hears_that_first_has_finished()
        await node.hears(OPERATOR, Removed(node.first, 0))
        for server in SERVERS[:2]:
            await node.hears(server, Removed(node.first, 0, is_final=True))
        await duties.Node(node.copy, node.contacts, "text")._see_to_duties()
        assert all(map(Path.exists, strangers)) and model.exists() != is_its_own


@pytest.mark.parametrize("saves_steps", [True, False])
def test_errors_that_are_slow_to_come_count_unless_steps_are_saved_between_them(
    lonely: Lonelies, monkeypatch: pytest.MonkeyPatch, saves_steps: bool
) -> None:
    monkeypatch.setattr(duties, "HEALTHY_AFTER_S", 0)
    for pause in "LOOK_S", "FAILING_APART_S":
        monkeypatch.setattr(duties, pause, 0)

    @played
    async def _() -> None:
        node, ends = lonely("ledger-0"), [Exit(0, ""), *[Exit(1, "late")] * 3]
        saved = node.contacts.saved

        async def run_once(_: duties.Duty) -> Exit:
            for _ in range(10):
                saved[node.first] = saved.get(node.first, 0) + saves_steps
                await asyncio.sleep(0)
            return ends.pop()

        member = duties.Node(node.copy, node.contacts, "text")
        member._run_once, member._report = run_once, mock.AsyncMock()
        await member._do(duty := duties.Duty(node.first, 0))
        assert (mock.call(duty, "late") in member._report.call_args_list) != saves_steps


def ready(**more: object) -> mock.Mock:
    """The status of a server's own process."""
    usual = {"ready": True, "closed": False, "finished": False, "stopped": False}
    status = mock.Mock(durable=0, saved=0, retired=[], snapshots=[], **usual | more)
    status.generation.number, status.saved_by_hospital = 0, {}
    status.roster = Roster({name: Place() for name in SERVERS[:2]}, 2)
    return status


@pytest.mark.parametrize("is_closed", [False, True])
def test_only_a_job_that_has_reached_the_ledger_outranks_what_an_old_copy_begins(
    lonely: Lonelies, monkeypatch: pytest.MonkeyPatch, is_closed: bool
) -> None:
    monkeypatch.setattr(steward, "LOOK_S", 0)
    inspect = mock.AsyncMock(return_value=ready(closed=is_closed))
    monkeypatch.setattr(steward.Operator, "inspect", inspect)

    @played
    async def _() -> None:
        node, desk = lonely("trunk-0"), mock.MagicMock()
        await node.hears_that_first_has_finished()
        earlier = await node.hears_that_a_job_has_begun()
        job = await node.hears_that_a_job_has_begun()

        async def until_looked_twice() -> None:
            while desk.saved.__setitem__.call_count + desk.saved.pop.call_count < 2:
                await asyncio.sleep(0)

        await race(steward._see_out(node.copy, node.contacts, job, desk), until_looked_twice())
        await node.hears("trunk-1", Began(earlier.run, earlier.attempt, job.place + 5))
        assert node.copy.queue.running.run == (earlier if is_closed else job).run


def test_a_server_goes_on_if_its_job_loses_the_ledger_while_it_takes_the_lead(
    lonely: Lonelies, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(steward, "LOOK_S", 0)
    monkeypatch.setattr(
        steward.Operator, "inspect", inspect := mock.AsyncMock(return_value=ready())
    )

    @played
    async def _() -> None:
        node, desk = lonely("trunk-0"), mock.MagicMock()
        await node.hears_that_first_has_finished()
        job = await node.hears_that_a_job_has_begun()

        async def say_slowly(*_: object) -> None:
            inspect.return_value, asked = None, inspect.call_count
            while inspect.call_count < asked + 2:
                await asyncio.sleep(0)

        async def until_it_has_looked_again() -> None:
            while not desk.saved.pop.called:
                await asyncio.sleep(0)

        monkeypatch.setattr(node.contacts, "say", say := mock.AsyncMock(side_effect=say_slowly))
        await race(
            steward._see_out(node.copy, node.contacts, job, desk), until_it_has_looked_again()
        )
        assert isinstance(say.call_args_list[0].args[0], Began)


@pytest.mark.parametrize("shortfall", ["", "two machines are not known to hold the log"])
def test_an_operator_is_shown_the_repair_of_the_running_job(
    alliance: RunFolder, monkeypatch: pytest.MonkeyPatch, shortfall: str
) -> None:
    counted = {"trunk-0": None, "trunk-1": mock.Mock(shortfall=shortfall)}
    monkeypatch.setattr(commands, "look", mock.AsyncMock(return_value=({}, {})))
    monkeypatch.setattr(commands.Operator, "survey", mock.AsyncMock())
    monkeypatch.setattr(commands.Operator, "counted", mock.AsyncMock(return_value=counted))
    with contextlib.redirect_stdout(io.StringIO()) as printed:
        cli.jobs(alliance.root)
    assert ("job first: waiting for" in printed.getvalue()) == bool(shortfall)
    assert shortfall in printed.getvalue()


def test_a_count_that_no_server_has_confirmed_is_shown_as_a_lower_bound(lonely: Lonelies) -> None:
    @played
    async def _() -> None:
        node = lonely(SITE)
        await node.hears("trunk-0", Reached(node.first, 0, 500, saved=100))
        assert "at least 100 steps saved" in next(shown.listed(node.copy, {}))
        assert "   190 steps saved" in next(shown.listed(node.copy, {node.first: 190}))
        await node.hears_that_first_has_finished()
        assert "   100 steps saved" in next(shown.listed(node.copy, {}))


def test_a_server_that_does_not_know_one_job_is_still_told_of_the_others(lonely: Lonelies) -> None:
    @played
    async def _() -> None:
        node, channel = lonely("trunk-0"), mock.AsyncMock()
        await node.hears_that_a_job_has_begun()
        channel.receive.return_value = QueueNews(bytes(8), 0, {}, 0, "")
        channel.receive_payload.return_value = encode([])
        node.contacts.opened = lambda *_: contextlib.nullcontext(channel)
        node.contacts._hand = mock.AsyncMock(side_effect=DeclinedError("not-found"))
        await node.contacts._compare("trunk-1")
        assert node.contacts._hand.call_count == 2


def test_a_server_keeps_every_closed_job_and_runs_only_those_that_have_it(lonely: Lonelies) -> None:
    @played
    async def _() -> None:
        node = lonely("trunk-2")
        server = node.as_server()
        await node.hears_that_first_has_finished()
        job = await node.hears_that_a_job_has_begun(servers=2)
        assert not server._duties()
        await node.hears("trunk-0", Grown(job.run, 3))
        assert server._duties() == [duties.Duty(job.run, job.attempt)]
        await node.hears("trunk-0", Ended(job.run, job.attempt, "", (SITE,), final_position=9))
        other = await node.hears_that_a_job_has_begun(servers=2)
        other = await node.hears("trunk-0", Ended(other.run, other.attempt, "broken", (SITE,)))
        assert [each.name for each in server._kept()] == ["first", job.name, other.name]
        assert [*lay_out(node.copy, other).servers] == [*SERVERS]
        await node.hears(OPERATOR, Dismissed(node.first, "trunk-2", has_left=True))
        assert not server._kept()


def test_a_job_is_listed_while_one_machine_holds_it_and_again_when_a_server_is_to_leave(
    lonely: Lonelies,
) -> None:
    @played
    async def _() -> None:
        node = lonely("trunk-0")
        server = node.as_server()
        await node.hears_that_first_has_finished()
        node.contacts.waiting |= dict.fromkeys(SERVERS[1:], "")

        async def listed_once_checked() -> str:
            await server._note_whole(server._keeping(node.copy.queue.jobs[0]))
            return server._describe_repairs()

        assert not await listed_once_checked()
        node.contacts._absent |= {"trunk-2", "trunk-3"}
        assert not await listed_once_checked()
        await node.hears(OPERATOR, Dismissed(node.first, "trunk-1", has_left=False))
        assert "checked and repaired: first" in server._describe_repairs()
        assert "a second machine" in await listed_once_checked()
        for name in SERVERS[2:]:  # by operators who did not know of each other
            await node.hears(OPERATOR, Dismissed(node.first, name, has_left=False))
        assert node.copy.staying == [*SERVERS] and not node.copy.can_spare(["trunk-1"])
        for name in SERVERS[1:]:
            await node.hears(OPERATOR, Dismissed(node.first, name, has_left=True))
        assert "a second machine" in await listed_once_checked()


def test_a_server_is_listed_until_it_has_the_code_of_every_closed_job(lonely: Lonelies) -> None:
    @played
    async def _() -> None:
        node = lonely("trunk-2")
        server = node.as_server()
        node.contacts.waiting |= dict.fromkeys(SERVERS, "")
        job = await node.hears_that_a_job_has_begun()
        await node.hears("trunk-0", Ended(job.run, job.attempt, "", (SITE,), final_position=9))
        for is_here in False, True:
            node.contacts.fetch_code = mock.AsyncMock(return_value=is_here)
            await server._fetch_code()
            assert (f"the code of: {job.name}" in server._describe_repairs()) != is_here


def test_a_server_notices_that_a_closed_jobs_replicas_are_deleted(lonely: Lonelies) -> None:
    @played
    async def _() -> None:
        node = lonely("trunk-0")
        server = node.as_server()
        await node.hears_that_first_has_finished()
        (replica := make_folder(node.state / "blobs") / "sum.1").touch()
        os.utime(replica.parent, (1, 1))  # as a folder's time is coarse
        await server._note_whole(duty := server._keeping(node.copy.queue.jobs[0]))
        for _ in range(2):
            await server._notice_a_new_disk(duty)
        assert server._is_whole(duty)
        replica.unlink()
        await server._notice_a_new_disk(duty)
        assert not server._is_whole(duty)


@pytest.mark.parametrize("looks", [0, 2])
def test_a_server_notices_that_a_closed_jobs_log_is_deleted(lonely: Lonelies, looks: int) -> None:
    @played
    async def _() -> None:
        node = lonely("trunk-0")
        server = node.as_server()
        await node.hears_that_first_has_finished()
        (records := node.state / "records.sqlite").touch()
        await server._note_whole(duty := server._keeping(node.copy.queue.jobs[0]))
        for _ in range(looks):
            await server._notice_a_new_disk(duty)
        assert server._is_whole(duty)
        records.unlink()
        await server._notice_a_new_disk(duty)
        assert not server._is_whole(duty)


@pytest.mark.parametrize("harm", ["truncated", "restored"])
def test_a_server_notices_that_a_closed_jobs_log_is_cut_or_old(lonely: Lonelies, harm: str) -> None:
    @played
    async def _() -> None:
        node = lonely("trunk-0")
        server = node.as_server()
        await node.hears_that_first_has_finished()
        (records := node.state / "records.sqlite").write_bytes(b"log")
        await server._note_whole(duty := server._keeping(node.copy.queue.jobs[0]))
        await server._notice_a_new_disk(duty)
        assert server._is_whole(duty)
        records.write_bytes(b"" if harm == "truncated" else b"old")
        if harm == "restored":  # with the note that it had then
            os.utime(node.state / "whole", (1, 1))
        await server._notice_a_new_disk(duty)
        assert not server._is_whole(duty)


def test_a_server_checks_and_counts_the_code_of_a_job_that_waits(lonely: Lonelies) -> None:
    @played
    async def _() -> None:
        node = lonely("trunk-2")
        server = node.as_server()
        node.contacts.waiting |= dict.fromkeys(SERVERS, "")
        node.contacts.fetch_code = mock.AsyncMock(return_value=False)
        job = await node.hears_of_an_offer()
        with mock.patch.object(serving.code, "discard_if_damaged") as check:
            for _ in range(2):
                await server._fetch_code()
        assert [call.args[0] for call in check.call_args_list] == [job.plan]
        assert "the code of" not in server._describe_repairs()  # which no server may ever have had
        with mock.patch.object(Queued, "is_approved_by", return_value=True):
            assert f"the code of: {job.name}" in server._describe_repairs()


def test_a_node_counts_the_servers_that_have_come_and_not_those_that_have_left(
    lonely: Lonelies,
) -> None:
    @played
    async def _() -> None:
        node = lonely(SITE)
        addresses = node.copy.config.servers
        node.copy.config = replace(node.copy.config, servers=dict([*addresses.items()][:2]))
        for server in SERVERS[2:]:
            await node.hears(server, Enrolled(node.first, addresses[server]))
        await node.hears("trunk-1", Enrolled(node.first, "elsewhere:1"))
        assert node.copy.servers == addresses
        node.contacts.waiting |= dict.fromkeys(SERVERS[2:], "")
        assert node.copy.survive_a_loss(SERVERS[2:]) and not node.contacts.has_heard_all
        for server in SERVERS[:2]:
            await node.hears(OPERATOR, Dismissed(node.first, server, has_left=True))
        assert node.contacts.has_heard_all and node.contacts.servers == [*SERVERS[2:]]


def test_a_drain_waits_for_an_answer_that_each_server_gives_after_it_was_told(
    lonely: Lonelies, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(leaving, "LOOK_S", 0)

    @played
    async def _() -> None:
        node, clear = lonely(SITE), dict.fromkeys(SERVERS[1:], "")
        await node.hears(OPERATOR, Dismissed(node.first, "trunk-0", has_left=False))
        answers = [clear, clear | {"trunk-2": "a repair"}, {"trunk-1": "", "trunk-2": ""}, clear]

        async def compare_with_all() -> list[str]:
            node.contacts.waiting |= (answer := answers.pop(0))
            return [*answer]

        node.contacts.compare_with_all = compare_with_all
        await leaving._until_repaired(node.copy, node.contacts, {})
        assert not answers


def test_a_drain_waits_for_the_server_to_start_a_job_that_has_just_begun(
    lonely: Lonelies, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(leaving, "LOOK_S", 0)
    monkeypatch.setattr(leaving, "_until_repaired", mock.AsyncMock())
    monkeypatch.setattr(leaving.commands, "say", mock.AsyncMock())
    monkeypatch.setattr(leaving.orders, "until_drained", until_drained := mock.AsyncMock())
    (status := ready()).roster = Roster({name: Place() for name in SERVERS[:3]}, 3)
    started = dict.fromkeys(SERVERS[:3], status)
    surveys = [started | {"trunk-0": None}, started | {"trunk-1": None}, started]
    monkeypatch.setattr(leaving.Operator, "survey", mock.AsyncMock(side_effect=surveys))
    monkeypatch.setattr(leaving.Operator, "newest", mock.AsyncMock(return_value=status))
    monkeypatch.setattr(leaving.Operator, "as_of_now", mock.AsyncMock(return_value=status))
    monkeypatch.setattr(leaving.Operator, "propose", mock.AsyncMock(return_value=mock.Mock()))

    @played
    async def _() -> None:
        node = lonely(SITE)
        node.contacts.waiting |= dict.fromkeys(SERVERS, "")
        node.contacts.compare_with_all = mock.AsyncMock(return_value=[*SERVERS])
        await leaving._hand_over(node.copy, node.contacts, "trunk-0", {}, lambda: None)
        until_drained.assert_awaited_once()


@pytest.mark.parametrize("has_begun", [False, True])
def test_a_job_that_is_left_with_one_machine_while_it_waits_takes_in_the_later_servers(
    lonely: Lonelies, has_begun: bool
) -> None:
    @played
    async def _() -> None:
        node, status = lonely("trunk-2"), ready()
        await node.hears_that_first_has_finished()
        job = await node.hears_of_an_offer()
        if has_begun:
            await node.hears("trunk-0", Began(job.run, job.attempt, 1))
            await node.hears("trunk-0", Ended(job.run, job.attempt, "broken", (SITE,)))
            job = await node.hears(OPERATOR, Offer(job.run, job.attempt + 1, job.plan))
        await node.hears(OPERATOR, Dismissed(node.first, "trunk-0", has_left=True))
        job = await node.hears("trunk-1", Began(job.run, job.attempt, 2))
        assert duties.Duty(job.run, job.attempt) in node.as_server()._duties()
        assert "trunk-2" in lay_out(node.copy, job).servers
        assert steward._to_add(node.copy, job, status) == Add("trunk-2", mock.ANY)
        job = await node.hears("trunk-1", Grown(job.run, 3))
        assert not steward._to_add(node.copy, job, status)
        assert not node.copy.runs_on(job, "trunk-3")
        assert node.copy.runs_on(node.copy.queue.jobs[0], "trunk-99")
        for server in "trunk-1", "trunk-2":
            await node.hears(OPERATOR, Dismissed(node.first, server, has_left=True))
            assert node.copy.runs_on(job, "trunk-3")


@pytest.mark.parametrize("meanwhile", ["nothing", "it enlists", "it was retired"])
def test_a_drain_waits_for_a_running_job_that_the_server_is_not_in(
    lonely: Lonelies, monkeypatch: pytest.MonkeyPatch, meanwhile: str
) -> None:
    """The server may have kept that job while it was closed."""
    shortfalls, status = ["a sum is on one machine"] * 2, ready()

    async def running_repair(_: Copy) -> dict[str, str]:
        if meanwhile == "it enlists":
            status.roster.places["trunk-2"] = Place()
        return {"job first": shortfalls.pop() if shortfalls else ""}

    monkeypatch.setattr(leaving.commands, "authorities_of", mock.Mock())
    monkeypatch.setattr(leaving, "LOOK_S", 0)
    monkeypatch.setattr(leaving, "_until_repaired", repaired := mock.AsyncMock())
    monkeypatch.setattr(leaving, "_begin_to_drain", drained := mock.AsyncMock())
    monkeypatch.setattr(leaving.orders, "until_drained", mock.AsyncMock())
    monkeypatch.setattr(leaving.commands, "say", mock.AsyncMock())
    monkeypatch.setattr(leaving.commands, "running_repair", running_repair)
    monkeypatch.setattr(leaving.Operator, "newest", mock.AsyncMock(return_value=status))

    @played
    async def _() -> None:
        node = lonely(SITE)
        node.contacts.waiting |= dict.fromkeys(SERVERS, "")
        node.contacts.compare_with_all = mock.AsyncMock(return_value=[*SERVERS])
        monkeypatch.setattr(commands, "up_to_date", lambda _: contextlib.nullcontext(node.contacts))
        if meanwhile == "it was retired":
            await node.hears(OPERATOR, Dismissed(node.first, "trunk-2", has_left=True))
        await leaving.drain(node.copy, "trunk-2", 600, lambda: None)
        assert not shortfalls and repaired.called
        assert drained.called == (meanwhile == "it enlists")


@pytest.mark.parametrize("meanwhile", ["a failed job goes on", "it enlists", "a job comes back"])
def test_a_drain_looks_at_the_running_job_again_after_the_closed_jobs_are_repaired(
    lonely: Lonelies, monkeypatch: pytest.MonkeyPatch, meanwhile: str
) -> None:
    """A job that has the ledger is on no server's list, so those lists say nothing for it."""
    status, steps = ready(), list[str]()

    def noting(step: str) -> mock.AsyncMock:
        return mock.AsyncMock(side_effect=lambda *_, **__: steps.append(step))

    monkeypatch.setattr(leaving, "LOOK_S", 0)
    monkeypatch.setattr(leaving, "_until_whole", noting("counted"))
    monkeypatch.setattr(leaving.commands, "authorities_of", mock.Mock())
    monkeypatch.setattr(leaving, "_begin_to_drain", mock.AsyncMock())
    monkeypatch.setattr(leaving.orders, "until_drained", noting("drained"))
    monkeypatch.setattr(leaving.commands, "say", mock.AsyncMock())
    monkeypatch.setattr(leaving.Operator, "newest", mock.AsyncMock(return_value=status))

    @played
    async def _() -> None:
        node = lonely(SITE)
        node.contacts.waiting |= dict.fromkeys(SERVERS, "")
        node.contacts.compare_with_all = mock.AsyncMock(return_value=[*SERVERS])
        monkeypatch.setattr(commands, "up_to_date", lambda _: contextlib.nullcontext(node.contacts))

        async def is_overtaken(*_: object) -> None:
            monkeypatch.setattr(leaving, "_begin_to_drain", mock.AsyncMock())
            await node.hears_that_a_job_has_begun()
            await asyncio.Future()

        async def until_repaired(*_: object) -> None:
            if "repaired" not in steps:
                steps[:] = ["repaired"]
                if meanwhile == "it enlists":
                    status.roster.places["trunk-2"] = Place()
                else:
                    job = await node.hears(OPERATOR, Offer(node.first, attempt, None))
                    await node.hears("trunk-0", Began(job.run, attempt, 9))

        attempt = 0
        if meanwhile == "a failed job goes on":
            await node.hears("trunk-0", Ended(node.first, 0, "broken", (SITE,)))
            await node.hears(OPERATOR, Dismissed(node.first, "trunk-2", has_left=True))
            attempt = 1
        elif meanwhile == "a job comes back":
            status.roster.places["trunk-2"] = Place()
            monkeypatch.setattr(leaving, "_begin_to_drain", is_overtaken)
        monkeypatch.setattr(leaving, "_until_repaired", until_repaired)
        await leaving.drain(node.copy, "trunk-2", 600, lambda: None)
        assert ("counted" if attempt else "drained") in steps


def test_a_member_that_restarts_knows_the_servers_that_came_after_its_node_file(
    lonely: Lonelies, monkeypatch: pytest.MonkeyPatch
) -> None:
    """The servers take no order that cannot be undone unless members dial them."""
    monkeypatch.setattr(duties.backups, "restore", mock.AsyncMock(return_value=True))

    @played
    async def _() -> None:
        node = lonely("ledger-0")
        kit, addresses = node.copy.kit, node.copy.config.servers
        own, path = dict([*addresses.items()][:2]), kit.node_file("ledger-0")
        write_toml(path, replace(read_toml(path, NodeConfig), servers=own))
        node.copy.config = replace(node.copy.config, servers=own)
        for server in SERVERS[2:]:
            await node.hears(server, Enrolled(node.first, addresses[server]))
        await duties.Member(node.copy, node.contacts, "text")._prepare(duties.Duty(node.first, 0))
        assert load_kit(kit.root).servers == addresses


@pytest.mark.parametrize("has_finished", [True, False])
def test_a_site_looks_for_the_first_job_at_the_servers_that_came_after_its_node_file(
    lonely: Lonelies, has_finished: bool
) -> None:
    """Its own may all have left, and it needs the job's trunk to rebuild or to use its model."""

    @played
    async def _() -> None:
        node = lonely(SITE)
        kit, addresses = node.copy.kit, node.copy.config.servers
        own, path = dict([*addresses.items()][:2]), kit.node_file(SITE)
        write_toml(path, replace(read_toml(path, NodeConfig), servers=own))
        node.copy.config = replace(node.copy.config, servers=own)
        if has_finished:
            await node.hears_that_first_has_finished()
        for server in SERVERS[2:]:
            await node.hears(server, Enrolled(node.first, addresses[server]))
        await serving._Site(node.copy, node.contacts, "text", None)._note_addresses()
        assert load_kit(kit.root).servers == addresses
        assert Copy(path).config.servers == own  # or the queue could never take an address back
        kit.known_servers.write_bytes(b"\xff damaged")
        assert load_kit(kit.root).servers == own


def test_a_removed_jobs_model_is_still_mirrored(lonely: Lonelies, tmp_path: Path) -> None:
    @played
    async def _() -> None:
        node = lonely(SITE)
        node.copy.config = replace(node.copy.config, mirror=str(tmp_path / "share"))
        await node.hears_that_first_has_finished()
        await node.hears(OPERATOR, Removed(node.first, 0))
        site = serving._Site(node.copy, node.contacts, "text", None)
        assert [site._arguments(site._keeping(job)) for job in site._kept()] == [["--unfinished"]]


def test_no_process_is_started_with_an_expired_certificate(lonely: Lonelies) -> None:
    @played
    async def _() -> None:
        server = (node := lonely("trunk-0")).as_server()
        has_expired = mock.PropertyMock(side_effect=[True, True, False])  # each wait asks twice
        with (
            mock.patch.object(server, "_prepare", return_value=""),
            mock.patch.object(Certificate, "has_expired", has_expired),
        ):
            await server._until_prepared(duties.Duty(node.first, 0))
        assert has_expired.call_count == 3


def test_a_wish_lasts_until_the_job_is_noted_as_whole(lonely: Lonelies) -> None:
    """The task ends with the wish, and a note that it had not finished would seem an old disk's."""

    @played
    async def _() -> None:
        async def note_whole(duty: duties.Duty) -> None:
            wished.append(server._wishes.granted({duty.run}))

        server, wished = (node := lonely("trunk-0")).as_server(), list[set[str]]()
        await node.hears_that_first_has_finished()
        server._wishes.note("trunk-1", node.first)
        server._was_whole[node.first] = False
        with mock.patch.multiple(server, _note_whole=note_whole, _tell_of_log=mock.AsyncMock()):
            await server._finish(server._keeping(node.copy.job(node.first)), is_retired=False)
        assert wished == [{node.first}] and not server._wishes.granted({node.first})
