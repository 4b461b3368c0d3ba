"""A revocation or a removal meets an old disk, a full disk or a server that is away."""

import contextlib
import errno
import shutil
from pathlib import Path
from unittest import mock

import pytest
from msgspec.structs import replace

from splitledger.concurrency import Waits
from splitledger.config.files import read_toml, write_toml
from splitledger.config.folder import OPERATOR, RunFolder
from splitledger.config.node import NodeConfig
from splitledger.installation import duties, folders, serving, steward
from splitledger.installation.copy import Copy
from splitledger.protocol.notices import Cancelled, Dismissed, Ended, Offer, Removed
from splitledger.protocol.queue import Queued
from splitledger.storage.files import make_folder
from splitledger.storage.ownership import own_records
from tests.installation.test_duties import SERVERS, SITE, Lonelies, Lonely, alliance, lonely, played
from tests.installation.test_stolen_keys import compares, revoking

__all__ = ["alliance", "lonely"]  # fixtures


@pytest.mark.parametrize("is_finished", [False, True], ids=["no final snapshot", "no scores"])
def test_a_server_with_an_old_disk_says_nothing_of_an_end_while_another_is_away(
    lonely: Lonelies,
    alliance: RunFolder,
    tmp_path: Path,
    monkeypatch: pytest.MonkeyPatch,
    is_finished: bool,
) -> None:
    """The job's end was on two machines: on this one, and on the one that is away."""
    status = mock.Mock(finished=is_finished, position=5, durable=5, cancelled=False)
    status.saved_by_hospital, status.retired = {SITE: 2}, []
    own_process = mock.Mock(inspect=mock.AsyncMock(return_value=status))
    monkeypatch.setattr(steward, "_asking", lambda _: contextlib.nullcontext(own_process))
    monkeypatch.setattr(serving, "LOOK_S", 0)

    @played
    async def _() -> None:
        server = (node := lonely("trunk-1")).as_server()

        async def checked() -> Queued:
            server._scrubbed_s[server._keeping(node.copy.queue.jobs[0])] = 0.0
            await server._check_ends()
            return node.copy.queue.jobs[0]

        await node.hears_that_first_has_finished()
        node.copy.take_lists(revoking("trunk-0", alliance, tmp_path))
        node.contacts._absent.add("trunk-0")
        assert (job := await checked()).ended and job.ended.final_position == 9

        node.contacts._absent.clear()  # and it has no more log, so the end was a thief's
        assert (await checked()).closed_at == (5 if is_finished else 0)
        assert node.copy.queue.jobs[0].is_over == is_finished


def test_a_server_whose_disk_is_full_holds_up_no_removal_and_gets_room_by_it(
    lonely: Lonelies, monkeypatch: pytest.MonkeyPatch
) -> None:
    no_room = mock.Mock(side_effect=OSError(errno.ENOSPC, "No space left on device"))

    async def hears_from(node: Lonely, server: Lonely) -> None:
        with contextlib.suppress(OSError):
            await compares(node, server)

    @played
    async def _() -> None:
        full, *others = nodes = [*map(lonely, SERVERS)]
        for node in nodes:
            job = await node.hears_that_a_job_has_begun()
            job = await node.hears("trunk-0", Ended(job.run, 1, "", (SITE,), final_position=9))
        state = make_folder(Path(folders.lay_out(full.copy, job).state))
        async with own_records(state, f"a trunk server of run {job.run}", Waits()):
            (model := make_folder(state / "snapshots") / "0.safetensors").touch()
        with monkeypatch.context() as meanwhile:
            meanwhile.setattr(full.copy, "_write", no_room)
            meanwhile.setattr(folders, "write_durably", no_room)
            for node in others:
                await node.hears(OPERATOR, Removed(job.run, 1))
            for _ in range(2):  # it never claims to have stored it
                with pytest.raises(OSError, match="No space"):
                    await full.hears(OPERATOR, Removed(job.run, 1))
            for node in others:
                for other in nodes:
                    await hears_from(node, other)
                await node.as_server()._settle_removals()
            assert others[-1].copy.queue.by_run[job.run].is_deleted

            await hears_from(full, others[-1])
            await duties.Node(full.copy, full.contacts, "text")._see_to_duties()
            assert not model.exists()
        full.copy.read_again()
        assert Copy(full.copy.node_file).queue.by_run[job.run].is_deleted


@pytest.mark.parametrize("is_edited", [False, True])
def test_a_job_that_was_removed_long_ago_keeps_no_full_server_from_deleting_another(
    lonely: Lonelies, monkeypatch: pytest.MonkeyPatch, is_edited: bool
) -> None:
    no_room = mock.Mock(side_effect=OSError(errno.ENOSPC, "No space left on device"))

    async def finished(node: Lonely) -> Queued:
        job = await node.hears_that_a_job_has_begun()
        return await node.hears("trunk-0", Ended(job.run, job.attempt, "", (SITE,), 9))

    async def remove(node: Lonely, job: Queued) -> None:
        await node.hears(OPERATOR, Removed(job.run, job.attempt))
        for server in "trunk-1", "trunk-2":
            await node.hears(server, Removed(job.run, job.attempt, is_final=True))
        await duties.Node(node.copy, node.contacts, "text")._see_to_duties()  # as after a start

    @played
    async def _() -> None:
        node = lonely("trunk-0")
        await remove(node, await finished(node))
        await node.hears(OPERATOR, Dismissed(node.first, "trunk-3", has_left=True))
        state = make_folder(Path(folders.lay_out(node.copy, job := await finished(node)).state))
        async with own_records(state, f"a trunk server of run {job.run}", Waits()):
            (model := make_folder(state / "snapshots") / "0.safetensors").touch()
        if is_edited:  # so that this job's own node file is out of date too
            own = read_toml(node.copy.node_file, NodeConfig)
            write_toml(node.copy.node_file, replace(own, threads=own.threads + 1))
        monkeypatch.setattr(folders, "write_durably", no_room)
        await remove(node, job)
        assert not model.exists()


def test_a_job_that_is_cancelled_during_a_theft_stays_so_after_the_revocation(
    lonely: Lonelies, alliance: RunFolder, tmp_path: Path
) -> None:
    @played
    async def _() -> None:
        node = lonely(SITE)
        plan = (await lonely("trunk-0").hears_of_an_offer()).plan
        await node.hears(OPERATOR, Offer(node.first, 1 << 62, None))
        own = Copy(RunFolder(shutil.copytree(alliance.root, tmp_path / "own")).node_file(OPERATOR))
        await own.take([*node.copy.held.values()])
        await own.say(Offer(plan.run, own.queue.next_attempt, plan))
        await own.say(Cancelled(plan.run, own.queue.by_run[plan.run].attempt, was_waiting=True))
        own.take_lists(revoking(SITE, alliance, tmp_path))  # any revocation raises the ceiling
        assert own.queue.by_run[plan.run].is_cancelled
