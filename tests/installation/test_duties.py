"""What one node's `serve` does with its copy of the queue. No process and no other node runs."""

import asyncio
import contextlib
import io
from collections.abc import Callable
from functools import partial
from pathlib import Path
from unittest import mock

import pytest
from msgspec.structs import replace

from splitledger.cli import jobs as cli
from splitledger.config.files import read_toml, write_toml
from splitledger.config.folder import OPERATOR, RunFolder, load_kit
from splitledger.config.node import NodeConfig
from splitledger.console.terminal import jobs as shown
from splitledger.errors import FatalError, FencedError
from splitledger.hospital.mirror import Seals
from splitledger.hospital.node import Hospital
from splitledger.hospital.state import HospitalState
from splitledger.identity.certificates import Certificate
from splitledger.jobs import commands, duties, leaving
from splitledger.jobs import site as sites
from splitledger.jobs.contacts import Contacts
from splitledger.jobs.queue_replica import QueueReplica
from splitledger.protocol.accounts import Batches
from splitledger.protocol.entries import Joined, encode
from splitledger.protocol.notices import (
    Close,
    Dismissed,
    Enrolled,
    Offer,
    Removed,
)
from splitledger.protocol.roster import Place, Roster
from splitledger.protocol.signatures import Signer
from splitledger.protocol.steps import private_digest
from splitledger.storage.files import make_folder
from splitledger.system.outcomes import Outcome, outcome_of
from tests.installation.lonely import SERVERS, SITE, Lonelies, alliance, lonely, played, ready

__all__ = ["alliance", "lonely"]  # fixtures


def test_a_finished_job_is_started_again_while_its_mirror_lacks_anything(
    lonely: Lonelies, monkeypatch: pytest.MonkeyPatch, tmp_path: Path
) -> None:
    for pause in "LOOK_S", "ENDED_SCRUB_S", "FAILED_APART_S", "FAILING_APART_S":
        monkeypatch.setattr(sites, pause, 0)

    @played
    async def _() -> None:
        node, share = lonely(SITE), tmp_path / "share"
        node.copy.config = replace(node.copy.config, mirror=str(share))
        await node.hears_that_first_has_finished()

        async def is_started() -> bool:
            site = node.as_site()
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


def fenced_by(next_nonce: Callable[[bytes], bytes], salt: bytes = bytes(16)) -> Outcome:
    """How a process ends that has joined, and hears of a `Join` whose nonce follows its own."""
    state = HospitalState(Batches(2), [], b"")
    hospital = mock.Mock(_has_joined=False, _salt=salt, state=state)
    hospital._store.signer, hospital._job.steps_of.return_value = SIGNER, 2
    nonce = SIGNER.nonce_after(0, b"", hospital._salt)
    Hospital._note_joined(hospital, Joined(SITE, 1, nonce, SIGNER.key, 64))
    with pytest.raises(FencedError) as fenced:
        Hospital._note_joined(hospital, Joined(SITE, 2, next_nonce(nonce), SIGNER.key, 64))
    return outcome_of(fenced.value, 1, str(fenced.value))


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
            await node.as_site().run()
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
                await node.as_site().run()
        assert started.call_count == 1
        (node.copy.kit.queue / "replaced").unlink()
        with pytest.raises(FatalError, match="started again"):
            await node.as_site().run()


