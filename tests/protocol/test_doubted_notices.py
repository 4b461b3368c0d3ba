"""What becomes of the notices that a revoked certificate has signed."""

import pytest
from msgspec.structs import replace

from splitledger.config.job import Job
from splitledger.protocol.belief import ROOM, Signed, belief_in
from splitledger.protocol.notices import (
    Answer,
    Began,
    Cancelled,
    Denied,
    Dismissed,
    Ended,
    Enrolled,
    Grown,
    Inheritance,
    LeftOut,
    Offer,
    Reached,
    Removed,
    ServerReport,
    SiteReport,
    Statement,
    author_of,
    signed,
    warranted,
)
from splitledger.protocol.queue import CANCELLED, Queue
from splitledger.protocol.steps import MOST_NUMBER, Blob
from tests import signing
from tests.protocol.test_queue import AUTHORITIES, FIRST, SITES, A, B, states

MOST = 1 << 62
OLD, NEW, LATER = range(3)  # serial numbers: the first is revoked
HEIR = replace(B, start=Inheritance(FIRST, 0, Blob("state", "1", bytes(16)), {}))


def old(author: str, *statements: Statement) -> list[Signed]:
    return [Signed(author, OLD, statement) for statement in statements]


def new(author: str, *statements: Statement) -> list[Signed]:
    return [Signed(author, NEW, statement) for statement in statements]


def queue_of(*said: list[Signed], revoked: tuple[int, ...] = (OLD,)) -> Queue:
    order = {serial: before for before, serial in enumerate(revoked)}
    belief = belief_in([each for some in said for each in some], order, order)
    return Queue(FIRST, Job(studies=dict.fromkeys(SITES, 64)), *belief)


def finishes(run: str, attempt: int) -> Ended:
    return Ended(run, attempt, "", SITES, final_position=9)


FIRST_ENDS = new("trunk-0", finishes(FIRST, 0))
A_IS_READY = [
    *FIRST_ENDS,
    *new("operator", Offer(A.run, 1, A)),
    *(Signed(site, NEW, Answer(A.run, "approved", bytes(16))) for site in SITES),
]


def test_nothing_vanishes_or_runs_again_when_every_certificate_has_been_revoked() -> None:
    said = (
        old("operator", Offer(A.run, 1, A), Offer(B.run, 2, B), LeftOut(B.run, "mercy")),
        old("operator", Removed(FIRST, 0), Dismissed(FIRST, "trunk-1", has_left=True)),
        old("st-marys", Answer(B.run, "approved", bytes(16))),
        old("mercy", Answer(A.run, "declined", bytes(16))),
        old("trunk-0", finishes(FIRST, 0), Began(A.run, 1, 1), finishes(A.run, 1)),
        old("trunk-2", Began(B.run, 2, 2), Enrolled(FIRST, "c:1")),
        *(old(server, Removed(FIRST, 0, is_final=True)) for server in ("trunk-0", "trunk-2")),
    )
    for queue in queue_of(*said, revoked=()), queue_of(*said):
        assert states(queue) == ["first finished", "a finished", "b running"]
        assert [job.name for job in queue.closed] == ["a"] and queue.jobs[0].is_deleted
        assert queue.running.hospitals == ["st-marys"] and queue.jobs[1].declined == {"mercy"}
        assert (queue.gone, queue.enrolled) == ({"trunk-1"}, {"trunk-2": "c:1"})


@pytest.mark.parametrize("revoked", [(OLD,), (OLD, LATER)])
def test_there_is_always_room_above_a_revoked_keys_counters(revoked: tuple[int, ...]) -> None:
    stolen = old("trunk-1", Began(FIRST, 0, MOST)), old("operator-two", Offer(B.run, MOST, B))
    before = queue_of(A_IS_READY, *stolen, revoked=())
    assert (before.next_place, before.next_attempt) == (ROOM, ROOM)
    honest = new("operator", Offer(A.run, ROOM, A)), new("trunk-0", Began(A.run, ROOM, ROOM))
    after = queue_of(A_IS_READY, *stolen, *honest, revoked=revoked)
    assert after.running.name == "a" and after.jobs[-1].name == "a"
    assert (after.next_place, after.next_attempt) == (ROOM + 1, ROOM + 1)


