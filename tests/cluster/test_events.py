"""Every kind of event, on a real cluster, followed by `verify` and `replay`."""

import asyncio
import contextlib
import random
import sys
from pathlib import Path
from unittest import mock

import psutil
import pytest

from splitledger.cluster import disks
from splitledger.cluster.launcher import launch
from splitledger.cluster.processes import NodeProcess
from splitledger.cluster.random_faults import with_random_faults
from splitledger.config.folder import RunFolder
from splitledger.config.job import Action, Job, load_job
from splitledger.console.report.scores import read_notes
from splitledger.errors import FatalError
from splitledger.system.concurrency import Signal, race, stop
from tests.barrier import Barrier
from tests.clusters import Run, event, splitledger, train, wait_until, write_job
from tests.repository import EXAMPLES

DRILLS = EXAMPLES / "drills"


def test_kills_pauses_and_snapshots(tmp_path: Path) -> None:
    """The first kills are over within the election, so before the blackout on any machine."""
    run = train(
        tmp_path,
        "studies = [800, 800]",
        event(0, "snapshot"),
        event(0.2, "kill", "leader", for_s=0.3),
        event(0.2, "pause", "trunk-1", for_s=3),
        event(0.2, "kill", "trunk-1", for_s=0.3),  # and so it starts again into a pause
        event(0.4, "snapshot"),
        event(0.6, "kill", "*", for_s=1),
        event(1, "kill", "trunk-2", for_s=900),
    )
    report = run.report
    assert [fired["at"] for fired in report["events"]] == [0, 0.2, 0.2, 0.2, 0.4, 0.6, 1]
    assert all(fired["saved_steps"] >= 50 * fired["at"] for fired in report["events"])
    (leader,) = report["events"][1]["nodes"]
    twice_killed = {name for name, starts in report["starts"].items() if starts == 3}
    assert twice_killed == {leader, "trunk-1", "trunk-2"}
    assert [snapshot["complete"] for snapshot in report["snapshots"]] == [True] * 3
    assert report["saved_steps"] == 50
    run.assert_promises_kept()


def test_the_coordinator_is_whichever_server_coordinates_at_that_moment(tmp_path: Path) -> None:
    events = event(0.1, "vanish", "coordinator"), event(0.7, "slow", "coordinator", for_s=3)
    job, barrier = write_job(tmp_path, "studies = [1280]", *events), Barrier(tmp_path, steps=4)

    async def play() -> Run:
        """The second event waits for the election, and the job's end for that event."""
        async with launch(job, tmp_path / "run", barrier.command) as cluster:
            fired = cluster.logbook.fired
            await cluster.changed.until(lambda: fired)
            await cluster.operator.until(lambda status: status.coordinator != fired[0].nodes[0])
            barrier.move_to(28)
            await cluster.changed.until(lambda: len(fired) == 2)
            barrier.lift()
            await cluster.finish()
        return Run(cluster.folder)

    run = asyncio.run(play())
    assert [fired["saved_steps"] for fired in run.report["events"]] == [4, 28]
    [first], [second] = (fired["nodes"] for fired in run.report["events"])
    assert run.report["retired"] == [first] and second != first
    assert "is the coordinator" in (tmp_path / "run" / "logs" / f"{second}.log").read_text()
    run.assert_promises_kept()


@pytest.mark.parametrize(
    ("error", "state"),
    [
        ("RetiredError('in other words')", "is_gone"),
        ("LostPartError('in other words')", "loss"),
        ("FatalError('This hospital has finished, as trunk-0 has been retired')", ""),
    ],
)
def test_the_kind_of_a_nodes_error_decides_and_not_its_words(tmp_path, error, state) -> None:
    program = (
        "from splitledger import errors; from splitledger.system import outcomes\n"
        f"print('error:', error := errors.{error})\n"
        "outcomes.tell_parent(outcomes.outcome_of(error, 1, str(error)))\n"
        "raise SystemExit(1)"
    )
    command = mock.Mock(return_value=[sys.executable, "-c", program])
    logbook, changed = mock.MagicMock(usage={}, code=""), Signal()
    node = NodeProcess("hospital-0", RunFolder(tmp_path), logbook, command, changed, set())
    with contextlib.nullcontext() if state else pytest.raises(FatalError, match="stopped: This"):
        asyncio.run(race(node.run(), changed.until(lambda: node.is_gone or node.is_done)))
    assert not state or getattr(node, state)


