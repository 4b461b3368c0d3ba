"""A job that only absent hospitals could advance lets the next job run, and loses nothing."""

import dataclasses
import math
from pathlib import Path
from unittest import mock

import pytest
from msgspec.structs import replace

from splitledger.jobs import lifecycle
from splitledger.jobs.queue_follower import MOST_HELD, QueueFollower
from splitledger.protocol.alliance import Alliance
from splitledger.protocol.entries import Limit, encode
from splitledger.protocol.job_life import Decision, Look, Memory, decide
from splitledger.protocol.notices import Answer, Close, Kept, Offer, Open
from splitledger.protocol.queue import Queued
from splitledger.protocol.turns import ARCHIVED, labelled
from splitledger.storage.queue_log import Bookmark
from splitledger.system.concurrency import Waits
from tests.installation.lonely import SITE, Lonelies, alliance, lonely, played
from tests.installation.served import Served
from tests.installation.test_lifecycle import training
from tests.installation.watching import Watcher
from tests.notices import plan
from tests.protocol.test_queue import FIRST_ENDS, answers, queue_of, say

__all__ = ["alliance", "lonely"]  # fixtures


def test_a_job_gives_up_its_turn_and_goes_on_when_its_hospital_returns(tmp_path: Path) -> None:
    with Served(tmp_path, "studies = [32, 640]", "trunk_servers = 2") as served:
        present, away = served.job.hospitals
        served.serve()
        served.until_more_saved(away)
        served.kill(away)
        served.submit("second", "studies = [32]", approved_by=(present,))
        served.until("second", "finished")
        assert any("gives up its turn" in served.said_by(name) for name in served.job.servers)
        served.serve(away)
        first = served.until("first", "finished")
        assert (first["hospitals"], first["saved_steps"]) == ([present, away], 21)
        served.check("first", away)


@pytest.mark.parametrize("why", ["", "its serve calls", "it calls another server", "it is paused"])
def test_a_job_keeps_its_turn_unless_its_hospital_is_absent(lonely: Lonelies, why: str) -> None:
    @played
    async def _() -> None:
        node = lonely("trunk-0")
        second = await node.hears_of_an_offer()
        await node.hears(SITE, Answer(second.run, "approved", bytes(16)))
        watcher, status = Watcher(node), training(SITE, paused=why == "it is paused")
        watcher.api.called_s[SITE] = math.inf if why == "its serve calls" else 0
        node.contacts.called_s["trunk-1"] = {SITE: math.inf if "another" in why else 0}
        close = await watcher.sees_for(600, lambda: status)
        assert close == (None if why else Close(node.first, 0, gives_way=True))


def lifecycle_of(queue: Alliance, monkeypatch: pytest.MonkeyPatch) -> lifecycle.JobLifecycle:
    monkeypatch.setattr(lifecycle.JobLifecycle, "_in_line", lambda _: queue.in_line)
    copy = mock.Mock(queue=queue, job=queue.by_run.get)
    follower = mock.Mock(saved={}, is_held_up_by=lambda _: False)
    return lifecycle.JobLifecycle(copy, follower, mock.MagicMock(), mock.Mock(called_s={}))


def decided(queue: Alliance, job: Queued, status: object) -> Decision:
    look = Look(now_s=0, server="trunk-0", queue=queue, job=job, status=status)
    return decide(look, Memory())


def close_by(own: lifecycle.JobLifecycle, run: str) -> Close | None:
    """While the job's process does not answer."""
    with mock.patch.object(lifecycle, "now_s", lambda: 0):
        return decide(own._look(run, None), Memory()).close


def lined_up(**sites: str) -> Alliance:
    """Returns a queue of jobs that are approved. The first is open. Each letter is a site."""
    queue = queue_of(FIRST_ENDS)
    for each in (plan(name, letters) for name, letters in sites.items()):
        offer = Offer(each.run, queue.next_attempt, each)
        say(queue, ("operator", offer), *answers(each, "approved", "approved"))
    assert all(say(queue, ("trunk-0", Open(queue.in_line[0].run, 1, 1))))
    return queue


@pytest.mark.parametrize(("most_jobs", "name"), [(None, "apart"), (1, None), (2, "apart")])
def test_a_job_opens_beside_another_only_if_that_has_room_and_no_earlier_job_is_held_up(
    monkeypatch: pytest.MonkeyPatch, most_jobs: int | None, name: str | None
) -> None:
    own = lifecycle_of(queue := lined_up(one="a", large="ab", small="b", apart="c"), monkeypatch)
    own._most_jobs = {queue.open[0].run: most_jobs} if most_jobs else {}
    assert getattr(own._next_job(), "name", None) == name


