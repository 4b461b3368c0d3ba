"""One seed: draw a job, run it under faults, let the faults end, and see that it finishes."""

import asyncio
import collections
import contextlib
import dataclasses
import itertools
from dataclasses import dataclass

from splitledger.protocol import points
from tests.signing import signing_by_hashes
from tests.simulation import flips
from tests.simulation.aftermath import Aftermath
from tests.simulation.credulous import Credulous
from tests.simulation.machines import Alliance
from tests.simulation.nemesis import Nemesis
from tests.simulation.outsiders import Operator
from tests.simulation.queues.lives import Lives
from tests.simulation.queues.newcomers import Newcomers
from tests.simulation.queues.story import Story
from tests.simulation.shape import Role, Shape
from tests.simulation.switches import Switches
from tests.simulation.watchdog import Watchdog
from tests.simulation.world import World

STALLED: dict[int, Role] = {8: "trunk", 9: "hospital"}  # by the seed's last digit
AGAINST_THE_LEDGER = 7  # likewise
ON_SHARED_HOSTS = 6  # likewise
STALLED_HOST_SEEDS = range(46, 1 << 62, 50)  # which are among those
LATE_TRIM_SEEDS = range(3, 1 << 62, 50)  # which begin with a fault against trimming
DRAINING_SEEDS = range(16, 1 << 62, 100)  # likewise, on shared hosts
LARGE_SEEDS = range(125, 1 << 62, 250)  # which have 40 hospitals and 16 servers
MIRRORED_SEEDS = range(10_000_000, 20_000_000)  # whose coordinator prunes by itself
DAMAGED_PART_SEEDS = MIRRORED_SEEDS[4::10]  # which begin with a fault against a snapshot
TWIN_SEEDS = MIRRORED_SEEDS[5_000_002::10]  # which begin with a twin, and then harm its copies
BEST_EPOCH_SEEDS = range(20_000_000, 30_000_000)  # which may stop early. A third have mirrors.
BOUNDED_SEEDS = range(30_000_000, 40_000_000)  # whose ledger is soon trimmed on two machines
REPAIR_SEEDS = range(70_000_000, 80_000_000)  # which lose a host whenever the job is called whole
OPEN_STEP_SEEDS = REPAIR_SEEDS[8_000_000:9_000_000]  # which lose a host while steps await votes
STAND_IN_SEEDS = REPAIR_SEEDS[9_000_000:]  # which begin by losing a full disk's stand-in
STATISTICS_SEEDS = range(130_000_000, 140_000_000)  # whose trunk has running statistics
CLOSED_SEEDS = range(140_000_000, 150_000_000)  # whose faults go on after the job is closed
STANDBY_SEEDS = range(190_000_000, 200_000_000)  # whose standby applies every round. Half prune.
FAILED_SEEDS = CLOSED_SEEDS[3::4]  # before it has finished
ZONED = 1_000_000_000  # a seed that is this much higher is of the same kind, and has zones
GROUPED = 2 * ZONED  # likewise, with or without zones, and its steps share sums
LANE_SEEDS = range(450_000_000, 460_000_000)  # whose payloads travel in pieces
STRAGGLER_SEEDS = range(480_000_000, 490_000_000)  # with slow nodes, and servers in two groups
CHECKED_SEEDS = range(700_000_000, 710_000_000)  # whose servers often repeat each other's work
FAULTY_SEEDS = CHECKED_SEEDS[5_000_000:]  # which check every pass, as one server errs in some
FLIPPED_SEEDS = FAULTY_SEEDS[2_500_000:]  # it also spoils a payload, a round or a snapshot's part
DROP_SEEDS = range(810_000_000, 820_000_000)  # whose hospital drops patients: see `drops.py`
QUEUE_SEEDS = range(500_000_000, 510_000_000)  # which have several jobs: see `queues/`
LIFE_SEEDS = QUEUE_SEEDS[9_000_000:]  # whose servers open and close those jobs by themselves
NEWCOMER_SEEDS = QUEUE_SEEDS[8_000_000:9_000_000]  # likewise, and sites join running jobs
SWITCH_SEEDS = QUEUE_SEEDS[7_000_000:8_000_000]  # which have no jobs, and upgrade by order
STALL_COST_S = {"hospital": 2.0, "trunk": 5.0}
RESUME_S = 15.0  # from the end of the last fault to the next saved step
FINISH_S = 90.0  # and to the end of the job


@dataclass(frozen=True)
class Result:
    seed: int
    failure: str | None
    seen: collections.Counter[str]
    simulated_s: float
    longest_healthy_gap_s: float  # of the seeds that measure it
    nearest_miss: tuple[float, str]
    trace: list[str] | None


