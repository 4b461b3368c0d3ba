"""Ways to see what a job file brings about. Each runs the code that acts, and reads no key."""

import asyncio
import contextlib
import io
import json
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from unittest import mock

import numpy as np

from benchmarks.staleness import Simulation, Timing
from splitledger.audit.baseline import central_job
from splitledger.cli.results.comparing import baseline as train_baseline
from splitledger.cluster.drill import Drill
from splitledger.cluster.from_snapshot import inherited_files
from splitledger.cluster.links import Links
from splitledger.cluster.preparation import prepared, write_node_files
from splitledger.cluster.relay import Wire
from splitledger.config.chosen import Machine
from splitledger.config.files import read_toml
from splitledger.config.folder import RunFolder
from splitledger.config.job import Job, load_job
from splitledger.config.node import NodeConfig
from splitledger.config.timing import adopt, timing
from splitledger.data.opening import open_own
from splitledger.learning.network.lacking_files import listing_files
from splitledger.learning.tensors import decode
from splitledger.ledger.member.pace import Pace
from splitledger.operations.estimates import Estimate, _is_pruned
from splitledger.operations.sizing import as_begun, sized
from splitledger.protocol.timetable import longest_lag_s
from splitledger.trunk.forks import ForkedTrunk
from tests.simulation.machines import Alliance
from tests.simulation.test_slow_passes import finishes, running


def weights(path: Path) -> object:
    """What a run learns, with its stale gradients, and how that scores."""
    with ThreadPoolExecutor(1) as threads:
        run = Simulation(listing_files(load_job(path)), Timing(3, 1), threads)
        scores = run.run()["auroc"]
    states = map(decode, [run.served, *(site.state for site in run.sites.values())])
    return [each.numpy().tobytes() for state in states for each in state.values()], scores["counts"]


def baseline(path: Path, alone: str | None = None) -> object:
    with contextlib.redirect_stdout(io.StringIO()) as printed:
        train_baseline(path, pooled=not alone, alone=alone, as_json=True)
    return json.loads(printed.getvalue())


def rounds_of_a_baseline(path: Path) -> object:
    return central_job(job := load_job(path), sum(job.planned.values())).round_steps


def acceptance(path: Path) -> None:
    """Does all that `baseline` does before it trains."""
    with (
        mock.patch("splitledger.results.baselines._opened", side_effect=InterruptedError),
        contextlib.suppress(InterruptedError),
    ):
        baseline(path)


def studies(path: Path) -> object:
    """The first hospital's scans and labels, on either side."""
    own = open_own(job := load_job(path), job.hospitals[0]).studies()
    sides = (own.training, own.training_count), (own.held_out, own.held_out_count)
    return [each.tobytes() for read, count in sides for each in read(np.arange(count))]


def files_written(path: Path) -> object:
    studies(path)
    return sorted(str(each.relative_to(path.parent)) for each in path.parent.glob("*/"))


def first_weights(path: Path) -> object:
    return inherited_files(load_job(path), path, RunFolder(Path()))


def preparation(path: Path) -> object:
    """Whether `run` takes the job."""
    with prepared(path, RunFolder(path.with_suffix(""))):
        return "prepared"


def node_files(path: Path) -> object:
    """What `run` tells its nodes, but for the ports that happen to be free."""
    with Links(job := load_job(path), folder := RunFolder(path.with_suffix(""))) as links:
        write_node_files(job, "0123abcd", folder, links)
    told = (read_toml(folder.node_file(name), NodeConfig) for name in job.nodes)
    return [([*each.servers], each.zones.of, each.mirror, each.limits) for each in told]


def disk_plan(path: Path) -> object:
    """How much of its disk `run` expects each server to fill."""
    return Estimate(job := load_job(path)).server_disk_bytes(_is_pruned(job))


def sizing(path: Path) -> object:
    """How many steps a new run keeps open, and how many a server computes at once."""
    job, machine = as_begun(load_job(path), path, None), Machine(cores=2, memory_mib=8000)
    job = sized(job, path, machine, is_shared=True, is_new=True)
    return job.open_steps, job.numerics.passes_at_once(8)


def kernels(path: Path) -> object:
    """The terms that a server's own workers report, on which all servers must agree."""
    with contextlib.closing(ForkedTrunk(load_job(path))) as trunk:
        return trunk.terms().trunk_numerics


def links(path: Path) -> object:
    """How the relays hold back each hospital's bytes."""
    with Links(load_job(path), RunFolder(path.with_suffix(""))) as made:
        wires = {name: Wire(pace) for name, pace in made._paces.items()}
    return {name: (wire.delay_s, wire.chunk_bytes) for name, wire in wires.items()}


def faults(path: Path) -> object:
    """What the drill awaits, and then does to each node."""
    job, done = load_job(path), mock.MagicMock()
    nodes = {name: getattr(done, name) for name in job.nodes}
    for name, node in nodes.items():
        node.name = name
    changed = mock.Mock(until=mock.AsyncMock(side_effect=lambda is_due: is_due()))
    logbook, folder = mock.MagicMock(fired=[]), RunFolder(path.with_suffix(""))
    done.progress.saved = 0
    drill = Drill(job, folder, logbook, nodes, done.links, done.operator, done.progress, changed)
    with mock.patch.object(drill, "_last", mock.AsyncMock(side_effect=done.wait)):
        asyncio.run(drill.run())
    return [str(call) for call in done.mock_calls]


def decisions(path: Path) -> object:
    """What a simulated alliance decides, and when, if its coordinator and a hospital stop."""
    with _simulated(load_job(path)) as alliance:
        world, replay, seen = alliance.world, alliance.oracle.replay, []
        world.run(lambda: bool(replay.steps))
        coordinator = next(each for each in alliance.servers if each.name == replay.coordinator)
        for machine in coordinator, alliance.hospitals[-1]:
            machine.process.pause()
        for until_s in world.now_s + np.arange(24) / 2:
            world.run(lambda until_s=until_s: world.now_s > until_s)
            seen.append((len(replay.outcomes), replay.coordinator, sorted(replay.retired)))
        return seen


def snapshots(path: Path) -> object:
    """How many a simulated alliance takes by its end."""
    with _simulated(load_job(path)) as alliance:
        assert finishes(alliance, within_s=100)
        return len(alliance.oracle.replay.markers)


def repeats(path: Path) -> object:
    """How many passes a simulated alliance has had repeated by its tenth step."""
    with _simulated(load_job(path)) as alliance:
        alliance.world.run(lambda: len(alliance.oracle.replay.steps) >= 10)
        return alliance.world.seen["witness began a RepeatPass"]


def waits(path: Path) -> object:
    """How long a server bears with a lagging hospital, and etcd with a silent leader."""
    with _adopted(load_job(path)):
        return longest_lag_s(quickest_s=0.1), Pace().election_s


@contextlib.contextmanager
def _adopted(job: Job) -> Iterator[None]:
    before = timing()
    adopt(job.timing_of_nodes)
    try:
        yield
    finally:
        adopt(before)


@contextlib.contextmanager
def _simulated(job: Job) -> Iterator[Alliance]:
    with _adopted(job), running(job) as alliance:
        yield alliance
