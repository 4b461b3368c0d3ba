"""How the ledger's notices are read as a queue of jobs."""

import pytest
from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ed25519
from msgspec.structs import replace

from splitledger.config.job import Job
from splitledger.config.zones import NO_ZONES, Zones
from splitledger.protocol import alliance
from splitledger.protocol.alliance import Alliance, Record
from splitledger.protocol.entries import encode
from splitledger.protocol.generations import UNCUT, Generation
from splitledger.protocol.notices import (
    Adopted,
    Answer,
    Cancelled,
    Close,
    Dismissed,
    Enrolled,
    Grown,
    Imported,
    Kept,
    LeftOut,
    Offer,
    Open,
    Plan,
    Removed,
    Retirements,
    ServerReport,
    SiteReport,
    Statement,
    StopAt,
    ZonesNamed,
    author_of,
    signed,
)
from splitledger.protocol.queue import CANCELLED, NO_SITE
from splitledger.protocol.turns import Turn
from tests import notices, signing
from tests.notices import FIRST, notice, revoking

SITES = "mercy", "st-marys"
Said = tuple[str, Statement]  # with the key that signs it

A, B = notices.plan("a", SITES), notices.plan("b", SITES)
HEIR = notices.plan("heir", SITES, start=FIRST)
FIRST_ENDS: Said = "trunk-0", Close(FIRST, 0, "", SITES, has_final_snapshot=True)
OFFERS: list[Said] = [("operator", Offer(A.run, 1, A)), ("operator", Offer(B.run, 2, B))]


def answers(to: Plan, *says: str) -> list[Said]:
    pairs = zip(to.job.hospitals, says, strict=False)
    return [(site, Answer(to.run, each, bytes(16))) for site, each in pairs]


READY = [FIRST_ENDS, *OFFERS, *answers(A, "approved", "approved")]
RUNNING = [*READY, ("trunk-0", Open(A.run, 1, 1))]
FAILED = [*RUNNING, ("trunk-0", Close(A.run, 1, "broken", SITES[:1]))]


def say(queue: Alliance, *said: Said) -> list[bool]:
    """Returns whether each counts. Ten entries of the ledger lie between two notices."""
    after = queue.records[-1].position if queue.records else 0
    numbered = enumerate(said, 1)
    return [queue.read(Record(after + 11 * n, encode(notice(*each)))) for n, each in numbered]


def unfounded() -> Alliance:
    return notices.unfounded(Job(studies=dict.fromkeys(SITES, 64), trunk_servers=3))


def queue_of(*said: Said) -> Alliance:
    queue = unfounded()
    assert all(say(queue, ("trunk-0", Imported(FIRST)), *said))
    return queue


def counts(said: Said, *before: Said) -> bool:
    return say(queue_of(*before), said) == [True]


def states(queue: Alliance) -> list[str]:
    return [f"{job.name} {queue.state_of(job)}" for job in queue.jobs]


def test_the_first_job_runs_unasked_and_the_next_opens_only_after_it() -> None:
    assert states(queue_of(*READY[1:])) == ["first running", "a waiting", "b waiting"]
    assert not counts(RUNNING[-1], *READY[1:])
    assert states(queue_of(*RUNNING)) == ["first finished", "a running", "b waiting"]


def test_no_notice_counts_twice_or_before_the_queue_is_founded() -> None:
    said = [*FAILED, ("trunk-1", Kept(A.run, 1, 10)), ("operator", Offer(A.run, 3, A))]
    said += [("trunk-1", Open(A.run, 3, 2)), ("mercy", SiteReport(A.run, 3, 0, "failing"))]
    said += [("mercy", SiteReport(A.run, 3, 1, "running")), ("operator", Cancelled(B.run, 2))]
    said += [("operator", Removed(B.run, 2)), ("trunk-0", revoking("trunk-2"))]
    assert not any(say(queue_of(*said), ("trunk-1", Imported(FIRST)), *said))
    assert not any(say(unfounded(), *OFFERS))


def test_a_job_that_waits_for_an_answer_holds_up_no_other_until_that_site_is_left_out() -> None:
    said = [FIRST_ENDS, *OFFERS, *answers(A, "approved"), *answers(B, "declined", "approved")]
    assert [(job.name, job.hospitals) for job in queue_of(*said).ready] == [("b", ["st-marys"])]
    late = ("operator", LeftOut(A.run, "st-marys")), answers(A, "approved", "approved")[1]
    job = queue_of(*said, *late).ready[0]
    assert (job.name, job.hospitals) == ("a", ["mercy"])


