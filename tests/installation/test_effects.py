"""A command that succeeds has had its effect, and one that is refused has had none."""

import asyncio
from unittest import mock

import pytest

from splitledger.config.folder import OPERATOR
from splitledger.errors import BadInputError, FatalError
from splitledger.jobs import commands, leaving
from splitledger.jobs.folders import folder_of, lay_out
from splitledger.protocol.messages import FetchCode
from splitledger.protocol.notices import (
    Answer,
    Cancelled,
    LeftOut,
    Offer,
    Open,
    Removed,
    RevokeOnly,
)
from splitledger.protocol.ports import DeclinedError
from splitledger.protocol.queue import CANCELLED
from splitledger.protocol.roster import Place, Roster
from splitledger.storage.files import make_folder
from tests.installation.lonely import SERVERS, SITE, alliance, apis, lonely, played, ready
from tests.installation.test_server import server_of
from tests.notices import plan, revoking
from tests.protocol.test_queue import FIRST_ENDS, answers, queue_of, say

__all__ = ["alliance", "apis", "lonely"]  # fixtures


def test_a_retry_waits_for_the_end_of_a_cancellation(lonely, apis, monkeypatch):
    async def end_the_job(_):
        await apis.all(lambda node: node.hears_it_end(node.first, CANCELLED))

    @played
    async def _():
        await apis.all(lambda node: node.hears(OPERATOR, Cancelled(node.first, 0)))
        monkeypatch.setattr(commands, "asyncio", mock.Mock(wraps=asyncio, sleep=end_the_job))
        job = await commands.retry(lonely(OPERATOR).copy, "first")
        assert job.attempt == 1 and not (job.is_cancelled or job.is_over)


@pytest.mark.parametrize("order", ["leave-out", "cancel", "retry"])
def test_a_notice_that_another_has_overtaken_fails_its_command(lonely, apis, order):
    async def overtake(node):
        await node.hears_it_end(node.first, "broken" if order == "cancel" else "")
        await node.hears(OPERATOR, Offer(node.first, 1, None))

    @played
    async def _():
        run = (copy := lonely(OPERATOR).copy).config.run
        said = {"leave-out": LeftOut(run, SITE), "cancel": Cancelled(run, 0)}
        async with commands.up_to_date(copy) as contacts:
            await apis.all(overtake)
            with pytest.raises(FatalError, match="did not take this change"):
                await commands.say(copy, contacts, said.get(order, Offer(run, 1, None)))


def test_an_approval_that_is_refused_is_not_recorded(lonely, apis):
    @played
    async def _():
        copy = lonely(SITE).copy
        is_spent = mock.patch.object(type(copy.queue), "is_spent", lambda _, n: n == copy.serial)
        with is_spent, pytest.raises(FatalError, match="takes no more"):
            await commands.approve(copy, "first", None)
        assert not copy.answers.plans


@pytest.mark.parametrize("verb", ["retire", "drain"])
def test_a_server_leaves_no_job_if_any_cannot_spare_it(lonely, apis, monkeypatch, verb):
    async def two_jobs_begin(node):
        await node.hears_that_first_has_finished()
        jobs = [await node.hears_of_an_offer(servers) for servers in (3, 2)]
        for job in jobs:
            await node.hears(SITE, Answer(job.run, "approved", bytes(16)))
            await node.hears("trunk-0", Open(job.run, job.attempt, 1))
        return jobs

    async def newest(operator):
        servers, status = copy.job(operator.run).roster, ready()
        status.roster = Roster({name: Place() for name in servers}, len(servers), copy.machines, 2)
        return status

    async def survey(operator, but=None):
        return dict.fromkeys(SERVERS, await newest(operator))

    copy, more = lonely(OPERATOR).copy, (60, lambda: None) if verb == "drain" else ()
    monkeypatch.setattr(type(copy.queue.first), "excludes", lambda *_: False)
    monkeypatch.setattr(leaving.Operator, "survey", survey)
    for question in "newest", "as_of_now":
        monkeypatch.setattr(leaving.Operator, question, newest)
    monkeypatch.setattr(leaving.Operator, "propose", mock.AsyncMock(side_effect=AssertionError))

    @played
    async def _():
        await apis.all(two_jobs_begin)
        with pytest.raises(BadInputError, match="on one machine"):
            await getattr(leaving, verb)(copy, "trunk-1", *more)
        assert len(copy.queue.open) == 2 and copy.staying == [*SERVERS]


@pytest.mark.parametrize("release", ["0.3.0", "this"])
def test_only_a_retry_brings_back_the_sites_that_a_revoked_key_has_left_out(release):
    queue, offered, revoke = queue_of(FIRST_ENDS), plan("job", "a"), revoking("operator")
    say(queue, ("operator", Offer(offered.run, 1, offered)), *answers(offered, "approved"))
    [site] = (job := queue.by_run[offered.run]).hospitals
    revoke = revoke if release == "0.3.0" else RevokeOnly(revoke.run, revoke.core, revoke.edge)
    assert all(say(queue, ("operator", LeftOut(job.run, site)), ("trunk-0", revoke)))
    if release == "this":
        assert queue.state_of(job) == "failed" and not queue.ready and job.returning == {site}
        assert all(say(queue, ("operator-2", job.offer(2))))
    assert queue.ready == [job] and job.hospitals == [site]


@pytest.mark.parametrize("name", [OPERATOR, "another operator", "trunk-0"])
def test_a_removal_leaves_no_start_and_no_code(lonely, apis, name):
    @played
    async def _():
        node = apis.nodes.get(name) or lonely(OPERATOR)
        job = await apis.all(lambda each: each.hears_that_a_job_has_begun())
        await apis.all(lambda each: each.hears_it_end(job.run))
        lay_out(node.copy, job)
        folder = folder_of(node.copy, job)
        start, draft = (
            folder.credentials("trunk-0") / f"start.{e}" for e in ("safetensors", "draft")
        )
        exported = folder.root / "exported.safetensors"
        for path in start, draft, folder.code / "weights.safetensors", exported:
            make_folder(path.parent)
            path.write_bytes(b"weights")
        if name == OPERATOR:
            await commands.remove(node.copy, job.name, is_confirmed=True)
        else:
            await apis.all(lambda each: each.hears(OPERATOR, Removed(job.run, job.attempt)))
        if name == "another operator":
            await commands.look(node.copy, job.name)
        elif name == "trunk-0":
            await server_of(node)._see_to_duties()
            make_folder(folder.code)  # as on a disk that has come back
            with pytest.raises(DeclinedError, match="not-found"):
                await apis.apis[name]._move_code(mock.AsyncMock(peer=OPERATOR), FetchCode(job.run))
        files = (path for path in folder.root.rglob("*") if path.is_file())
        assert [path for path in files if path.read_bytes() == b"weights"] == [exported]


def test_two_commands_cannot_leave_a_failed_job_without_sites(lonely, apis):
    @played
    async def _():
        both, copy = (SITE, "hospital-1"), lonely(OPERATOR).copy
        await apis.all(lambda node: node.hears_it_end(node.first, "broken", both))
        await apis.all(lambda node: node.hears(OPERATOR, LeftOut(node.first, both[1])))
        with pytest.raises(BadInputError, match="no site left"):
            await commands.leave_out(copy, "first", [SITE])