def stalled_in(seed: int) -> Role | None:
    seed %= ZONED
    if seed in REPAIR_SEEDS or seed in CLOSED_SEEDS or seed in QUEUE_SEEDS or seed in DROP_SEEDS:
        return None
    return "trunk" if seed in STALLED_HOST_SEEDS else STALLED.get(seed % 10)


def simulate(whole_seed: int, tracing: bool = False) -> Result:
    world, seed = World(whole_seed, tracing), whole_seed % ZONED
    if seed in QUEUE_SEEDS:
        return _simulate_a_queue(whole_seed, world)
    if seed in DROP_SEEDS:
        from tests.simulation import drops  # which brings PyTorch, as no other seed needs to

        world = drops.tell(whole_seed, tracing)
        seen, miss = +world.seen, world.nearest_miss
        return Result(whole_seed, world.failure, seen, world.now_s, 0.0, miss, world.trace)
    shape = Shape.draw(world.chance, stalled_in(seed), seed in LARGE_SEEDS)
    if seed in REPAIR_SEEDS:
        shape = shape.outlasting_repairs(world.chance)
    elif seed in CLOSED_SEEDS:
        shape = shape.to_be_closed(world.chance)
    elif seed % 10 == ON_SHARED_HOSTS:
        shape = shape.crowded(world.chance)
    if seed in STRAGGLER_SEEDS:
        shape = shape.outlasting_stragglers()
    if whole_seed % GROUPED in STAND_IN_SEEDS or whole_seed % GROUPED in OPEN_STEP_SEEDS:
        shape = shape.on_two_pairs()
    shape = dataclasses.replace(shape, settles=seed % 7 != 0)
    if seed in STATISTICS_SEEDS:
        shape = dataclasses.replace(shape, has_statistics=True)
    if (seed in BEST_EPOCH_SEEDS or seed in STATISTICS_SEEDS[::2]) and not shape.stalled:
        shape = shape.keeping_its_best(world.chance)
    if seed in MIRRORED_SEEDS or seed in BEST_EPOCH_SEEDS[::3] or seed in STATISTICS_SEEDS[::3]:
        shape = shape.mirrored(world.chance)
    is_about_repair = seed in REPAIR_SEEDS or seed in CLOSED_SEEDS
    is_against_trimming = seed in LATE_TRIM_SEEDS or seed in DRAINING_SEEDS
    if seed in DAMAGED_PART_SEEDS or seed in TWIN_SEEDS:
        shape = shape.pruning_early()
    if is_against_trimming := is_against_trimming and not is_about_repair:
        shape = shape.trimming_closely(world.chance)
    if seed in BOUNDED_SEEDS:
        shape = shape.bounding_the_ledger(world.chance)
    if whole_seed % GROUPED >= ZONED:
        shape = shape.in_zones(world.chance, may_be_late=seed not in REPAIR_SEEDS)
    if seed in STANDBY_SEEDS:
        shape = shape.mirrored(world.chance) if seed % 2 else shape
        as_if_large = ["states.STANDBY_BYTES", "versions._WORTH_A_THREAD_BYTES"]
        as_if_large += [f"{module}.SMALL_BYTES" for module in ("states", "versions", "rounds")]
        always = {f"trunk.aggregation.{name}": 1 for name in as_if_large}
        shape = dataclasses.replace(shape, constants={**shape.constants, **always})
    if seed in LANE_SEEDS:
        shape = shape.in_pieces(world.chance)
    if whole_seed >= GROUPED:
        shape = shape.grouped(world.chance)
    if seed in CHECKED_SEEDS:
        shape = shape.checked(world.chance, every_pass=seed in FAULTY_SEEDS)
    world.note("shape", shape)
    alliance = Alliance(world, shape, has_its_ledger=seed % 30 != AGAINST_THE_LEDGER)
    flipping = contextlib.nullcontext()
    if seed in FAULTY_SEEDS and not shape.stalled:
        (faulty := world.chance.choice(alliance.servers)).err_now_and_then()
        if seed in FLIPPED_SEEDS:
            flipping = flips.now_and_then(faulty.name, world.chance)
    Watchdog(alliance)
    operator = Operator(alliance)
    kind = Credulous if seed in REPAIR_SEEDS else Nemesis
    nemesis = kind(alliance, operator, seed % 10 == AGAINST_THE_LEDGER)
    story = alliance.spawn("operator").create_task(
        _story(alliance, operator, nemesis, is_against_trimming, seed)
    )
    points.observers.append(nemesis.reached)
    try:
        with shape.constants_set(), signing_by_hashes(), flipping:
            world.run(is_over=story.done)
        gap_s = story.result() if story.done() else 0.0
        return Result(
            whole_seed,
            world.failure,
            +world.seen,
            world.now_s,
            gap_s,
            world.nearest_miss,
            world.trace,
        )
    finally:
        points.observers.remove(nemesis.reached)
        alliance.end()


