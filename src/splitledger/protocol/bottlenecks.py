"""Decides what limits a job, for `status`, the console and the report alike.

No hospital can take over another's steps, so a job lasts as long as the hospital that needs the
longest. That hospital's largest stage (`stages.py`) is the limit, unless the stage only shows
another cause: a queue for credits may be one for processors, and a server that is starved or a
machine that is full makes every stage slow. journal/bottlenecks.md has the runs that test this.
"""

import statistics
from collections.abc import Collection, Mapping
from typing import Literal, NamedTuple

import msgspec

from splitledger.config.timing import LEAST_DELAY_S
from splitledger.protocol.stages import Stage, StepTimes, together

BUSY = 0.85  # of some cores: they are then what all else waits for
_MUCH = 0.4  # of a credit's time. A server has two credits for each pass that it computes.
_SLOWER_TIMES = 2
_FEWEST_STEPS = 2

Times = Mapping[str, Mapping[str, StepTimes]]  # by server, and then by hospital
Limiter = Stage | Literal["hours", "server", "machine", "ending"]

_WITHOUT_A_CREDIT: tuple[Stage, ...] = ("credits", "memory", "rounds", "ledger", "order")
# What is named, and what that share of a step is.
_WORDS: Mapping[Stage, tuple[str, str]] = {
    "link": ("{hospital}'s link", "upload and download"),
    "own limit": ("{hospital}'s own limit of {mbit_s:g} Mbit/s", "upload and download"),
    "round trips": ("{hospital}'s distance", "round trips of {trip_ms:.0f} ms"),
    "hospital": ("{hospital}'s processors or disk", "its own work"),
    "server link": ("{servers} link", "upload and download"),
    "passes": ("{servers} processors", "the trunk's passes and the wait for them"),
    "credits": ("{servers} `credits`", "the wait for one"),
    "memory": ("{servers} memory, `trunk_memory_mib`", "the wait for it"),
    "storing": ("the servers' disks or the links between them", "storing the trunk's gradient"),
    "rounds": ("rounds", "the wait for a newer trunk, within `training.staleness_steps`"),
    "ledger": ("the ledger's commits", "the wait for them"),
}


class Site(NamedTuple):
    steps: int  # that it has left, or for a finished job all that it has saved
    rest_s: float = 0.0  # outside its hours, likewise


class Bottleneck(msgspec.Struct, frozen=True):
    cause: Limiter
    hospital: str  # that needs the longest
    server: str  # if one is to blame, and not all alike
    share: float  # of that hospital's time
    words: str


def bottleneck(
    times: Times,
    sites: Mapping[str, Site],
    beside_the_servers: Collection[str] | None = None,
    ending_s: float = 0.0,
) -> Bottleneck | None:
    """Returns None if too few steps have been timed.

    `beside_the_servers` is given if all nodes share a machine. It has the hospitals that have no
    simulated link either, so that moving their bytes is computing.
    `ending_s` is how long a finished job took after its last step.
    """
    times = {server: dict(filter(_has_steps, of.items())) for server, of in times.items()}
    own = {name: together(of[name] for of in times.values() if name in of) for name in sites}
    working_s = {name: site.steps * _cycle_s(own[name]) for name, site in sites.items()}
    needs_s = {name: working_s[name] + site.rest_s for name, site in sites.items() if site.steps}
    if not any(needs_s.values()):
        return None
    hospital = max(needs_s, key=needs_s.__getitem__)
    if ending_s > needs_s[hospital]:
        words = "the final snapshot: settling and storing the models took longer than training"
        return Bottleneck("ending", hospital, "", ending_s / (ending_s + needs_s[hospital]), words)
    if (share := sites[hospital].rest_s / needs_s[hospital]) > 0.5:
        return Bottleneck("hours", hospital, "", share, f"{hospital}'s hours of work")
    by_server = {name: together(of.values()) for name, of in times.items() if of}
    used = {name: of[hospital] for name, of in times.items() if hospital in of}
    home = max(used, key=lambda name: _step_s(used[name]) * used[name].steps)
    has_no_link = hospital in (beside_the_servers or ())
    traced = {name: _traced(of, by_server[name], has_no_link) for name, of in used.items()}
    stages_s = together(StepTimes(stages_s=each) for each in traced.values()).stages_s
    busiest = max(traced, key=lambda name: traced[name].get("passes", 0.0))
    stage = max(_WORDS, key=lambda each: stages_s.get(each, 0.0))
    found = _described(stage, stages_s, hospital, own[hospital], _if_slower(busiest, by_server))
    if stage == "own limit":
        return found
    waking_s = {name: of.waking_s / of.steps for name, of in by_server.items()}
    # These two stages wait for other servers too.
    server = max(waking_s, key=waking_s.__getitem__) if stage in ("storing", "rounds") else home
    if _stands_out(server, waking_s, LEAST_DELAY_S):
        words = (
            f"{server}, which is starved of processor time and wakes {waking_s[server]:.2f} s late"
        )
        return Bottleneck("server", hospital, server, found.share, words)
    busy = own[hospital].server_busy / own[hospital].steps
    if beside_the_servers is not None and busy >= BUSY and stage not in ("link", "round trips"):
        words = f"this machine's processors, which are {busy:.0%} busy. The largest part is "
        return Bottleneck("machine", hospital, "", found.share, words + found.words)
    return found


