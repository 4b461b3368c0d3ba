"""What becomes of steps whose lanes find no connection, are renewed, or are torn."""

import asyncio
import contextlib
from collections.abc import Iterator

import pytest
from msgspec.structs import replace

from splitledger.config.job import Job
from splitledger.config.timing import timing
from splitledger.protocol import pieces
from splitledger.protocol.messages import Activations, Lane
from splitledger.protocol.ports import LinkError
from splitledger.trunk.passes.lanes import Lanes, _Pools
from tests.simulation import model
from tests.simulation.machines import Alliance
from tests.simulation.network import End, FakeNetwork
from tests.simulation.pieces import Piece
from tests.simulation.pools import FakeOutgoing
from tests.simulation.test_crowding import longest_gap_s
from tests.simulation.test_scheduling import training
from tests.simulation.test_slow_passes import outcomes


@contextlib.contextmanager
def in_pieces(
    patch: pytest.MonkeyPatch, passes: int = 64, hospitals: int = 1, in_flight: int = 4
) -> Iterator[tuple[Alliance, list[int]]]:
    """Also yields how many lanes each upload has had."""
    patch.setattr(pieces, "BLOCK_BYTES", 16)
    patch.setattr(pieces, "LANE_BYTES", 64)
    job = Job(
        studies=(320_000,) * hospitals, trunk_servers=3, lease_s=30.0, trunk_memory_mib=passes
    )
    with training(replace(job, in_flight=in_flight)) as alliance:
        tap, opened, widths = alliance.wires.tap, list[tuple[str, Lane]](), list[int]()

        def watch(end: End, message: object, payload: bytes) -> None:
            if isinstance(message, Lane):
                opened.append((end.peer, message))
            elif isinstance(message, Activations):
                widths.append(opened.count((end.peer, Lane(message.pool, is_up=True))))
            tap(end, message, payload)

        alliance.wires.tap = watch
        yield alliance, widths


@pytest.mark.parametrize("passes", [1, 2, 4])
def test_the_least_budget_has_lanes_too(monkeypatch, passes) -> None:
    with in_pieces(monkeypatch, passes) as (alliance, widths):
        alliance.world.run(lambda: alliance.world.now_s > 6)
        assert set(widths) == {16} and outcomes(alliance).keys() == {"saved"}


def test_steps_are_saved_if_no_gradient_comes_back(monkeypatch) -> None:
    backward = model.TrunkHashPass.backward
    monkeypatch.setattr(
        model.TrunkHashPass, "backward", lambda *given: (memoryview(b""), backward(*given)[1])
    )
    for party in model.HospitalHashes, model.TrunkHashes:
        monkeypatch.setattr(party, "cut", replace(model.CUT, has_gradient=False))
    with in_pieces(monkeypatch) as (alliance, widths):
        alliance.world.run(lambda: alliance.world.now_s > 6)
        assert widths.count(16) > 20 and outcomes(alliance).keys() == {"saved"}


def test_worn_lanes_are_renewed_without_a_refusal(monkeypatch) -> None:
    send, pools = FakeOutgoing.send, set()

    async def wearing(pool: FakeOutgoing, *given, **named) -> None:
        pools.add(pool)
        pool.is_worn = True
        await send(pool, *given, **named)

    monkeypatch.setattr(FakeOutgoing, "send", wearing)
    with in_pieces(monkeypatch) as (alliance, widths):
        alliance.world.run(lambda: alliance.world.now_s > 10)
        assert widths.count(16) > 40 and len(pools) > 20
        assert outcomes(alliance).keys() == {"saved"}


@pytest.mark.parametrize(("lanes", "width"), [(0, 0), (6, 2)])
def test_a_proxy_that_allows_few_connections_gets_fewer_lanes(monkeypatch, lanes, width) -> None:
    dial, open_to = FakeNetwork.dial, list[str]()

    @contextlib.asynccontextmanager
    async def through_the_proxy(network: FakeNetwork, peer: str, purpose: str = ""):
        if purpose == "lane" and open_to.count(peer) >= lanes:
            raise LinkError("the proxy opens no tunnel")
        open_to.append(name := peer if purpose == "lane" else "")
        try:
            async with dial(network, peer, purpose) as channel:
                yield channel
        finally:
            open_to.remove(name)

    monkeypatch.setattr(FakeNetwork, "dial", through_the_proxy)
    with in_pieces(monkeypatch) as (alliance, widths):
        alliance.world.run(lambda: alliance.world.now_s > 12)
        assert outcomes(alliance).keys() == {"saved"} and widths[-1] == width


