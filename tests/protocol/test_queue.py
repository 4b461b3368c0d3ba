"""How a set of notices is read as a queue of jobs."""

import itertools

import pytest
from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ed25519
from msgspec.structs import replace

from splitledger.config.job import Job
from splitledger.protocol.notices import (
    Answer,
    Began,
    Cancelled,
    Dismissed,
    Ended,
    Enrolled,
    Grown,
    Inheritance,
    Key,
    LeftOut,
    Offer,
    Plan,
    Reached,
    Removed,
    ServerReport,
    SiteReport,
    Statement,
    author_of,
    key_of,
    rank_of,
    signed,
)
from splitledger.protocol.queue import CANCELLED, NO_SITE, NO_START, REMOVED, Queue, Queued
from splitledger.protocol.steps import Blob
from tests import signing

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


def test_the_first_job_runs_unasked_and_is_closed_as_soon_as_it_has_finished() -> None:
    ready = [*OFFERS, *answers(A, "approved", "approved")]
    assert states(queue_of(*ready)) == ["first running", "a waiting", "b waiting"]
    assert queue_of(*ready).ready == []
    ended = queue_of(*ready, FIRST_ENDS)
    assert (ended.running, ended.closed[0].name, ended.ready[0].name) == (None, "first", "a")
    assert queue_of(*ready, FIRST_ENDS, ("trunk-1", Began(A.run, 1, 1))).running.name == "a"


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
    assert states(queue_of(*failed))[1] == "a failed" and queue_of(*failed).running is None
    assert [job.name for job in queue_of(*failed).closed] == ["first", "a"]
    assert [job.name for job in queue_of(*failed[:-2]).closed] == ["first"]
    assert [job.name for job in queue_of(*failed, ("operator", Removed(A.run, 1))).closed] == [
        "first"
    ]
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


def test_a_job_that_an_old_copy_begins_waits_behind_the_running_job() -> None:
    said = [FIRST_ENDS, *OFFERS, *answers(A, "approved", "approved")]
    said += [("trunk-0", Began(B.run, 2, 3)), ("trunk-1", Began(A.run, 1, 1))]
    assert states(queue_of(*said)) == ["first finished", "a waiting", "b running"]
    after = queue_of(*said, ("trunk-0", Ended(B.run, 2, "", SITES, final_position=9)))
    assert not after.running and [job.name for job in after.ready] == ["a"]
    assert queue_of(*said, ("operator", Cancelled(A.run, 1))).by_run[A.run].failure == CANCELLED


def test_a_job_that_was_cancelled_while_it_waited_never_runs_whoever_begins_it() -> None:
    said = [FIRST_ENDS, *OFFERS, ("operator", Cancelled(A.run, 1, was_waiting=True))]
    queue = queue_of(*said, ("trunk-2", Began(A.run, 1, 9)))
    assert not queue.running and queue.by_run[A.run].failure == CANCELLED
    retried = ("operator", Offer(A.run, 3, A)), ("trunk-0", Began(A.run, 3, 10))
    assert queue_of(*said, *retried).running.name == "a"


def test_a_job_is_known_by_its_name_or_its_run_and_takes_the_next_attempt_and_place() -> None:
    namesake = replace(A, servers={"trunk-0": "host:1"})
    began = "trunk-0", Began(B.run, 2, 5)
    queue = queue_of(*OFFERS, ("operator", Offer(namesake.run, 3, namesake)), began)
    assert [job.run for job in queue.named("a")] == [A.run, namesake.run]
    assert [job.run for job in queue.named(namesake.run)] == [namesake.run]
    assert [(job.label, job.place) for job in queue.jobs[:3]] == [("", 0), (A.run, 0), (B.run, 5)]
    assert (queue.next_attempt, queue.next_place) == (4, 6)
    assert (queue_of().next_attempt, queue_of().next_place) == (1, 1)
    assert queue_of().running.hospitals == list(SITES)


def test_only_a_server_ends_a_job_that_has_begun() -> None:
    said = [FIRST_ENDS, *OFFERS, ("trunk-0", Began(A.run, 1, 1)), ("operator", Cancelled(A.run, 1))]
    assert queue_of(*said, *answers(A, "declined", "declined")).running.name == "a"
    job = queue_of(*said, ("trunk-0", Ended(A.run, 1, "broken", SITES[:1]))).by_run[A.run]
    assert (job.failure, job.hospitals, job.has_final_snapshot) == ("broken", ["mercy"], False)