def test_a_revoked_keys_reports_count_for_nothing() -> None:
    said = (
        old("mercy", SiteReport(FIRST, 0, MOST, "done")),
        old("trunk-1", ServerReport(FIRST, 0, MOST, "broken")),
    )
    before, after = queue_of(*said, revoked=()).running, queue_of(*said).running
    assert before.sites["mercy"].turn == before.servers["trunk-1"].turn == ROOM - 1
    assert not after.sites and not after.servers


def test_no_server_waits_for_a_position_that_a_revoked_key_has_named() -> None:
    false = old("trunk-1", Ended(FIRST, 0, "", (), MOST_NUMBER), Reached(FIRST, 7, MOST_NUMBER, 5))
    [job] = queue_of(false).closed
    assert (job.closed_at, job.reached) == (0, Reached(FIRST, 0, 1)) and job.doubted_ends
    [job] = queue_of(false, FIRST_ENDS, new("trunk-0", Reached(FIRST, 0, 9))).closed
    assert (job.closed_at, job.reached.position, job.hospitals) == (9, 9, [*SITES])
    assert not job.doubted_ends


@pytest.mark.parametrize("attempt", [0, 1, 2, MOST])
def test_a_job_that_a_revoked_key_has_falsely_ended_goes_on_once_denied(attempt: int) -> None:
    false = old("trunk-1", finishes(A.run, attempt), Denied(A.run, MOST, ()))
    job = queue_of(A_IS_READY, false).closed[-1]  # so the servers look at its log
    assert job.has_final_snapshot and job.unchecked_ends
    assert queue_of(A_IS_READY, false, new("trunk-0", job.denial)).ready
    assert not queue_of(A_IS_READY, false, old("trunk-0", job.denial)).ready


def test_a_finished_job_stays_so_although_a_retry_has_crossed_its_end() -> None:
    said = new("trunk-0", Ended(FIRST, 0, "broken", SITES)), old("trunk-1", finishes(FIRST, 1))
    assert states(queue_of(*said, new("operator", Offer(FIRST, 2, None)))) == ["first finished"]


def test_a_revoked_keys_beginning_gives_way_to_the_next() -> None:
    false = old("trunk-1", Began(A.run, MOST, 0))
    assert queue_of(A_IS_READY, false).ready
    assert queue_of(A_IS_READY, false, new("trunk-0", Began(A.run, 1, 1))).running


def test_a_revoked_operator_stops_no_log_and_leaves_no_job_without_sites() -> None:
    false = old("operator-two", Cancelled(A.run, 1), *(LeftOut(A.run, site) for site in SITES))
    queue = queue_of(A_IS_READY, new("trunk-0", Began(A.run, 1, 1)), false)
    assert not queue.running and queue.by_run[A.run].failure == CANCELLED
    assert queue_of(A_IS_READY, false, new("operator", Offer(A.run, 2, A))).ready


def test_a_revoked_key_adds_no_server_and_moves_none() -> None:
    plan = replace(A, servers={"trunk-900": "nowhere:1"})
    false = old("operator-two", Offer(plan.run, 1, plan)), old("trunk-2", Enrolled(FIRST, "z:1"))
    grown = old("trunk-2", Grown(plan.run, 1000))
    queue = queue_of(*false, grown)
    job = queue.by_run[plan.run]
    assert not queue.planned and not queue.surely_enrolled and job.roster == [*job.job.servers]
    assert job.may_have_grown  # so every server starts it
    assert queue_of(*false, new("trunk-2", Enrolled(FIRST, "c:1"))).enrolled == {"trunk-2": "c:1"}


