"""Which pass a server begins next, how much memory it gets, and who loses that."""

import collections
import functools

import pytest
from msgspec.structs import replace

from splitledger.config.job import Job
from splitledger.config.timing import timing
from splitledger.config.training import Training
from splitledger.protocol.budget import Budget, Claim
from splitledger.protocol.messages import Plan
from splitledger.protocol.state import State
from splitledger.protocol.timetable import Means, Situation, Timetable, late_s, offer

IN_FLIGHT, LETTERS = 4, "abcdefghijklmnopqrstuvwxyz"
SITES = {letter: f"hospital-{number}" for number, letter in enumerate(LETTERS)}
PLAN = Plan(step_s=0.2, lag_s=0.05, cycle_s=0.1, largest_steps=1000, median=SITES["a"])
JOB = Job(studies=(32_000,) * len(SITES), training=Training(round_steps=4, staleness_steps=64))


def idle_server() -> Situation:
    return Situation(State.initial(JOB, "run"), PLAN, credits=100)


def sites_of(claims: list[Claim]) -> str:
    return "".join(LETTERS[int(claim.hospital.partition("-")[2])] for claim in claims)


class Server:
    """Each letter is a site. Unless `room` is less than 40, a pass needs no workspace."""

    def __init__(self, passes: int = 100, slow: str = "", room: int = 40, **situation) -> None:
        self.budget = Budget(40 * passes + 5, 40, room)
        self.timetable = Timetable(self.budget, IN_FLIGHT, usual_lease_s=10)
        plan = replace(PLAN, lags_s={SITES[site]: 5.0 for site in slow})
        self.now = idle_server()._replace(plan=plan)._replace(**situation)

    def has_left(self, **steps: int) -> None:
        for site, left in steps.items():
            self.now.state.accounts[SITES[site]].batches.below = 1000 - left

    def ask(self, site: str = "a", lease_s: float | None = 10, crossing_s: float = 0) -> Claim:
        claim = Claim(SITES[site], self.budget.room_bytes, lambda: 0.0, lease_s, crossing_s)
        self.timetable.waiting.append(claim)
        return claim

    def ask_all(self, sites: str) -> list[Claim]:
        return [self.ask(site) for site in sites]

    def grant(self, now_s: float) -> str:
        """Returns the sites of all passes that then have a room."""
        self.timetable.grant(self.now, now_s)
        return sites_of(self.budget.held)

    def reclaimed(self, now_s: float) -> list[Claim]:
        self.grant(now_s)
        return self.timetable.to_reclaim(now_s)

    def end(self, claim: Claim, now_s: float, is_whole: bool = True) -> None:
        self.budget.release(claim)
        self.timetable.note_end(claim, is_whole, now_s)

    def stall(self, since_s: float) -> None:
        for claim in self.budget.held:
            claim.awaited_since_s = since_s

    def starts(self, sites: str, step_s: float, for_s: float) -> collections.Counter[str]:
        """Each site always has an ask waiting."""
        started = collections.Counter[str]()
        self.ask_all(sites)
        for tick in range(round(for_s / step_s)):
            started.update(held := self.grant(tick * step_s))
            for claim in list(self.budget.held):
                self.end(claim, (tick + 1) * step_s)
            self.ask_all(held)
        return started


# Few steps run at once.


@pytest.mark.parametrize(("credits", "share", "running"), [(3, 1, 3), (0, 1, 0), (100, 0.25, 16)])
def test_no_more_steps_run_than_the_server_offers_or_the_job_bears(credits, share, running) -> None:
    server = Server(credits=credits, share=share)
    server.ask_all(LETTERS)
    assert len(server.grant(0)) == running


@pytest.mark.parametrize(("unapplied", "running"), [(0, 26), (50, 14), (200, 8)])
def test_fewer_steps_run_while_rounds_are_behind(unapplied: int, running: int) -> None:
    server = Server()
    server.now.state.unapplied.extend([None] * unapplied)
    server.ask_all(LETTERS)
    assert len(server.grant(0)) == running


def test_a_pass_that_saves_nothing_needs_no_credit() -> None:
    server = Server(credits=0)
    server.ask("a"), server.ask("b", lease_s=None)
    assert server.grant(0) == "b"


