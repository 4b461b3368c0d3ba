"""Nothing lasting may follow from an entry that a bootstrap can still drop, or has dropped."""

import asyncio

import pytest

from splitledger.hospital.servers import Servers
from splitledger.hospital.store import Store
from splitledger.protocol.entries import NO_OP, TRUNK, GroupCommit, Mark, Move, Retire, Seal, encode
from splitledger.protocol.messages import Grant, Recompute
from splitledger.protocol.ports import DeclinedError
from splitledger.trunk.log.archive import Archive
from tests.simulation.machines import Alliance
from tests.simulation.network import FakeNetwork
from tests.simulation.test_callers import training_at_length

Patch = pytest.MonkeyPatch


def run_for(alliance: Alliance, seconds: float) -> None:
    world, until_s = alliance.world, alliance.world.now_s + seconds
    world.run(lambda: world.now_s > until_s)
    assert not world.failure


def stop_replicating(patch: Patch) -> None:
    patch.setattr(Archive, "note_replicated", lambda *_: None)


@pytest.mark.parametrize(("retired", "away_s"), [(0, 0.0), (0, 5.0), (1, 0.0), (1, 5.0)])
def test_a_server_that_never_reads_its_retirement_stops_alone(
    retired: int, away_s: float, monkeypatch: Patch
) -> None:
    """A bootstrap has put its `Retire` in the place of an entry that only it had read."""
    name, extend = f"trunk-{retired}", Archive.extend
    order = encode(Retire(name))

    def with_the_dropped_entry(self: Archive, entries: list[bytes]) -> None:
        is_retired = asyncio.get_running_loop().name == name
        extend(self, [NO_OP if is_retired and entry == order else entry for entry in entries])

    monkeypatch.setattr(Archive, "extend", with_the_dropped_entry)
    with training_at_length(servers=3) as alliance:
        run_for(alliance, 2)
        monkeypatch.setattr(alliance.servers[retired], "_excuse", lambda _: "it has stopped")
        others = [each.name for each in alliance.servers if each.name != name]
        cuts = [link for other in others for link in ((name, other), (other, name))]
        alliance.wires.cuts.update(cuts)
        alliance.log.land(order)
        run_for(alliance, away_s)
        alliance.wires.cuts.subtract(cuts)
        alliance.wires.refresh()
        run_for(alliance, 8)
        saved = len(alliance.oracle.replay.steps)
        run_for(alliance, 1)
        assert [each.name for each in alliance.servers if each.is_gone] == [name]
        assert len(alliance.oracle.replay.steps) > saved


def test_a_server_that_was_given_up_tells_of_no_dropped_seal(monkeypatch: Patch) -> None:
    """It reads no further, and still hears the coordinator, which no longer hears it."""
    name = "trunk-1"
    order, extend, archives = encode(Retire(name)), Archive.extend, dict[str, Archive]()
    dropped, heard = list[bytes](), Servers.heard

    def seals() -> tuple[Seal, ...]:
        state = archives[name].state
        saves = (of.prepared.get(of.sequence) for of in state.accounts.values())
        return tuple(Seal(save.step.id, 1) for save in saves if save and save.server == name)

    def with_the_dropped_entry(self: Archive, entries: list[bytes]) -> None:
        archives[asyncio.get_running_loop().name] = self
        for entry in entries:
            if self is not archives.get(name) or not (dropped or entry == order):
                extend(self, [entry])
            elif not dropped:
                dropped.append(encode(GroupCommit(seals())))
                extend(self, dropped)

    def at_home_there(self: Servers, ready: list[str]) -> None:
        heard(self, ready)
        self.home = name if name in ready and not dropped else self.home

    monkeypatch.setattr(Servers, "heard", at_home_there)
    monkeypatch.setattr(Archive, "extend", with_the_dropped_entry)
    with training_at_length(servers=3) as alliance:
        run_for(alliance, 2)
        alliance.world.run(seals)
        [server] = (each for each in alliance.servers if each.name == name)
        monkeypatch.setattr(server, "_excuse", lambda _: "it has stopped")
        alliance.wires.cuts.update([(name, "trunk-0")])
        position = alliance.log.land(order)
        run_for(alliance, 8)
        assert archives[name].replicated < position == archives[name].state.position


def test_a_hospital_is_turned_away_only_once_its_retirement_is_replicated(monkeypatch) -> None:
    async def recompute(network: FakeNetwork) -> None:
        async with network.dial("trunk-2") as channel:
            await channel.send(Recompute(0, 32, backward=True))
            await channel.receive(Grant)

    with training_at_length(servers=3) as alliance:
        run_for(alliance, 1)
        stop_replicating(monkeypatch)
        alliance.log.land(encode(Retire("hospital-0")))
        run_for(alliance, 0.5)
        hospital = alliance.spawn("hospital-0")
        asking = hospital.create_task(recompute(FakeNetwork(alliance.wires, hospital, ["trunk-2"])))
        run_for(alliance, 1)
        assert not asking.done()
        monkeypatch.undo()
        run_for(alliance, 1)
        with pytest.raises(DeclinedError, match="fenced"):
            asking.result()


def test_a_member_does_not_stop_for_a_move_that_is_not_replicated(monkeypatch: Patch) -> None:
    with training_at_length(servers=3) as alliance:
        run_for(alliance, 1)
        stop_replicating(monkeypatch)
        alliance.log.land(encode(Move("ledger-2", 1, "elsewhere:1", "elsewhere:2")))
        run_for(alliance, 8)
        monkeypatch.undo()
        alliance.world.run(lambda: alliance.world.now_s > 20)
        assert "has been replaced" in alliance.world.failure


def test_the_trunks_part_is_filed_only_once_its_round_is_replicated(monkeypatch: Patch) -> None:
    with training_at_length(servers=3) as alliance:
        run_for(alliance, 1)
        stop_replicating(monkeypatch)
        alliance.log.land(encode(Mark(0)))
        run_for(alliance, 1.5)
        [marker] = alliance.oracle.replay.markers
        assert TRUNK not in marker.parts
        monkeypatch.undo()
        run_for(alliance, 1)
        assert TRUNK in marker.parts


def test_a_hospitals_part_is_filed_only_once_it_could_restart_from_there(monkeypatch) -> None:
    """A snapshot whose parts are all filed may be pruned to."""
    checkpoint = Store.checkpoint

    async def slowly(self: Store, snapshot: int | None = None) -> None:
        await asyncio.sleep(0 if snapshot is None else 2)
        await checkpoint(self, snapshot)

    monkeypatch.setattr(Store, "checkpoint", slowly)
    with training_at_length(servers=3) as alliance:
        run_for(alliance, 1)
        alliance.log.land(encode(Mark(0)))
        run_for(alliance, 1.5)
        [marker] = alliance.oracle.replay.markers
        assert "hospital-1" not in marker.parts
        run_for(alliance, 2)
        assert "hospital-1" in marker.parts
