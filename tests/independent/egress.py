"""Holds each hospital's egress record against what its tap saw leave."""

import itertools
import math
from bisect import bisect_left
from collections import Counter, defaultdict
from collections.abc import Iterator
from pathlib import PurePath
from typing import NamedTuple

from tests.independent.evidence import Evidence, Life, keyed

_PURPOSES = ["settling"], ["scoring"], ["rebuilding"]  # all that a line may have before its seal


class Departure(NamedTuple):
    peer: str
    kind: str
    size: int
    digest: str
    step: str


def sealed(evidence: Evidence, *_):
    """However often its hospital was killed, a record is one chain of whole lines."""
    for file, record in evidence.egress.items():
        secret = evidence.secrets[file.replace("twin.", "hospital-0.").partition(".")[0]]
        before = b""
        for number, line in enumerate(record.splitlines(), start=1):
            text, _, seal = line.rpartition(b" ")
            if seal.decode() != keyed(secret, b"egress %s %s" % (before, text)):
                yield f"the seals of {file} break at line {number}"
                break
            before = seal


def _record_of(life: Life) -> str | None:
    names = (PurePath(line["path"]).name for line in life.of("wrote"))
    return next((name for name in names if name.endswith(".log")), None)


def _flushes(life: Life) -> list[dict]:
    """Of its record, and at last one that never happens."""
    file = _record_of(life)
    flushes = [line for line in life.of("flushed") if line["file"] == file]
    return [*flushes, {"size": math.inf, "at_s": math.inf}]


def _ends(record: bytes) -> dict[Departure, list[int]]:
    """Where the lines for each departure end. The same may leave several times."""
    ends, size = defaultdict(list), 0
    for line in record.splitlines(keepends=True):
        size += len(line)
        _, peer, kind, step, length, content, *purpose, _ = line.decode().split()
        is_a_pass = step == "-" and kind in ("Activations", "ActivationsPart", "FeatureGradient")
        assert not purpose or (is_a_pass and purpose in _PURPOSES), line
        ends[Departure(peer, kind, int(length), content, step)].append(size)
    return ends


def _departures(life: Life) -> Iterator[tuple[Departure, dict]]:
    for talk in life.conversations():
        step = "-"
        for frame in (frame for frame in talk.frames if frame["what"] == "sent"):
            if talk.step and frame["message"][0] == "Activations":
                step = "/".join(map(str, talk.step[0]))
            content = (frame["size"], frame["digest"]) if frame["size"] else frame["body"]
            yield Departure(talk.peer, frame["message"][0], *content, step), frame


def recorded(evidence: Evidence, *_):
    """Each message has a line of its own, which was synced before its first byte left."""
    for file in {_record_of(life) for life in evidence.lives_of("hospital")}:
        ends = _ends(evidence.egress.get(file, b""))
        spare = Counter(departure[:3] for departure, lines in ends.items() for _ in lines)
        lives = (life for life in evidence.lives_of("hospital") if _record_of(life) == file)
        # In the order in which they wrote. Of two commands, the later one may get the record first.
        for life in sorted(lives, key=lambda life: _flushes(life)[0]["size"]):
            flushes = _flushes(life)
            sizes = list(itertools.accumulate((line["size"] for line in flushes), max))
            # In the order in which they left, or one would be held to the line of a later twin.
            for departure, frame in sorted(_departures(life), key=lambda each: each[1]["began_s"]):
                end = ends[departure].pop(0) if ends[departure] else None
                if end is None:
                    yield f"{life.node} sent {departure}, which is not in its record"
                elif flushes[bisect_left(sizes, end)]["at_s"] > frame["began_s"]:
                    yield f"{life.node} sent {departure} before its line was synced"
            peers = {line["line"]: line["peer"] for line in life.of("opened")}
            spare.subtract((peers[f["line"]], f["message"][0], f["size"]) for f in life.of("began"))
        yield from (f"{file} lacks a part of {what} that left" for what in -spare)
