"""What a revoked key has signed under release 0.2.0 does no lasting harm after the upgrade."""

import asyncio
from collections.abc import Callable
from unittest import mock

import pytest

from splitledger.config.folder import OPERATOR, RunFolder
from splitledger.jobs.upgrade import old_queue
from splitledger.jobs.upgrade.old_queue import Began, Ended, OldQueue, Reached
from splitledger.protocol.entries import encode
from splitledger.protocol.notices import Answer, Cancelled, LeftOut, Offer, Plan, Removed, holder_of
from splitledger.protocol.queue import CANCELLED
from tests.installation.lonely import SITE, Lonelies, alliance, lonely, signed_by

__all__ = ["alliance", "lonely"]  # fixtures

Read = Callable[..., OldQueue]


@pytest.fixture
def plan(lonely: Lonelies) -> Plan:
    return asyncio.run(lonely("trunk-1").hears_of_an_offer()).plan


@pytest.fixture
def read(lonely: Lonelies, alliance: RunFolder, plan: Plan, monkeypatch) -> Read:
    """Returns a reader of the offer and of further statements, each with its author."""
    copy = lonely("trunk-0").copy

    def read(*said: tuple[str, object], revoked: str = "") -> OldQueue:
        said = (OPERATOR, Offer(plan.run, 1, plan)), *said
        notices = [signed_by(alliance, *each) for each in said]
        signers = (holder_of(each.certificate) for each in notices)
        lists = [mock.Mock(serials=[each.serial for each in signers if each.name == revoked])]
        monkeypatch.setattr(old_queue, "lists_of", lambda _: lists)
        return OldQueue(copy, [b"damaged", *map(encode, notices)])

    return read


def test_a_job_that_only_a_revoked_key_calls_finished_goes_on(read: Read, plan: Plan) -> None:
    said = Began(plan.run, 1, 1), Reached(plan.run, 0, 99), Ended(plan.run, 1, "", (SITE,), 99)
    believed = read(*(("trunk-0", each) for each in said)).last_begun
    assert (believed.may_go_on, believed.reached.position) == (False, 99)
    doubted = read(*(("trunk-0", each) for each in said), revoked="trunk-0").last_begun
    assert (doubted.job.run, doubted.may_go_on, doubted.reached.position) == (plan.run, True, 0)


@pytest.mark.parametrize("revoked", [SITE, OPERATOR])
def test_no_revocation_undoes_a_withdrawal_or_a_cancellation(
    read: Read, plan: Plan, revoked: str
) -> None:
    said = (SITE, Answer(plan.run, "declined", bytes(16))), (OPERATOR, Cancelled(plan.run, 1))
    job = read(*said, revoked=revoked).queue.by_run[plan.run]
    assert (job.declined, job.failure) == ({SITE}, CANCELLED)


def test_a_revoked_key_leaves_the_queue_its_sites_and_its_numbers(read: Read, plan: Plan) -> None:
    said = (OPERATOR, LeftOut(plan.run, SITE)), (OPERATOR, Offer(plan.run, 1 << 60, plan))
    assert read(*said).queue.by_run[plan.run].has_no_site
    queue = read(*said, revoked=OPERATOR).queue
    assert (queue.by_run[plan.run].left_out, queue.next_attempt) == (set(), 2)


def test_a_removal_that_was_not_final_gives_way_to_a_retry_that_has_begun(
    read: Read, plan: Plan
) -> None:
    said = ("trunk-0", Began(plan.run, 1, 1)), (OPERATOR, Removed(plan.run, 1))
    retried = (OPERATOR, Offer(plan.run, 2, plan)), ("trunk-0", Began(plan.run, 2, 2))
    assert read(*said).queue.by_run[plan.run].is_removed
    assert not read(*said, *retried).queue.by_run[plan.run].is_removed
