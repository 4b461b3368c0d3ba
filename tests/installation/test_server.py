"""What a trunk server's `serve` does with its copy of the queue. No process and no ledger runs."""

import errno
import os
import shutil
from pathlib import Path
from unittest import mock

import msgspec
import pytest
from msgspec.structs import replace

from splitledger.config.files import read_toml, write_toml
from splitledger.config.folder import OPERATOR, RunFolder
from splitledger.config.node import NodeConfig
from splitledger.identity.certificates import Certificate
from splitledger.jobs import code, duties, folders
from splitledger.jobs.folders import lay_out
from splitledger.jobs.queue_api import QueueApi
from splitledger.jobs.queue_replica import QueueReplica
from splitledger.jobs.server import Server, ServerForOneJob
from splitledger.protocol.alliance import Record
from splitledger.protocol.entries import Add, encode
from splitledger.protocol.generations import Generation
from splitledger.protocol.messages import QueueNews
from splitledger.protocol.notices import (
    Adopted,
    Cancelled,
    Close,
    Dismissed,
    Grown,
    Imported,
    Kept,
    Offer,
    Removed,
    ServerReport,
    holder_of,
)
from splitledger.protocol.ports import DeclinedError
from splitledger.protocol.queue import Queued
from splitledger.storage import queue_log
from splitledger.storage.files import make_folder
from splitledger.storage.ownership import own_records
from splitledger.storage.records import records_path
from splitledger.system.concurrency import Waits
from splitledger.trunk.share import Closing, Share
from tests.installation.lonely import (
    SERVERS,
    SITE,
    Lonelies,
    Lonely,
    alliance,
    lonely,
    played,
    ready,
    signed_by,
)
from tests.installation.watching import Watcher
from tests.notices import FIRST, notice
from tests.protocol.test_queue import OFFERS, A, say, unfounded

__all__ = ["alliance", "lonely"]  # fixtures

NO_ROOM = mock.Mock(side_effect=OSError(errno.ENOSPC, "No space left on device"))


def server_of(node: Lonely, command: str = "serve") -> Server:
    """Returns a `serve` that has heard from every other server."""
    kind = ServerForOneJob if command == "start" else Server
    server = kind(node.copy, node.contacts, "text", node.contacts.network)
    server._follower._heard = dict.fromkeys(SERVERS, QueueNews(0, 0))
    return server


def closing_of(server: Server, duty: duties.Duty) -> Closing | None:
    return msgspec.json.decode(server._arguments(duty)[1], type=Share).closing


async def dismissed(node: Lonely, server: str, has_left: bool) -> None:
    turn = node.copy.queue.dismissals
    await node.hears(OPERATOR, Dismissed(node.first, server, has_left, turn=turn))


async def model_in(state: Path, run: str) -> Path:
    async with own_records(make_folder(state), f"a trunk server of run {run}", Waits()):
        (model := make_folder(state / "snapshots") / "0.safetensors").touch()
    return model


def test_the_last_job_to_finish_is_listed_and_repaired_as_a_closed_job(lonely: Lonelies) -> None:
    @played
    async def _() -> None:
        node = lonely("trunk-0")
        await node.hears_that_first_has_finished()
        server = server_of(node)
        assert "checked and repaired: first" in server._describe_repairs()
        await server._scrub()
        [duty] = server._duties()
        assert closing_of(server, duty)  # so it needs none of the job's code