def test_a_job_makes_way_for_an_earlier_one_that_was_slow_to_say_what_it_needs(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    own = lifecycle_of(queue := lined_up(large="a", other="b"), monkeypatch)
    say(queue, ("trunk-0", Open(run := own._next_job().run, 2, 1)))
    own._most_jobs[queue.open[0].run] = 1
    close = close_by(own, run)
    assert all(say(queue, ("trunk-0", close))) and not queue.by_run[run].runs_alone
    assert queue.ready and not lifecycle_of(queue, monkeypatch)._next_job()  # at any other server


def test_a_server_frees_a_retired_hospital_until_a_recovery_undoes_that() -> None:
    def ready_after(generation: int, position: int, retired: list[str]) -> list[str]:
        status = training("a", "b", most_jobs=2, position=position, finished=False)
        status.generation, status.retired = mock.Mock(number=generation), retired
        say(queue, *(("trunk-0", each) for each in decided(queue, queue.open[0], status).news))
        return [job.name for job in queue.ready]

    queue = lined_up(one="ab", other="b")
    assert ready_after(0, 8, []) == []
    assert ready_after(0, 9, ["b", "trunk-1"]) == ["other"]
    assert ready_after(0, 8, []) == ["other"]  # a server that lags
    assert ready_after(1, 8, []) == []


def test_a_job_whose_share_of_memory_is_too_small_waits_until_it_is_alone() -> None:
    queue = lined_up(one="a", other="b")
    say(queue, ("trunk-0", Open(run := queue.ready[0].run, 2, 1)))
    close = decided(queue, queue.by_run[run], training("b", most_jobs=1)).close
    assert all(say(queue, ("trunk-0", close))) and not queue.ready
    say(queue, ("trunk-0", Close(queue.open[0].run, 1, "broken")))
    assert [job.name for job in queue.ready] == ["other"]


def test_a_job_that_stores_nothing_while_another_fills_the_ledger_waits_until_it_is_kept(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    monkeypatch.setattr(lifecycle, "folder_of", mock.Mock())
    queue = lined_up(stranded="a", busy="b")
    say(queue, ("trunk-0", Open(queue.ready[0].run, 2, 1)))
    (stranded, busy), copy = queue.open, mock.Mock(queue=queue, job=queue.by_run.get, count=0)
    follower = QueueFollower(
        "trunk-0", copy, mock.Mock(read=Bookmark), mock.Mock(), mock.Mock(), Waits()
    )
    own = lifecycle.JobLifecycle(copy, follower, mock.Mock(called_s={}), mock.Mock(called_s={}))
    follower._take(2 * MOST_HELD, [b""])  # as after a restart, when it has heard from neither job
    assert not any(map(follower.is_held_up_by, queue.open))

    stored = labelled(ARCHIVED, encode((busy.run, 3 * MOST_HELD - 3000)))
    follower._take(follower.position, [b""] * MOST_HELD + [stored])
    assert [*map(follower.is_held_up_by, queue.open)] == [True, False]
    assert not follower.is_held_up_by(dataclasses.replace(stranded, turn=2))
    say(queue, ("trunk-0", close_by(own, stranded.run)))
    assert queue.open == [busy] and not own._in_line()
    follower._watched_from = follower.position - 1  # as at a server that has just restarted
    assert not (own._in_line() or any(say(queue, ("trunk-1", Open(stranded.run, 1, 2)))))
    say(queue, ("trunk-0", Kept(stranded.run, 1, stranded.end)))
    assert own._in_line() == [stranded]


@pytest.mark.parametrize(("resting", "gives_way"), [("a", True), ("ab", False), ("b", False)])
def test_a_job_gives_way_for_a_resting_site_unless_the_next_could_not_work_either(
    resting: str, gives_way: bool
) -> None:
    """Only site a has steps left. Both sites call, and the job would retire an absent one."""
    queue, status, memory = lined_up(one="ab", two="ab"), training("a", "b"), Memory()
    job, status.saved_by_hospital["b"] = queue.open[0], 9
    job.job = replace(job.job, retire_after_s=86_400.0)
    status.limits = {site: Limit(1, rest_s=3600) for site in resting}
    seen = {"queue": queue, "job": job, "status": status, "in_line": queue.in_line, "survey": {}}
    for now_s in range(0, 60, 2):
        called_s = dict.fromkeys("ab", now_s)
        decision = decide(Look(now_s=now_s, server="trunk-0", called_s=called_s, **seen), memory)
        memory = decision.memory
    assert bool(decision.close and decision.close.gives_way) == gives_way
