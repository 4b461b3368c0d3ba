"""Which program an order selects, when it may be given, and what the others get meanwhile."""

import pytest

from splitledger.config.job import MEMBERS
from splitledger.config.zones import Zones
from splitledger.errors import PendingError
from splitledger.protocol.entries import TRUNK, Mark, Part
from splitledger.protocol.machines import Machines
from splitledger.protocol.messages import Sighting
from splitledger.protocol.release import RELEASE, RUNNING, Release, release_in
from splitledger.protocol.sightings import Sightings
from splitledger.protocol.state import State
from splitledger.protocol.switching import choice, deaf_members, objection
from splitledger.results.trunks import choose
from tests.protocol.scripts import DIGEST, A, B, land

OLD, PATCH = Release(17, 0, 5, 0), Release(17, 0, 5, 1)
NEW, MENDED, BEYOND = Release(18, 0, 6, 0), Release(18, 0, 6, 1), Release(19, 0, 7, 0)
SERVERS = T0, T1, T2, T3, T4 = [f"trunk-{number}" for number in range(5)]


@pytest.mark.parametrize(
    ("order", "running", "installed", "chosen"),
    [
        (None, OLD, [NEW], None),
        (NEW, OLD, [], None),
        (NEW, OLD, [PATCH, BEYOND], None),
        (NEW, OLD, [BEYOND, MENDED, NEW], NEW),
        (NEW, OLD, [MENDED], MENDED),
        (MENDED, OLD, [NEW], None),
        (PATCH, OLD, [NEW, PATCH], PATCH),
        (BEYOND, OLD, [NEW, BEYOND], BEYOND),  # so a node may miss a whole release
        (NEW, NEW, [MENDED], None),
        (NEW, BEYOND, [NEW], None),
    ],
)
def test_a_node_switches_only_forward_and_only_as_ordered(order, running, installed, chosen):
    assert choice(order, running, installed) == chosen


def test_every_release_names_itself_in_one_form() -> None:
    assert release_in("splitledger 0.6.1 (wire 18)\n") == MENDED
    assert release_in(RELEASE) == RUNNING and str(RUNNING) == RELEASE
    assert release_in("splitledger 0.6") is release_in("Python 3.11.2") is None


UNREADY = Sighting("", can_run=(OLD, BEYOND))
DOWN, BEHIND = Sighting("", age_s=60, can_run=(OLD, NEW)), Sighting("", shares_wire=False)


@pytest.mark.parametrize(
    ("others", "why"),
    [
        ({"hospital-0": UNREADY}, ""),
        ({T1: UNREADY}, f"could not switch: {T1}."),
        ({MEMBERS[3]: UNREADY}, f"could not switch: {MEMBERS[3]}."),
        ({T0: DOWN, T1: BEHIND, MEMBERS[0]: DOWN}, ""),  # those two servers share a machine
        ({T0: DOWN, T4: BEHIND}, f"Start {T0}, {T4}"),  # for which every hospital would wait
        ({T0: DOWN, T1: DOWN, T2: DOWN}, f"Start {T0}, {T1}, {T2}"),
        ({MEMBERS[0]: DOWN, MEMBERS[1]: DOWN}, f"Start {MEMBERS[0]}, {MEMBERS[1]}"),
    ],
)
def test_an_order_must_leave_enough_servers_and_members(others, why: str) -> None:
    seen = dict.fromkeys([*SERVERS, *MEMBERS], Sighting("", can_run=(OLD, NEW))) | others
    said = objection(NEW, SERVERS, Machines(dict.fromkeys([T0, T1, T2], "shared")), seen)
    assert why in said and bool(said) == bool(why)


def test_only_the_node_itself_changes_what_it_is_known_to_have_ready() -> None:
    sightings = Sightings()
    sightings.note(A, (0, 5, 0), 0, (OLD, NEW))
    sightings.note(A, (0, 5, 0), 1)  # from one of its commands
    assert sightings.as_of(1)[A].can_run == (OLD, NEW)
    sightings.note(A, (0, 5, 0), 2, (OLD,))
    assert sightings.as_of(2)[A].can_run == (OLD,)


def test_a_hospital_may_name_a_snapshot_that_waits_only_for_others(state: State) -> None:
    def chosen_by(site: str, number: int | None) -> int:
        return choose([each.as_told_to(site) for each in state.snapshots], number, site).number

    land(state, Mark(0), Part(0, A, 1, DIGEST))
    with pytest.raises(PendingError, match=r"Let the run continue\.$"):
        chosen_by(A, 0)
    land(state, Part(0, TRUNK, 0, DIGEST))
    assert chosen_by(A, 0) == 0
    with pytest.raises(PendingError, match="add `--snapshot 0`"):
        chosen_by(A, None)
    with pytest.raises(PendingError, match=r"Let the run continue\.$"):
        chosen_by(B, 0)


@pytest.mark.parametrize(("down", "is_refused"), [(0, False), (1, False), (2, True), (3, True)])
def test_an_order_needs_every_member_while_two_that_run_share_a_zone(down, is_refused) -> None:
    zones = Zones(named_s=1, of=dict(zip([*MEMBERS, T0, T1], "NNSWNS", strict=True)))
    seen = dict.fromkeys([T0, T1, *MEMBERS], Sighting("", can_run=(OLD, NEW)))
    assert not objection(NEW, [T0, T1], Machines(zones=zones), seen)
    said = objection(NEW, [T0, T1], Machines(zones=zones), seen | {MEMBERS[down]: DOWN})
    assert (f"Start {MEMBERS[down]}" in said) == bool(said) == is_refused


def test_only_a_running_member_on_the_wire_of_0_5_or_earlier_cannot_hear_a_revocation() -> None:
    old, newer = (Sighting(f"splitledger with wire {wire}", 0, False) for wire in (17, 18))
    stopped = Sighting(old.release, 600, False)
    seen = dict(zip(MEMBERS, [old, newer, stopped, Sighting(RELEASE)], strict=True))
    assert deaf_members(seen | {A: old}) == [MEMBERS[0]]
