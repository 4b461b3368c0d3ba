"""Servers that share a machine count as one, in the log's rules and in the choice of shards."""

import pytest

from splitledger.config.job import Job
from splitledger.errors import FatalError
from splitledger.protocol.entries import Add, Begin, Drain, Enlist, Retire
from splitledger.protocol.machines import Machines
from splitledger.protocol.state import State
from tests.protocol.scripts import kinds, land


def on(hosts: str) -> dict[str, str]:
    """Each letter is the host of the next server."""
    return {f"trunk-{number}": host for number, host in enumerate(hosts)}


def begun(hosts: str, fewest_machines: int = 2) -> State:
    state = State.initial(Job(studies=(64,), trunk_servers=len(hosts)), "run")
    land(state, Begin("job", "numerics", hosts=on(hosts), fewest_machines=fewest_machines))
    return state


@pytest.mark.parametrize(
    ("hosts", "lengths", "copied"),
    [
        ("aaabc", [9, 9, 9, 5, 2], 2),
        ("aaabc", [1, 7, 1, 8, 9], 7),
        ("aaab", [9, 8, 7, 3], 3),
        ("aaab", [9, 2, 1, 9], 2),
        ("aaaa", [9, 8, 1, 7], 7),
        ("ab", [9, 8], 8),
    ],
)
def test_three_copies_of_the_log_are_on_as_many_machines_as_there_are(
    hosts: str, lengths: list[int], copied: int
) -> None:
    on_disk = dict(zip(on(hosts), lengths, strict=True))
    assert Machines(on(hosts)).copied_through(on_disk, 3) == copied


def test_the_second_of_two_retirements_does_not_leave_one_machine() -> None:
    state = begun("aabb")
    assert kinds(state, Retire("trunk-2"), Retire("trunk-3")) == ["Retired"]
    land(state, Add("trunk-4", "A:7444"), Enlist("trunk-4"), Add("trunk-5", "c:7443"))
    assert kinds(state, Retire("trunk-3")) == []
    assert kinds(state, Enlist("trunk-5"), Retire("trunk-3")) == ["Rearranged", "Retired"]


def test_the_second_of_two_drains_does_not_leave_one_machine() -> None:
    state = begun("aabb")
    land(state, Drain("trunk-2", 0), Drain("trunk-3", 0))
    assert state.roster.at("draining") == ["trunk-2"]


def test_a_drain_is_called_off_if_a_retirement_leaves_one_machine_serving() -> None:
    state = begun("aabc")
    land(state, Drain("trunk-2", 0), Retire("trunk-3"))
    assert state.roster.at("serving") == ["trunk-0", "trunk-1", "trunk-2"]


@pytest.mark.parametrize(("hosts", "fewest_machines"), [("aabb", 1), ("aaaa", 2)])
def test_a_trial_or_a_run_that_began_on_one_machine_may_end_on_one(
    hosts: str, fewest_machines: int
) -> None:
    state = begun(hosts, fewest_machines)
    land(state, Retire("trunk-2"), Drain("trunk-3", 0))
    assert state.roster.at("serving") == ["trunk-0", "trunk-1"]


def test_a_server_may_move_to_a_new_host_but_not_in_with_another() -> None:
    roster = begun("aabc").roster
    roster.require_apart("trunk-0", on("ddbc"))
    for hosts in "aaac", "aadd", "dbac":
        with pytest.raises(FatalError, match="has trunk-2 on the machine b"):
            roster.require_apart("trunk-2", on(hosts))
