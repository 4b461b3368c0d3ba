"""Who is given a trunk server's memory, and who loses it."""

import functools

import pytest

from splitledger.config.timing import timing
from splitledger.protocol.budget import Budget, Claim
from splitledger.protocol.messages import Slowness

IN_FLIGHT = 4


def for_passes(passes: int, site_share: float = 1.0, slow: str = "", room: int = 40) -> Budget:
    """Each letter of `slow` is a site. Unless `room` is less, a pass needs no workspace."""
    slowness = Slowness(0.0, [*slow])
    return Budget(40 * passes + 5, site_share, IN_FLIGHT, 40, room, slowness=slowness)


def ask(budget: Budget, hospital: str = "a", silent_s: float = 0) -> Claim:
    budget.waiting.append(claim := Claim(hospital, budget.room_bytes, lambda: silent_s))
    return claim


def reclaimed(budget: Budget, now_s: float) -> list[Claim]:
    budget.grant(now_s)
    return budget.to_reclaim(now_s)


def test_held_bytes_never_pass_the_budget() -> None:
    budget = for_passes(2)
    claims = [ask(budget) for _ in range(3)]
    budget.grant(now_s=1000)
    assert (budget.held, budget.peak_bytes) == (claims[:2], 80)
    budget.release(claims[0], now_s=0)
    budget.grant(now_s=1001)
    assert budget.held == claims[1:]


def test_passes_run_to_their_end_when_another_job_takes_half_of_the_budget() -> None:
    budget = for_passes(2, room=10)
    claims = [ask(budget, hospital) for hospital in "abc"]
    budget.grant(now_s=1)
    budget.limit_bytes, budget.ready = 42, dict.fromkeys(claims[:2], 1.0)
    budget.grant(now_s=1)
    assert (budget.held, len(budget.working)) == (claims[:2], 1)


def test_sites_take_turns_so_that_none_starves() -> None:
    budget, turns = for_passes(1), ""
    for hospital in "aaabbc":
        ask(budget, hospital)
    for now_s in range(1, 7):
        budget.grant(now_s)
        turns += budget.held[0].hospital
        budget.release(budget.held[0], now_s=0)
    assert turns == "abcaba"


def test_a_slow_site_that_gave_up_waiting_keeps_its_turn() -> None:
    """A pass can outlast the others' patience, so its site's next one may have waited longest."""
    budget = for_passes(2, slow="ab")
    first = ask(budget, "a")
    budget.grant(now_s=1)
    budget.release(ask(budget, "b"), now_s=0)
    ask(budget, "a").asked_s = 8
    (again := ask(budget, "b")).asked_s = 12
    budget.release(first, now_s=0)
    budget.grant(now_s=16)
    assert budget.held == [again]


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
    assert reclaimed(budget, now_s=1 + 0.9 * timing().reclaim_s) == []
    ask(budget, "b")
    assert reclaimed(budget, now_s=1 + 0.9 * timing().reclaim_s) == []
    assert reclaimed(budget, now_s=1 + 1.1 * timing().reclaim_s) == [hung]
    budget.release(budget.waiting[-1], now_s=0)
    assert reclaimed(budget, now_s=100) == [] and budget.waiting == [own]


def test_a_pass_that_waits_for_the_server_is_never_reclaimed() -> None:
    budget = for_passes(1)
    ask(budget), ask(budget, "b")
    budget.grant(now_s=1)
    assert reclaimed(budget, now_s=100) == []


def test_a_silent_pass_gives_way_to_its_own_site_which_need_not_sit_out() -> None:
    budget = for_passes(2, site_share=0.5)
    old_self, _ = ask(budget, silent_s=timing().reclaim_s), ask(budget)
    budget.grant(now_s=1)
    assert budget.to_reclaim(now_s=1) == [old_self]
    assert budget.may_ask("a", now_s=1)


def test_a_site_that_has_kept_another_waiting_sits_out_for_as_long() -> None:
    budget = for_passes(1)
    silent, queued = ask(budget, silent_s=timing().reclaim_s), ask(budget)
    budget.grant(now_s=1)
    ask(budget, "b")
    assert reclaimed(budget, now_s=10) == [silent, queued]
    assert not budget.may_ask("a", now_s=10 + 0.9 * timing().reclaim_s)
    assert budget.may_ask("a", now_s=10 + timing().reclaim_s)
    assert budget.may_ask("b", now_s=10)


