"""Who counts as slow beside its peers."""

from splitledger.config.timing import HEARTBEAT_S
from splitledger.protocol.messages import Delays, Stragglers
from splitledger.protocol.stragglers import Judge

SERVERS = T0, T1, T2, T3 = [f"trunk-{number}" for number in range(4)]
SLOW_DISK = Delays(writing_s=0.4)


class Court:
    def __init__(self, step_s: float = 0.3, inherited: Stragglers | None = None) -> None:
        self._judge, self._step_s, self._now_s = Judge(T0, inherited or Stragglers()), step_s, 0.0

    def hears(self, for_s: float, told: dict[str, Delays | None]) -> dict[str, str]:
        """Servers that are not named are quick, and those named with None are silent."""
        for _ in range(round(for_s / HEARTBEAT_S)):
            self._now_s += HEARTBEAT_S
            for name, delays in (dict.fromkeys(SERVERS, Delays(0.001, 0.005)) | told).items():
                if delays:
                    self._judge.note(name, delays, self._now_s)
            self.verdict = self._judge.judge(SERVERS, self._step_s, self._now_s)
        return self.verdict.causes


def test_a_hiccup_is_not_slowness() -> None:
    court = Court()
    assert court.hears(1, {T1: SLOW_DISK}) == court.hears(2, {}) == {}
    assert court.hears(1, {T1: SLOW_DISK}) == {}
    assert court.hears(1, {T1: SLOW_DISK}) == {T1: "disk"}


def test_half_of_the_servers_may_be_slow_but_not_most() -> None:
    assert Court().hears(3, dict.fromkeys([T1, T2], SLOW_DISK)) == {T1: "disk", T2: "disk"}
    assert Court().hears(3, dict.fromkeys([T1, T2, T3], SLOW_DISK)) == {}


def test_a_coordinator_may_be_the_slowest_on_a_crowded_machine() -> None:
    crowded = {T1: Delays(0.01), T2: Delays(0.01), T3: Delays(0.05)}
    assert Court().hears(30, crowded | {T0: Delays(0.2)}) == {}
    assert Court().hears(3, crowded | {T0: Delays(0.4)}) == {T0: "processor"}
    assert Court().hears(3, {T0: Delays(0.2)}) == {T0: "processor"}


def test_a_delay_must_matter_beside_a_step() -> None:
    assert Court(step_s=20).hears(60, {T0: Delays(0.3, 1.5, {T1: 1.5, T2: 1.5})}) == {}
    assert Court(step_s=20).hears(15, {T0: Delays(writing_s=5)}) == {}
    assert Court(step_s=20).hears(25, {T0: Delays(writing_s=5)}) == {T0: "disk"}
    assert Court(step_s=0).hears(60, {T0: SLOW_DISK}) == {}


def test_each_relapse_doubles_the_time_to_recover() -> None:
    court = Court()
    for recovering_s in 3, 6, 12:
        court.hears(2, {T1: SLOW_DISK})
        assert court.hears(recovering_s - 0.5, {}) == {T1: "disk"}
        assert court.hears(0.5, {}) == {}


def test_slow_transfers_are_blamed_on_the_end_that_they_share() -> None:
    to_t3 = Delays(transfers_s={T0: 0.01, T3: 1.0})
    assert Court().hears(3, {T1: to_t3}) == {}
    assert Court().hears(3, {T1: to_t3, T2: to_t3}) == {T3: "link"}
    assert Court().hears(3, {T1: to_t3, T2: to_t3, T3: None}) == {}
    assert Court().hears(3, {T1: to_t3, T2: to_t3, T3: SLOW_DISK}) == {T3: "disk"}


def test_nobody_is_blamed_for_its_transfers_to_a_zone_that_has_fallen_silent() -> None:
    (court := Court()).hears(1, {})
    hung = Delays(transfers_s={T1: 0.01, T2: 2.0, T3: 2.0})
    assert court.hears(3, {T0: hung, T2: None, T3: None}) == {}
    assert court.hears(4, {T0: hung, T1: None, T2: None, T3: None}) == {T0: "link"}


def test_a_coordinator_is_not_blamed_for_a_thin_zone_that_only_it_sends_to() -> None:
    zone = ["trunk-4", "trunk-5"]
    sending = Delays(transfers_s=dict.fromkeys([T1, T2, T3], 0.01) | dict.fromkeys(zone, 2.0))
    assert Court().hears(3, {T0: sending} | dict.fromkeys(zone, Delays())) == {}


def test_a_straggler_that_has_died_is_not_called_slow_for_long() -> None:
    (court := Court()).hears(3, {T1: SLOW_DISK})
    assert court.hears(5, {T1: None}) == {T1: "disk"}
    assert court.hears(7, {T1: None}) == {}


def test_a_server_that_its_thin_link_silences_is_found_as_soon_as_it_is_heard() -> None:
    court, told = Court(), dict.fromkeys([T1, T2], Delays(transfers_s={T0: 0.01, T3: 1.0}))
    assert court.hears(1, {}) == court.hears(1, {T3: None}) == {}
    assert court.hears(3, told | {T3: None}) == {}
    assert court.hears(HEARTBEAT_S, told) == {T3: "link"}


def test_so_is_one_that_a_new_coordinator_has_never_heard() -> None:
    court, told = Court(), dict.fromkeys([T1, T2], Delays(transfers_s={T0: 0.01, T3: 1.0}))
    assert court.hears(3, told | {T3: None}) == {}
    assert court.hears(HEARTBEAT_S, told) == {T3: "link"}


def test_members_are_compared_with_members() -> None:
    assert Court().hears(4, {"ledger-1": SLOW_DISK}) == {"ledger-1": "commits"}
    assert Court().hears(4, {f"ledger-{n}": SLOW_DISK for n in range(4)}) == {}


def test_a_successor_goes_on_from_the_last_verdict() -> None:
    (first := Court()).hears(3, {T1: SLOW_DISK})
    assert Court(step_s=0, inherited=first.verdict).hears(1, {}) == {T1: "disk"}
    assert Court(step_s=0, inherited=first.verdict).hears(4, {}) == {}
