"""`provision` says what a layout of zones survives, and refuses one that would lose saved steps."""

import asyncio
import contextlib
from pathlib import Path
from unittest import mock

import pytest

from splitledger.cli.change import _of_its_machine
from splitledger.config.folder import OPERATOR, RunFolder
from splitledger.config.job import load_job
from splitledger.config.zones import Zones, latest
from splitledger.errors import BadInputError
from splitledger.operations.layout import what_it_survives
from splitledger.operations.operator import Operator
from splitledger.operations.provision import provision
from tests.alliance.kits import Kits
from tests.clusters import event, write_job

NODES = [*(f"trunk-{number}" for number in range(4)), *(f"ledger-{number}" for number in range(4))]


def laid_out(home: Path, letters: str, **hosts: str) -> Kits:
    """Each letter is the zone of the next of `NODES`."""
    kits = Kits(home, "studies = [32]", "trunk_servers = 4")
    kits.hosts |= {node.replace("_", "-"): host for node, host in hosts.items()}
    for node, zone in zip(NODES, letters.replace(" ", ""), strict=False):
        kits.zones.setdefault(zone, []).append(node)
    return kits


def provided(kits: Kits, is_trial: bool = False) -> RunFolder:
    kits.write_file()
    provision(kits.file, folder := RunFolder(kits.root), is_trial)
    return folder


@pytest.mark.parametrize(
    ("letters", "outcomes"),
    [
        ("NNSW NSWE", ["goes on"] * 4),
        ("NNSW NNSW", ["waits for its ledger members", "goes on", "goes on"]),
        ("NNSS NSWE", ["waits for its trunk servers"] * 2 + ["goes on"] * 2),
        ("NNSS NNSS", ["waits for its ledger members and trunk servers"] * 2),
    ],
)
def test_it_says_what_the_loss_of_each_zone_does(tmp_path, letters, outcomes) -> None:
    said = what_it_survives(provided(laid_out(tmp_path, letters)).node(OPERATOR))
    assert [line.partition(" training ")[2] for line in said] == [f"{it}." for it in outcomes]


@pytest.mark.parametrize(
    ("letters", "hosts", "words"),
    [
        ("NNNN NSWE", {}, "`zones.N` has every trunk server"),
        ("NNSS NNNS", {}, "`zones.N` has 3 ledger members"),
        ("NNSS NSWE", {"trunk_0": "127.0.0.1", "ledger_1": "localhost"}, "both are on the machine"),
    ],
)
def test_only_a_trial_may_depend_on_one_zone(tmp_path, letters, hosts, words) -> None:
    kits = laid_out(tmp_path, letters, **hosts)
    with pytest.raises(BadInputError, match=words):
        provided(kits)
    assert not kits.root.exists()
    said = " ".join(what_it_survives(provided(kits, is_trial=True).node(OPERATOR)))
    assert hosts or "is lost, saved steps are lost" in said


@pytest.mark.parametrize(
    ("more", "words"),
    [
        ({}, "`zones` leaves out ledger-3"),
        ({"E": ["ledger-3", "trunk-0"]}, "`zones.N` and `zones.E` both have trunk-0"),
        ({"E": ["ledger-3", "hospital-0"]}, "'hospital-0', which is not under"),
        ({"n": ["ledger-3"]}, "look like one zone"),
        ({" ": ["ledger-3"]}, "a zone cannot be called ' '"),
    ],
)
def test_a_mistake_in_the_table_is_named(tmp_path, more, words) -> None:
    kits = laid_out(tmp_path, "NNSS NSW")
    kits.zones |= more
    with pytest.raises(BadInputError, match=words):
        provided(kits, is_trial=True)


def shortfall_for(folder: RunFolder, in_force: Zones) -> str:
    """Returns what the operator is told of a job that is whole by the zones in force."""
    status = mock.Mock(ready=True, position=1, shortfall="")
    status.roster.machines.zones = in_force
    with (
        contextlib.closing(Operator(folder.node(OPERATOR))) as operator,
        mock.patch.object(operator, "ask", return_value=status),
        mock.patch("splitledger.operations.operator.replace", lambda _, **told: told),
    ):
        return asyncio.run(operator.counted({"trunk-0": status}))["trunk-0"]["shortfall"]