def test_a_site_that_has_hung_is_slow_before_any_heartbeat_says_so() -> None:
    budget = for_passes(1)
    hung, _ = ask(budget), ask(budget)
    budget.grant(now_s=1)
    hung.awaited_since_s = 1
    budget.grant(now_s=10)
    budget.release(hung, now_s=0)
    budget.grant(now_s=10 + 0.9 * timing().reclaim_s)
    assert not budget.held
    budget.grant(now_s=10 + timing().reclaim_s)
    assert budget.held


@pytest.mark.parametrize(("passes", "holders"), [(2, "a"), (3, "a"), (4, "ab"), (8, "aabb")])
def test_slow_sites_are_granted_half_and_each_of_them_half_of_that(passes: int, holders: str):
    budget = for_passes(passes, site_share=0.5, slow="ab")
    for hospital in "aaaabbbb":
        ask(budget, hospital)
    budget.grant(now_s=1)
    assert "".join(sorted(claim.hospital for claim in budget.held)) == holders
    assert budget.slow_passes(0) == len(holders) and not budget.is_occupied


@pytest.mark.parametrize(("sites", "taken"), [("abc", "cb"), ("abcd", "dcba")])
def test_passes_that_turn_slow_make_way_but_the_oldest_only_among_many(sites: str, taken: str):
    budget = for_passes(len(sites))
    for hospital in sites:
        ask(budget, hospital).awaited_since_s = 1
    budget.grant(now_s=1)
    budget.slowness = Slowness(0.0, ["e"])
    ask(budget, "e")
    for needy in range(5):
        assert "".join(claim.hospital for claim in reclaimed(budget, now_s=5)) == taken[:needy]
        ask(budget, "q")


def test_nobody_loses_memory_where_all_sites_are_as_slow() -> None:
    budget = for_passes(1)
    budget.slowness = Slowness(quickest_s=4.0)
    ask(budget).awaited_since_s = 1
    ask(budget, "b")
    budget.grant(now_s=1)
    assert reclaimed(budget, now_s=8.9) == [] and reclaimed(budget, now_s=9.1) == budget.held


def test_a_server_for_the_slow_with_room_for_one_pass_sends_a_quick_site_away() -> None:
    budget = for_passes(1, slow="ab")
    budget.is_for_the_slow = True
    slow, _, quick = ask(budget), ask(budget, "b"), ask(budget, "q")
    budget.grant(now_s=1)
    slow.awaited_since_s = 1
    assert reclaimed(budget, now_s=5) == [] and budget.to_turn_away(now_s=5) == [quick]
    assert budget.slow_passes(0) == 1 and budget.is_occupied
    slow.is_answered = True  # so it may be waiting for a replica at the server to which others go
    assert not budget.is_occupied


def test_any_other_server_with_room_for_one_pass_sends_a_slow_site_away() -> None:
    budget = for_passes(1, slow="a")
    rebuilding, step = ask(budget), ask(budget)
    step.lease_s = 10
    budget.grant(now_s=0)
    assert not budget.held and not budget.slow_passes(0)
    assert budget.to_turn_away(now_s=0) == [rebuilding]
    assert budget.to_turn_away(now_s=3 * timing().reclaim_s) == [rebuilding, step]


def test_a_slow_pass_makes_way_for_another_after_its_lease_and_then_has_twice_as_long() -> None:
    budget = for_passes(2, slow="ab")
    for from_s, lasts_s in (0, 20), (100, 40):
        slow = ask(budget)
        budget.grant(from_s)
        other = ask(budget, "b")
        slow.lease_s, other.lease_s, other.asked_s = 3600, 20, from_s
        budget.grant(from_s)
        assert budget.overstayed(from_s + lasts_s - 1, usual_lease_s=10) == []
        assert budget.overstayed(from_s + lasts_s, usual_lease_s=10) == [slow]
        assert not budget.may_ask("a", from_s + 2 * lasts_s - 1)
        assert budget.may_ask("a", from_s + 2 * lasts_s)
        budget.release(slow, now_s=0)
        budget.release(other, now_s=0)