def test_a_closed_job_is_repaired_at_once_if_its_disk_is_replaced_while_the_server_runs(
    lonely: Lonelies, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(duties, "LOOK_S", 0)

    @played
    async def _() -> None:
        node = lonely("trunk-0")
        await node.hears_that_first_has_finished()
        server = server_of(node)
        await server._note_whole(duty := server._keeping(node.copy.queue.jobs[0]))
        await server._scrub()
        assert not (server._describe_repairs() or server._duties())
        assert closing_of(server, duty).is_whole  # as if a caller had it opened just now
        shutil.rmtree(node.state)
        make_folder(node.state)
        await server._scrub()
        assert "checked and repaired: first" in server._describe_repairs() and server._duties()
        await server._finish(duty, is_retired=False)  # that process has asked no other server
        assert server._describe_repairs() and not closing_of(server, duty).is_whole
        await server._finish(duty, is_retired=False)
        assert not server._describe_repairs()


def test_a_server_keeps_every_closed_job_and_runs_only_those_that_have_it(lonely: Lonelies) -> None:
    @played
    async def _() -> None:
        node = lonely("trunk-2")
        server = server_of(node)
        await node.hears_that_first_has_finished()
        job = await node.hears_that_a_job_has_begun(servers=2)
        assert not server._duties()
        await node.hears("trunk-0", Grown(job.run, 3))
        assert [duty[:3] for duty in server._duties()] == [(job.run, job.attempt, False)]
        await node.hears_it_end(job.run)
        other = await node.hears_that_a_job_has_begun(servers=2)
        other = await node.hears_it_end(other.run, "broken")
        assert [each.name for each in server._kept()] == ["first", job.name, other.name]
        assert [*lay_out(node.copy, other).servers] == [*SERVERS]
        await dismissed(node, "trunk-2", has_left=True)
        assert not server._kept()


def test_a_server_that_has_only_kept_a_job_still_answers_for_it_when_it_goes_on(
    lonely: Lonelies,
) -> None:
    @played
    async def _() -> None:
        node = lonely("trunk-2")
        await node.hears_that_first_has_finished()
        job = await node.hears_that_a_job_has_begun(servers=2)
        await node.hears("trunk-0", ServerReport(job.run, job.attempt, 0, "broken"))
        assert (await node.hears_it_end(job.run, "broken")).end
        await node.hears(OPERATOR, job.offer(job.attempt + 1))
        job = await node.hears_it_open(job.run)

        server = server_of(node)
        assert (job.run, job.attempt, False) in [duty[:3] for duty in server._duties()]
        assert "trunk-2" in lay_out(node.copy, job).servers  # so the job's own servers ask it
        assert server._has_log(job)  # and so does `recover`


def test_a_job_is_listed_while_one_machine_holds_it_and_again_when_a_server_is_to_leave(
    lonely: Lonelies,
) -> None:
    @played
    async def _() -> None:
        node = lonely("trunk-0")
        server = server_of(node)
        await node.hears_that_first_has_finished()

        async def listed_once_checked() -> str:
            await server._note_whole(server._keeping(node.copy.queue.jobs[0]))
            return server._describe_repairs()

        assert not await listed_once_checked()
        server._follower._absent |= {"trunk-2", "trunk-3"}
        assert not await listed_once_checked()
        await dismissed(node, "trunk-1", has_left=False)
        assert "checked and repaired: first" in server._describe_repairs()
        assert "a second machine" in await listed_once_checked()
        for name in SERVERS[2:]:  # by operators who did not know of each other
            await dismissed(node, name, has_left=False)
        assert node.copy.staying == [*SERVERS] and not node.copy.can_spare(["trunk-1"])
        for name in SERVERS[1:]:
            await dismissed(node, name, has_left=True)
        assert "a second machine" in await listed_once_checked()


def test_a_server_is_listed_until_it_has_the_code_of_every_closed_job(lonely: Lonelies) -> None:
    @played
    async def _() -> None:
        node = lonely("trunk-2")
        server = server_of(node)
        job = await node.hears_that_a_job_has_begun()
        await node.hears_it_end(job.run)
        for is_here in False, True:
            node.contacts.fetch_code = mock.AsyncMock(return_value=is_here)
            await server._fetch_code()
            assert (f"the code of: {job.name}" in server._describe_repairs()) != is_here


def test_a_server_notices_that_a_closed_jobs_replicas_are_deleted(lonely: Lonelies) -> None:
    @played
    async def _() -> None:
        node = lonely("trunk-0")
        server = server_of(node)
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
        server = server_of(node)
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
        server = server_of(node)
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
        server = server_of(node)
        node.contacts.fetch_code = mock.AsyncMock(return_value=False)
        job = await node.hears_of_an_offer()
        with mock.patch.object(code, "discard_if_damaged") as check:
            for _ in range(2):
                await server._fetch_code()
        assert [call.args[0] for call in check.call_args_list] == [job.plan]
        assert "the code of" not in server._describe_repairs()  # which no server may ever have had
        with mock.patch.object(Queued, "is_approved_by", return_value=True):
            assert f"the code of: {job.name}" in server._describe_repairs()


@pytest.mark.parametrize("has_begun", [False, True])
def test_a_job_that_is_left_with_one_machine_while_it_waits_takes_in_the_later_servers(
    lonely: Lonelies, has_begun: bool
) -> None:
    @played
    async def _() -> None:
        node, status = lonely("trunk-2"), ready(ready=False)
        await node.hears_that_first_has_finished()
        job = await node.hears_of_an_offer()
        if has_begun:
            await node.hears_it_open(job.run)
            await node.hears_it_end(job.run, "broken")
            job = await node.hears(OPERATOR, Offer(job.run, job.attempt + 1, job.plan))
        await dismissed(node, "trunk-0", has_left=True)
        job = await node.hears_it_open(job.run)
        assert (job.run, job.attempt, False) in [duty[:3] for duty in server_of(node)._duties()]
        assert "trunk-2" in lay_out(node.copy, job).servers
        await (watcher := Watcher(node)).sees([status])
        job = await node.hears("trunk-1", Grown(job.run, 3))
        await watcher.sees([status])
        assert watcher.orders == [Add("trunk-2", mock.ANY)]
        assert node.copy.runs_on(job, "trunk-3") is has_begun  # as it may then have the log
        assert node.copy.runs_on(node.copy.queue.jobs[0], "trunk-99")
        for server in "trunk-1", "trunk-2":
            await dismissed(node, server, has_left=True)
            assert node.copy.runs_on(job, "trunk-3")


def test_no_process_is_started_with_an_expired_certificate(lonely: Lonelies) -> None:
    @played
    async def _() -> None:
        server = server_of(node := lonely("trunk-0"))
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
            wished.append(server._reopening.granted({duty.run}))

        server, wished = server_of(node := lonely("trunk-0")), list[set[str]]()
        await node.hears_that_first_has_finished()
        server._reopening.note("trunk-1", node.first)
        server._was_whole[node.first] = False
        with mock.patch.object(server, "_note_whole", note_whole):
            await server._finish(server._keeping(node.copy.job(node.first)), is_retired=False)
        assert wished == [{node.first}] and not server._reopening.granted({node.first})


@pytest.mark.parametrize("is_edited", [False, True])
def test_a_job_that_was_removed_long_ago_keeps_no_full_server_from_deleting_another(
    lonely: Lonelies, monkeypatch: pytest.MonkeyPatch, is_edited: bool
) -> None:
    async def finished(node: Lonely) -> Queued:
        job = await node.hears_that_a_job_has_begun()
        return await node.hears_it_end(job.run)

    async def remove(node: Lonely, job: Queued) -> None:
        await node.hears(OPERATOR, Removed(job.run, job.attempt))
        await server_of(node)._delete_removed(node.copy.queue.jobs)  # as after a start

    @played
    async def _() -> None:
        node = lonely("trunk-0")
        await remove(node, await finished(node))
        await dismissed(node, "trunk-3", has_left=True)
        job = await finished(node)
        model = await model_in(Path(lay_out(node.copy, job).state), job.run)
        if is_edited:  # so that this job's own node file is out of date too
            own = read_toml(node.copy.node_file, NodeConfig)
            write_toml(node.copy.node_file, replace(own, threads=own.threads + 1))
        monkeypatch.setattr(folders, "write_durably", NO_ROOM)
        await remove(node, job)
        assert not model.exists()


@pytest.mark.parametrize("is_its_own", [True, False])
def test_a_removal_deletes_only_what_is_that_jobs(lonely: Lonelies, is_its_own: bool) -> None:
    @played
    async def _() -> None:
        node = lonely("trunk-0")
        model = await model_in(node.state, node.first if is_its_own else "0" * 8)
        strangers = make_folder(node.state / "foreign-1") / "model", node.state / "notes.txt"
        for path in strangers:
            path.touch()
        await node.hears_that_first_has_finished()
        await node.hears(OPERATOR, Removed(node.first, 0))
        await server_of(node)._see_to_duties()
        assert all(map(Path.exists, strangers)) and model.exists() != is_its_own


def test_a_server_whose_disk_is_full_gets_room_by_a_removal_that_it_cannot_store(
    lonely: Lonelies, monkeypatch: pytest.MonkeyPatch
) -> None:
    @played
    async def _() -> None:
        node = lonely("trunk-0")
        job = await node.hears_it_end((await node.hears_of_an_offer()).run)
        model = await model_in(Path(lay_out(node.copy, job).state), job.run)
        with monkeypatch.context() as meanwhile:
            for module in queue_log, folders:
                meanwhile.setattr(module, "write_durably", NO_ROOM)
            with pytest.raises(OSError, match="No space"):
                await node.hears(OPERATOR, Removed(job.run, 1))
            await server_of(node)._delete_removed(node.copy.queue.jobs)
            assert not model.exists()
        await node.copy.save()
        assert QueueReplica(node.copy.node_file).job(job.run).is_removed


@pytest.mark.parametrize("signer", [OPERATOR, SITE])
@pytest.mark.parametrize("caller", [OPERATOR, SITE, "trunk-1"])
def test_a_server_proposes_only_what_its_caller_has_signed_and_may_say(
    lonely: Lonelies, alliance: RunFolder, signer: str, caller: str
) -> None:
    @played
    async def _() -> None:
        server = server_of(node := lonely("trunk-0"))
        signed = {
            who: signed_by(alliance, who, Cancelled(node.first, 0)) for who in (signer, caller)
        }
        serial = holder_of(signed[caller].certificate).serial.to_bytes(20)
        reason = "not-ready" if signer == caller == OPERATOR else "forbidden"  # as it has no ledger
        with pytest.raises(DeclinedError, match=reason):
            await server._api.answer(mock.Mock(peer=caller, peer_serial=serial), signed[signer])


def test_a_server_waits_for_its_own_process_when_it_counts_the_copies_of_a_closed_log(
    lonely: Lonelies,
) -> None:
    """With two such jobs, that process had always ended again before it was next asked."""

    @played
    async def _() -> None:
        server = server_of(node := lonely("trunk-0"))
        job = await node.hears("trunk-0", Close(node.first, 0, "broken"))
        assert server.open("trunk-0", "") and "the log of: first" in server._describe_repairs()
        await node.hears("trunk-0", Kept(job.run, 0, job.end))
        assert not server.open("trunk-0", "") and "the log of" not in server._describe_repairs()
        assert server.open(SITE, "") and not server.open("ledger-0", "")


def test_a_recovery_that_comes_before_the_import_cuts_no_log_of_release_0_2_0() -> None:
    queue, recovered = unfounded(), Generation((5,), cuts={0: {"": 5}})
    queue.read(Record(5, cuts=recovered.cuts[0]))
    adopted = Adopted(A.run, 1, 1, None, end=120)
    say(queue, ("trunk-0", Imported(FIRST, (encode(notice(*OFFERS[0])),), (adopted,))))

    @played
    async def _() -> None:
        api = QueueApi(mock.Mock(), mock.Mock(generation=recovered), Waits(), bool)
        assert api.generation_of(queue.by_run[A.run]).keeps(Generation(), 120)


def test_a_damaged_record_ends_the_copy_until_it_is_fetched_again(lonely: Lonelies) -> None:
    @played
    async def _() -> None:
        node = lonely("trunk-0")
        await node.hears_that_first_has_finished()
        content = bytearray((path := node.copy.kit.queue / "00000002.record").read_bytes())
        content[-9] ^= 1
        path.write_bytes(content)
        copy = QueueReplica(node.copy.node_file)
        assert copy.count == 1
        copy.take(1, node.copy.queue.records[1:])
        await copy.save()
        assert QueueReplica(node.copy.node_file).chain == node.copy.chain


def test_a_server_names_the_files_of_a_removed_job_whose_owner_it_cannot_tell(lonely) -> None:
    @played
    async def _() -> None:
        node = lonely("trunk-0")
        model = await model_in(node.state, node.first)
        for path in node.state / "owner", records_path(node.state):
            path.write_bytes(bytes(path.stat().st_size))
        await node.hears_that_first_has_finished()
        await node.hears(OPERATOR, Removed(node.first, 0))
        await (server := server_of(node))._see_to_duties()
        assert model.exists() and str(node.state) in server._describe_leftovers()
        shutil.rmtree(node.state)
        server._emptied_s.clear()
        await server._see_to_duties()
        assert not server._describe_leftovers()
