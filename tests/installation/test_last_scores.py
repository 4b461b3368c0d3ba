"""A job that keeps its best epoch is not closed while a hospital is still scoring its epochs."""

from pathlib import Path
from unittest import mock

import pytest
from msgspec.structs import replace

from splitledger.cli import jobs
from splitledger.config.timing import SCORING_S
from splitledger.jobs import commands
from splitledger.protocol.entries import Limit, StopWaiting
from splitledger.protocol.job_life import Look, Memory, decide
from splitledger.protocol.roster import Place, Roster
from splitledger.protocol.snapshots import Snapshot
from tests.installation.test_giving_way import lined_up
from tests.installation.test_lifecycle import training

SITE = "a"


class Finished:
    """A job that has its final snapshot, which all its servers have stored."""

    def __init__(self, epochs=5):
        self.queue, self._memory = lined_up(one=SITE), Memory()
        self.job, self.final = self.queue.open[0], Snapshot(10, True, 3, [], epochs=epochs)
        self.status = training(SITE, finished=True, settled=True, snapshots=[self.final])
        self.status.configure_mock(may_change_best=False, held_bytes=0, steps_left=0)
        self.survey = dict.fromkeys(self.status.roster.places, self.status)

    def at(self, now_s):
        seen = {"queue": self.queue, "job": self.job, "status": self.status, "survey": self.survey}
        decision = decide(Look(now_s=now_s, server="trunk-0", **seen), self._memory)
        self._memory = decision.memory
        return decision


def test_the_time_for_evaluating_begins_when_the_scores_have_chosen_the_best_epoch() -> None:
    finished = Finished()
    for waiting in finished.at(0), finished.at(100 * SCORING_S):
        assert not waiting.close and waiting.words.startswith(f"{SITE} to score")
    finished.final.scores[SITE] = "withheld"
    assert not finished.at(101 * SCORING_S).close
    assert (last := finished.at(102 * SCORING_S)).close and not last.words


@pytest.mark.parametrize("patience_s", [None, 86_400.0])
def test_the_hospitals_are_told_when_a_silent_one_is_awaited_no_longer(patience_s) -> None:
    finished = Finished()
    finished.job.job = replace(finished.job.job, retire_after_s=patience_s)
    finished.status.may_change_best = True
    assert finished.at(0).orders == finished.at(86_399).orders == []
    assert finished.at(patience_s or 1e9).orders == [StopWaiting()] * bool(patience_s)


def test_a_log_is_not_closed_while_a_late_score_could_change_its_best_epoch() -> None:
    """The hospitals share their evaluations only once the best epoch is settled."""
    finished = Finished()
    finished.job.declined.add(SITE)
    finished.status.may_change_best = True
    assert not finished.at(0).close
    finished.status.may_change_best = False
    assert finished.at(1).close


@pytest.mark.parametrize(("unsettled", "closes"), [("trunk-2", False), ("trunk-3", True)])
def test_a_finished_job_waits_for_no_server_that_was_never_added(unsettled, closes) -> None:
    finished = Finished(epochs=0)
    finished.job.declined.add(SITE)
    finished.status.roster = roster = Roster({f"trunk-{n}": Place() for n in range(3)}, 3)
    finished.survey = dict.fromkeys(roster.places, finished.status)
    finished.survey[unsettled] = mock.Mock(settled=False)
    assert bool(finished.at(0).close) is closes


def test_cancel_says_so_if_it_has_only_ended_the_wait_for_scores(monkeypatch, capsys) -> None:
    job = mock.Mock(is_cancelled=True, failure="")
    monkeypatch.setattr(commands, "open_copy", mock.Mock())
    monkeypatch.setattr(commands, "cancel", mock.AsyncMock(return_value=job))
    jobs.cancel(Path(), "first")
    assert "takes no more scores" in capsys.readouterr().out


@pytest.mark.parametrize("epochs", [0, 5])
@pytest.mark.parametrize("comes_back", [True, False])
def test_the_waits_for_a_sites_scores_begin_when_its_hours_do(epochs, comes_back) -> None:
    finished, night_s = Finished(epochs), 100 * SCORING_S
    finished.job.job = replace(finished.job.job, retire_after_s=SCORING_S)
    finished.status.may_change_best = bool(epochs)
    finished.status.limits = {SITE: Limit(1, rest_s=int(night_s))}
    for waiting in finished.at(0), finished.at(night_s - 1):
        assert not (waiting.close or waiting.orders) and SITE in waiting.words
    if comes_back:
        finished.status.limits = {SITE: Limit(2)}
    for waiting in finished.at(night_s), finished.at(night_s + SCORING_S - 2):
        assert not (waiting.close or waiting.orders)
    last = finished.at(night_s + SCORING_S)
    assert last.orders == [StopWaiting()] if epochs else last.close
