"""A job that keeps its best epoch is not closed while a hospital is still scoring its epochs."""

import asyncio
from pathlib import Path
from types import SimpleNamespace
from unittest import mock

import pytest

from splitledger.cli import jobs
from splitledger.config.job import Job
from splitledger.jobs import commands, lifecycle, rulings
from splitledger.protocol.entries import StopWaiting
from splitledger.protocol.roster import Place, Roster
from splitledger.protocol.snapshots import Snapshot


def test_a_job_waits_for_the_scores_that_choose_its_best_epoch(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    monkeypatch.setattr(lifecycle, "SCORING_S", -1)
    monkeypatch.setattr(lifecycle, "LOOK_S", 0)
    monkeypatch.setattr(rulings, "unretired", lambda _: ["hospital-0"])
    job = mock.Mock(job=Job(studies=(32,)), stays_away=lambda _: False, site_is=lambda *_: False)
    final = Snapshot(10, True, 3, [], epochs=5)
    status = SimpleNamespace(settled=True, position=7, snapshots=[final], roster=mock.Mock())
    status.may_change_best = False
    watch = lifecycle._Watch(mock.Mock(), mock.Mock(survey=mock.AsyncMock(return_value={})), "run")
    assert asyncio.run(watch._may_close(job, status)) is False and "hospital-0" in watch.awaited
    final.scores["hospital-0"] = "withheld"
    assert asyncio.run(watch._may_close(job, status)) is True and not watch.awaited


def test_the_time_for_evaluating_begins_when_the_best_epoch_is_known(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    monkeypatch.setattr(lifecycle, "LOOK_S", 0)
    monkeypatch.setattr(rulings, "unretired", lambda _: ["hospital-0"])
    job = mock.Mock(job=Job(studies=(32,)), stays_away=lambda _: False, site_is=lambda *_: False)
    final = Snapshot(10, True, 3, [], epochs=5)
    status = SimpleNamespace(settled=True, position=7, snapshots=[final], roster=mock.Mock())
    status.may_change_best = False
    watch = lifecycle._Watch(mock.Mock(), mock.Mock(survey=mock.AsyncMock(return_value={})), "run")

    def closes_at(time_s: float) -> bool:
        monkeypatch.setattr(lifecycle, "now_s", lambda: time_s)
        return asyncio.run(watch._may_close(job, status))

    assert closes_at(0) is False
    final.scores["hospital-0"] = 0.5
    assert closes_at(5 * lifecycle.SCORING_S) is False
    assert closes_at(6 * lifecycle.SCORING_S) is True


def test_the_hospitals_are_told_when_a_silent_one_is_awaited_no_longer(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    monkeypatch.setattr(rulings, "unretired", lambda _: ["hospital-0"])
    job = mock.Mock(job=Job(studies=(32,)), stays_away=lambda _: False, site_is=lambda *_: False)
    status = mock.Mock(snapshots=[Snapshot(10, True, 3, [], epochs=5)], steps_left=0)
    patient, job.job = job.job, Job(studies=(32,), retire_after_s=86_400.0)
    copy, operator = mock.MagicMock(), mock.AsyncMock()
    watch = lifecycle._Watch(copy, operator, "run")

    def orders_by(time_s: float) -> list[object]:
        monkeypatch.setattr(lifecycle, "now_s", lambda: time_s)
        asyncio.run(watch._give_orders(job, status))
        return [call.args[1].entry for call in operator.ask.call_args_list]

    assert orders_by(0) == orders_by(job.job.retire_after_s - 1) == []
    assert orders_by(job.job.retire_after_s) == [StopWaiting()]
    job.job = patient
    operator.ask.reset_mock()
    assert orders_by(1e9) == []


def test_a_log_is_not_closed_while_a_late_score_could_change_its_best_epoch(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    """The hospitals share their evaluations only once the best epoch is settled."""
    monkeypatch.setattr(lifecycle, "LOOK_S", 0)
    monkeypatch.setattr(rulings, "unretired", lambda _: ["hospital-0"])
    job = mock.Mock(job=Job(studies=(32,)), stays_away=lambda _: True)
    status = mock.Mock(position=7, snapshots=[Snapshot(10, True, 3, [], epochs=5)])
    watch = lifecycle._Watch(mock.Mock(), mock.Mock(survey=mock.AsyncMock(return_value={})), "run")
    status.may_change_best = True
    assert asyncio.run(watch._may_close(job, status)) is False
    status.may_change_best = False
    assert asyncio.run(watch._may_close(job, status)) is True


@pytest.mark.parametrize(("unsettled", "closes"), [("trunk-2", False), ("trunk-3", True)])
def test_a_finished_job_waits_for_no_server_that_was_never_added(
    monkeypatch: pytest.MonkeyPatch, unsettled: str, closes: bool
) -> None:
    monkeypatch.setattr(rulings, "unretired", lambda _: [])
    roster = Roster({f"trunk-{number}": Place() for number in range(3)}, 3)
    status = mock.Mock(snapshots=[Snapshot(10, True, 3, [])], roster=roster, may_change_best=False)
    survey = dict.fromkeys(roster.places, status) | {unsettled: mock.Mock(settled=False)}
    operator = mock.Mock(survey=mock.AsyncMock(return_value=survey))
    watch, job = lifecycle._Watch(mock.Mock(), operator, "run"), mock.Mock(job=Job(studies=(32,)))
    assert asyncio.run(watch._may_close(job, status)) is closes


def test_cancel_says_so_if_it_has_only_ended_the_wait_for_scores(monkeypatch, capsys) -> None:
    job = mock.Mock(is_cancelled=True, failure="")
    monkeypatch.setattr(commands, "open_copy", mock.Mock())
    monkeypatch.setattr(commands, "cancel", mock.AsyncMock(return_value=job))
    jobs.cancel(Path(), "first")
    assert "takes no more scores" in capsys.readouterr().out
