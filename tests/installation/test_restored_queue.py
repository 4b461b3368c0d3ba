"""A restore of all servers undoes no final order, and leaves no job in the way."""

import asyncio
from unittest import mock

import pytest

from splitledger.audit.installation import removed_runs
from splitledger.config.folder import OPERATOR
from splitledger.errors import BadInputError
from splitledger.jobs import commands, stops
from splitledger.jobs.duties import Duty
from splitledger.jobs.queue_replica import QueueReplica
from splitledger.protocol.entries import Stop
from splitledger.protocol.notices import Close, LeftOut
from tests.installation.lonely import SITE, alliance, apis, lonely, played, ready
from tests.installation.test_giving_way import decided

__all__ = ["alliance", "apis", "lonely"]  # fixtures


async def begins_a_change(copy):
    async with commands.up_to_date(copy):
        pass


def backed_up(apis):
    records = [*apis.nodes["trunk-0"].copy.queue.records]

    def restore():
        for node in apis.nodes.values():
            node.copy.take(0, records)

    return restore


@pytest.mark.parametrize("at_the_backup", ["finished", "waiting", "unknown"])
def test_a_lost_removal_is_named_until_it_is_given_again(lonely, apis, at_the_backup, caplog):
    @played
    async def _():
        backups, copy = {"unknown": backed_up(apis)}, lonely(OPERATOR).copy
        job = await apis.all(lambda node: node.hears_of_an_offer())
        backups["waiting"] = backed_up(apis)
        await apis.all(lambda node: node.hears_it_end(job.run))
        backups["finished"] = backed_up(apis)
        await commands.remove(copy, job.name, is_confirmed=True)
        for _ in range(2):
            backups[at_the_backup]()
            count = apis.nodes["trunk-1"].copy.count
            await commands.look(copy)
            assert apis.nodes["trunk-1"].copy.count == count  # as `jobs` only looks
            with pytest.raises(BadInputError, match="has been removed"):
                commands._require_free(copy, job.plan)
            if at_the_backup != "unknown":
                assert f"splitledger remove DIR {job.name}" in caplog.text
                await commands.remove(copy, job.name, is_confirmed=True)
                assert apis.nodes["trunk-1"].copy.job(job.run).is_removed
            caplog.clear()
            await commands.look(copy)
            assert "splitledger remove" not in caplog.text


@pytest.mark.parametrize("retried_by", [None, "itself", "another"])
def test_a_cancelled_job_stays_cancelled_unless_it_was_retried(lonely, apis, retried_by):
    @played
    async def _():
        job, copy = await apis.all(lambda node: node.hears_of_an_offer()), lonely(OPERATOR).copy
        restore = backed_up(apis)
        await commands.cancel(copy, job.name)
        if retried_by == "itself":
            await commands.retry(copy, job.name)
        elif retried_by:
            await apis.all(lambda node: node.hears(OPERATOR, job.offer(2)))
            await begins_a_change(copy)
        restore()
        await begins_a_change(copy)
        assert copy.job(job.run).is_cancelled == (not retried_by)


def test_a_site_stays_left_out(lonely, apis):
    @played
    async def _():
        restore, copy = backed_up(apis), lonely(OPERATOR).copy
        async with commands.up_to_date(copy) as contacts:
            await commands.say(copy, contacts, LeftOut(copy.config.run, SITE))
        restore()
        await begins_a_change(copy)
        assert apis.nodes["trunk-1"].copy.queue.first.left_out == {SITE}


def test_a_hospital_that_was_retired_in_the_lost_time_takes_up_the_job_again(lonely):
    @played
    async def _():
        site = (node := lonely(SITE)).as_site()
        site._do = mock.AsyncMock()
        await site._finish(duty := Duty(node.first, 0), is_retired=True)
        await node.hears_of_an_offer()
        await site._see_to_duties()
        assert not site._children
        node.copy.take(0, node.copy.queue.records[:1])
        await site._see_to_duties()
        assert [*site._children] == [duty]


def test_a_finished_hospital_checks_the_log_only_if_a_server_is_there(lonely):
    site = (node := lonely(SITE)).as_site()
    assert "--checks-log" not in site._arguments(Duty(node.first, 0))
    node.contacts.current.add("trunk-0")
    assert "--checks-log" in site._arguments(Duty(node.first, 0))


@pytest.mark.parametrize("is_ledger_down", [False, True])
def test_a_job_is_rescued_once_the_note_of_its_removal_is_deleted(lonely, apis, is_ledger_down):
    """Nor does a kit repeat a removal that it has only seen."""

    @played
    async def _():
        await apis.all(lambda node: node.hears_that_first_has_finished())
        restore, copy = backed_up(apis), lonely(OPERATOR).copy
        await commands.remove(copy, "first", is_confirmed=True)
        assert removed_runs(copy.config) == {copy.config.run}
        [note] = copy.kit.queue.glob("*.order")
        note.unlink()
        if is_ledger_down:
            restore()
            apis.cut_off = {*apis.nodes}
        await commands.look(copy)
        restore()
        apis.cut_off = set()
        await begins_a_change(copy)
        assert not copy.queue.first.is_removed


