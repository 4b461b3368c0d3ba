"""Some hundreds of seeds. `python -m tests.simulation --seeds 0:10000` runs more."""

import collections
import os
import subprocess
import sys
from concurrent.futures import ProcessPoolExecutor
from multiprocessing import get_context

import pytest

from tests.repository import ROOT
from tests.simulation.nemesis import POINTS
from tests.simulation.run import (
    BEST_EPOCH_SEEDS,
    BOUNDED_SEEDS,
    CLOSED_SEEDS,
    GROUPED,
    LANE_SEEDS,
    LARGE_SEEDS,
    LIFE_SEEDS,
    MIRRORED_SEEDS,
    NEWCOMER_SEEDS,
    OPEN_STEP_SEEDS,
    QUEUE_SEEDS,
    REPAIR_SEEDS,
    STAND_IN_SEEDS,
    STANDBY_SEEDS,
    STATISTICS_SEEDS,
    STRAGGLER_SEEDS,
    TWIN_SEEDS,
    ZONED,
    simulate,
)

SEEDS = range(630)  # raise it with each new kind of fault, or the others strike less often

# A run that passes shows nothing about the branches that it never took.
RECOVERIES = [
    "Elect that came second",
    "Round that came second",
    "Save of a step that is fenced",
    "Save of a step that is refused",
    "Save of a step that is saved",
    "Save that landed after its lease",
    "Seal of a step that is fenced",
    "a hospital says what it waits for",
    "a ledger says what it waits for",
    "a trunk says what it waits for",
    "cluster renewed",
    "command cut short",
    "command given twice",
    "coordinator elected",
    "damaged blob read",
    "damaged records set aside",
    "gradient fetched",
    "gradient recomputed",
    "history pruned",
    "hospital admitted",
    "host lost with several servers",
    "late step weighed less",
    "ledger bootstrapped again",
    "left open and fenced",
    "log copied from a peer",
    "lost disk of a hospital found",
    "lost disk of a ledger member found",
    "lost disk of a trunk found",
    "member joined",
    "no descriptor for a connection",
    "node started again after a passing error",
    "outcome of a proposal unknown",
    "refused: hospital-lost",
    "refused: hospital-silent",
    "refused: lease-expired",
    "refused: non-finite",
    "refused: not-durable",
    "refused: not-ready",
    "refused: server-lost",
    "retired node came back",
    "retired node stopped",
    "saved on two replicas",
    "second ledger disk lost",
    "second trunk disk lost",
    "server added so that another can be retired",
    "server drained",
    "server enlisted",
    "server fell behind the trimmed log",
    "state fetched",
    "step redirected",
    "sum fetched",
    "superseded hospital stopped",
    "tail carried over by a bootstrap",
    "tail committed by an election",
    "unsynced write lost",
    "write waited for the disk",
    "passing error in workers",
    *(f"passing error in {port}" for port in ["blobs", "egress", "parts", "records"]),
    *(f"struck at {point}" for point in POINTS),
]


def test_every_seed_keeps_the_promises_and_every_recovery_runs() -> None:
    with ProcessPoolExecutor(min(4, len(os.sched_getaffinity(0))), get_context("spawn")) as pool:
        results = list(pool.map(simulate, SEEDS))
    assert {result.seed: result.failure for result in results if result.failure} == {}
    seen = sum((result.seen for result in results), collections.Counter[str]())
    assert [recovery for recovery in RECOVERIES if not seen[recovery]] == []
    assert sum("log trimmed" in result.seen for result in results) > len(SEEDS) / 2


def test_seeds_with_mirrors_and_a_bounded_history_keep_the_promises() -> None:
    results = list(map(simulate, [*MIRRORED_SEEDS[:60], 13_700_844]))  # which once failed
    assert {result.seed: result.failure for result in results if result.failure} == {}
    seen = sum((result.seen for result in results), collections.Counter[str]())
    assert seen["history pruned by the coordinator"]
    assert seen["hospital went on from its mirror"]
    assert seen["mirror unreachable"]