def test_a_final_snapshot_ends_a_job_for_every_attempt() -> None:
    queue = queue_of(FIRST_ENDS, ("operator", Offer(FIRST, 1, None)))
    assert states(queue) == ["first finished"] and queue.closed[0].has_final_snapshot


def test_every_job_that_has_finished_is_closed_until_it_is_removed() -> None:
    def ran(job: Plan, number: int) -> list[Said]:
        ended = Ended(job.run, number, "", SITES, final_position=9)
        return [("trunk-0", Began(job.run, number, number)), ("trunk-0", ended)]

    both = queue_of(FIRST_ENDS, *OFFERS, *ran(A, 1), *ran(B, 2))
    assert not both.running and [job.name for job in both.closed] == ["first", "a", "b"]
    removed = queue_of(FIRST_ENDS, *OFFERS, *ran(A, 1), ("operator", Removed(A.run, 1)))
    assert not removed.running and [job.name for job in removed.closed] == ["first"]
    assert queue_of(FIRST_ENDS, ("operator", Removed(FIRST, 0))).by_run[FIRST].is_removed


def test_what_was_reported_of_an_earlier_attempt_is_forgotten() -> None:
    said: list[Said] = [
        *OFFERS,
        *(
            ("mercy", SiteReport(A.run, 1, 1, "done")),
            ("st-marys", SiteReport(A.run, 1, 1, "failing")),
        ),
        *(
            ("trunk-0", ServerReport(A.run, 1, 1, "broken")),
            ("trunk-1", ServerReport(A.run, 1, 1, "")),
        ),
        ("trunk-0", Reached(A.run, position=7)),
    ]
    job = queue_of(*said).by_run[A.run]
    assert [job.site_is(site, "done") for site in (*SITES, "absent")] == [True, False, False]
    assert job.server_errors == {"trunk-0": "broken"}
    again = queue_of(*said, ("operator", Offer(A.run, 3, A))).by_run[A.run]
    assert (again.sites, again.servers, again.reached.position) == ({}, {}, 7)
    assert queue_of(*said).by_run[B.run].reached.position == 0


def test_a_job_is_not_ready_once_it_has_failed_and_has_no_ledger_until_it_begins_again() -> None:
    said = [FIRST_ENDS, *OFFERS, *answers(A, "approved", "approved")]
    cancelled = queue_of(*said, ("operator", Cancelled(A.run, 1)))
    assert not cancelled.ready and states(cancelled)[1] == "a failed"
    failed = [("trunk-0", Began(A.run, 1, 1)), ("trunk-0", Ended(A.run, 1, "broken", SITES))]
    assert not queue_of(*said, *failed, ("operator", Offer(A.run, 3, A))).running


def test_a_job_has_the_sites_of_its_own_plan_that_have_approved() -> None:
    own = replace(A, job_file="studies = { mercy = 64, third = 64 }")
    job = queue_of(("operator", Offer(own.run, 1, own)), *answers(own, "approved")).by_run[own.run]
    assert (job.hospitals, job.unanswered, job.has_final_snapshot) == (["mercy"], ["third"], False)


def test_a_job_fails_for_want_of_its_start_only_if_that_very_job_is_removed() -> None:
    heir = replace(B, start=Inheritance(FIRST, 0, Blob("state", "1", bytes(16)), {}))
    said = [*OFFERS, ("operator", Offer(heir.run, 3, heir)), ("operator", Removed(A.run, 1))]
    assert not queue_of(*said).by_run[heir.run].failure


def test_what_two_servers_say_of_a_jobs_beginning_is_about_one_thing() -> None:
    said = [("trunk-0", Began(A.run, 1, 2)), ("trunk-1", Began(A.run, 1, 1))]
    assert queue_of(*OFFERS, *said).by_run[A.run].place == 2


def test_the_queue_says_which_servers_have_come_and_gone_and_how_far_a_job_has_grown() -> None:
    two = replace(A, job_file=f"{A.job_file}\ntrunk_servers = 2", servers={"trunk-0": "a:1"})
    said: list[Said] = [("operator", Offer(two.run, 1, two)), ("trunk-2", Enrolled(FIRST, "c:1"))]
    said += [("operator", Dismissed(FIRST, f"trunk-{n}", has_left=not n)) for n in (0, 1)]
    queue = queue_of(*said)
    assert (queue.planned, queue.enrolled) == ({"trunk-0": "a:1"}, {"trunk-2": "c:1"})
    assert (queue.gone, queue.leaving) == ({"trunk-0"}, {"trunk-1"})
    assert queue.by_run[two.run].roster == ["trunk-0", "trunk-1"]
    queue = queue_of(*said, ("trunk-1", Grown(two.run, 3)), ("trunk-0", Grown(two.run, 2)))
    assert queue.by_run[two.run].roster == ["trunk-0", "trunk-1", "trunk-2"]