def test_a_job_that_has_not_begun_fails_if_all_stay_away_or_it_is_cancelled() -> None:
    said = *OFFERS, *answers(A, "declined"), ("operator", LeftOut(A.run, "st-marys"))
    queue = queue_of(*said, ("operator", Cancelled(B.run, 2)))
    assert [job.failure for job in queue.jobs] == ["", NO_SITE, CANCELLED]
    assert not counts(RUNNING[-1], *READY, ("operator", Cancelled(A.run, 1)))


def test_only_a_server_ends_a_job_that_is_open() -> None:
    said = ("operator", Cancelled(A.run, 1)), *answers(A, "declined", "declined")
    assert states(queue_of(*RUNNING, *said))[1] == "a running"
    job = queue_of(*FAILED).by_run[A.run]
    assert (job.failure, job.hospitals, job.has_final_snapshot) == ("broken", ["mercy"], False)


def test_a_retry_keeps_the_answers_and_the_log_and_forgets_the_rest() -> None:
    reports = [("mercy", SiteReport(A.run, 1, 0, "done")), ("operator", Cancelled(A.run, 1))]
    reports += [("trunk-1", ServerReport(A.run, 1, 0, "broken"))]
    job = (queue := queue_of(*RUNNING, *reports, FAILED[-1])).by_run[A.run]
    assert job.site_is("mercy", "done") and job.server_errors == {"trunk-1": "broken"}
    assert all(say(queue, ("operator", Offer(A.run, 3, A)), ("trunk-2", Open(A.run, 3, 2))))
    assert (job.sites, job.servers, job.is_cancelled, job.is_open) == ({}, {}, False, True)
    assert job.turns == [Turn(77, 0, 43), Turn(143, 43)]
    assert not any(say(queue, *reports, FAILED[-1]))  # which are late


def test_jobs_are_open_side_by_side_only_if_they_share_no_hospital() -> None:
    apart = [*OFFERS, *answers(A, "approved", "declined"), *answers(B, "declined", "approved")]
    opening: Said = "trunk-1", Open(B.run, 2, 1)
    assert counts(opening, FIRST_ENDS, *apart, RUNNING[-1])
    assert not counts(opening, *RUNNING, *answers(B, "declined", "approved"))


def test_a_job_that_gives_way_goes_behind_those_that_have_waited() -> None:
    giving_way: Said = "trunk-0", Close(A.run, 1, gives_way=True)
    queue = queue_of(*RUNNING, *answers(B, "approved", "approved"), giving_way)
    assert [job.name for job in queue.ready] == ["b", "a"]


def test_the_ledger_keeps_a_closed_jobs_entries_until_that_very_turn_is_kept() -> None:
    assert queue_of(*FAILED).by_run[A.run].turns
    assert not queue_of(*FAILED, ("trunk-1", Kept(A.run, 1, 10))).by_run[A.run].turns
    again = ("operator", Offer(A.run, 3, A)), ("trunk-0", Open(A.run, 3, 2))
    assert not counts(("trunk-1", Kept(A.run, 1, 10)), *FAILED, *again)
    assert not counts(("trunk-1", Kept(A.run, 2, 10)), *FAILED, *again)


def test_whichever_comes_first_of_a_removal_and_a_job_that_needs_the_removed_one_wins() -> None:
    for removal, offer in [
        (Removed(FIRST, 0), Offer(HEIR.run, 3, HEIR)),
        (Removed(A.run, 1), Offer(A.run, 3, A)),
    ]:
        for pair in (removal, offer), (offer, removal):
            assert say(queue_of(*FAILED), *(("operator", each) for each in pair)) == [True, False]
    assert not counts(("operator", Removed(A.run, 1)), *RUNNING)
    assert [job.name for job in queue_of(*FAILED, ("operator", Removed(FIRST, 0))).closed] == ["a"]


def test_of_two_operators_that_dismiss_a_server_or_take_a_name_at_once_only_one_does() -> None:
    rivals = [("operator", Dismissed(FIRST, f"trunk-{n}", has_left=True)) for n in (0, 1)]
    assert say(queue := queue_of(), *rivals) == [True, False]
    assert all(say(queue, ("operator", Dismissed(FIRST, "trunk-2", has_left=False, turn=1))))
    assert (queue.gone, queue.leaving) == ({"trunk-0"}, {"trunk-2"})
    namesake = replace(A, servers={"trunk-0": "host:1"})
    assert not counts(("operator-two", Offer(namesake.run, 3, namesake)), *OFFERS)
    assert counts(("operator-two", Offer(B.run, 1, B)), OFFERS[0])