def test_a_step_that_awaits_its_vote_holds_its_credit_until_it_is_late() -> None:
    server = Server(credits=1)
    first, _ = server.ask_all("ab")
    server.grant(0)
    server.stall(0)
    server.budget.release(first)
    server.timetable.voting.append(first)
    assert (server.grant(0.9 * late_s(PLAN)), server.grant(late_s(PLAN))) == ("", "b")


def test_no_site_runs_more_than_in_flight() -> None:
    server = Server()
    asked = server.ask_all("a" * 6)
    server.grant(0)
    assert server.budget.held == asked[:IN_FLIGHT]


def test_one_site_cannot_fill_the_credits_against_another() -> None:
    server = Server(credits=2)
    server.has_left(b=100)
    server.ask_all("aaaaaaaab")
    assert "b" in server.grant(0)


@pytest.mark.parametrize("others", ["", "b"])
def test_a_silent_site_may_be_heard_again_in_the_middle_of_a_look(others: str) -> None:
    """A channel reads its socket whenever it is asked how long it has been silent."""
    server, silences_s = Server(), [timing().reclaim_s]
    server.ask("a").silent_s = lambda: silences_s.pop() if silences_s else 0.0
    server.ask_all(others)
    server.grant(0)
    assert sorted(server.grant(0.1)) == ["a", *others]


@pytest.mark.parametrize(
    ("change", "credits"),
    [
        ({}, 8),
        ({"passes": 2}, 3),
        ({"computing_s": 2.0}, 2),
        ({"steps_behind": 33}, 0),
        ({"is_draining": True}, 0),
        ({"coordinates": 8}, 4),
        ({"coordinates": 20}, 0),
    ],
)
def test_a_server_offers_fewer_credits_for_each_thing_that_it_lacks(change, credits) -> None:
    own = Means(8, passes=9, computing_s=0.9, steps_behind=32, is_draining=False, coordinates=0)
    assert offer(own._replace(**change), lease_s=10, staleness_steps=32) == credits


# In proportion to work left.


@pytest.mark.parametrize("credits", [1, 100], ids=["scarce", "plentiful"])
def test_sites_start_in_proportion_to_their_work_left(credits: int) -> None:
    server = Server(credits=credits)
    server.has_left(b=500, c=250, d=125)
    started = server.starts("bcd", step_s=0.2 if credits == 1 else 0.01, for_s=60)
    assert started["b"] / started["c"] == pytest.approx(2, rel=0.3)
    assert started["b"] / started["d"] == pytest.approx(4, rel=0.3)


def test_a_site_that_keeps_up_with_the_largest_never_waits() -> None:
    server = Server()
    server.has_left(c=500)
    server.ask_all("bbcc")
    assert sorted(server.grant(0)) == [*"bbc"] and server.timetable.next_s == pytest.approx(0.18)


@pytest.mark.parametrize(("left", "holders"), [(500, "b"), (980, "bb")], ids=["large", "small"])
def test_only_a_large_lead_is_a_reason_to_wait(left: int, holders: str) -> None:
    server = Server()
    server.has_left(b=left)
    server.ask_all("bb")
    assert [server.grant(at_s) for at_s in (0, PLAN.cycle_s)] == ["b", holders]


@pytest.mark.parametrize(
    ("total", "waited_s", "first"), [(100, 1.4, "a"), (100, 1.6, "c"), (5, 2.1, "a")]
)
def test_a_late_site_goes_first_unless_it_is_very_small(total, waited_s: float, first: str) -> None:
    server = Server(credits=10, plan=replace(PLAN, step_s=0.3))
    server.now.state.accounts[SITES["c"]].batches.total = total
    for at_s, site in (10 - waited_s, "c"), (9.5, "a"):
        claim = server.ask(site)
        server.grant(at_s)
        server.end(claim, at_s)
    server.budget.held += [Claim(SITES["b"], 40, lambda: 0.0, 10) for _ in range(9)]
    server.ask_all("ac")
    assert server.grant(10) == 9 * "b" + first


