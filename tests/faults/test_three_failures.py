"""The three failures that must be impossible, each tried on real processes.

A retry applies a step twice; held activations exhaust a server; one hospital holds up the others.
`replay` is what shows that a step was applied exactly once: any other count gives other weights.
"""

import asyncio
import contextlib
import itertools
import signal
import time
from pathlib import Path

import pytest

from splitledger.cluster.launcher import Cluster, launch
from splitledger.config.folder import RunFolder
from tests.clusters import Run, splitledger, write_job
from tests.faults.strikes import POINTS, Strikes

FULL_SIZE = f"studies = {[6400] * 40}\ntrunk_servers = 16"
STEP_POINTS = [p for p in POINTS if p.startswith("hospital.") and p != "hospital.part-written"]


def saved_by(cluster: Cluster, hospital: str) -> int:
    status = cluster.progress.newest
    return status.saved_by_hospital[hospital] if status else 0


async def until_it_saves(cluster: Cluster, hospital: str, steps: int) -> None:
    goal = saved_by(cluster, hospital) + steps
    await cluster.changed.until(lambda: saved_by(cluster, hospital) >= goal)


# A retry never applies a step twice.


@pytest.mark.parametrize(
    ("point", "outcomes"),
    [
        ("trunk.recorded", [(0, "refused"), (0, "saved"), (1, "saved")]),
        ("trunk.decided", [(0, "saved"), (1, "saved")]),
    ],
)
def test_a_server_dies_before_the_hospital_hears(
    tmp_path: Path, point: str, outcomes: list[tuple[int, str]]
) -> None:
    """With one server, the hospital cannot have heard the outcome from another."""
    strikes = Strikes(tmp_path, signal.SIGKILL)
    job = write_job(tmp_path, "studies = [64]\ntrunk_servers = 1\nin_flight = 1\nlease_s = 600")
    strikes.arm(point)

    async def train() -> None:
        async with launch(job, tmp_path / "run", strikes.command) as cluster:
            await cluster.finish()

    asyncio.run(train())
    run = Run(RunFolder(tmp_path / "run"))
    assert strikes.struck(point)
    assert [(step["batch"], step["outcome"]) for step in run.steps()] == outcomes
    run.assert_promises_kept()


@pytest.mark.parametrize("party", ["hospital", "trunk"])
@pytest.mark.parametrize(
    "size",
    [
        pytest.param("studies = [1600, 1600]\n[training]\nround_steps = 2", id="small"),
        pytest.param(FULL_SIZE, id="full-size", marks=pytest.mark.drill),
    ],
)
def test_a_party_dies_at_every_point(tmp_path: Path, party: str, size: str) -> None:
    strikes = Strikes(tmp_path, signal.SIGKILL)
    own_points = [point for point in POINTS if point.startswith(party)]

    async def train() -> None:
        async with launch(write_job(tmp_path, size), tmp_path / "run", strikes.command) as cluster:
            await cluster.until_saved(4)
            for point in own_points:
                strikes.arm(point)
            await cluster.finish()

    asyncio.run(train())
    run = Run(RunFolder(tmp_path / "run"))
    assert [point for point in own_points if not strikes.struck(point)] == []
    assert run.report["saved_steps"] == run.folder.job().total_steps
    run.assert_promises_kept()


# Held activations never exhaust a server.