def _simulate_a_queue(seed: int, world: World) -> Result:
    kind = Newcomers if seed in NEWCOMER_SEEDS else Lives if seed in LIFE_SEEDS else Story
    story = Switches(world) if seed in SWITCH_SEEDS else kind(world)
    with story.staged():
        told = story.spawn("operator").create_task(story.run())
        world.run(is_over=told.done)
        if told.done():
            told.result()
        seen, miss = +world.seen, world.nearest_miss
        return Result(seed, world.failure, seen, world.now_s, 0.0, miss, world.trace)


async def _story(
    alliance: Alliance,
    operator: Operator,
    nemesis: Nemesis,
    is_against_trimming: bool,
    seed: int,
) -> float:
    world, stalled = alliance.world, alliance.shape.stalled
    for machine in alliance.servers + alliance.hospitals:
        machine.start()
    zoning = None
    if alliance.shape.is_zoned_later and seed not in CLOSED_SEEDS:
        zoning = asyncio.create_task(nemesis.name_the_zones_late())
    if is_against_trimming:
        await nemesis.mislead_the_trimming()
    if seed in DAMAGED_PART_SEEDS:
        await nemesis.endanger_a_part()
    if seed in STAND_IN_SEEDS and isinstance(nemesis, Credulous) and not alliance.shape.zones:
        await nemesis.lose_a_stand_in_and_then_the_other_host()
    if seed in OPEN_STEP_SEEDS and isinstance(nemesis, Credulous) and not alliance.shape.zones:
        await nemesis.lose_a_host_beside_open_steps_and_then_the_other()
    if seed in STRAGGLER_SEEDS:
        await nemesis.make_stragglers()
    if seed in TWIN_SEEDS:
        await nemesis.spoil_beside_a_twin()
    if seed in CLOSED_SEEDS:
        await nemesis.rot_a_hospitals_part()
    await (nemesis.stall(stalled) if stalled else nemesis.rage())
    world.note("NEMESIS", "rests")
    replay, calm_s = alliance.oracle.replay, world.now_s
    saved = len(replay.steps)
    if seed in FAILED_SEEDS:
        await Aftermath(alliance, operator).follow(has_finished=False)
        return 0.0
    while awaited := await _awaited(alliance, operator, zoning):
        if operator.holds:
            calm_s = world.now_s
        has_resumed = len(replay.steps) > saved or replay.is_closing
        world.require_within(
            world.now_s - calm_s,
            FINISH_S if has_resumed else RESUME_S,
            f"progress: {world.now_s - calm_s:.0f} s after the faults, still waiting for {awaited}",
        )
        operator.look_after()
        await asyncio.sleep(0.25)
    alliance.oracle.check_end(
        [machine.name for machine in alliance.in_the_run(alliance.servers)],
        [machine.name for machine in alliance.in_the_run(alliance.hospitals)],
    )
    if seed in CLOSED_SEEDS:
        await Aftermath(alliance, operator).follow(has_finished=True)
    return _check_gaps(alliance, nemesis, stalled) if stalled else 0.0


async def _awaited(
    alliance: Alliance, operator: Operator, zoning: asyncio.Task[None] | None = None
) -> list[str]:
    if zoning and not (zoning.done() and zoning.result() is None):
        return ["the job to be whole by its new zones"]
    if not operator.is_idle or alliance.beyond_rebuilding:
        return ["the operator's entries"]
    changing = alliance.oracle.replay.servers_at("added", "draining")
    if moving := [
        each.name for each in alliance.in_the_run(alliance.servers) if each.name in changing
    ]:
        return moving
    hospitals = [h.host for h in alliance.in_the_run(alliance.hospitals) if not h.has_finished]
    if awaited := hospitals or await operator.unsettled():
        return awaited
    if members := [m.name for m in alliance.in_the_run(alliance.members) if not m.is_settled]:
        return members
    # The others cannot know yet that a server which has vanished will not be back with its
    # replicas.
    servers = [each.name for each in alliance.in_the_run(alliance.servers)]
    retired = alliance.oracle.replay.retired
    has_vanished = any(each.is_gone and each.name not in retired for each in alliance.servers)
    return alliance.oracle.short_of_replicas(servers) if has_vanished else []


def _check_gaps(alliance: Alliance, nemesis: Nemesis, stalled: Role) -> float:
    """Stricter than the promise: the whole gap counts, not only what the stall added to it."""
    healthy = [each.name for each in alliance.hospitals if each is not nemesis.victim]
    times_s = [alliance.oracle.histories[name].saved_s for name in healthy]
    gap_s = max(later - at for each in times_s for at, later in itertools.pairwise(each))
    alliance.world.require_within(
        gap_s,
        STALL_COST_S[stalled],
        f"stall: a healthy hospital waited {gap_s:.2f} s because of a {stalled}",
    )
    return gap_s