@pytest.mark.parametrize("statement", [Removed(FIRST, 0), Dismissed(FIRST, "trunk-0", True)])
def test_what_cannot_be_undone_needs_the_authoritys_warrant(statement: Statement) -> None:
    assert not queue_of(FIRST_ENDS).would_count(notice("operator", statement, has_warrant=False))
    assert counts(("operator", statement), FIRST_ENDS)


def test_what_a_key_has_signed_counts_up_to_its_revocation() -> None:
    revocation: Said = "trunk-1", revoking("trunk-0", "operator", *SITES)
    assert states(queue := queue_of(*RUNNING, revocation)) == states(queue_of(*RUNNING))
    assert not any(say(queue, ("operator", Cancelled(A.run, 1)), *answers(A, "declined")))
    assert all(say(queue, ("operator/new", Cancelled(A.run, 1))))
    swapped = replace(real := revoking("trunk-0", "operator"), core=real.edge, edge=real.core)
    assert not counts(("trunk-1", swapped))


def test_a_revocation_takes_back_what_would_do_lasting_harm() -> None:
    moved = replace(HEIR, servers={"trunk-7": "thief:1"})
    stolen: list[Said] = [
        ("trunk-2", ZonesNamed(FIRST, Zones(named_s=1 << 40, of={"trunk-0": "x"}))),
        ("trunk-2", ServerReport(A.run, 1, 1 << 62, "broken")),
        ("trunk-2", Grown(A.run, 1000)),
        ("trunk-2", Retirements(A.run, (1 << 62, 0), ("mercy",))),
        ("mercy", SiteReport(A.run, 1, 1 << 62, "done")),
        ("operator-two", Offer(moved.run, 3, moved)),
        *(("operator-two", LeftOut(A.run, site)) for site in SITES),
    ]
    queue = queue_of(*RUNNING, *stolen, ("trunk-0", revoking("trunk-2", "mercy", "operator-two")))
    job = queue.by_run[A.run]
    assert (queue.zones, queue.planned, job.sites, job.servers) == (NO_ZONES, {}, {}, {})
    assert (job.hospitals, len(job.roster)) == ([*SITES], 3)
    assert (job.retired, job.retired_as_of) == (frozenset(), (0, 0))


def test_the_earliest_stop_counts_unless_a_thief_has_said_it() -> None:
    queue = queue_of(*RUNNING, ("operator", StopAt(A.run, 70)), ("operator-two", StopAt(A.run, 5)))
    assert not any(say(queue, ("operator", StopAt(A.run, 71)), ("trunk-0", StopAt(A.run, 0))))
    assert [queue.by_run[A.run].is_stopped_by(saved) for saved in (4, 5)] == [False, True]
    assert all(say(queue, ("trunk-0", revoking("operator-two"))))
    assert [queue.by_run[A.run].is_stopped_by(saved) for saved in (69, 70)] == [False, True]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="It needs a final snapshot.")
def test_a_job_starts_from_a_snapshot_of_one_that_has_failed() -> None:
    diverged: Said = "trunk-0", Close(FIRST, 0, "it keeps stopping with an error", SITES)
    assert counts(("operator", Offer(HEIR.run, 1, HEIR)), diverged)


def test_no_thief_can_use_up_the_attempts_or_the_turns() -> None:
    assert not counts(("operator", Offer(A.run, 1 << 62, A)))
    assert not counts(("trunk-0", Open(A.run, 1, 1 << 62)), *READY)


def test_a_job_that_is_cancelled_or_removed_stays_so_once_every_key_is_revoked() -> None:
    orders: list[Said] = [("operator", Cancelled(B.run, 2)), ("operator", Removed(A.run, 1))]
    queue = queue_of(*FAILED, *orders, ("trunk-1", revoking("trunk-0", "operator", *SITES)))
    assert not any(say(queue, ("operator/new", Offer(A.run, 3, A))))
    assert queue.by_run[B.run].is_cancelled and queue.by_run[A.run].is_removed


def test_a_notice_that_cannot_be_read_is_never_kept_and_hides_no_other() -> None:
    queue = queue_of()
    assert not queue.read(Record(20, b"junk"))
    assert say(queue, ("trunk-0", Grown(FIRST, 1001)), FIRST_ENDS) == [False, True]
    assert len(queue.records) == 2


def test_an_operator_who_may_offer_no_more_jobs_can_still_retry_one(monkeypatch) -> None:
    monkeypatch.setattr(alliance, "MOST_OFFERS", 2)
    offers = Offer(HEIR.run, 3, HEIR), Offer(A.run, 3, A)
    assert say(queue_of(*FAILED), *(("operator", each) for each in offers)) == [False, True]


