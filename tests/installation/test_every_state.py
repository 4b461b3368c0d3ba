"""Drives the decisions of `serve` and `start` through every state in which a job can be.

The states are found by trying every kind of notice in each. The clock is the test's, so each phase
can also be stretched far past its timer.
"""

import asyncio
import functools
import itertools
from unittest import mock

import pytest

from splitledger.config.folder import OPERATOR
from splitledger.config.timing import AWAY_S, REFILL_TURN_S, SCORING_S, STOPPING_S
from splitledger.jobs import consent, duties, lifecycle, reopen_requests
from splitledger.jobs import server as servers
from splitledger.protocol import notices
from splitledger.protocol.alliance import Record
from splitledger.protocol.entries import encode
from splitledger.protocol.queue import CANCELLED
from splitledger.protocol.snapshots import Snapshot
from tests.installation.lonely import SITE, alliance, lonely, played, signed_by
from tests.installation.test_lifecycle import training
from tests.installation.test_server import server_of
from tests.installation.watching import Watcher

__all__ = ["alliance", "lonely"]  # fixtures


@pytest.fixture
def clock(monkeypatch):
    clock = mock.Mock(now_s=0)
    for module in duties, servers, reopen_requests:
        monkeypatch.setattr(module, "now_s", lambda: clock.now_s)
    return clock


def moves(queue, job, answers):
    run, attempt, turn = job.run, job.attempt, job.turn
    finished = notices.Close(run, turn, "", (SITE,), True, (SITE,))
    said = {
        SITE: [*answers, *(notices.SiteReport(run, attempt, 0, s) for s in ("failing", "done"))],
        OPERATOR: [
            *[job.offer(queue.next_attempt)] * (queue.next_attempt < 3 - job.is_first),
            notices.LeftOut(run, SITE),
            notices.Cancelled(run, attempt),
            notices.Removed(run, attempt),
        ],
        "trunk-1": [
            notices.Open(run, attempt, turn + 1),
            finished,
            *[notices.Finished(run, attempt, 1, finished)] * job.is_first,
            notices.Close(run, turn, CANCELLED, (SITE,), True, (SITE,)),
            notices.Close(run, turn, "broken", (SITE,)),
            notices.Close(run, turn, gives_way=True, until_kept=True),
            notices.Kept(run, turn, job.end),
        ],
    }
    return [(author, each) for author, statements in said.items() for each in statements]


def every_state(alliance, first, run, answers):
    """Yields a queue for each way in which the job can stand."""
    seen, queues, signed = set(), [first], {}
    for queue in queues:
        yield queue
        for author, statement in moves(queue, queue.by_run[run], answers):
            if (key := encode(statement)) not in signed:
                signed[key] = signed_by(alliance, author, statement)
            if queue.would_count(signed[key]):
                last = Record(queue.records[-1].position + 10, encode(signed[key]))
                assert all(map((later := queue.anew()).read, [*queue.records, last]))  # noqa: RUF018
                job = later.by_run[run]
                facts = job.approved, job.declined, job.left_out, job.turns, job.finished, job.ended
                flags = job.is_open, job.has_begun, job.is_cancelled, job.is_removed
                says = [report.says for report in job.sites.values()]
                state = *map(bool, facts), *flags, job.failure, job.has_final_snapshot, *says
                queues += [later] * (state not in seen)
                seen.add(state)


async def watched_for(time_s, node, status_at):
    """Returns how the job closes, and when. The servers all have the same status."""

    def status_now():
        return status_at(watcher.now_s)

    watcher = Watcher(node, lambda: dict.fromkeys(["trunk-0", "trunk-1"], status_now()))
    return await watcher.sees_for(time_s, status_now), watcher.now_s


