"""Takes the lead over from an etcd that is slow beside the others.

Raft replaces a leader that is silent, but not one whose disk or processor is slow, and every commit
waits for the leader. So when a follower's commits are slow, it compares how long each member takes
to answer and to sync. If the leader alone is far slower, the follower asks it to hand over. If
several are slow, as on an overloaded machine, nothing changes. Raft makes any hand-over safe, so a
wrong judgement costs only an election. journal/slow-nodes.md has the measurements.

A leader whose link is very thin may never get that request, though enough of its heartbeats
arrive. So a leader that suddenly hears from no other member in time gives its etcd up.
"""

import asyncio
import contextlib
import logging
import math
import random
import statistics
from collections.abc import Callable, Collection, Mapping
from typing import NamedTuple, NoReturn

from splitledger.config.timing import LOOK_S, MEMBER_PATIENCE_S, timing
from splitledger.ledger.gateway import Gateway, MemberError
from splitledger.system.concurrency import now_s, stop
from splitledger.transport.resting import doze, until_stirred

log = logging.getLogger(__name__)

_SLOW_S = 0.08  # a commit that takes less is not worth an election
_COMPARING_S = 1.0
_FEWEST_ANSWERS = 3
_RESTING_DELAYS = 50  # of its own, after a comparison that has found nothing
_OUT_OF_REACH = 0.6  # of an election timeout, beyond twice what an answer usually takes
_SLICES = 4  # of that wait, so that a pause of this process uses up only one
_REST_S, _LONGEST_REST_S = 10.0, 3600.0  # after a hand-over


class _Pace(NamedTuple):
    member_id: int
    delay_s: float  # of an answer and of a sync together


def is_far_slower(leader_s: float, followers_s: Collection[float]) -> bool:
    """It takes two followers to judge, since a member finds itself quick and a distant one slow."""
    return len(followers_s) >= 2 and leader_s > _SLOW_S + 2 * max(followers_s)


async def keep_relieving(
    name: str, members: Mapping[str, Gateway], commit_s: Callable[[], float]
) -> NoReturn:
    """Runs beside one member's etcd. `commit_s` says how long that etcd's commits take now."""
    rest_s, rested_s = _REST_S, -math.inf
    while True:
        await until_stirred()  # a slow leader holds up nothing while there is no job
        await asyncio.sleep(LOOK_S / 2)
        if commit_s() > _SLOW_S:
            with contextlib.suppress(MemberError, TimeoutError):  # the member's own loop sees to it
                async with asyncio.timeout(2 * MEMBER_PATIENCE_S):
                    has_asked = await _relieve_if_slow(name, members)
                if has_asked:
                    # The two ends of one slow link find each other slow, whichever of them leads.
                    is_again = now_s() - rested_s < rest_s / 2
                    rest_s = min(2 * rest_s, _LONGEST_REST_S) if is_again else _REST_S
                    await asyncio.sleep(rest_s)
                    rested_s = now_s()


async def until_out_of_reach(name: str, members: Mapping[str, Gateway]) -> str:
    """Returns why a leader should give its etcd up.

    All the others must just have followed it promptly. They can then do without it, and a leader
    that is elected while every link is thin stays.
    """
    own, others = members[name], [each for other, each in members.items() if other != name]
    usual_s, followed_s = math.inf, -math.inf
    while True:
        await doze(LOOK_S / 2)
        if not (leader := await _own_id_if_leading(own)):
            usual_s, followed_s = math.inf, -math.inf
            continue
        asked_s, within_s = now_s(), _OUT_OF_REACH * timing().election_s + 2 * usual_s
        leaders = await _leaders_of(others, min(within_s, MEMBER_PATIENCE_S))
        if leaders == [leader] * len(others):
            usual_s, followed_s = min(usual_s, now_s() - asked_s), now_s()
        elif not leaders and now_s() < followed_s + _REST_S and await _own_id_if_leading(own):
            return "it leads, and the other members have all become slow to answer it"


async def _own_id_if_leading(own: Gateway) -> int | None:
    """An etcd that is slow to say so is on a slow machine, which the followers judge."""
    with contextlib.suppress(MemberError, TimeoutError):
        async with asyncio.timeout(_SLOW_S):
            status = await own.status()
        if status.leader == status.header.member_id:
            return status.leader
    return None


async def _leaders_of(members: Collection[Gateway], within_s: float) -> list[int]:
    """Returns whom each member follows that answers in time, and 0 for one that refuses."""

    async def leader_of(member: Gateway) -> int:
        with contextlib.suppress(MemberError):
            return (await member.status()).leader
        return 0

    asking = [asyncio.create_task(leader_of(member)) for member in members]
    try:
        for _ in range(_SLICES):
            await asyncio.wait(asking, timeout=within_s / _SLICES)
        return [each.result() for each in asking if each.done()]
    finally:
        await stop(*asking)


async def _relieve_if_slow(name: str, members: Mapping[str, Gateway]) -> bool:
    status = await members[name].status()
    if status.leader in (0, status.header.member_id):
        return False
    found = await asyncio.gather(*map(_pace_of, members.values()))
    paces = {each: pace for each, pace in zip(members, found, strict=True) if pace}
    if len(untimed := members.keys() - paces.keys()) == 1 and not any(
        pace.member_id == status.leader for pace in paces.values()
    ):
        paces[untimed.pop()] = _Pace(status.leader, MEMBER_PATIENCE_S / (_FEWEST_ANSWERS + 2))
    leader = next((each for each in paces if paces[each].member_id == status.leader), None)
    followers_s = [pace.delay_s for each, pace in paces.items() if each != leader]
    if not (leader and name in paces and is_far_slower(paces[leader].delay_s, followers_s)):
        # A comparison costs each member dozens of calls' worth, which a busy one cannot spare.
        own_s = paces[name].delay_s if name in paces else math.inf
        await asyncio.sleep(min(_RESTING_DELAYS * own_s, MEMBER_PATIENCE_S))
        return False
    await members[leader].hand_over(status.header.member_id)  # which fails if it no longer leads
    log.warning(
        "has taken the lead from %s, which needs %.2f s to answer and to sync. The others need at "
        "most %.2f s. Check that machine's disk and load.",
        *(leader, paces[leader].delay_s, max(followers_s)),
    )
    return True


async def _pace_of(member: Gateway) -> _Pace | None:
    """Returns None for a member that does not answer."""
    answers_s: list[float] = []
    with contextlib.suppress(MemberError, TimeoutError):
        async with asyncio.timeout(MEMBER_PATIENCE_S):
            until_s, before = now_s() + _COMPARING_S, await member.syncs()
            while now_s() < until_s or len(answers_s) < _FEWEST_ANSWERS:
                # At random, or a machine that runs in bursts could be asked only during those.
                await asyncio.sleep(random.uniform(0.05, 0.25))
                asked_s, status = now_s(), await member.status()
                answers_s.append(now_s() - asked_s)
            after = await member.syncs()
        sync_s = (after.total_s - before.total_s) / max(1, after.number - before.number)
        return _Pace(status.header.member_id, statistics.median(answers_s) + sync_s)
    return None