@pytest.mark.parametrize("offer", [Offer(FIRST, 1, None), Offer(HEIR.run, 1, HEIR)])
def test_nothing_brings_a_deleted_job_back(offer: Offer) -> None:
    said = new("operator", Removed(FIRST, 1), replace(offer, attempt=2))
    said += old("trunk-1", Began(offer.run, 2, 1))
    assert not queue_of(said).by_run[FIRST].is_removed
    final = Removed(FIRST, 0, is_final=True)
    said += new("trunk-0", final)  # as its disk has noted the deletion
    queue = queue_of(said, old("trunk-0", final), old("trunk-2", final))
    assert queue.by_run[FIRST].is_removed and queue.by_run[FIRST] not in queue.closed


@pytest.mark.parametrize("statement", [Removed(FIRST, 0), Dismissed(FIRST, "trunk-0", True)])
def test_what_cannot_be_undone_needs_the_authoritys_warrant(statement: Removed | Dismissed) -> None:
    def counts(said: Statement) -> bool:
        notice = signed(said, signing.certificate_of("operator"), signing.key_of("operator"))
        return bool(author_of(notice, AUTHORITIES))

    assert counts(true := warranted(statement, signing.key_of("edge")))
    assert not counts(statement) and not counts(replace(true, run=A.run))
    assert not counts(warranted(statement, signing.key_of("operator")))


def test_only_a_server_makes_a_removal_final_and_only_one_that_was_ordered() -> None:
    def counts(said: Removed, author: str, issuer: str) -> bool:
        certificate, key = signing.certificate_of(author, issuer), signing.key_of(author)
        return bool(author_of(signed(replace(said, is_final=True), certificate, key), AUTHORITIES))

    ordered = warranted(Removed(FIRST, 0), signing.key_of("edge"))
    assert counts(ordered, "trunk-0", "core") and not counts(ordered, "operator", "edge")
    assert not counts(Removed(FIRST, 0), "trunk-0", "core")


@pytest.mark.parametrize("revoked", [(), (OLD,)])
@pytest.mark.parametrize("offer", [Offer(FIRST, 2, None), Offer(HEIR.run, 2, HEIR)])
def test_no_stolen_key_carries_out_a_removal_that_came_too_late(
    offer: Offer, revoked: tuple[int, ...]
) -> None:
    said = new("operator", Removed(FIRST, 1), offer), new("trunk-0", Began(offer.run, 2, 1))
    final = Removed(FIRST, 1, is_final=True)
    queue = queue_of(*said, old("trunk-1", final), new("trunk-1", final), revoked=revoked)
    assert not queue.by_run[FIRST].is_removed


@pytest.mark.parametrize("offer", [Offer(FIRST, 2, None), Offer(HEIR.run, 2, HEIR)])
def test_a_job_that_two_stolen_keys_have_called_deleted_is_back_once_they_are_revoked(
    offer: Offer,
) -> None:
    said = new("operator", Removed(FIRST, 1), offer)
    said += new("trunk-1", Began(offer.run, 2, 1), finishes(offer.run, 2))
    final = Removed(FIRST, 1, is_final=True)
    job = queue_of(said, old("trunk-0", final), old("trunk-2", final)).by_run[FIRST]
    assert not job.is_removed


def test_stolen_keys_that_call_a_job_deleted_do_not_doom_the_job_that_it_starts_from() -> None:
    said = new("operator", Removed(FIRST, 0), Offer(HEIR.run, 2, HEIR), Removed(HEIR.run, 1))
    said += new("trunk-1", Began(HEIR.run, 2, 1))
    finals = (new(name, Removed(HEIR.run, 1, is_final=True)) for name in ("trunk-0", "trunk-2"))
    assert not any(job.is_removed_in_time for job in queue_of(said, *finals).jobs)
