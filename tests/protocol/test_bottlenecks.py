"""What is named as a job's limit, from given times of its steps."""

import functools

import pytest

from splitledger.cluster.step_times import StepTimesOfARun
from splitledger.protocol.bottlenecks import Site, bottleneck
from splitledger.protocol.stages import Seen, StepTimes, stages_of

SITES = {"a": Site(1000), "b": Site(1000)}
SEEN = Seen(
    waits_s={"link": 1.0, "spacing": 0.5},
    workspace_s=0.1,
    turns_s={
        "opening": (1.5, 1.6),
        "upload": (1.6, 2.6),
        "head": (2.9, 3.0),
        "download": (3.2, 3.3),
        "vote": (3.4, 4.6),
    },
    decided_s=5.0,
    before_s=0.3,
    places=4,
    trip_s=0.05,
    crossing_s=1.0,
    limit_s=0.0,
    server_link_s=0.0,
    commits_s=0.1,
    was_stored=True,
)


def ten(stages_s: dict[str, float], **means: float) -> StepTimes:
    """Returns the sums of ten steps, with four in flight."""
    sums = {key: 10 * mean for key, mean in ({"places": 4} | means).items()}
    return StepTimes(10, {stage: 10 * took_s for stage, took_s in stages_s.items()}, **sums)


QUICK = ten({"link": 0.05, "passes": 0.05})


def test_a_steps_stages_add_up_to_its_time() -> None:
    stages_s = stages_of(SEEN)
    assert sum(stages_s.values()) == pytest.approx(SEEN.trip_s + SEEN.before_s + SEEN.decided_s)
    assert (stages_s["link"], stages_s["passes"]) == pytest.approx((3.05, 0.4))
    assert "order" not in stages_of(SEEN._replace(was_stored=False))


@pytest.mark.parametrize(
    ("limit_s", "server_link_s", "stage"),
    [(0.9, 0.9, "own limit"), (0.3, 0.9, "server link"), (0.3, 0.3, "link")],
)
def test_only_what_explains_an_upload_is_blamed_for_it(limit_s, server_link_s, stage) -> None:
    stages_s = stages_of(SEEN._replace(limit_s=limit_s, server_link_s=server_link_s))
    assert max(stages_s, key=stages_s.__getitem__) == stage


@pytest.mark.parametrize(
    ("times", "words"),
    [
        (ten({"link": 0.84, "passes": 0.16}), "b's link: 84% of its step is upload and download"),
        (ten({"link": 0.9}, hospital_busy=0.9), "b's processors or disk: 100%"),
        (
            ten({"round trips": 0.8}, trip_s=0.2),
            "b's distance: 100% of its step is round trips of 200",
        ),
        (ten({"credits": 2, "link": 0.5, "passes": 0.1}), "the servers' `credits`: 77% of b's"),
        (ten({"credits": 2, "link": 0.5, "passes": 0.5}), "trunk-1's processors: 83% of b's"),
        (ten({"memory": 2, "passes": 0.05}, server_busy=0.9), "the servers' processors: 100%"),
        (ten({"credits": 2, "storing": 0.5}), "the servers' disks or the links between them: 100%"),
        (ten({"memory": 2, "passes": 0.05}), "the servers' memory"),
        (ten({"order": 2, "ledger": 0.5}), "the ledger's commits: 20%"),
        (ten({"link": 2}, waking_s=0.4), "trunk-1, which is starved of processor time"),
    ],
)
def test_the_largest_stage_is_traced_to_its_cause(times: StepTimes, words: str) -> None:
    found = bottleneck({"trunk-0": {"a": QUICK}, "trunk-1": {"b": times}}, SITES)
    assert found and found.hospital == "b" and found.words.startswith(words)


def test_the_hospital_that_needs_the_longest_decides() -> None:
    slow, spaced = ten({"link": 2}), ten({"spacing": 9, "ledger": 0.01})
    times, sites = {"trunk-0": {"a": QUICK, "b": slow, "c": spaced}}, SITES | {"c": Site(1000)}

    def named(ending_s: float = 0, **others: Site) -> tuple[str, str] | None:
        found = bottleneck(times, sites | others, ending_s=ending_s)
        return found and (found.hospital, found.cause)

    assert named() == ("b", "link")
    assert named(b=Site(10))[0] == named(b=Site(0, rest_s=3600))[0] == "a"
    assert named(d=Site(1, rest_s=3600)) == ("d", "hours")
    assert named(ending_s=600) == ("b", "ending")
    assert not bottleneck({"trunk-0": {"a": StepTimes(), "b": StepTimes(9)}}, sites)
    assert not bottleneck({}, sites) and not named(a=Site(0), b=Site(0), c=Site(0))


def test_a_server_that_is_spared_steps_may_still_hold_up_their_replicas() -> None:
    times = {
        "trunk-0": {"a": ten({"storing": 2})},
        "trunk-1": {"b": ten({"link": 1}, waking_s=0.4)},
    }
    assert bottleneck(times, SITES).server == "trunk-1"


def test_the_wait_for_credits_is_traced_at_each_server_by_itself() -> None:
    usual, slow = ten({"credits": 0.07, "hospital": 0.04, "passes": 0.02}), {"passes": 0.3}
    many = functools.reduce(StepTimes.plus, [usual] * 6)
    times = {"trunk-0": {"a": many}, "trunk-1": {"a": ten(slow | {"credits": 0.2})}}
    assert bottleneck(times, SITES).words.startswith("trunk-1's processors")


def test_on_one_machine_only_a_simulated_link_is_a_link() -> None:
    def cause(busy: float, *unpaced: str) -> str:
        times = {"trunk-0": {"a": QUICK, "b": ten({"link": 2}, server_busy=busy)}}
        return bottleneck(times, SITES, unpaced).cause

    assert [cause(0.5, "b"), cause(0.9, "b"), cause(0.9)] == ["hospital", "machine", "link"]


def test_a_run_keeps_the_times_of_a_server_that_restarts() -> None:
    kept = {"trunk-0": {"a": QUICK}}
    times = StepTimesOfARun(kept)
    for told in {"a": QUICK}, {"a": QUICK.plus(QUICK)}, {}, {"a": QUICK, "b": QUICK}:
        times.note("trunk-0", told)
    assert {name: of.steps for name, of in kept["trunk-0"].items()} == {"a": 40, "b": 10}