def test_a_site_that_is_almost_slow_waits_longer_for_its_turn() -> None:
    budget = for_passes(1)
    ask(budget).awaited_s = 0.7
    budget.grant(now_s=0)
    budget.release(budget.held[0], now_s=0)
    ask(budget)
    (quick := ask(budget, "q")).asked_s = 1.5
    budget.grant(now_s=2)
    assert budget.held == [quick]


def test_nobody_is_sent_away_from_a_server_that_no_slow_site_occupies() -> None:
    budget = for_passes(1)
    ask(budget), ask(budget, "b")
    budget.grant(now_s=0)
    assert budget.to_turn_away(now_s=0) == []


def test_a_slow_site_does_not_occupy_a_server_with_exactly_the_room_for_two() -> None:
    budget = Budget(80, 0.5, IN_FLIGHT, 40, 40, slowness=Slowness(0.0, ["a"]))
    ask(budget)
    budget.grant(now_s=0)
    assert budget.held and not budget.is_occupied


def test_passes_that_began_in_the_slow_sites_half_run_to_their_end() -> None:
    budget = for_passes(4, slow="ab")
    for hospital in "ab":
        ask(budget, hospital).awaited_since_s = 0
    budget.grant(now_s=0)
    for _ in range(4):
        ask(budget, "q")
    assert reclaimed(budget, now_s=5) == [] and budget.waiting


def test_the_only_server_lends_its_room_to_a_slow_site_until_a_quick_one_asks() -> None:
    budget = for_passes(1, slow="a")
    budget.is_alone = True
    (slow := ask(budget)).awaited_since_s = 0
    assert reclaimed(budget, now_s=0) == [] and budget.held == [slow]
    ask(budget, "q")
    assert reclaimed(budget, now_s=1) == [slow]


def waiting_for_heads(budget: Budget, sites: str) -> list[str]:
    """Takes a pass of each site as far as its head. Returns a list of whose graphs are dropped."""
    dropped: list[str] = []
    for site in sites:
        claim = ask(budget, site)
        budget.grant(now_s=0)
        assert claim not in budget.working
        budget.ready[claim] = 0
        budget.grant(now_s=0)
        claim.awaited_since_s, claim.drop_graph = 0, functools.partial(dropped.append, site)
    return dropped


def test_while_nobody_is_late_each_room_leaves_a_workspace_and_no_graph_is_dropped() -> None:
    budget = for_passes(2, room=10)
    dropped, third = waiting_for_heads(budget, "ab"), ask(budget, "c")
    budget.grant(0.9 * budget.late_s)
    assert budget.waiting == [third] and not dropped


def test_a_late_pass_keeps_its_graph_until_the_memory_is_needed_and_then_keeps_its_room() -> None:
    budget = for_passes(2, room=10)
    dropped = waiting_for_heads(budget, "ab")
    assert reclaimed(budget, now_s=5) == [] and not dropped
    ask(budget, "q")
    assert reclaimed(budget, now_s=5) == [] and dropped == ["a"]
    assert (len(budget.held), budget.held_bytes, budget.peak_bytes) == (3, 60, 80)


def test_however_many_passes_are_late_one_workspace_stays_free() -> None:
    budget = for_passes(2, room=10)
    for now_s in range(20):
        ask(budget, str(now_s)).awaited_since_s = now_s
        budget.grant(now_s)
    assert len(budget.held) == 5


def test_a_slow_step_waits_at_the_wrong_server_only_until_the_scheduler_knows_of_it() -> None:
    budget = for_passes(1, slow="a")
    ask(budget).lease_s = 10
    budget.grant(now_s=0)
    assert budget.to_turn_away(now_s=timing().reclaim_s) == budget.waiting


def test_the_rooms_of_many_late_sites_leave_a_third_of_the_workspaces() -> None:
    """A slow download shows only once its pass is computed, so the search must compute too."""
    budget = for_passes(9, room=13)
    for site in range(40):
        ask(budget, str(site))
    for now_s in 0.0, 0.25, 0.5, 0.75:
        budget.grant(now_s)
        for claim in budget.held:
            claim.awaited_since_s = claim.granted_s
    assert len(budget.held) > 2 * 9
    assert budget.limit_bytes - budget.held_bytes >= 3 * budget.workspace_bytes