def _has_steps(told: tuple[str, StepTimes]) -> bool:
    """What a server says must not be able to stop the console."""
    return told[1].steps >= 1 and _step_s(told[1]) > 0


def _step_s(times: StepTimes) -> float:
    """Returns what a step would take if the hospital were not held back for the others."""
    return (sum(times.stages_s.values()) - times.stages_s.get("spacing", 0.0)) / times.steps


def _cycle_s(times: StepTimes) -> float:
    if times.steps < _FEWEST_STEPS:
        return 0.0
    return _step_s(times) * times.steps / max(times.places, times.steps)


def _traced(own: StepTimes, server: StepTimes, has_no_link: bool) -> dict[Stage, float]:
    """Returns a hospital's stages at one server. One that only shows another is added to that."""
    stages_s = dict(own.stages_s)
    stages_s.pop("spacing", None)

    def move(stage: Stage, to: Stage) -> None:
        stages_s[to] = stages_s.get(to, 0.0) + stages_s.pop(stage, 0.0)

    # A hospital computes its bottom while it uploads and downloads, and so may set their pace.
    if has_no_link or own.hospital_busy >= BUSY * own.steps:
        move("link", "hospital")
    if has_no_link:
        move("round trips", "hospital")
    held_s = _step_s(server) * server.steps - sum(
        server.stages_s.get(s, 0) for s in _WITHOUT_A_CREDIT
    )
    is_busy = server.server_busy >= BUSY * server.steps
    if server.stages_s.get("storing", 0.0) >= _MUCH * held_s:
        move("credits", "storing")
    elif is_busy or server.stages_s.get("passes", 0.0) >= _MUCH * held_s:
        move("credits", "passes")
    if is_busy:
        move("memory", "passes")
    return stages_s


def _if_slower(server: str, by_server: Mapping[str, StepTimes]) -> str:
    passes_s = {name: of.stages_s.get("passes", 0.0) / of.steps for name, of in by_server.items()}
    return server if _stands_out(server, passes_s, 0.0) else ""


def _stands_out(server: str, delays_s: Mapping[str, float], least_s: float) -> bool:
    others_s = [delay_s for name, delay_s in delays_s.items() if name != server]
    usual_s = statistics.median(others_s) if others_s else 0.0
    return bool(others_s or least_s) and delays_s[server] > least_s + _SLOWER_TIMES * usual_s


def _described(
    stage: Stage, stages_s: Mapping[Stage, float], hospital: str, own: StepTimes, slower: str
) -> Bottleneck:
    (what, part), server = _WORDS[stage], slower if stage == "passes" else ""
    whose = "its" if what.startswith("{hospital}") else f"{hospital}'s"
    share = stages_s.get(stage, 0.0) / sum(stages_s.values())
    words = f"{what}: {share:.0%} of {whose} step is {part}".format(
        hospital=hospital,
        servers=f"{server}'s" if server else "the servers'",
        mbit_s=own.kbit_s / 1000,
        trip_ms=1000 * own.trip_s / own.steps,
    )
    return Bottleneck(stage, hospital, server, share, words)
