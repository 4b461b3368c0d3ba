"""How a set of notices is read as a queue of jobs."""

import itertools

from msgspec.structs import replace

from splitledger.config.job import Job
from splitledger.protocol.notices import (
    Answer,
    Began,
    Cancelled,
    Ended,
    Inheritance,
    Key,
    LeftOut,
    Offer,
    Plan,
    Removed,
    Statement,
    key_of,
    rank_of,
)
from splitledger.protocol.queue import CANCELLED, NO_SITE, NO_START, REMOVED, Queue, Queued
from splitledger.protocol.steps import Blob

FIRST, SITES = "0" * 8, ("mercy", "st-marys")
Said = tuple[str, Statement]


def plan(name: str) -> Plan:
    return Plan(FIRST, name, "studies = { mercy = 64, st-marys = 64 }", "stand-in", {}, {})


A, B = plan("a"), plan("b")
FIRST_ENDS: Said = "trunk-0", Ended(FIRST, 0, "", SITES, final_position=9)
OFFERS: list[Said] = [("operator", Offer(A.run, 1, A)), ("operator", Offer(B.run, 2, B))]


def answers(to: Plan, *says: str) -> list[Said]:
    return [
        (site, Answer(to.run, each, bytes(16))) for site, each in zip(SITES, says, strict=False)
    ]


def queue_of(*said: Said) -> Queue:
    held: dict[Key, Statement] = {}
    for author, statement in said:
        key = key_of(statement, author)
        held[key] = max(held.get(key, statement), statement, key=rank_of)
    return Queue(FIRST, Job(studies=dict.fromkeys(SITES, 64)), held)


def states(queue: Queue) -> list[str]:
    return [f"{job.name} {queue.state_of(job)}" for job in queue.jobs]


def test_the_first_job_runs_unasked_and_keeps_the_ledger_until_another_begins() -> None:
    ready = [*OFFERS, *answers(A, "approved", "approved")]
    assert states(queue_of(*ready)) == ["first running", "a waiting", "b waiting"]
    assert queue_of(*ready).ready == []
    ended = queue_of(*ready, FIRST_ENDS)
    assert (ended.running, ended.open.name, ended.ready[0].name) == (None, "first", "a")
    assert queue_of(*ready, FIRST_ENDS, ("trunk-1", Began(A.run, 1, 1))).open.name == "a"


def test_a_job_that_waits_for_an_answer_holds_up_no_other_until_that_site_is_left_out() -> None:
    said = [FIRST_ENDS, *OFFERS, *answers(A, "approved"), *answers(B, "declined", "approved")]
    assert (queue_of(*said).ready[0].name, queue_of(*said).ready[0].hospitals) == (
        "b",
        ["st-marys"],
    )
    late = [("operator", LeftOut(A.run, "st-marys")), *answers(A, "approved", "approved")]
    assert (queue_of(*said, *late).ready[0].name, queue_of(*said, *late).ready[0].hospitals) == (
        "a",
        ["mercy"],
    )


def test_a_job_that_has_not_begun_fails_if_all_decline_or_it_is_cancelled() -> None:
    queue = queue_of(
        *OFFERS, *answers(A, "declined", "declined"), ("operator", Cancelled(B.run, 2))
    )
    assert [job.failure for job in queue.jobs] == ["", NO_SITE, CANCELLED]


def test_a_retry_keeps_the_answers_and_forgets_the_failure() -> None:
    failed: list[Said] = [
        *(FIRST_ENDS, *OFFERS, *answers(A, "approved", "approved")),
        ("trunk-0", Began(A.run, 1, 1)),
        ("operator", Cancelled(A.run, 1)),
        ("trunk-0", Ended(A.run, 1, CANCELLED, SITES)),
    ]
    assert states(queue_of(*failed))[1] == "a failed" and queue_of(*failed).open is None
    again = queue_of(*failed, ("operator", Offer(A.run, 3, A)))
    assert (
        states(again)[2] == "a waiting" and again.ready[0].name == "a" and again.ready[0].has_begun
    )


def test_a_removal_counts_for_nothing_once_a_job_that_needs_the_removed_one_has_begun() -> None:
    start = Inheritance(A.run, 0, Blob("state", "1", bytes(16)), {})
    heir, removal = replace(B, start=start), ("operator", Removed(A.run, 1))
    offered = ("operator", Offer(heir.run, 3, heir)), ("trunk-0", Began(heir.run, 3, 2))
    retried = ("operator", Offer(A.run, 3, A)), ("trunk-0", Began(A.run, 3, 2))

    def job(run: str, *more: Said) -> Queued:
        return queue_of(*OFFERS, removal, *more).by_run[run]

    assert job(A.run).is_removed
    assert job(A.run, *offered, ("operator", Removed(heir.run, 3))).is_removed
    assert not job(A.run, *offered).is_removed and not job(heir.run, *offered).failure
    assert not job(A.run, *retried).is_removed
    # Until then the servers may have deleted it, so the other job must never begin.
    assert job(A.run, offered[0]).is_removed and job(heir.run, offered[0]).failure == NO_START
    assert job(A.run, retried[0]).is_removed and job(A.run, retried[0]).failure == REMOVED


def test_nodes_that_have_heard_the_same_in_any_order_run_the_same_job() -> None:
    rivals: list[Said] = [
        ("trunk-0", Began(B.run, 2, 2)),
        ("trunk-1", Began(A.run, 1, 1)),
        ("trunk-2", Began(A.run, 1, 2)),
        *answers(A, "approved"),
        *answers(A, "declined"),
        ("trunk-1", Ended(FIRST, 0, CANCELLED, SITES)),
    ]
    for order in itertools.permutations(rivals):
        queue = queue_of(*OFFERS, *order, FIRST_ENDS)
        assert states(queue) == ["first finished", "a running", "b waiting"]
        assert queue.running.is_approved_by("mercy") and not queue.running.takes_part("mercy")
        assert not queue.running.stays_away("st-marys")  # whose approval this copy lacks