@pytest.mark.parametrize(
    ("size", "budget_mib", "pause_s"),
    [
        pytest.param(f"studies = {[640] * 4}\ntrunk_servers = 2", 256, 3, id="small"),
        pytest.param(FULL_SIZE, 512, 30, id="full-size", marks=pytest.mark.drill),
        pytest.param(FULL_SIZE, 128, 30, id="tight", marks=pytest.mark.drill),
    ],
)
def test_paused_hospitals_cannot_exhaust_a_server(
    tmp_path: Path, size: str, budget_mib: int, pause_s: float
) -> None:
    """The lease is long, so that nothing but the budget limits what the paused ones leave held."""
    job = write_job(tmp_path, size, f"trunk_memory_mib = {budget_mib}\nlease_s = 600")

    async def train() -> None:
        async with launch(job, tmp_path / "run") as cluster:
            for wave in (1, 2):
                await cluster.until_saved(cluster.job.total_steps * wave // 5)
                async with contextlib.AsyncExitStack() as pauses:
                    for hospital in cluster.job.hospitals[1:]:
                        await pauses.enter_async_context(cluster.nodes[hospital].paused())
                        await asyncio.sleep(0.2)  # so that each finds room before it stops
                    await asyncio.sleep(pause_s)
            await cluster.finish()

    asyncio.run(train())
    run = Run(RunFolder(tmp_path / "run"))
    report = run.report
    assert budget_mib / 2 < report["peak_held_mib"] <= budget_mib
    assert report["peak_trunk_rss_mib"] <= report["idle_trunk_rss_mib"] + 1.25 * budget_mib
    run.assert_promises_kept()


# A stalled hospital holds up no other.


def test_others_train_on_wherever_a_hospital_stops(tmp_path: Path) -> None:
    """One server of one step is left, and no lease ends: others get on only if it is reclaimed."""
    strikes = Strikes(tmp_path, signal.SIGSTOP)
    size = "studies = [32000, 32000]\ntrunk_servers = 2\ntrunk_memory_mib = 64\nlease_s = 6000"

    async def train() -> int:
        async with launch(write_job(tmp_path, size), tmp_path / "run", strikes.command) as cluster:
            await cluster.until_saved(1)
            await asyncio.to_thread(splitledger, "retire", tmp_path / "run", "trunk-1")
            cluster.nodes["trunk-1"].vanish()
            alone_from = (await cluster.operator.newest()).position
            for point in STEP_POINTS:
                strikes.arm(point, "hospital-0")
                await strikes.until_struck(point, cluster.changed)
                await until_it_saves(cluster, "hospital-1", cluster.job.in_flight + 2)
                cluster.nodes["hospital-0"].signal(signal.SIGCONT)
            await until_it_saves(cluster, "hospital-0", 1)
            return alone_from

    alone_from = asyncio.run(train())
    steps = Run(RunFolder(tmp_path / "run")).steps()
    struck = (s for s in steps if s["position"] > alone_from and "hospital-0/" in s["step_id"])
    assert "hospital-silent" in {step.get("reason") for step in struck}


@pytest.mark.drill
def test_a_stopped_hospital_delays_no_other_by_two_seconds(tmp_path: Path) -> None:
    """Each point stops another hospital, for good, on servers that are short of room."""
    strikes = Strikes(tmp_path, signal.SIGSTOP)
    size = f"studies = {[64000] * 40}\ntrunk_servers = 16\ntrunk_memory_mib = 128"
    times: list[float] = []

    async def train() -> None:
        async with launch(write_job(tmp_path, size), tmp_path / "run", strikes.command) as cluster:
            await cluster.until_saved(500)
            times.append(time.time())
            await asyncio.sleep(30)
            times.append(time.time())
            for point, victim in zip(STEP_POINTS, cluster.job.hospitals, strict=False):
                strikes.arm(point, victim)
                await strikes.until_struck(point, cluster.changed)
                await asyncio.sleep(3)
            await asyncio.sleep(cluster.job.lease_s)
            times.append(time.time())

    asyncio.run(train())
    run = Run(RunFolder(tmp_path / "run"))
    healthy = run.folder.job().hospitals[len(STEP_POINTS) :]
    usual_s, stalled_s = (
        max(run.longest_gap_s(hospital, *span) for hospital in healthy)
        for span in itertools.pairwise(times)
    )
    print(f"longest gap: {usual_s:.2f} s before, {stalled_s:.2f} s with hospitals stopped")
    assert stalled_s <= usual_s + 2
