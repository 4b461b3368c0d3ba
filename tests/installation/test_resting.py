"""A node without a job wakes seldom, and one with a job never rests."""

import asyncio
import itertools
from unittest import mock

import pytest

from splitledger.config.folder import load_kit
from splitledger.config.timing import KEEPALIVE_S, REST_AFTER_S, REST_TICK_S, timing
from splitledger.console.web.watch import Watch
from splitledger.jobs import duties
from splitledger.ledger.member import calls, process
from splitledger.protocol.messages import Addresses
from splitledger.protocol.release import QUEUE
from splitledger.system.concurrency import now_s, stop
from splitledger.transport import resting, tunnels
from splitledger.transport.channel import TlsChannel
from splitledger.transport.resting import doze, is_resting, may_rest, stir
from tests.contracts.benches import RealBench, on_real
from tests.contracts.test_tunnels import MEMBER, cut_apart, echoed
from tests.installation.lonely import SITE, Lonelies, alliance, lonely, played
from tests.trunk.lone import alone, started

__all__ = ["alliance", "lonely"]  # fixtures


def _has_been_still_for_long() -> None:
    resting._rest.get().stirred_s -= 2 * REST_AFTER_S


@alone
async def test_loops_wake_together_at_rest_and_at_once_when_stirred(_) -> None:
    woken: dict[float, list[float]] = {0.25: [], 0.5: []}

    async def loop(pause_s: float) -> None:
        while True:
            await doze(pause_s)
            woken[pause_s].append(round(now_s(), 3))

    with may_rest():
        loops = [await started(loop(pause_s), 0) for pause_s in woken]
        await asyncio.sleep(REST_AFTER_S + 10 * REST_TICK_S)
        assert len(woken[0.25]) < REST_AFTER_S / 0.25 + 13 and woken[0.25][-8:] == woken[0.5][-8:]
        stir()
        stirred_s = now_s()
        await asyncio.sleep(0.3)
        assert woken[0.25][-2:] == pytest.approx([stirred_s, stirred_s + 0.25], abs=0.01)
        await stop(*loops)
    await asyncio.sleep(2 * REST_AFTER_S)
    assert not is_resting()  # as in a job's own process


@alone
async def test_a_member_rests_only_while_its_log_stands_still_and_it_waits_for_nothing(_) -> None:
    revisions = itertools.count()
    header, member = mock.Mock(revision=0), mock.Mock(waiting_on=None)
    member._insist = mock.AsyncMock(return_value=mock.Mock(raft_index=0, header=header))
    with may_rest():
        watching = await started(process._Member._until_long(member))
        for _second in range(100):
            header.revision = next(revisions)
            await asyncio.sleep(1)
            assert not is_resting()
        await asyncio.sleep(REST_AFTER_S + 1)
        assert is_resting()
        with mock.patch.object(process, "say_waiting"), mock.patch.object(process, "Path"):
            process._Member._say_waiting(member, "3 ledger members to agree")
        assert not is_resting()
        await stop(watching)


@pytest.mark.parametrize("is_open", [True, False])
def test_a_member_that_is_told_of_an_open_job_does_not_rest(lonely, monkeypatch, is_open) -> None:
    """The log of a paused job may stand still."""
    seen: list[bool] = []

    async def check_in(network: calls.TlsNetwork, _: int, heed) -> None:
        if network is own._networks[QUEUE]:
            _has_been_still_for_long()
            heed(Addresses({}, open={"": 0} if is_open else {}))
            seen.append(is_resting())
        await asyncio.Event().wait()

    monkeypatch.setattr(calls.TlsNetwork, "swap_lists_with_all", mock.AsyncMock())
    monkeypatch.setattr(calls, "keep_offering", lambda _: asyncio.Event().wait())
    own = calls.Calls(load_kit(lonely("ledger-0").copy.node_file))

    @played
    async def _() -> None:
        with may_rest():
            calling = await started(own.run(0, check_in), 0)
            while not seen:
                await asyncio.sleep(0.001)
            await stop(calling)

    assert seen[0] != is_open


def test_serve_rests_only_between_jobs_and_an_offer_wakes_it(lonely: Lonelies, monkeypatch) -> None:
    monkeypatch.setattr(duties, "REST_TICK_S", 0)

    async def rests() -> bool:
        _has_been_still_for_long()
        for _ in range(20):
            await asyncio.sleep(0)
        return is_resting()

    @played
    async def _() -> None:
        with may_rest():
            site = (node := lonely(SITE)).as_site()
            stirring = await started(site._stir_while_busy(), 0)
            assert not await rests()
            await node.hears_that_first_has_finished()
            await rests()
            assert await rests()
            with site._waits.on("the ledger"):
                assert not await rests()
            assert await rests()
            await node.hears_of_an_offer()
            await asyncio.sleep(0.01)
            assert not is_resting()
            await stop(stirring)


@alone
async def test_a_console_does_not_dial_a_job_that_has_ended(_) -> None:
    """Each call would start that job's process at a server, and keep the server from resting."""
    watch = Watch.__new__(Watch)
    watch._following, watch._chronicle, watch._run = mock.Mock(), mock.Mock(), ""
    watch._begin = mock.AsyncMock()
    watch._keep_looking = watch._mind_certificates = asyncio.Event().wait
    watch._network = network = mock.Mock(servers=["trunk-0"], swap_lists=mock.AsyncMock())
    network.trust.obstacle, network.trust.own.expires_soon = None, False
    network.trust.revocations.take = network.trust.revocations.save = mock.AsyncMock()
    watching = await started(watch.run(), 0)
    for has_ended in False, True, False:  # as after `retry`
        watch._following.has_ended.return_value = has_ended
        await asyncio.sleep(1)
        network.swap_lists.reset_mock()
        await asyncio.sleep(10)
        assert network.swap_lists.called != has_ended
    await stop(watching)


@on_real
async def test_a_resting_members_offer_is_quiet_but_carries_a_tunnel(bench: RealBench) -> None:
    async def until_offer_is_slack(is_slack: bool) -> TlsChannel:
        while bool((offer := network._tunnels._offers[MEMBER])._slack_s) != is_slack:
            await asyncio.sleep(0.01)
        return offer

    with may_rest(), mock.patch.object(tunnels, "CHECK_IN_EVERY_S", 3600):
        _has_been_still_for_long()
        async with cut_apart(bench) as (network, _), asyncio.timeout(120):
            offer = await until_offer_is_slack(True)
            with mock.patch.object(offer, "_send_keepalive", wraps=offer._send_keepalive) as sent:
                began_s = now_s()
                await asyncio.sleep(2 * timing().silence_s)
            assert sent.call_count < (now_s() - began_s) / KEEPALIVE_S / 4
            assert network._tunnels._offers[MEMBER] is offer
            assert await echoed(network, b"at rest") == b"trunk-0at rest" and not offer._slack_s
            await until_offer_is_slack(True)
            stir()
            await until_offer_is_slack(False)
            assert await echoed(network, b"stirred") == b"trunk-0stirred"