def test_each_site_that_is_left_out_has_its_own_notice() -> None:
    left_out = [("operator", LeftOut(A.run, site)) for site in SITES]
    assert queue_of(*OFFERS, *left_out).by_run[A.run].failure == NO_SITE


@pytest.mark.parametrize(
    ("earlier", "later"),
    [
        (Cancelled(FIRST, 1), Cancelled(FIRST, 2)),
        (Cancelled(FIRST, 1), Cancelled(FIRST, 1, was_waiting=True)),
        (SiteReport(FIRST, 1, 9, "running"), SiteReport(FIRST, 2, 1, "done")),
        (ServerReport(FIRST, 1, 1, "broken"), ServerReport(FIRST, 1, 2, "")),
        (Began(FIRST, 1, 9), Began(FIRST, 2, 1)),
        (Reached(FIRST, 0, 9), Reached(FIRST, 1, 5)),
        (Ended(FIRST, 2, "broken", (), 9), Ended(FIRST, 1, "", ())),
        (Ended(FIRST, 2, "broken", ()), Ended(FIRST, 1, "broken", (), 9)),
    ],
)
def test_a_later_notice_replaces_an_earlier_one(earlier: Statement, later: Statement) -> None:
    assert key_of(earlier, "author") == key_of(later, "author") and rank_of(earlier) < rank_of(
        later
    )


AUTHORITIES = signing.certificate_of("core", "core"), signing.AUTHORITY
BEGAN, DONE = Began(FIRST, 1, 1), SiteReport(FIRST, 1, 1, "done")


@pytest.mark.parametrize(
    ("author", "issuer", "statement", "counts"),
    [
        ("trunk-0", "core", BEGAN, True),
        ("trunk-0", "edge", BEGAN, False),
        ("trunk-0", "core", Cancelled(FIRST, 1), False),
        ("ledger-0", "edge", BEGAN, False),
        ("operator", "edge", Cancelled(FIRST, 1), True),
        ("operator", "edge", DONE, False),
        ("mercy", "edge", DONE, True),
        ("mercy", "stranger", DONE, False),
        ("mercy", "edge", BEGAN, False),
    ],
)
def test_a_notice_counts_only_from_one_who_may_say_it(author, issuer, statement, counts) -> None:
    notice = signed(statement, signing.certificate_of(author, issuer), signing.key_of(author))
    assert author_of(notice, AUTHORITIES) == (author if counts else None)
    assert not author_of(replace(notice, statement=replace(statement, attempt=2)), AUTHORITIES)


def test_a_notice_is_the_same_bytes_each_time_and_needs_an_elliptic_curve_key() -> None:
    own, key = signing.certificate_of("mercy"), signing.key_of("mercy")
    notice = signed(DONE, own, key)
    assert notice == signed(DONE, own, key)
    assert author_of(notice, None) == "mercy"
    like = x509.load_der_x509_certificate(own)
    other_key, day = ed25519.Ed25519PrivateKey.generate().public_key(), like.not_valid_after_utc
    draft = x509.CertificateBuilder(like.issuer, like.subject, other_key, 1, day, day)
    other = draft.sign(signing.key_of("edge"), hashes.SHA256())
    odd = replace(notice, certificate=other.public_bytes(serialization.Encoding.DER))
    assert not author_of(odd, AUTHORITIES)


def test_a_certificate_counts_for_nothing_if_it_only_names_the_authority() -> None:
    like, key = (
        x509.load_der_x509_certificate(signing.certificate_of("mercy")),
        signing.key_of("mercy"),
    )
    day = like.not_valid_after_utc
    draft = x509.CertificateBuilder(like.issuer, like.subject, key.public_key(), 1, day, day)
    forged = draft.sign(key, hashes.SHA256()).public_bytes(serialization.Encoding.DER)
    assert not author_of(signed(DONE, forged, key), AUTHORITIES)
