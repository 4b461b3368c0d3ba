"""What the other nodes do and say when trunk servers are cut off or lost, in simulated time."""

import contextlib
from collections.abc import Iterator

import pytest

from splitledger.config.job import MEMBERS, Job
from splitledger.config.timing import AVOID_S, timing
from splitledger.hospital.servers import Servers
from splitledger.trunk.membership import stranding
from tests.simulation.machines import Alliance
from tests.simulation.outsiders import Operator
from tests.simulation.run import RESUME_S
from tests.simulation.shape import Shape
from tests.simulation.test_recoveries import run_for, saves_within
from tests.simulation.world import World


@contextlib.contextmanager
def training_on(*hosts: str, is_trial: bool = True, lease_s: float = 1.5) -> Iterator[Alliance]:
    """With a server on each of these hosts. The first is the coordinator."""
    job = Job(studies=(3_200_000,), trunk_servers=len(hosts), lease_s=lease_s)
    shape = Shape(job, 4, 0.002, 0.002, 0.002, 0, 0, "hospital", {}, hosts, is_trial)
    alliance = Alliance(World(seed=0), shape)
    for machine in alliance.servers + alliance.hospitals:
        machine.start()
    try:
        assert saves_within(alliance, RESUME_S)
        yield alliance
    finally:
        alliance.end()


def test_a_hospital_whose_last_news_named_only_servers_that_are_cut_off_asks_the_others(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    """It once went back and forth between those servers until that news was 3 s old."""
    heard, cut_off = Servers.heard, ["trunk-3", "trunk-4"]

    def misled(servers: Servers, ready: list[str], together: list[list[str]]) -> None:
        monkeypatch.undo()
        heard(servers, cut_off, together)
        servers.home = cut_off[0]

    with training_on(*"abcde") as alliance:
        alliance.wires.cuts.update((f"trunk-{n}", name) for n in range(5) for name in cut_off)
        run_for(alliance, 2 * AVOID_S)
        monkeypatch.setattr(Servers, "heard", misled)
        alliance.world.run(lambda: Servers.heard is heard)
        assert saves_within(alliance, AVOID_S / 2)


def test_the_last_server_takes_over_as_soon_as_the_lost_coordinator_is_retired() -> None:
    """The command and the election each once waited out the silence of the lost server."""
    with training_on("a", "b") as alliance:
        operator = Operator(alliance)
        operator.is_calm = True
        alliance.servers[0].go_down(power=True)
        run_for(alliance, timing().failover_s + 0.5)  # by when the other is asking for its vote
        operator.retire("trunk-0")
        run_for(alliance, timing().silence_s / 2)
        assert alliance.world.seen["coordinator elected"] == 1


@pytest.mark.parametrize("is_trial", [True, False], ids=["trial", "no-trial"])
@pytest.mark.parametrize("hosts", ["ab", "ba", "aab", "baa"])
def test_all_say_which_of_two_machines_is_lost_and_what_ends_the_wait(
    hosts: str, is_trial: bool
) -> None:
    """The hospitals once blamed their leases, and the servers said nothing."""
    with training_on(*hosts, is_trial=is_trial) as alliance:
        operator, lost = Operator(alliance), alliance.servers[hosts.index("b")]
        operator.is_calm = lost.is_gone = True
        lost.go_down(power=True)
        run_for(alliance, 12)
        left = alliance.in_the_run(alliance.servers) + alliance.hospitals
        for words in (node.says() for node in left):
            assert f"on the machine b ({lost.name})" in words and "lease" not in words
            assert f"`splitledger retire DIR {lost.name}`" in words
            assert ("`splitledger add-server`" in words) != is_trial
        operator.look_after()  # who does only what those words ask
        assert saves_within(alliance, RESUME_S)
        run_for(alliance, 1)
        assert not any("machine" in node.says() for node in left)


@pytest.mark.parametrize("hosts", ["aab", "baa"])
def test_no_refusals_fill_the_ledger_while_one_of_two_machines_is_away(hosts: str) -> None:
    """One machine's copy lets nothing be trimmed, and no bootstrap could carry days of them."""
    with training_on(*hosts) as alliance:
        away, history = alliance.servers[hosts.index("b")], alliance.oracle.histories["hospital-0"]
        away.go_down(power=True)
        run_for(alliance, 12)
        submitted = len(history.submitted)
        run_for(alliance, 60)
        assert len(history.submitted) == submitted
        away.come_up()
        assert saves_within(alliance, 3)


@pytest.mark.parametrize("fault", ["its disk is full", "it has lost the ledger"])
@pytest.mark.parametrize("hosts", ["ab", "aab"])
def test_the_ledger_stops_growing_while_one_of_two_machines_does_not_store_the_log(
    hosts: str, fault: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    """That machine's server is live, so steps were once granted until no bootstrap could end."""
    monkeypatch.setattr(stranding, "MOST_UNARCHIVED", 20)
    with training_on(*hosts) as alliance:
        server, history = alliance.servers[-1], alliance.oracle.histories["hospital-0"]
        lost = MEMBERS if fault == "it has lost the ledger" else ()
        cuts = [link for each in lost for link in ((server.name, each), (each, server.name))]
        alliance.wires.cuts.update(cuts)
        server.disk.failing = int(fault == "its disk is full")
        run_for(alliance, 20)
        submitted = len(history.submitted)
        run_for(alliance, 10)
        assert len(history.submitted) == submitted
        assert f"on the machine b ({server.name})" in alliance.hospitals[0].says()
        alliance.wires.cuts.subtract(cuts)
        server.disk.failing = 0
        assert saves_within(alliance, RESUME_S)


def test_a_server_that_is_cut_off_from_two_machines_has_nobody_retired() -> None:
    with training_on(*"abc") as alliance:
        alliance.wires.cuts.update((f"trunk-{n}", "trunk-2") for n in range(2))
        run_for(alliance, 8)
        *others, cut_off = (node.says() for node in alliance.hospitals + alliance.servers)
        assert "on the machine a or b" in cut_off and "retire" not in cut_off
        assert not any(others)