@pytest.mark.parametrize("saves_steps", [True, False])
def test_errors_that_are_slow_to_come_count_unless_steps_are_saved_between_them(
    lonely: Lonelies, monkeypatch: pytest.MonkeyPatch, saves_steps: bool
) -> None:
    monkeypatch.setattr(duties, "HEALTHY_AFTER_S", 0)
    for pause in "LOOK_S", "FAILING_APART_S":
        monkeypatch.setattr(duties, pause, 0)

    @played
    async def _() -> None:
        node, ends = lonely(SITE), [Outcome("done"), *[Outcome("failed", 1, "late")] * 3]
        saved = node.contacts.saved

        async def run_once(_: duties.Duty) -> Outcome:
            for _ in range(10):
                saved[node.first] = saved.get(node.first, 0) + saves_steps
                await asyncio.sleep(0)
            return ends.pop()

        member = duties.Node(node.copy, node.contacts, "text")
        member._run_once, member._report = run_once, mock.AsyncMock()
        await member._do(duty := duties.Duty(node.first, 0))
        assert (mock.call(duty, "late") in member._report.call_args_list) != saves_steps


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
        await node.hears("trunk-0", Close(node.first, 0, saved=100, gives_way=True))
        assert "at least 100 steps saved" in next(shown.listed(node.copy, {}))
        assert "   190 steps saved" in next(shown.listed(node.copy, {node.first: 190}))
        await node.hears_it_open(node.first)
        await node.hears("trunk-0", Close(node.first, 1, has_final_snapshot=True, saved=100))
        assert "   100 steps saved" in next(shown.listed(node.copy, {}))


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
        node.contacts.current |= {*SERVERS[2:]}
        node.contacts.waiting |= dict.fromkeys(SERVERS[2:], "")
        assert node.copy.survive_a_loss(SERVERS[2:]) and not node.contacts.has_heard_all
        for turn, server in enumerate(SERVERS[:2]):
            await node.hears(OPERATOR, Dismissed(node.first, server, has_left=True, turn=turn))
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
    monkeypatch.setattr(leaving, "_dismiss", mock.AsyncMock())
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


@pytest.mark.parametrize("meanwhile", ["nothing", "it enlists", "it was retired"])
def test_a_drain_waits_for_a_running_job_that_the_server_is_not_in(
    lonely: Lonelies, monkeypatch: pytest.MonkeyPatch, meanwhile: str
) -> None:
    """The server may have kept that job while it was closed."""
    shortfalls, status = ["a sum is on one machine"] * 2, ready()

    async def running_repair(_: QueueReplica) -> dict[str, str]:
        if meanwhile == "it enlists":
            status.roster.places["trunk-2"] = Place()
        return {"job first": shortfalls.pop() if shortfalls else ""}

    monkeypatch.setattr(leaving.commands, "authorities_of", mock.Mock())
    monkeypatch.setattr(leaving, "LOOK_S", 0)
    monkeypatch.setattr(leaving, "_until_repaired", repaired := mock.AsyncMock())
    monkeypatch.setattr(leaving, "_begin_to_drain", drained := mock.AsyncMock())
    monkeypatch.setattr(leaving.orders, "until_drained", mock.AsyncMock())
    monkeypatch.setattr(leaving, "_dismiss", mock.AsyncMock())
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
    monkeypatch.setattr(leaving, "_dismiss", mock.AsyncMock())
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
                    await node.hears_it_open(job.run)

        attempt = 0
        if meanwhile == "a failed job goes on":
            await node.hears_it_end(node.first, "broken", (SITE,))
            await node.hears(OPERATOR, Dismissed(node.first, "trunk-2", has_left=True))
            attempt = 1
        elif meanwhile == "a job comes back":
            status.roster.places["trunk-2"] = Place()
            monkeypatch.setattr(leaving, "_begin_to_drain", is_overtaken)
        monkeypatch.setattr(leaving, "_until_repaired", until_repaired)
        await leaving.drain(node.copy, "trunk-2", 600, lambda: None)
        assert ("counted" if attempt else "drained") in steps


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
        await node.as_site()._note_addresses()
        assert load_kit(kit.root).servers == addresses
        assert QueueReplica(path).config.servers == own  # or no address could be taken back
        kit.known_servers.write_bytes(b"\xff damaged")
        assert load_kit(kit.root).servers == own


def test_a_removed_jobs_model_is_still_mirrored(lonely: Lonelies, tmp_path: Path) -> None:
    @played
    async def _() -> None:
        node = lonely(SITE)
        node.copy.config = replace(node.copy.config, mirror=str(tmp_path / "share"))
        await node.hears_that_first_has_finished()
        await node.hears(OPERATOR, Removed(node.first, 0))
        site = node.as_site()
        assert [site._arguments(site._keeping(job)) for job in site._kept()] == [["--unfinished"]]


def test_no_process_is_started_with_an_expired_certificate(lonely: Lonelies) -> None:
    @played
    async def _() -> None:
        server = (node := lonely(SITE)).as_site()
        has_expired = mock.PropertyMock(side_effect=[True, True, False])  # each wait asks twice
        with (
            mock.patch.object(server, "_prepare", return_value=""),
            mock.patch.object(Certificate, "has_expired", has_expired),
        ):
            await server._until_prepared(duties.Duty(node.first, 0))
        assert has_expired.call_count == 3