def test_a_slow_nodes_child_is_stopped_by_turns_and_stays_so_in_a_pause(tmp_path: Path) -> None:
    def command(*_: object) -> list[str]:
        return ["sh", "-c", "sleep 600; true"]

    logbook = mock.MagicMock(usage={})
    node = NodeProcess("trunk-0", RunFolder(tmp_path), logbook, command, Signal(), set())

    def is_stopped() -> list[bool]:
        children = psutil.Process(node.pid).children() if node.pid else []
        return [child.status() == psutil.STATUS_STOPPED for child in children]

    async def until(stopped: bool) -> None:
        while is_stopped() != [stopped]:
            await asyncio.sleep(0.005)

    async def slow_it() -> None:
        await until(stopped=False)
        slowing = asyncio.create_task(node.keep_slowing())
        for stopped in True, False, True:
            await until(stopped)
        async with node.paused():
            for _ in range(60):
                await asyncio.sleep(0.01)
                assert is_stopped() == [True]
        await until(stopped=True)
        await stop(slowing)
        await until(stopped=False)

    asyncio.run(asyncio.wait_for(race(node.run(), slow_it()), 120))


def test_empty_old_and_damaged_disks(tmp_path: Path) -> None:
    losses = (("wipe", 0.25), ("rollback", 0.5), ("damage", 0.75))
    nodes = ("hospital-1", "trunk-0", "ledger-0")
    events = [event(at, action, node) for action, at in losses for node in nodes]
    run = train(tmp_path, "studies = [960, 960]", *events, event(1, "wipe", "hospital-0"))
    assert (run.report["saved_steps"], run.report["events_fired"]) == (60, 10)
    assert all(run.report["starts"][node] > 1 for node in (*nodes, "hospital-0"))
    run.assert_promises_kept()


def test_nodes_that_never_return(tmp_path: Path) -> None:
    run = train(
        tmp_path,
        "studies = [960, 9600]",
        "trunk_servers = 4",
        *(event(0.03, "vanish", node) for node in ("hospital-1", "trunk-3", "ledger-1")),
    )
    assert sorted(run.report["retired"]) == ["hospital-1", "trunk-3"]
    assert 30 <= run.report["saved_steps"] < 330
    assert run.report["auroc"]["hospitals"].keys() == {"hospital-0"}
    run.assert_promises_kept()


def test_a_whole_zone_is_cut_off_and_another_is_wiped(tmp_path: Path) -> None:
    """Without zones, the three servers of zone-0 would hold all replicas of every fifth sum."""
    run = train(
        tmp_path,
        "studies = [640, 640]",
        "trunk_servers = 5",
        "zones = 2",
        "[training]\nround_steps = 1",
        event(0.1, "isolate", "zone-1", for_s=3),
        event(0.6, "wipe", "zone-0", for_s=1),
        event(0.8, "wipe", "hospital-0"),  # which needs every sum to rebuild
    )
    restarted = {name for name, starts in run.report["starts"].items() if starts > 1}
    assert restarted == {"trunk-0", "trunk-1", "trunk-2", "ledger-0", "hospital-0"}
    assert run.report["saved_steps"] == 40
    run.assert_promises_kept()