def test_seeds_that_keep_their_best_epoch_and_stop_early_keep_the_promises() -> None:
    results = list(map(simulate, [*BEST_EPOCH_SEEDS[:70], 20_000_463]))  # which once failed
    assert {result.seed: result.failure for result in results if result.failure} == {}
    assert sum("stopped early" in result.seen for result in results) >= 5


def test_seeds_whose_trunk_has_running_statistics_keep_the_promises() -> None:
    once_failed = 130_000_358, 133_500_153
    results = list(map(simulate, [*STATISTICS_SEEDS[:40], *once_failed]))
    assert {result.seed: result.failure for result in results if result.failure} == {}


def test_seeds_whose_standby_applies_every_round_keep_the_promises() -> None:
    results = list(map(simulate, STANDBY_SEEDS[:40]))
    assert {result.seed: result.failure for result in results if result.failure} == {}
    assert any("coordinator elected" in result.seen for result in results)


def test_seeds_whose_payloads_travel_in_pieces_keep_the_promises() -> None:
    results = list(map(simulate, LANE_SEEDS[:40]))
    assert {result.seed: result.failure for result in results if result.failure} == {}
    assert sum("piece uploaded" in result.seen for result in results) >= 30
    assert any("lane torn" in result.seen for result in results)


def test_seeds_with_slow_nodes_and_split_servers_keep_the_promises() -> None:
    results = list(map(simulate, STRAGGLER_SEEDS[:20]))
    assert {result.seed: result.failure for result in results if result.failure} == {}
    wanted = "straggler found: disk", "straggler found: processor", "fault: split_the_servers"
    assert [words for words in wanted if not any(words in each.seen for each in results)] == []


def test_seeds_whose_ledger_does_not_wait_for_a_third_machine_keep_the_promises() -> None:
    results = list(map(simulate, BOUNDED_SEEDS[:40]))
    assert {result.seed: result.failure for result in results if result.failure} == {}
    assert any("log trimmed on two machines" in result.seen for result in results)


def test_seeds_that_lose_a_host_as_soon_as_the_job_is_said_to_be_whole_keep_the_promises() -> None:
    once_failed = 73_800_664, 73_800_968
    led = *STAND_IN_SEEDS[:5], *OPEN_STEP_SEEDS[:5]
    results = list(map(simulate, [*REPAIR_SEEDS[:40], *led, *once_failed]))
    assert {result.seed: result.failure for result in results if result.failure} == {}
    assert any("job said not to be whole" in result.seen for result in results)


def test_seeds_that_harm_a_twins_mirror_and_disk_keep_the_promises() -> None:
    results = list(map(simulate, TWIN_SEEDS[:15]))
    assert {result.seed: result.failure for result in results if result.failure} == {}


def test_seeds_that_strike_a_closed_job_keep_the_promises() -> None:
    results = list(map(simulate, CLOSED_SEEDS[:30]))
    assert {result.seed: result.failure for result in results if result.failure} == {}


def test_seeds_with_several_jobs_in_one_ledger_keep_the_promises() -> None:
    once_failed = 500_000_856, 500_001_679, 500_001_730, 500_008_505, 500_014_071, 500_023_411
    results = list(map(simulate, [*QUEUE_SEEDS[:25], *once_failed]))
    assert {result.seed: result.failure for result in results if result.failure} == {}
    wanted = [f"{kind} counted" for kind in ("Cancelled", "Kept", "Removed", "Revoke")]
    wanted += ["jobs open side by side", "old disk under several jobs", "shared ledger recovered"]
    wanted += ["server fell behind the trimmed log"]
    assert [words for words in wanted if not any(words in each.seen for each in results)] == []


def test_seeds_whose_servers_open_and_close_the_jobs_keep_the_promises() -> None:
    results = list(map(simulate, LIFE_SEEDS[:30]))
    assert {result.seed: result.failure for result in results if result.failure} == {}
    ends = "finished", "failed", "been cancelled", "given way", "lost its sites"
    assert [end for end in ends if not any(f"a job has {end}" in e.seen for e in results)] == []