@pytest.mark.parametrize(("lag_s", "first"), [(0.3, "b"), (0.7, "a")])
def test_a_hitch_does_not_lengthen_a_small_sites_gap(lag_s: float, first: str) -> None:
    server = Server(credits=1)
    server.has_left(b=100)
    for site, at_s, for_s in ("b", 0, lag_s), ("a", 1.3, 0.05):
        (claim := server.ask(site)).awaited_s = for_s
        server.grant(at_s)
        server.end(claim, at_s + for_s + 0.01)
    server.ask_all("ab")
    assert server.grant(1.6)[0] == first


def test_nobody_waits_for_long() -> None:
    server = Server()
    server.has_left(b=1)
    server.ask_all("bb")
    assert [server.grant(at_s) for at_s in (0, 1.9, 2.01)] == ["b", "b", "bb"]


def test_a_site_with_two_homes_starts_half_as_often_at_each() -> None:
    server = Server(plan=replace(PLAN, homes={SITES["b"]: ["here", "there"]}))
    server.has_left(b=500)
    assert server.starts("b", step_s=0.01, for_s=36)["b"] == pytest.approx(100, rel=0.05)


# One upload at a time.


def test_grants_are_as_far_apart_as_an_upload_takes_at_the_server() -> None:
    server = Server(upload_s=0.04)
    assert server.starts("abcd", step_s=0.003, for_s=6).total() == pytest.approx(150, abs=1)


@pytest.mark.parametrize(("sites", "due_s"), [("ab", 1.5), ("ba", 0.5)])
def test_grants_allow_for_how_soon_each_site_begins_to_send(sites: str, due_s: float) -> None:
    server = Server()
    server.now = server.now._replace(upload_s=1.0)
    for _ in range(30):
        earlier = Claim(SITES["a"], 0, lambda: 0.0, turns_s={"opening": (0, 0.5)})
        server.timetable.note_end(earlier, is_whole=True, now_s=-10)
    server.ask(sites[0])
    server.grant(0)
    server.ask(sites[1])
    assert [server.grant(due_s + by_s) for by_s in (-0.01, 0.01)] == [sites[0], sites]


def test_a_larger_sites_download_passes_a_smaller_ones_only_for_a_while() -> None:
    server = Server()
    server.has_left(b=100)
    for now_s, site in (0, "b"), (0.05, "a"), (PLAN.step_s, "c"):
        server.ask(site)
        server.grant(now_s)
    assert sites_of(sorted(server.budget.held, key=lambda claim: claim.rank)) == "abc"


def test_a_thin_link_spaces_only_its_own_sites_grants() -> None:
    server = Server()
    server.ask_all("bb")
    first, *_ = (server.ask("a", crossing_s=1) for _ in range(3))
    assert [server.grant(at_s) for at_s in (0, 0.8, 1, 5)] == ["bab", "bab", "baba", "baba"]
    first.is_uploaded = True  # so that less of its own is ahead of the third
    assert server.grant(5) == "babaa"


@pytest.mark.parametrize(("unanswered", "holders"), [(1, "aa"), (2, "aaa"), (3, "aaa")])
def test_an_idle_uplink_gets_a_grant_unless_downloads_queue(unanswered: int, holders: str) -> None:
    server = Server()
    for claim in server.ask_all("a" * unanswered):
        server.grant(0)
        claim.is_uploaded = True
    server.ask("a", crossing_s=1)
    assert server.grant(0.5) == holders


# The memory.


def test_held_bytes_never_pass_the_budget() -> None:
    server = Server(passes=2)
    claims = server.ask_all("aaa")
    server.grant(1000)
    assert (server.budget.held, server.budget.peak_bytes) == (claims[:2], 80)
    server.end(claims[0], 1001)
    server.grant(1001)
    assert server.budget.held == claims[1:]


def test_passes_run_to_their_end_when_another_job_takes_half_of_the_budget() -> None:
    server = Server(passes=2, room=10)
    claims = server.ask_all("abc")
    server.grant(1)
    server.budget.limit_bytes, server.budget.ready = 42, claims[:2]
    server.grant(1)
    assert (server.budget.held, len(server.budget.working)) == (claims[:2], 1)


def test_sites_take_turns_so_that_none_starves() -> None:
    server, turns = Server(passes=1), ""
    server.ask_all("aaabbc")
    for now_s in range(1, 7):
        turns += server.grant(now_s)
        server.end(server.budget.held[0], now_s)
    assert turns == "abcaba"


