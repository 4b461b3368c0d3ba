"""How a trunk server decides that a job has ended, from its queue and from the job's log."""

from unittest import mock

import pytest

from splitledger.config.folder import OPERATOR
from splitledger.console.terminal import jobs as shown
from splitledger.jobs import lifecycle
from splitledger.protocol import job_life
from splitledger.protocol.entries import Order, Retire, Stop, StopWaiting
from splitledger.protocol.notices import (
    Answer,
    Cancelled,
    Close,
    Dismissed,
    Grown,
    LeftOut,
    Offer,
    Open,
    Plan,
    Retirements,
    ServerReport,
    SiteReport,
)
from splitledger.protocol.queue import CANCELLED, NO_SITE
from splitledger.protocol.roster import Place, Roster
from splitledger.protocol.snapshots import SKIPPED, Snapshot
from tests.installation.lonely import SITE, Lonelies, Lonely, alliance, lonely, played, ready
from tests.installation.watching import Watcher

__all__ = ["alliance", "lonely"]  # fixtures

ADMITTED = "hospital-1"  # which no server's node file names


@pytest.fixture(autouse=True)
def no_waits(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(job_life, "STUCK_S", 0)


def training(*sites: str, **more: object) -> mock.Mock:
    status = ready(**more)
    status.saved_by_hospital = dict.fromkeys(sites, 0)
    status.steps_by_hospital = dict.fromkeys(sites, 9)
    return status


async def watched(
    node: Lonely, *statuses: mock.Mock | None, another: mock.Mock | None = None
) -> tuple[Close | None, list[Order]]:
    """How the running job ends, if it does, and what the server proposes meanwhile."""
    watcher = Watcher(node, lambda: {"trunk-1": another})
    return await watcher.sees(statuses), watcher.orders


def test_the_first_job_goes_on_with_an_admitted_hospital_when_its_founders_decline(
    lonely: Lonelies,
) -> None:
    @played
    async def _() -> None:
        node = lonely("trunk-0")
        await node.hears(SITE, Answer(node.first, "declined", bytes(16)))
        behind = training(SITE, ready=False), training(SITE, closed=True)
        assert await watched(node, None, *behind, training(SITE, ADMITTED)) == (
            None,
            [Retire(SITE)],
        )
        ended, orders = await watched(node, training(SITE))
        assert ended.failure == NO_SITE and not orders
        await node.hears("trunk-0", ended)
        again = await node.hears(OPERATOR, Offer(node.first, 1, None))
        assert node.copy.queue.ready == [again]  # for a server to read its log


@pytest.mark.parametrize("is_first", [False, True])
def test_a_job_fails_when_the_last_hospital_that_is_not_retired_declines(
    lonely: Lonelies, is_first: bool
) -> None:
    @played
    async def _() -> None:
        node = lonely("trunk-0")
        if not is_first:
            await node.hears_that_first_has_finished()
            text, servers = "studies = [64, 64]\ntrunk_servers = 2", node.copy.config.servers
            plan = Plan(node.first, "second", text, "stand-in", {}, dict([*servers.items()][:2]))
            await node.hears(OPERATOR, Offer(plan.run, 1, plan))
            node.copy.job(plan.run).approved.add(ADMITTED)  # which has no kit to sign with
            await node.hears_it_open(plan.run)
        await node.hears(SITE, Answer(node.copy.queue.open[0].run, "declined", bytes(16)))
        status = training(SITE, ADMITTED)
        assert await watched(node, status) == (None, [Retire(SITE)])
        status.retired = [ADMITTED]
        ended, orders = await watched(node, status)
        assert not orders and ended.failure == NO_SITE


@pytest.mark.parametrize("retired", [[SITE], [SITE, ADMITTED]])
def test_so_does_a_job_whose_last_hospital_is_retired(lonely: Lonelies, monkeypatch, retired):
    monkeypatch.setattr(job_life._Case, "_may_close", lambda *_: True)

    @played
    async def _() -> None:
        status = training(SITE, ADMITTED)
        status.retired, status.finished, status.cancelled = retired, True, False
        status.may_change_best = False
        ended, _ = await watched(lonely("trunk-0"), status)
        assert (ended.failure, ended.has_final_snapshot) == (NO_SITE * (ADMITTED in retired), True)


def test_a_job_fails_if_its_trunk_has_skipped_its_last_round(lonely: Lonelies, monkeypatch):
    monkeypatch.setattr(job_life._Case, "_may_close", lambda *_: True)

    @played
    async def _() -> None:
        status = training(SITE, finished=True, cancelled=False, may_change_best=False)
        status.snapshots = [Snapshot(9, True, 9, [], is_spoilt=True)]
        ended, _ = await watched(lonely("trunk-0"), status)
        assert ended.failure == SKIPPED


@pytest.mark.parametrize("has_a_best_epoch", [False, True])
def test_a_job_fails_if_a_final_model_is_not_finite(
    lonely: Lonelies, monkeypatch, has_a_best_epoch
):
    monkeypatch.setattr(job_life._Case, "_may_close", lambda *_: True)

    @played
    async def _() -> None:
        status = training(SITE, finished=True, cancelled=False, may_change_best=False)
        parts = {"trunk": b"its part", SITE: b"its part"}
        earlier = Snapshot(4, False, 4, [], parts, is_best=has_a_best_epoch, settlements=parts)
        status.snapshots = [earlier, Snapshot(9, True, 9, [], parts)]
        ended, _ = await watched(lonely("trunk-0"), status)
        why = f"the model gives NaN or infinity at {SITE}"
        assert ended.failure == ("" if has_a_best_epoch else why)


def test_an_admitted_hospital_can_be_left_out(lonely: Lonelies) -> None:
    @played
    async def _() -> None:
        node = lonely("trunk-0")
        await node.hears(OPERATOR, LeftOut(node.first, ADMITTED))
        assert await watched(node, training(SITE, ADMITTED)) == (None, [Retire(ADMITTED)])
        later = await node.hears_of_an_offer()
        assert not (await node.hears(OPERATOR, LeftOut(later.run, ADMITTED))).left_out


def test_a_server_without_the_log_does_not_fail_the_first_job_for_its_founders_errors(
    lonely: Lonelies,
) -> None:
    @played
    async def _() -> None:
        node = lonely("trunk-0")
        await node.hears(SITE, SiteReport(node.first, 0, 0, "failing"))
        assert await watched(node, None, None, training(SITE, ADMITTED)) == (None, [])
        assert SITE in (await watched(node, training(SITE)))[0].failure


@pytest.mark.parametrize(
    ("log_has", "retired", "count"),
    [((), [], 2), ((SITE, ADMITTED), [], 2), ((SITE, ADMITTED), [ADMITTED], 1), ((SITE,), [], 1)],
)
def test_jobs_counts_an_admitted_hospital_of_a_job_that_a_server_without_the_log_has_failed(
    lonely: Lonelies, log_has: tuple[str, ...], retired: list[str], count: int
) -> None:
    @played
    async def _() -> None:
        node, status = lonely("trunk-0"), training(*log_has)
        status.retired = retired
        for server in "trunk-0", "trunk-1":
            await node.hears(server, ServerReport(node.first, 0, 0, "broken"))
        ended, _ = await watched(node, status if log_has else None)
        job = await node.hears("trunk-0", ended)
        job.job = job.job.grown({ADMITTED: 64})  # as the operator's node file has it
        assert f"{count} of 2 sites" in next(shown.listed(node.copy, {}))
        assert len(shown.as_json(node.copy, job, {})["hospitals"]) == count


def test_a_job_that_is_cancelled_while_a_site_keeps_failing_says_that_it_was_cancelled(
    lonely: Lonelies,
) -> None:
    @played
    async def _() -> None:
        node = lonely("trunk-0")
        await node.hears(SITE, SiteReport(node.first, 0, 0, "failing"))
        await node.hears(OPERATOR, Cancelled(node.first, 0))
        ended, orders = await watched(node, training(SITE))
        assert ended.failure == CANCELLED and orders == [Stop(is_cancellation=True)]


@pytest.mark.parametrize("is_down", [False, True])
@pytest.mark.parametrize("epochs", [0, 2])
def test_a_cancelled_job_keeps_its_final_snapshot_however_slowly_it_is_scored(
    lonely: Lonelies, epochs: int, is_down: bool
) -> None:
    """This server's own process `is_down` when the time for the snapshot runs out."""
    status = training(SITE, finished=True, cancelled=True, settled=True, position=9, steps_left=0)
    status.durable, status.may_change_best = 9, bool(epochs)
    status.snapshots = [Snapshot(4, True, 3, [], epochs=epochs)]

    def own_status() -> mock.Mock | None:
        status.may_change_best &= StopWaiting() not in watcher.orders
        return None if is_down and watcher.now_s < 45 else status

    node = lonely("trunk-0")
    watcher = Watcher(node, lambda: {"trunk-0": status, "trunk-1": status})

    @played
    async def _() -> None:
        await node.hears(OPERATOR, Cancelled(node.first, 0))
        ended = await watcher.sees_for(1000, own_status)
        assert (ended.failure, ended.has_final_snapshot) == (CANCELLED, True)
        assert not status.may_change_best


@pytest.mark.parametrize("is_paused", [False, True])
def test_a_cancellation_ends_the_pause_of_a_job_that_has_stopped_by_itself(
    lonely: Lonelies, is_paused: bool
) -> None:
    @played
    async def _() -> None:
        node = lonely("trunk-0")
        await node.hears(OPERATOR, Cancelled(node.first, 0))
        status = training(SITE, stopped=True, cancelled=True, paused=is_paused)
        _, orders = await watched(node, status)
        assert len(orders) == is_paused


@pytest.mark.parametrize("is_stopped", [False, True])
@pytest.mark.parametrize("steps_left", [0, 2])
def test_the_log_hears_of_a_cancellation_unless_the_job_has_trained_all_its_steps(
    lonely: Lonelies, is_stopped: bool, steps_left: int
) -> None:
    @played
    async def _() -> None:
        node = lonely("trunk-0")
        await node.hears(OPERATOR, Cancelled(node.first, 0))
        _, orders = await watched(node, training(SITE, stopped=is_stopped, steps_left=steps_left))
        assert orders == [Stop(is_cancellation=True)] * bool(is_stopped or steps_left)


@pytest.mark.parametrize("is_cancelled", [False, True])
@pytest.mark.parametrize("earlier", [CANCELLED, "it keeps stopping with an error"])
def test_only_its_log_says_whether_a_job_that_was_tried_again_has_finished(
    lonely: Lonelies, monkeypatch: pytest.MonkeyPatch, earlier: str, is_cancelled: bool
) -> None:
    monkeypatch.setattr(job_life._Case, "_may_close", lambda *_: True)

    @played
    async def _() -> None:
        node = lonely("trunk-0")
        await node.hears_it_end(node.first, earlier)
        await node.hears(OPERATOR, Offer(node.first, 1, None))
        await node.hears_it_open(node.first)
        last = ready(stopped=True, cancelled=is_cancelled, finished=True, may_change_best=False)
        ended, _ = await watched(node, last)
        assert ended.failure == (CANCELLED if is_cancelled else "")


def test_only_the_errors_of_its_own_servers_make_a_job_fail(lonely: Lonelies) -> None:
    @played
    async def _() -> None:
        node = lonely("trunk-0")
        for outsider in "trunk-2", "trunk-3":
            await node.hears(outsider, ServerReport(node.first, 0, 0, "a library is missing"))
        await node.hears("trunk-1", ServerReport(node.first, 0, 0, "so is another"))
        assert await watched(node, training(SITE)) == (None, [])
        await node.hears("trunk-0", Grown(node.first, 3))
        assert "most of its trunk servers" in (await watched(node, training(SITE)))[0].failure


def test_a_deserted_job_fails_for_the_errors_of_the_servers_that_it_takes_in(
    lonely: Lonelies,
) -> None:
    @played
    async def _() -> None:
        node = lonely("trunk-0")
        await node.hears(OPERATOR, Dismissed(node.first, "trunk-1", has_left=True))
        await node.hears("trunk-2", ServerReport(node.first, 0, 0, "a library is missing"))
        assert "trunk-2 says" in (await watched(node, None, None))[0].failure


@pytest.mark.parametrize("staying", [(SITE, ADMITTED), (SITE,)])
def test_a_kit_that_is_older_than_an_admission_counts_that_site(lonely: Lonelies, staying) -> None:
    @played
    async def _() -> None:
        node = lonely("trunk-0")
        await node.hears_it_end(node.first, "", staying, known=(SITE, ADMITTED))
        assert next(shown.listed(node.copy, {})).endswith(f"{len(staying)} of 2 sites")


@pytest.mark.parametrize("said", ["declined", "failing"])
def test_a_server_without_the_log_leaves_the_sites_to_one_that_has_it(lonely: Lonelies, said):
    @played
    async def _() -> None:
        job = await (node := lonely("trunk-0")).hears_that_a_job_has_begun()
        report = SiteReport(job.run, job.attempt, 0, "failing")
        await node.hears(SITE, report if said == "failing" else Answer(job.run, said, bytes(16)))
        for is_ready in False, True:
            finished = training(SITE, finished=True, ready=is_ready)
            assert await watched(node, None, None, another=finished) == (None, [])
        assert (await watched(node, None, None))[0].failure


def test_it_takes_the_sites_of_a_job_that_it_fails_from_anothers_log(lonely: Lonelies) -> None:
    @played
    async def _() -> None:
        node, theirs = lonely("trunk-0"), training(SITE, ADMITTED)
        theirs.retired = [SITE]
        for server in "trunk-0", "trunk-1":
            await node.hears(server, ServerReport(node.first, 0, 0, "broken"))
        assert (await watched(node, None, None, another=theirs))[0].hospitals == (ADMITTED,)


def test_no_job_passes_one_whose_code_is_on_its_way(lonely: Lonelies, monkeypatch) -> None:
    @played
    async def _() -> None:
        async def fetch(*_: object) -> None:
            meanwhile.append(own._next_job())

        await (node := lonely("trunk-0")).hears_that_first_has_finished()
        earlier, later = [await node.hears_of_an_offer() for _ in range(2)]
        for job in earlier, later:
            await node.hears(SITE, Answer(job.run, "approved", bytes(16)))
        monkeypatch.setattr(lifecycle.code, "is_here", lambda plan, _: plan == later.plan)
        own = lifecycle.JobLifecycle(node.copy, mock.Mock(), mock.Mock(), node.contacts)
        node.contacts._fetch_code_from, meanwhile = fetch, []
        await node.contacts.fetch_code(earlier.plan, node.state)
        assert meanwhile == [None] * 3 and own._next_job() is later


@pytest.mark.parametrize("may_change_best", [False, True])
def test_a_finished_job_does_not_fail_when_its_servers_then_keep_stopping(lonely, may_change_best):
    """Unless its best epoch is still to be chosen, which `retry` then lets it do."""

    @played
    async def _() -> None:
        node = lonely("trunk-0")
        for server in "trunk-0", "trunk-1":
            await node.hears(server, ServerReport(node.first, 0, 0, "broken"))
        status = training(SITE, finished=True, settled=False, cancelled=False)
        status.may_change_best, status.snapshots = (
            may_change_best,
            [Snapshot(9, True, 9, [])],
        )
        ended, _ = await watched(node, status, None, None)
        assert bool(ended.failure) == may_change_best != ended.has_final_snapshot


@pytest.mark.parametrize("says", ["running", "failing"])
def test_a_hospital_that_one_job_has_retired_can_begin_another(lonely: Lonelies, says) -> None:
    """Its process for the job never hears of the retirement."""

    @played
    async def _() -> None:
        site = (node := lonely(SITE)).as_site()
        await node.hears_that_first_has_finished()
        left, later = [await node.answers(await node.hears_of_an_offer(), "approved") for _ in "ab"]
        await node.hears_it_open(left.run)
        await node.hears(SITE, SiteReport(left.run, left.attempt, 0, says))
        assert not node.copy.queue.ready
        await node.hears("trunk-0", Retirements(left.run, (0, 9), (SITE,)))
        assert [job.run for job in node.copy.queue.ready] == [later.run]
        assert shown.as_json(node.copy, node.copy.job(left.run), {})["hospitals"] == []
        await node.hears("trunk-0", Open(later.run, later.attempt, 1))
        assert [duty.run for duty in site._duties()] == [later.run]


@pytest.mark.parametrize("has_the_ledger", [False, True])
def test_a_server_without_the_ledger_keeps_no_finished_job_open(lonely, has_the_ledger) -> None:
    @played
    async def _() -> None:
        await (node := lonely("trunk-0")).hears(SITE, SiteReport(node.first, 0, 0, "done"))
        status = training(SITE, finished=True, settled=True, may_change_best=False)
        status.snapshots = [mock.Mock(epochs=())]
        survey = dict.fromkeys(["trunk-0", "trunk-1"], status)
        survey["trunk-2"] = training(SITE, ready=has_the_ledger, settled=False)
        status.roster = Roster(dict.fromkeys(survey, Place()), 3)
        assert bool(await Watcher(node, lambda: survey).sees([status])) != has_the_ledger