@pytest.mark.parametrize(
    ("seeds", "wanted"),
    [
        (SEEDS[:50], ["two members lost with their zone", "zones named in a run under way"]),
        (REPAIR_SEEDS[:10], ["host lost as soon as the job was said to be whole"]),
        (CLOSED_SEEDS[:10], ["closed job: lose_a_host"]),
    ],
)
def test_seeds_that_lose_whole_zones_keep_the_promises(seeds: range, wanted: list[str]) -> None:
    results = [simulate(ZONED + seed) for seed in seeds]
    assert {result.seed: result.failure for result in results if result.failure} == {}
    assert [words for words in wanted if not any(words in each.seen for each in results)] == []


def test_seeds_whose_steps_share_sums_keep_the_promises() -> None:
    results = [simulate(GROUPED + seed) for seed in SEEDS[:60]]
    assert {result.seed: result.failure for result in results if result.failure} == {}
    wanted = ["void group: a step is over", "void group added up again", "late group weighed less"]
    assert [words for words in wanted if not any(words in each.seen for each in results)] == []


def test_seeds_of_the_other_kinds_keep_the_promises_if_their_steps_share_sums() -> None:
    seeds = [*range(ZONED, ZONED + 15), *REPAIR_SEEDS[:5], *CLOSED_SEEDS[:5]]
    seeds += [*MIRRORED_SEEDS[:10], *BEST_EPOCH_SEEDS[:10], *STANDBY_SEEDS[:10]]
    results = [simulate(GROUPED + seed) for seed in seeds]
    assert {result.seed: result.failure for result in results if result.failure} == {}
    grouped = [each.seen for each in results if "group saved" in each.seen]
    assert len(grouped) >= 10 and any("history pruned by the coordinator" in it for it in grouped)


def test_some_seeds_are_as_large_as_the_main_job() -> None:
    trace = "\n".join(simulate(LARGE_SEEDS[0], tracing=True).trace or [])
    assert "hospital-39  reports" in trace
    assert "trunk-15     to hospital" in trace


ONCE_FAILED = [41869, 43089, 50872, 58181, 68719, 93918, 244745, 268605, 359684, 444193]
ONCE_FAILED += [209829, 249299, 257769, 268332, 274219, 277069, 315380, 368979, 466871, 499084]
ONCE_FAILED += [499125, 514970, 612825, 615399, 617875]
ONCE_FAILED += [3000543, 3001367, 3047946, 3048046, 3076532, 4502967, 6052157, 10602147]
ONCE_FAILED += [10700372, 8052625, 8058947, 18401353, 1000000247, 1000000776]


@pytest.mark.parametrize("seed", ONCE_FAILED)
def test_a_seed_that_once_failed(seed: int) -> None:
    """journal/bugs.md tells of each."""
    assert not simulate(seed).failure


def trace(seeds: str, hash_seed: int) -> list[str]:
    command = [sys.executable, "-m", "tests.simulation", "--trace", "--seeds", seeds]
    environment = os.environ | {"PYTHONHASHSEED": str(hash_seed)}
    return subprocess.check_output(command, env=environment, cwd=ROOT, text=True).splitlines()


@pytest.mark.parametrize("hash_seed", [1, 2])
def test_a_seed_determines_the_run(hash_seed: int) -> None:
    """Whatever the order of sets, the addresses of objects, and the seeds that ran before."""
    backwards = [simulate(seed, tracing=True).trace or [] for seed in reversed(range(20))]
    assert backwards[0] != backwards[1]
    assert trace("0:20", hash_seed) == [line for run in reversed(backwards) for line in run]


def test_newcomers_join_running_jobs_only_with_the_approvals() -> None:
    results = list(map(simulate, [*NEWCOMER_SEEDS[:12], NEWCOMER_SEEDS[27]]))
    assert not [(each.seed, each.failure) for each in results if each.failure]
    seen = {what for each in results for what in each.seen}
    assert {"a newcomer is admitted", "a newcomer is admitted with approval"} <= seen