def test_a_site_has_all_the_memory_only_while_no_other_is_here() -> None:
    for sites, holders in ("aaaa", "aaaa"), ("aaaab", "aab"):
        server = Server(passes=4)
        server.ask_all(sites)
        assert sorted(server.grant(0)) == [*holders]


def waiting_for_heads(server: Server, sites: str) -> list[str]:
    """Takes a pass of each site as far as its head. Returns a list of whose graphs are dropped."""
    dropped: list[str] = []
    for site in sites:
        claim = server.ask(site)
        server.grant(0)
        assert claim not in server.budget.working
        server.budget.ready.append(claim)
        server.grant(0)
        claim.awaited_since_s, claim.drop_graph = 0, functools.partial(dropped.append, site)
    return dropped


def test_while_nobody_is_late_each_room_leaves_a_workspace_and_no_graph_is_dropped() -> None:
    server = Server(passes=2, room=10)
    dropped, _ = waiting_for_heads(server, "ab"), server.ask("c")
    assert server.grant(0.9 * late_s(PLAN)) == "ab" and not dropped


def test_a_late_pass_keeps_its_graph_until_the_memory_is_needed_and_then_keeps_its_room() -> None:
    server = Server(passes=2, room=10)
    dropped, budget = waiting_for_heads(server, "ab"), server.budget
    assert server.reclaimed(5) == [] and not dropped
    server.ask("q")
    assert server.reclaimed(5) == [] and dropped == ["a"]
    assert (len(budget.held), budget.held_bytes, budget.peak_bytes) == (3, 60, 80)


def test_however_many_passes_are_late_one_workspace_stays_free() -> None:
    server = Server(passes=2, room=10)
    for now_s, site in enumerate(LETTERS):
        server.ask(site).awaited_since_s = now_s
        server.grant(now_s)
    assert len(server.budget.held) == 5


def test_the_rooms_of_many_late_sites_leave_a_third_of_the_workspaces() -> None:
    """A slow download shows only once its pass is computed, so finding it takes computing too."""
    server = Server(passes=9, room=13)
    server.ask_all(LETTERS)
    for now_s in 0.0, 0.25, 0.5, 0.75:
        server.grant(now_s)
        for claim in server.budget.held:
            claim.awaited_since_s = claim.granted_s
    budget = server.budget
    assert len(budget.held) > 2 * 9
    assert budget.limit_bytes - budget.held_bytes >= 3 * budget.workspace_bytes


# Slow sites make way.


@pytest.mark.parametrize("needy", ["c", "a"], ids=["another-site", "its-next-self"])
def test_a_silent_hospital_loses_its_memory_only_when_that_is_needed(needy: str) -> None:
    server = Server(passes=2)
    silent, _ = server.ask_all("ab")
    server.grant(1)
    silent.silent_s = lambda: timing().reclaim_s
    assert server.reclaimed(1) == []
    server.ask(needy)
    assert server.reclaimed(1) == [silent]


def test_a_hung_hospital_loses_its_memory_only_to_another_site() -> None:
    server = Server(passes=1)
    hung, _ = server.ask_all("aa")
    server.grant(1)
    server.stall(1)
    assert server.reclaimed(100) == []
    server.stall(100)
    server.ask("b", lease_s=1000)
    assert server.reclaimed(100 + timing().reclaim_s) == []
    assert server.reclaimed(100 + 1.1 * timing().reclaim_s) == [hung]


def test_a_pass_that_waits_for_the_server_is_not_reclaimed_within_the_others_lease() -> None:
    server = Server(passes=1)
    server.ask_all("ab")
    server.grant(1)
    assert server.reclaimed(10.9) == []


def test_a_site_that_hangs_again_and_again_is_tried_ever_more_seldom() -> None:
    server, tried_s = Server(passes=1), []
    server.ask_all("ab")
    for now_s in (tick / 10 for tick in range(600)):
        lost = server.reclaimed(now_s)
        [claim] = server.budget.held
        if (site := sites_of([claim])) == "a" and not claim.is_awaited:
            server.stall(now_s)
            tried_s.append(now_s)
        elif lost or site == "b":
            server.end(claim, now_s, is_whole=not lost)
            server.ask(site)
    assert 4 <= len(tried_s) <= 6 and tried_s[-1] - tried_s[-2] > 4 * (tried_s[1] - tried_s[0])


