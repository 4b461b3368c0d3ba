"""Divides the time of a step among its *stages*, from what its server sees of it anyway.

A step's time runs from when its place in flight came free until it is decided. So a hospital's pace
is its number of places over that time, and each stage has its true share in it. `bottlenecks.py`
goes by the sums. No step depends on any of this.
"""

from collections.abc import Iterable
from typing import Annotated, Literal, NamedTuple

import msgspec

Stage = Literal[
    "link",  # the hospital's
    "own limit",  # of the hospital's speed
    "round trips",
    "hospital",  # its computing and its disk
    "server link",
    "passes",  # of the trunk, with their wait for a processor
    "credits",
    "memory",  # the server's
    "storing",  # the trunk's gradient
    "rounds",
    "ledger",
    "order",  # it waits for an earlier step of its hospital
    "spacing",  # its hospital is held back, so as not to finish early
]
Turn = Literal["opening", "upload", "head", "download", "vote"]  # in which a server waits
Sum = Annotated[float, msgspec.Meta(ge=0, le=1e30)]

_EXPLAINS = 0.6  # a cause that accounts for so much of an upload's time is taken for its cause


class StepTimes(msgspec.Struct, frozen=True, omit_defaults=True):
    """Sums over the steps of one hospital at one server."""

    steps: Sum = 0.0
    stages_s: dict[Stage, Sum] = {}
    places: Sum = 0.0  # in flight
    trip_s: Sum = 0.0
    hospital_busy: Sum = 0.0  # the share of its threads, as it says
    server_busy: Sum = 0.0  # the share of its machine's cores
    waking_s: Sum = 0.0  # the server's, as in `Delays`
    kbit_s: Sum = 0.0  # is no sum, but the last limit that held a step back

    def plus(self, later: "StepTimes", kept: float = 1.0) -> "StepTimes":
        """Only the share `kept` of the earlier steps still counts."""
        stages_s = {stage: kept * took_s for stage, took_s in self.stages_s.items()}
        for stage, took_s in later.stages_s.items():
            stages_s[stage] = stages_s.get(stage, 0.0) + took_s
        return StepTimes(
            kept * self.steps + later.steps,
            stages_s,
            kept * self.places + later.places,
            kept * self.trip_s + later.trip_s,
            kept * self.hospital_busy + later.hospital_busy,
            kept * self.server_busy + later.server_busy,
            kept * self.waking_s + later.waking_s,
            later.kbit_s or self.kbit_s,
        )


def together(all_times: Iterable[StepTimes]) -> StepTimes:
    total = StepTimes()
    for times in all_times:
        total = total.plus(times)
    return total


class Seen(NamedTuple):
    """What a server knows of one step, once that is saved."""

    waits_s: dict[Stage, float]  # for its credit, by their causes
    workspace_s: float  # for which it has waited for that memory
    turns_s: dict[Turn, tuple[float, float]]  # when each began and ended
    decided_s: float
    before_s: float  # from when its place came free until the hospital asked
    places: int
    trip_s: float  # of a short message, there and back
    crossing_s: float  # as in its `Ask`
    limit_s: float  # that its upload takes at the hospital's own limit, or 0
    server_link_s: float  # that the running steps' uploads take together, if that link is full
    commits_s: float  # that a step's two entries have lately taken
    was_stored: bool  # its gradient, by the time of its vote


def stages_of(seen: Seen) -> dict[Stage, float]:
    """The server cannot see a download end, so that goes by the hospital's own measure."""
    turns_s, trip_s, stages_s = seen.turns_s, seen.trip_s, dict(seen.waits_s)

    def add(stage: Stage, took_s: float) -> None:
        if took_s > 0:
            stages_s[stage] = stages_s.get(stage, 0.0) + took_s

    def took_s(turn: Turn) -> float:
        return turns_s[turn][1] - turns_s[turn][0]

    storing_s = turns_s["vote"][0] - turns_s["download"][1]
    back_s = max(0.0, took_s("download") + took_s("vote") - trip_s)
    download_s = min(back_s, max(took_s("download"), seen.crossing_s))
    opening_s = max(0.0, took_s("opening") - trip_s)
    in_line_s = min(opening_s, (seen.places - 1) * seen.crossing_s)  # behind its other uploads
    on_the_way_s = stages_s.pop("link", 0.0) + in_line_s + took_s("upload") + download_s
    add(_narrowest(seen, took_s("upload")), on_the_way_s)
    add("round trips", 3 * trip_s + (trip_s if seen.before_s else 0.0))  # for the news and the ask
    add("hospital", seen.before_s + opening_s - in_line_s)
    add("hospital", max(0.0, took_s("head") - trip_s) + back_s - download_s)
    add("passes", turns_s["download"][0] - turns_s["upload"][1] - took_s("head") - seen.workspace_s)
    add("memory", seen.workspace_s)
    add("storing", storing_s)
    deciding_s = seen.decided_s - turns_s["vote"][1]
    add("ledger", min(deciding_s, seen.commits_s))
    add("order" if seen.was_stored else "storing", deciding_s - seen.commits_s)
    return stages_s


def _narrowest(seen: Seen, upload_s: float) -> Stage:
    # Downloads may overlap, which makes each seem longer.
    if seen.limit_s > _EXPLAINS * max(upload_s, seen.crossing_s / 2):
        return "own limit"
    return "server link" if seen.server_link_s > _EXPLAINS * upload_s else "link"
