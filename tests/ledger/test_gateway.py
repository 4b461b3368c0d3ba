"""The calls to one etcd, against a stand-in for the way in which etcd treats them."""

import asyncio
import ssl
from unittest import mock

import pytest

from splitledger.ledger.gateway import Gateway, MemberError, open_session
from tests.ledger.rig import waited
from tests.simulation.world import Process, World


class LaggingLeader(Gateway):
    """Its Raft counts a change of members as applied as late as it can: at the next commit."""

    def __init__(self) -> None:
        self.changes: list[str] = []
        self._is_changing = False

    async def _call(self, path: str, request: object, kind: type) -> mock.Mock:
        if path == "kv/deleterange":
            self._is_changing = False
        elif not self._is_changing:  # or else Raft drops it, and etcd never answers
            self._is_changing = True
            self.changes.append(path.removeprefix("cluster/member/"))
        return mock.Mock()


@waited
async def test_no_change_of_members_is_dropped_for_following_another_at_once() -> None:
    leader = LaggingLeader()
    await leader.readdress(1, "parked")
    await leader.add_voter("stand-in")
    await leader.remove(1)
    await leader.add_learner("new")
    await leader.promote(3)
    await leader.readdress(3, "parked")
    assert leader.changes == ["update", "add", "remove", "add", "promote", "update"]


@pytest.mark.parametrize("is_cancelled", [False, True])
@waited
async def test_closing_during_a_look_up_fails_the_call_and_cancels_nobody(is_cancelled) -> None:
    looking_up = asyncio.Event()

    async def never_resolve(*_: object, **__: object) -> None:
        looking_up.set()
        await asyncio.Event().wait()

    with mock.patch("aiohttp.resolver.DefaultResolver.resolve", never_resolve):
        async with open_session(ssl.create_default_context()) as session:
            calling = asyncio.create_task(Gateway(session, "member.invalid:1").probe())
            await looking_up.wait()
            if is_cancelled:
                calling.cancel()
    with pytest.raises(asyncio.CancelledError if is_cancelled else MemberError):
        await calling


@pytest.mark.parametrize("is_dropped", [False, True])
def test_a_change_that_met_another_members_is_given_up_but_a_slow_one_is_not(is_dropped) -> None:
    async def call(path: str, *_: object) -> mock.Mock:
        await asyncio.sleep(0.01 if is_dropped else 2)
        if is_dropped and path != "kv/deleterange":
            await asyncio.sleep(3600)
        return mock.Mock()

    (gateway := Gateway(mock.Mock(), "a:1"))._call = call
    task = (process := Process(world := World(0), "ledger-0")).create_task(gateway.remove(1))
    world.run(task.done)
    error, took_s = task.exception(), world.now_s
    process.unwind()
    assert isinstance(error, MemberError) == is_dropped == (took_s < 1)