@pytest.mark.parametrize("which", ["first", "later"])
def test_in_every_state_a_job_is_kept_and_can_go_on_or_end(
    alliance, lonely, clock, which, monkeypatch
):
    def check_the_nodes(job, is_for_one_job):
        command = "start" if is_for_one_job else "serve"
        server, site = server_of(at_server, command), at_site.as_site(command)
        for node in server, site:
            is_kept = job.run in [each.run for each in node._kept()]
            if node is server:
                assert is_kept == (job.has_begun and not (job.is_open or job.is_removed))
                assert is_kept == server.open(OPERATOR, job.label)
                assert (job.run in [of.run for of in server._duties()]) == (is_kept or job.is_open)
                continue
            trains = job.is_open and job.takes_part(SITE) and not job.site_is(SITE, "done")
            trains &= job.is_first or not is_for_one_job
            assert is_kept == (job.has_begun and job.is_approved_by(SITE) and not trains)
            site._lacking[job.run] = REFILL_TURN_S
            own = [duty for duty in site._duties() if duty.run == job.run]
            assert len(own) <= 1 and (own or not is_kept)
            has_model = job.has_final_snapshot or job.site_is(SITE, "done")
            assert job.is_first or trains or has_model or all(of.is_unfinished for of in own)
            assert (is_for_one_job and job.is_first) or trains == any(
                not duty.is_closed for duty in own
            )
            assert all(duty.is_unfinished for duty in own) or SITE not in job.declined
            assert all(duty.is_closed for duty in own) or job.takes_part(SITE)

    async def check_the_lifecycle(job):
        own = lifecycle.JobLifecycle(at_server.copy, mock.Mock(), mock.Mock(), at_server.contacts)
        is_due = not (job.is_open or job.is_over or job.unanswered or job.waits_until_kept)
        assert (own._next_job() is job) == is_due
        if not job.is_open:
            return
        is_hopeless = job.stays_away(SITE) or job.site_is(SITE, "failing")
        for status in None, training(SITE, ready=False), training(SITE):
            can_tell = not job.is_first or (status and status.ready)
            close, _ = await watched_for(3 * STOPPING_S + 10, at_server, lambda _, s=status: s)
            assert bool(close) == bool(job.is_cancelled or (is_hopeless and can_tell))
            assert not close or bool(close.failure) != bool(job.finished)

    at_server, at_site = lonely("trunk-0"), lonely(SITE)
    monkeypatch.setattr(notices, "author_of", lambda notice, _: "anyone")  # which saves a minute

    @played
    async def _():
        job = await at_site.hears("trunk-0", notices.Imported(at_site.first))
        if which == "later":
            await at_site.hears_that_first_has_finished()
            job = await at_site.hears_of_an_offer()
        answers = [consent.answer(at_site.copy, job, says) for says in ("approved", "declined")]
        count = 0
        for queue in every_state(alliance, at_site.copy._log, job.run, answers):
            at_server.copy._log = at_site.copy._log = queue
            at_site.copy.answers.plans.clear()
            for is_for_one_job in False, True:
                check_the_nodes(queue.by_run[job.run], is_for_one_job)
            await check_the_lifecycle(queue.by_run[job.run])
            count += 1
        assert count > 200


@pytest.mark.parametrize("phase", ["starting", "joining", "filing", "storing", "scoring"])
def test_a_job_finishes_whichever_phase_outlasts_every_timer(lonely, phase):
    long_s = 10 * max(AWAY_S, SCORING_S, STOPPING_S)
    ended = functools.partial(training, SITE, finished=True, cancelled=False, may_change_best=False)
    phases = {
        "starting": None,
        "joining": training(SITE),
        "filing": training(SITE, steps_left=0),
        "storing": ended(settled=False, held_bytes=0),
        "scoring": ended(settled=True, held_bytes=1),
    }
    last = ended(settled=True, held_bytes=0)
    for status in filter(None, [last, *phases.values()]):
        status.snapshots = [Snapshot(9, True, 3, [] if status.finished else [SITE])]
    watching = watched_for(
        100_000, lonely("trunk-0"), lambda at_s: phases[phase] if at_s < long_s else last
    )
    close, at_s = asyncio.run(watching)
    assert close.has_final_snapshot and not close.failure
    assert long_s <= at_s <= long_s + SCORING_S


def test_no_site_holds_up_the_next_job_by_scoring_for_ever(lonely):
    status = training(SITE, finished=True, may_change_best=False, settled=True, held_bytes=1)
    status.snapshots, node = [Snapshot(9, True, 3, [])], lonely("trunk-0")
    assert asyncio.run(watched_for(100_000, node, lambda _: status))[0]


def test_every_repair_finishes_however_long_it_takes_beside_one_that_never_does(lonely, clock):
    @played
    async def _():
        await (node := lonely("trunk-0")).hears_that_first_has_finished()
        runs = [(await node.hears_it_end((await node.hears_of_an_offer()).run)).run for _ in "ab"]
        for times_s in itertools.product([10, 2 * REFILL_TURN_S, 30 * REFILL_TURN_S], repeat=2):
            server, ages_s, began_s = server_of(node), {}, clock.now_s
            server._lacking = dict.fromkeys([node.first, *runs], REFILL_TURN_S)
            while len(server._lacking) > 1:  # a repair that loses its turn starts from nothing
                clock.now_s += 10
                ages_s = {job.run: ages_s.get(job.run, 0) + 10 for job in server._to_refill()}
                for run, takes_s in zip(runs, times_s, strict=True):
                    if ages_s.get(run, 0) >= takes_s:
                        del server._lacking[run]
                assert clock.now_s - began_s < 12 * max(*times_s, REFILL_TURN_S)
