"""Who is given a trunk server's memory, and who loses it."""

import pytest

from splitledger.config.timing import timing
from splitledger.protocol.budget import Budget, Claim
from splitledger.protocol.occupancy import NAMED_TIMES, Occupancy

IN_FLIGHT = 4


def for_passes(passes: int, site_share: float = 1.0) -> Budget:
    return Budget(40 * passes + 20, site_share, IN_FLIGHT)


def ask(budget: Budget, hospital: str = "a", silent_s: float = 0) -> Claim:
    budget.waiting.append(claim := Claim(hospital, 40, lambda: silent_s))
    return claim


def test_held_bytes_never_pass_the_budget() -> None:
    budget = for_passes(2)
    claims = [ask(budget) for _ in range(3)]
    budget.grant(now_s=1000)
    assert (budget.held, budget.peak_bytes) == (claims[:2], 80)
    budget.release(claims[0])
    budget.grant(now_s=1001)
    assert budget.held == claims[1:]


def test_sites_take_turns_so_that_none_starves() -> None:
    budget, turns = for_passes(1), ""
    for hospital in "aaabbc":
        ask(budget, hospital)
    for now_s in range(1, 7):
        budget.grant(now_s)
        turns += budget.held[0].hospital
        budget.release(budget.held[0])
    assert turns == "abcaba"


def test_one_site_cannot_take_more_than_its_share_nor_hold_up_the_queue() -> None:
    budget = for_passes(4, site_share=0.5)
    greedy = [ask(budget) for _ in range(4)]
    budget.grant(now_s=1)
    other = ask(budget, "b")
    budget.grant(now_s=2)
    assert budget.held == [*greedy[:2], other]


def test_a_pass_that_is_larger_than_a_share_is_still_granted() -> None:
    budget = for_passes(1, site_share=0.5)
    claim = ask(budget)
    budget.grant(now_s=1)
    assert budget.held == [claim]


def test_a_silent_hospital_loses_its_memory_only_when_another_needs_it() -> None:
    budget = for_passes(2)
    silent, _ = ask(budget, silent_s=timing().reclaim_s), ask(budget, "b")
    budget.grant(now_s=1)
    assert budget.to_reclaim(now_s=1) == []
    ask(budget, "c")
    assert budget.to_reclaim(now_s=1) == [silent]


def test_a_hung_hospital_loses_its_memory_only_to_another_site() -> None:
    budget = for_passes(1)
    hung, own = ask(budget), ask(budget)
    budget.grant(now_s=1)
    hung.awaited_since_s = 1
    assert budget.to_reclaim(now_s=100) == []
    budget.release(own)
    ask(budget, "b")
    assert budget.to_reclaim(now_s=1 + 0.9 * timing().reclaim_s) == []
    assert budget.to_reclaim(now_s=1 + 1.1 * timing().reclaim_s) == [hung]


def test_a_pass_that_waits_for_the_server_is_never_reclaimed() -> None:
    budget = for_passes(1)
    ask(budget), ask(budget, "b")
    budget.grant(now_s=1)
    assert budget.to_reclaim(now_s=100) == []


def test_a_silent_pass_gives_way_to_its_own_site_which_need_not_sit_out() -> None:
    budget = for_passes(2, site_share=0.5)
    old_self, _ = ask(budget, silent_s=timing().reclaim_s), ask(budget)
    budget.grant(now_s=1)
    assert budget.to_reclaim(now_s=1) == [old_self]
    assert budget.may_ask("a", now_s=1)


def test_a_site_that_has_kept_another_waiting_sits_out_for_as_long() -> None:
    budget = for_passes(1)
    hung, queued = ask(budget), ask(budget)
    budget.grant(now_s=1)
    hung.awaited_since_s = 1
    ask(budget, "b")
    assert budget.to_reclaim(now_s=10) == [hung, queued]
    assert not budget.may_ask("a", now_s=10 + 0.9 * timing().reclaim_s)
    assert budget.may_ask("a", now_s=10 + timing().reclaim_s)
    assert budget.may_ask("b", now_s=10)


def test_a_site_occupies_a_server_only_if_there_is_no_other_room_and_it_is_still_served() -> None:
    def occupant(passes: int, held_s: float, is_answered: bool = False) -> str:
        budget = for_passes(passes, site_share=0.5)
        ask(budget).is_answered = is_answered
        budget.grant(now_s=0)
        return Occupancy(budget, 40, "trunk-0", dict).occupant(held_s)

    assert occupant(1, timing().reclaim_s) == "a"
    assert not occupant(1, 0.9 * timing().reclaim_s)
    assert not occupant(2, 100)
    assert not occupant(1, 100, is_answered=True)  # it waits for a replica at a stalled server


def test_an_occupant_is_named_for_a_while_after_its_pass() -> None:
    budget, long_s = for_passes(1, site_share=0.5), 2 * timing().reclaim_s
    occupancy, claim = Occupancy(budget, 40, "trunk-0", dict), ask(budget)
    budget.grant(now_s=100)
    assert [occupancy.occupant(100), occupancy.occupant(100 + long_s)] == ["", "a"]
    budget.release(claim)
    named_until_s = 100 + long_s + NAMED_TIMES * timing().reclaim_s
    assert [occupancy.occupant(named_until_s + more_s) for more_s in (-0.01, 0)] == ["a", ""]


@pytest.mark.parametrize(("limit_bytes", "site_share"), [(80, 0.5), (60, 1.0)])
def test_nobody_occupies_a_server_with_room_for_two_or_with_one_site(
    limit_bytes, site_share
) -> None:
    ask(budget := Budget(limit_bytes, site_share, IN_FLIGHT))
    budget.grant(now_s=0)
    assert not Occupancy(budget, 40, "trunk-0", dict).occupant(100)


@pytest.mark.parametrize(
    ("named", "asks", "turned_away"),
    [
        ("a.c", "aab", [0, 1]),  # this is its second server of three
        ("a.c", "aa", [1]),  # and no other site waits
        ("c.a", "aab", [2]),  # the other server must give it up
        ("c.-", "aab", [2]),  # a server is free
        ("c.c", "aab", []),
        ("c.b", "aab", [2]),  # which has its share elsewhere
        ("a.cc", "aab", []),  # this is its second server of four
        ("c.-", "aa", []),
        ("c.a", "", []),
        (".", "aab", []),
    ],
)
def test_a_slow_site_keeps_half_of_the_servers(named: str, asks: str, turned_away: list) -> None:
    """Each letter of `named` is a server's occupant, with - for none. This server is the dot."""
    budget = for_passes(1, site_share=0.5)
    claims = [ask(budget, site) for site in asks]
    budget.grant(now_s=0)
    elsewhere = {f"trunk-{n}": site.strip("-") for n, site in enumerate(named) if site != "."}
    occupancy = Occupancy(budget, 40, f"trunk-{named.index('.')}", lambda: elsewhere)
    assert occupancy.to_turn_away(100) == [claims[number] for number in turned_away]


def test_a_site_that_has_its_share_elsewhere_is_granted_nothing_at_a_free_server() -> None:
    occupancy = Occupancy(budget := for_passes(1, 0.5), 40, "trunk-0", lambda: {"trunk-1": "a"})
    slow, _ = ask(budget), ask(budget, "b")
    assert occupancy.to_turn_away(0) == [slow]


def test_nobody_is_sent_to_a_free_server_from_one_that_has_no_occupant() -> None:
    occupancy = Occupancy(budget := for_passes(1, 0.5), 40, "trunk-0", lambda: {"trunk-1": ""})
    ask(budget)
    assert not occupancy.to_turn_away(0)