def test_so_does_one_at_which_the_lanes_leave_no_room_for_an_ask(monkeypatch) -> None:
    dial, open_to = FakeNetwork.dial, list[str]()

    @contextlib.asynccontextmanager
    async def through_the_proxy(network: FakeNetwork, peer: str, purpose: str = ""):
        if network._process.name == "hospital-0" and not purpose and open_to.count(peer) > 8:
            await asyncio.sleep(0.1)
            raise LinkError("the proxy opens no tunnel")
        open_to.append(name := peer if purpose == "lane" else "")
        try:
            async with dial(network, peer, purpose) as channel:
                yield channel
        finally:
            open_to.remove(name)

    monkeypatch.setattr(FakeNetwork, "dial", through_the_proxy)
    with in_pieces(monkeypatch) as (alliance, widths):
        assert longest_gap_s(alliance, "hospital-0", from_s=16, until_s=28) < 2
        assert max(widths) == 16 and widths[-1] == 4


@pytest.mark.parametrize("harm", ["torn", "lying"])
def test_a_lane_that_fails_costs_no_lease_and_no_other_hospital_a_step(monkeypatch, harm) -> None:
    post, harmed = End.post_piece, list[Piece]()

    def harming_one(end: End, piece: Piece, content: bytes) -> None:
        if end.process.name == "hospital-0" and not harmed and end.process.world.now_s > 4:
            harmed.append(piece)
            if harm == "torn":
                post(end, piece, content)
                return end.close(hang_up=True)
            piece = piece._replace(end=1 << 20)
        return post(end, piece, content)

    monkeypatch.setattr(End, "post_piece", harming_one)
    with in_pieces(monkeypatch, hospitals=2) as (alliance, _):
        gap_s = longest_gap_s(alliance, "hospital-0", from_s=3, until_s=12)
        assert harmed and gap_s < 2 * timing().silence_s + 1
        refused = [it for it, its in alliance.oracle.replay.outcomes.items() if its.word != "saved"]
        assert 1 <= len(refused) <= alliance.shape.job.in_flight
        assert {step.hospital for step in refused} == {"hospital-0"}


def test_lanes_that_their_server_no_longer_knows_are_replaced(monkeypatch) -> None:
    """A hospital sends nothing on the lanes that it listens to, so it never hears of a reboot."""
    named, forgotten = _Pools.named, set()

    def unless_forgotten(pools: _Pools, name: int):
        if (pool := named(pools, name)) in forgotten:
            raise LinkError("the hospital's lanes have been closed")
        if isinstance(pool, FakeOutgoing) and alliance.world.now_s < 5:
            known.add(pool)
        return pool

    known = set()
    monkeypatch.setattr(_Pools, "named", unless_forgotten)
    with in_pieces(monkeypatch) as (alliance, _):
        alliance.world.run(lambda: alliance.world.now_s > 5)
        forgotten |= known
        alliance.world.run(lambda: alliance.world.now_s > 45)
        refused = outcomes(alliance).total() - outcomes(alliance)["saved"]
        assert 1 <= refused <= len(known) * alliance.shape.job.in_flight


def test_nor_do_they_cost_a_step_that_is_granted_after_the_reboot(monkeypatch) -> None:
    payloads, rebooted = Lanes.payloads, []

    def after_a_reboot(lanes: Lanes, channel: End):
        if len(widths) == 10 and not rebooted:
            rebooted.append([*lanes._sites.pop(channel.peer).down])
        return payloads(lanes, channel)

    with in_pieces(monkeypatch, in_flight=1) as (alliance, widths):
        monkeypatch.setattr(Lanes, "payloads", after_a_reboot)
        alliance.world.run(lambda: len(widths) > 20)
        assert rebooted[0] and outcomes(alliance).keys() == {"saved"}