def test_slow_and_cut_links(tmp_path: Path) -> None:
    run = train(
        tmp_path,
        "studies = [192, 1600]",
        '[[pace]]\ntarget = "hospital-0"\nlink_mbit_s = 200\nrtt_ms = 40',
        event(0.1, "isolate", "hospital-1", for_s=4),
        event(0.3, "isolate", "leader", for_s=4),
        event(0.5, "isolate", "trunk-0", for_s=3),
        event(0.6, "mute", "trunk-1", for_s=3),
        event(0.7, "deafen", "hospital-1", for_s=3),
        event(0.8, "isolate", "ledger-*", for_s=4),
    )
    # Lower bounds, which hold however slow the machine is: 16 MiB take 0.67 s each way.
    submitted = {line["step_id"]: line["time"] for line in run.history("hospital-0", "submitted")}
    saved = run.history("hospital-0", "saved")
    assert min(line["time"] - submitted[line["step_id"]] for line in saved) > 1.3
    assert run.report["refused_steps"] > 0
    assert set(run.report["starts"].values()) == {1}
    assert (tmp_path / "run" / "logs" / "relays.log").read_text() == ""
    run.assert_promises_kept()


def test_a_rollback_lacks_steps_since_saved(tmp_path: Path) -> None:
    job_file = write_job(tmp_path, "studies = [1920]", event(0.7, "rollback", "hospital-0", 900))

    async def steps_on_its_disk_and_saved() -> tuple[int, int]:
        async with launch(job_file, tmp_path / "run") as cluster:
            await cluster.until_saved(42)
            earlier = cluster.folder.launcher / "earlier"
            await asyncio.to_thread(wait_until, lambda: cluster.logbook.fired)
            await asyncio.to_thread(wait_until, lambda: not any(earlier.iterdir()))
            notes = read_notes(cluster.folder, ["hospital-0"])["hospital-0"]
            return len(notes), len(Run(cluster.folder).history("hospital-0", "saved"))

    on_disk, saved = asyncio.run(steps_on_its_disk_and_saved())
    assert 0 < on_disk < saved


def test_a_copy_is_safe_from_what_befalls_the_original(tmp_path: Path) -> None:
    state, copy = tmp_path / "state", tmp_path / "earlier" / "copy"
    (state / "blobs").mkdir(parents=True)
    files = {state / "records": b"early" * 9, state / "blobs" / "a.safetensors": b"blob" * 99}
    for path, content in files.items():
        path.write_bytes(content)
    disks.keep_copy(state, copy)
    (state / "records").write_bytes(b"late")
    (state / "new").touch()
    disks.damage(state, random.Random(0))
    assert (state / "blobs" / "a.safetensors").read_bytes() != b"blob" * 99
    disks.roll_back(state, copy)
    assert {path: path.read_bytes() for path in state.rglob("*") if path.is_file()} == files


def test_random_drills_have_every_action_and_stay_inside_the_fault_model() -> None:
    job, actions = Job(studies=(64, 64), trunk_servers=5), set()
    for seed in range(50):
        drill = with_random_faults(job, seed, 40)
        assert drill == with_random_faults(job, seed, 40) and len(drill.event) == 40
        losses = [e for e in drill.event if e.action in ("wipe", "rollback", "damage", "vanish")]
        losers = {name for loss in losses for name in job.targets(loss.target or "")}
        assert len(losers & set(job.servers)) <= 1 and len(losers & set(job.members)) <= 1
        actions |= {each.action for each in drill.event}
    assert actions == set(Action.__args__) - {"slow"}  # which would change every seed's drill


def survive(job_file: Path, root: Path) -> Run:
    splitledger("run", job_file, "--dir", root)
    run = Run(RunFolder(root))
    assert run.report["events_fired"] == len(load_job(job_file).event)
    run.assert_promises_kept()
    return run


@pytest.mark.drill
@pytest.mark.parametrize("job_file", sorted(DRILLS.glob("*.toml")), ids=lambda path: path.stem)
def test_the_example_drills(job_file: Path, tmp_path: Path) -> None:
    survive(job_file, tmp_path / "run")


@pytest.mark.drill
@pytest.mark.parametrize("seed", range(3))
def test_a_random_drill(seed: int, tmp_path: Path) -> None:
    job_file = write_job(tmp_path, "studies = [3200, 4800, 6400]", "trunk_servers = 4")
    splitledger("drill", job_file, "--seed", seed, "--faults", 40, "--out", tmp_path / "drill.toml")
    survive(tmp_path / "drill.toml", tmp_path / "run")