@pytest.mark.parametrize(("passes", "held"), [(2, 1), (3, 1), (4, 2), (8, 4)])
def test_slow_sites_have_half_of_the_memory_beside_a_quick_one(passes: int, held: int) -> None:
    server = Server(passes, slow="ab")
    server.ask_all("qaaaabbbb")
    server.timetable._tried_s = 0  # so that no slow site is tried beyond their half
    assert len(server.grant(0)) == 1 + held


def test_a_slow_site_that_gave_up_waiting_keeps_its_turn() -> None:
    """A pass can outlast the others' patience, so its site's next one may have waited longest."""
    server = Server(passes=1, slow="ab")
    first = server.ask("a")
    server.grant(1)
    server.timetable.waiting.remove(server.ask("b"))
    server.ask_all("ab")
    server.end(first, 16)
    assert server.grant(16) == "b"


def test_laggards_that_come_from_other_servers_do_not_all_pass_a_quick_site() -> None:
    server = Server(credits=1, plan=replace(PLAN, lags_s={SITES[site]: 0.6 for site in "bcdefg"}))
    server.has_left(**dict.fromkeys("abcdefg", 900))
    first, _ = server.ask_all("aa")
    server.grant(100)
    server.ask_all("bcdefg")
    server.end(first, 100.5)
    assert server.grant(100.5) == "a"


@pytest.mark.parametrize(("is_far", "running"), [(False, 2), (True, 10)])
def test_a_step_that_is_mostly_on_its_way_takes_part_of_a_credit(is_far, running) -> None:
    server = Server(credits=2, plan=replace(PLAN, lag_s=0.17, step_s=0.2))
    server.budget.computing_s = 0.01
    for claim in server.ask_all(LETTERS):
        claim.is_far = is_far
    assert len(server.grant(0)) == running


def test_a_far_site_gets_a_room_for_each_step_but_never_over_half_of_the_memory() -> None:
    server = Server(passes=5, room=6, plan=replace(PLAN, lag_s=0.17, step_s=0.2))
    budget = server.budget
    budget.computing_s = 0.01
    for claim in (claims := server.ask_all("aaaab")):
        claim.is_far = True
    assert sorted(server.grant(0)) == [*"aaaab"]
    budget.ready += claims
    server.grant(0)
    assert sites_of(budget.working) == "aab"


def test_passes_that_turn_slow_make_way_youngest_first_but_for_their_half() -> None:
    server = Server(passes=4)
    server.ask_all("abcd")
    server.grant(1)
    server.stall(1)
    for needy, site in enumerate("qrstu"):
        assert sites_of(server.reclaimed(5)) == "dc"[:needy]
        server.ask(site)


def test_nobody_loses_memory_where_all_sites_are_as_slow() -> None:
    server = Server(passes=1, plan=replace(PLAN, lag_s=4.0))
    server.ask_all("ab")
    server.grant(1)
    server.stall(1)
    assert server.reclaimed(8.9) == [] and server.reclaimed(9.1) == server.budget.held


def test_a_pass_makes_way_after_anothers_lease_and_then_has_twice_as_long() -> None:
    server = Server(passes=1)
    for from_s, lasts_s in (0, 20), (100, 40):
        long = server.ask("a", lease_s=3600)
        server.grant(from_s)
        other = server.ask("b", lease_s=20)
        assert server.reclaimed(from_s + lasts_s - 1) == []
        assert server.reclaimed(from_s + lasts_s) == [long]
        server.end(long, from_s + lasts_s, is_whole=False)
        server.timetable.waiting.remove(other)


def test_a_site_that_is_almost_slow_waits_longer_for_its_turn() -> None:
    server = Server(passes=1)
    server.ask("a").awaited_s = 0.7
    for now_s, site in (0, "q"), (1.5, "q"):
        server.grant(now_s)
        server.end(server.budget.held[0], now_s + 0.1)
        server.ask(site)
    server.ask("a")
    assert server.grant(2) == "q"