@pytest.mark.parametrize("is_retried", [False, True])
def test_an_old_backup_of_the_operators_folder_harms_no_rescued_job(lonely, apis, is_retried):
    @played
    async def _():
        job, copy = await apis.all(lambda node: node.hears_of_an_offer()), lonely(OPERATOR).copy
        restore = backed_up(apis)
        await commands.cancel(copy, job.name)
        await commands.remove(copy, job.name, is_confirmed=True)
        notes = {path: path.read_bytes() for path in copy.kit.queue.glob("*.order")}
        restore()
        for path in notes:
            path.unlink()
        await apis.all(lambda node: node.hears_it_end(job.run, "broken" * is_retried))
        if is_retried:
            await commands.retry(copy, job.name)
        for path, content in notes.items():
            path.write_bytes(content)
        await begins_a_change(copy)
        assert not (copy.job(job.run).is_removed or copy.job(job.run).is_cancelled)


def test_nor_does_it_need_a_server_for_a_failed_job_that_is_as_it_was_when_checked(lonely):
    async def asks():
        await site._prepare(closed := duty._replace(is_closed=True))
        return "--asks" in site._arguments(closed)

    site = (node := lonely(SITE)).as_site()
    asyncio.run(node.hears("trunk-0", Close(node.first, 0, "broken", (SITE,), saved=9)))
    duty = site._keeping(node.copy.queue.first)

    @played
    async def _():
        (node.state / "weights").write_bytes(b"whole")
        assert await asks()
        await site._note_whole(duty)
        assert not await asks()
        (node.state / "weights").unlink()
        assert await asks()


def test_a_lost_cancellation_is_named_although_the_job_has_failed_since(lonely, apis, caplog):
    @played
    async def _():
        job, copy = await apis.all(lambda node: node.hears_of_an_offer()), lonely(OPERATOR).copy
        restore = backed_up(apis)
        await commands.cancel(copy, job.name)
        restore()
        await apis.all(lambda node: node.hears_it_end(job.run, "broken"))
        for count in 1, 2:
            await commands.look(copy)
            assert caplog.text.count("`splitledger cancel`") == count


def stopped_at(apis, run):
    """Returns the counts of saved steps at which a server would stop a job that trains."""
    queue, status = apis.nodes["trunk-1"].copy.queue, ready(steps_left=9)

    def stops_at(saved):
        status.saved = saved
        return decided(queue, queue.by_run[run], status).orders == [Stop()]

    return [saved for saved in (0, 69, 70, 71) if stops_at(saved)]


@pytest.mark.parametrize("repeated_by", ["resume", "retry"])
@pytest.mark.parametrize("was_heard", [False, True])
def test_a_restored_job_stops_where_it_was_stopped(lonely, apis, caplog, repeated_by, was_heard):
    @played
    async def _():
        node, restore = lonely(OPERATOR), backed_up(apis)
        apis.down = set() if was_heard else {*apis.nodes}
        await stops.remember(node.copy.kit, 70)
        apis.down = set()
        await commands.look(QueueReplica(node.copy.node_file))
        assert ("`splitledger stop`" not in caplog.text) == was_heard
        for _ in range(2):
            restore()
            if repeated_by == "retry":
                await apis.all(lambda each: each.hears("trunk-0", Close(node.first, 0, "broken")))
            caplog.clear()
            await commands.look(copy := QueueReplica(node.copy.node_file))
            assert "`splitledger stop`" in caplog.text and not stopped_at(apis, node.first)
            if repeated_by == "retry":
                await commands.retry(copy, "first")
            else:
                await stops.repeat_if_lost(copy.kit)
            assert stopped_at(apis, node.first) == [70, 71]
            caplog.clear()
            await commands.look(QueueReplica(node.copy.node_file))
            assert "`splitledger stop`" not in caplog.text


@pytest.mark.parametrize("is_restored", [False, True])
def test_a_lost_stop_is_named_once_if_the_job_has_ended_since(lonely, apis, caplog, is_restored):
    @played
    async def _():
        node, restore = lonely(OPERATOR), backed_up(apis)
        apis.down = set() if is_restored else {*apis.nodes}
        await stops.remember(node.copy.kit, 70)
        apis.down = set()
        restore()
        await apis.all(lambda each: each.hears("trunk-0", Close(node.first, 0, "", (SITE,), True)))
        for _ in range(2):
            await commands.look(QueueReplica(node.copy.node_file))
        assert caplog.text.count("`splitledger stop`") == is_restored


def test_a_restored_job_trains_on_once_the_note_of_its_stop_is_deleted(lonely, apis):
    @played
    async def _():
        node, restore = lonely(OPERATOR), backed_up(apis)
        await stops.remember(node.copy.kit, 70)
        restore()
        [note] = node.copy.kit.queue.glob(f"{node.first}.*.order")
        note.unlink()
        await begins_a_change(QueueReplica(node.copy.node_file))
        assert not stopped_at(apis, node.first)
