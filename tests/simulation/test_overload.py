"""Members that can just carry a job recover from every hitch, as lateness causes no more load."""

import pytest

from splitledger.config.job import MEMBERS
from splitledger.protocol.entries import NO_OP
from tests.simulation.ledger import FakeLedger, _Watch
from tests.simulation.machines import Alliance
from tests.simulation.test_cut_links import between, cut, mend, speed, training

SERVERS = "abc" * 4
CALL_S = 0.012  # so that a member can take some 80 calls, or 10 handshakes, in a second
RECOVERY_S = 10


def pause_the_members(alliance: Alliance) -> None:
    for member in alliance.members:
        member.process.pause()
    speed(alliance, 3)
    for member in alliance.members:
        member.process.resume()


def crash_the_leader(alliance: Alliance) -> None:
    leader = next(each for each in alliance.members if each.host == alliance.log.leader.host)
    leader.go_down(power=False)
    speed(alliance, 1)
    leader.come_up()


def cut_the_members_off(alliance: Alliance) -> None:
    cut(alliance, between([server.name for server in alliance.servers], [*MEMBERS]))
    speed(alliance, 12)
    mend(alliance)


def slow_the_members_further(alliance: Alliance) -> None:
    alliance.log.call_s *= 10
    speed(alliance, 10)
    alliance.log.call_s /= 10


@pytest.mark.parametrize(
    "hitch", [pause_the_members, crash_the_leader, cut_the_members_off, slow_the_members_further]
)
def test_busy_members_recover_from_a_hitch(hitch) -> None:
    with training(SERVERS, pass_s=0.2) as alliance:
        alliance.log.call_s = CALL_S
        calm, etcds = speed(alliance, 5), dict(alliance.log.etcds)
        assert calm
        hitch(alliance)
        speed(alliance, RECOVERY_S)
        assert speed(alliance, 5) > 0.7 * calm
        renewed = [name for name, etcd in etcds.items() if alliance.log.etcds[name] is not etcd]
        assert len(renewed) == (hitch is crash_the_leader)


def test_busy_members_form_a_ledger_while_all_servers_wait_for_it() -> None:
    with training(SERVERS, pass_s=0.2) as alliance:
        alliance.log.call_s = CALL_S
        calm = speed(alliance, 5)
        for machine in alliance.members + alliance.servers:
            machine.go_down(power=True)
            machine.come_up()
        speed(alliance, 2 * RECOVERY_S)
        assert speed(alliance, 5) > 0.7 * calm


def test_no_entry_is_written_again_while_its_server_is_reading_up_to_it(monkeypatch) -> None:
    appended, append, deliver = [], FakeLedger.append, _Watch._deliver

    async def noting(ledger: FakeLedger, proposal: bytes) -> int:
        position = await append(ledger, proposal)
        appended.append((ledger, proposal))
        return position

    with training("abc") as alliance:
        monkeypatch.setattr(FakeLedger, "append", noting)
        monkeypatch.setattr(_Watch, "_deliver", lambda it: alliance.world.after(2, deliver, it))
        speed(alliance, 4)
    entries = [each for each in appended if each[1] != NO_OP]
    assert entries and len(entries) == len(set(entries))
    assert len(appended) - len(entries) <= 2 * len(alliance.servers)