def test_no_job_is_whole_by_zones_that_a_wrong_clock_has_left_in_force(tmp_path: Path) -> None:
    kits = laid_out(tmp_path, "NNSS NSWE")
    folder = provided(kits)
    own = folder.node(OPERATOR).zones
    assert not shortfall_for(folder, own.changed_to(own.of | {"trunk-4": "W"}, 0))
    in_force = own.changed_to(own.of | {"trunk-1": "W"}, own.named_s + 10**8)
    assert f"`zones.named_s` in it to {in_force.named_s + 1}," in shortfall_for(folder, in_force)

    path, stamp = folder.node_file(OPERATOR), "named_s = %d"
    path.write_text(path.read_text().replace(stamp % own.named_s, stamp % (in_force.named_s + 1)))
    assert latest(in_force, provided(kits).kit("trunk-2").node("trunk-2").zones).of == own.of


def test_the_zones_outrank_the_last_only_if_they_have_changed(tmp_path: Path) -> None:
    kits = laid_out(tmp_path, "NNSS NSWE")
    first = provided(kits).node(OPERATOR).zones
    assert provided(kits).kit("trunk-2").node("trunk-2").zones == first
    kits.zones = {}
    last = provided(kits).node(OPERATOR).zones
    assert not last.of and last.named_s > first.named_s


@pytest.mark.parametrize(
    ("lines", "words"),
    [
        (["zones = 4"], "only 3 trunk servers"),
        ([event(0.5, "kill", "zone-0")], "Set or raise `zones`"),
        (["zones = 2", event(0.5, "kill", "zone-4")], "zone-0 to zone-3"),
    ],
)
def test_a_job_file_can_strike_only_the_zones_that_it_has(tmp_path, lines, words) -> None:
    with pytest.raises(BadInputError, match=words):
        load_job(write_job(tmp_path, "studies = [32]", *lines))


def test_an_alliances_job_file_has_no_zones(tmp_path: Path) -> None:
    with pytest.raises(BadInputError, match=r"name the zones under `\[zones\]`"):
        provided(Kits(tmp_path, "studies = [32]", "zones = 2"))


@pytest.mark.parametrize(
    ("hosts", "words"),
    [
        ({}, "which can be turned off"),
        ({"ledger_1": "127.0.0.1"}, "ledger-1 is on the same machine. Keep that machine on"),
        ({"ledger_1": "localhost"}, "ledger-1 is on the same machine. Keep that machine on"),
        ({"trunk_2": "127.0.0.1"}, "also needed until trunk-2 has left"),
        ({"ledger_1": f"{'x' * 64}.invalid"}, "check that no ledger member runs there"),
    ],
)
def test_a_drained_servers_machine_is_called_free_only_if_it_is(tmp_path, hosts, words) -> None:
    folder = provided(laid_out(tmp_path, "", trunk_0="127.0.0.1", **hosts))
    said = " ".join(_of_its_machine(folder, "trunk-0", is_lost=False))
    assert words in said and ("can be turned off" in said) == (not hosts)
    said = " ".join(_of_its_machine(folder, "trunk-0", is_lost=True))
    assert ("replace the member" in said) == ("Keep" in words) and "turned off" not in said


def test_a_server_that_has_left_protects_no_zone(tmp_path: Path) -> None:
    folder = provided(kits := laid_out(tmp_path, "NNNS NSWE"))
    north, *_ = what_it_survives(folder.node(OPERATOR), gone={"trunk-3"})
    assert north.endswith("saved steps are lost.")
    with pytest.raises(BadInputError, match=r"`zones\.N` has every trunk server"):
        provision(kits.file, folder, is_trial=False, gone={"trunk-3"})
