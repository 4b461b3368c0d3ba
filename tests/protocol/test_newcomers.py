"""Who must agree before a hospital enters a job that is running."""

import pytest

from splitledger.protocol.notices import (
    Answer,
    Asks,
    Close,
    Invited,
    LeftOut,
    Offer,
    Open,
    Retirements,
    Welcomed,
)
from tests import notices
from tests.notices import FIRST
from tests.protocol.test_queue import FAILED, READY, RUNNING, SITES, A, counts, queue_of, say

NEW = "charite"
INVITED = "operator", Invited(A.run, NEW, 500)
APPROVES = NEW, Answer(A.run, "approved", bytes(16))
ASKS = SITES[0], Asks(FIRST, 0, True)


def test_a_newcomer_enters_once_it_has_approved_the_job() -> None:
    assert not counts(APPROVES, *RUNNING)
    job = (queue := queue_of(*RUNNING, INVITED)).by_run[A.run]
    assert job.awaits_the_answer_of(NEW) and not job.unanswered and job.hospitals == [*SITES]
    assert say(queue, INVITED, APPROVES) == [False, True]
    assert job.hospitals == [*SITES, NEW] and job.job.planned_of(NEW) == 500
    assert NEW in job.had_a_turn and job.plan == A and A.job.hospitals == [*SITES]


@pytest.mark.parametrize(
    "way_in",
    [
        (SITES[0], Welcomed(A.run, 0)),
        (SITES[0], Asks(FIRST, 1, False)),
        (SITES[0], Answer(A.run, "declined", bytes(16))),
        ("operator", LeftOut(A.run, SITES[0])),
    ],
)
def test_it_waits_for_each_of_the_jobs_sites_that_asks(way_in) -> None:
    stranger = "elsewhere", Asks(FIRST, 0, True)
    job = (queue := queue_of(*RUNNING, ASKS, stranger, INVITED, APPROVES)).by_run[A.run]
    others = (
        (SITES[1], Welcomed(A.run, 0)),
        (NEW, Welcomed(A.run, 0)),
        ("operator", Welcomed(A.run, 0)),
    )
    assert say(queue, *others, (SITES[0], Welcomed(A.run, 1))) == [True, False, False, False]
    assert not job.entered and job.awaited_for(NEW, queue.asking) == [SITES[0]]
    say(queue, way_in)
    assert job.entered == [NEW]


def test_an_old_notice_does_not_take_a_sites_say_away() -> None:
    later = [(SITES[0], Asks(FIRST, turn, bool(turn % 2))) for turn in range(2)]
    assert not counts(later[0], *later)


def test_the_first_job_waits_for_a_site_that_asks_too() -> None:
    job = (queue := queue_of(ASKS, ("operator", Invited(FIRST, NEW, 5)))).first
    assert not job.entered
    say(queue, (SITES[0], Welcomed(FIRST, 0)))
    assert job.entered == [NEW]


@pytest.mark.parametrize("site", [SITES[0], "admitted-earlier"])
def test_the_first_job_does_not_wait_for_a_retired_site(site) -> None:
    queue = queue_of((site, Asks(FIRST, 0, True)), ("operator", Invited(FIRST, NEW, 5)))
    assert not queue.first.entered
    say(queue, ("trunk-0", Retirements(FIRST, (0, 9), (site,))))
    assert queue.first.entered == [NEW]


def test_a_hospital_is_in_one_job_at_a_time() -> None:
    other = notices.plan("other", [NEW])
    opened = [
        ("operator", Offer(other.run, 3, other)),
        (NEW, Answer(other.run, "approved", bytes(16))),
        ("trunk-0", Open(other.run, 3, 1)),
    ]
    job = (queue := queue_of(*RUNNING, *opened, INVITED, APPROVES)).by_run[A.run]
    assert not job.entered
    say(queue, ("trunk-0", Close(other.run, 1, "", (NEW,), has_final_snapshot=True)))
    assert job.entered == [NEW]


def test_a_newcomer_that_is_left_out_never_enters() -> None:
    queue = queue_of(*RUNNING, INVITED, ("operator", LeftOut(A.run, NEW)), APPROVES)
    assert not (queue.by_run[A.run].entered or queue.by_run[A.run].newcomers)


def test_only_an_operator_invites_and_only_a_new_hospital_to_a_running_job() -> None:
    assert not (counts(INVITED, *READY) or counts(INVITED, *FAILED))
    assert not counts((SITES[0], INVITED[1]), *RUNNING)
    for name in SITES[0], "trunk-7", "../x":
        assert not counts(("operator", Invited(A.run, name, 5)), *RUNNING)