def test_a_close_that_does_not_count_ends_only_the_turn() -> None:
    queue = queue_of(*RUNNING, ("mercy", Close(A.run, 1, has_final_snapshot=True)))
    assert states(queue)[1] == "a waiting" and queue.by_run[A.run].end == 10


def test_a_finished_job_can_be_tried_again_only_if_a_revoked_key_has_closed_it() -> None:
    retry: Said = "operator", Offer(FIRST, 1, None)
    assert not counts(retry, FIRST_ENDS)
    assert counts(retry, FIRST_ENDS, ("trunk-1", revoking("trunk-0")))


def test_what_one_certificate_can_make_the_nodes_keep_is_bounded(monkeypatch) -> None:
    monkeypatch.setattr(alliance, "MOST_OFFERS", 1)
    assert not counts(OFFERS[1], OFFERS[0]) and counts(("operator/new", OFFERS[1][1]), OFFERS[0])
    removal = ("operator", Cancelled(A.run, 1)), ("operator", Removed(A.run, 1))
    assert counts(OFFERS[1], OFFERS[0], *removal)
    monkeypatch.setattr(alliance, "MOST_LEFT_OUT", 1)
    orders = [("operator", LeftOut(FIRST, site)) for site in ("late", "later", "mercy")]
    assert say(queue_of(), *orders) == [True, False, True]
    monkeypatch.setattr(alliance, "MOST_NOTICES", 2)
    reports = [("mercy", SiteReport(FIRST, 0, turn, "failing")) for turn in range(3)]
    assert say(queue_of(), *reports) == [True, True, False]


def test_the_queue_says_which_servers_have_come_and_how_far_a_job_has_grown() -> None:
    two = replace(notices.plan("two", SITES, servers=2), servers={"trunk-0": "a:1"})
    queue = queue_of(("operator", Offer(two.run, 1, two)), ("trunk-3", Enrolled(FIRST, "d:1")))
    assert (queue.planned, queue.enrolled) == ({"trunk-0": "a:1"}, {"trunk-3": "d:1"})
    assert say(queue, *(("trunk-1", Grown(two.run, count)) for count in (3, 2))) == [True, False]
    assert queue.by_run[two.run].roster == ["trunk-0", "trunk-1", "trunk-2"]


def test_an_import_brings_signed_notices_in_any_order_and_closes_the_jobs_that_had_begun() -> None:
    old: list[Said] = [*answers(A, "approved", "approved"), ("operator", Cancelled(A.run, 1))]
    old += [("operator", Offer(A.run, 7, A)), OFFERS[0], ("trunk-0", OFFERS[1][1])]
    tail = Turn(3, 100, 140, is_tail=True)
    jobs = Adopted(FIRST, 0, 0, FIRST_ENDS[1], 5), Adopted(A.run, 7, 1, None, 120, 9, (50,), tail)
    imported = Imported(FIRST, tuple(encode(notice(*each)) for each in old), jobs)
    queue = unfounded()
    assert all(say(queue, ("trunk-0", imported)))
    assert states(queue) == ["first finished", "a waiting"]
    assert (queue.first.end, queue.first.turns) == (5, [])
    assert all(say(queue, ("trunk-0", Open(A.run, 7, 1))))
    assert queue.by_run[A.run].turns == [tail, Turn(22, 140)]


def test_each_log_has_its_own_generations() -> None:
    ledgers = Generation((30, 90, 120), cuts={1: {"": 40, A.run: 7}, 2: {"": UNCUT, A.run: UNCUT}})
    first, a = ledgers.of_job(""), ledgers.of_job(A.run, earlier_ends=(2,))
    assert [(each.number, each.start) for each in (first, a)] == [(3, 40), (3, 7)]
    assert a.keeps(Generation((2,)), 7) and not a.keeps(Generation((2,)), 8)
    assert a.keeps(Generation((2, 7)), 1000)  # as it had finished by then
    assert not ledgers.of_job(B.run).keeps(Generation(), 1)  # of which the queue knew nothing


AUTHORITIES = signing.certificate_of("core", "core"), signing.AUTHORITY
OPEN, DONE = Open(FIRST, 1, 1), SiteReport(FIRST, 1, 1, "done")


@pytest.mark.parametrize(
    ("author", "issuer", "statement", "counts"),
    [
        ("trunk-0", "core", OPEN, True),
        ("trunk-0", "edge", OPEN, False),
        ("trunk-0", "core", Cancelled(FIRST, 1), False),
        ("ledger-0", "edge", OPEN, False),
        ("operator", "edge", Cancelled(FIRST, 1), True),
        ("operator", "edge", DONE, False),
        ("mercy", "edge", DONE, True),
        ("mercy", "stranger", DONE, False),
        ("mercy", "edge", OPEN, False),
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
