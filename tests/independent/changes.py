"""Checks of what an operator did to a live run, from docs/runbook.md."""

import math
from collections import Counter

from tests.independent.evidence import Evidence, Note
from tests.independent.reading import Reading


def obeyed(evidence: Evidence, reading: Reading, _):
    """A command that reported success is in the final log, whatever failed after it."""
    resumed = 0
    for line in evidence.obeyed:
        verb, *words = line["command"]
        resumed += verb == "resume"
        match verb:
            case "pause":
                is_logged = len(reading.pauses) > resumed
            case "resume":
                is_logged = sum(end < math.inf for _, end in reading.pauses) >= resumed
            case "prune":
                is_logged = reading.pruned > 0
            case "snapshot":
                is_logged = len(reading.snapshots) > reading.is_trained
            case _:
                is_logged = (verb, words[0]) in reading.counted
        if not is_logged:
            yield f"`{' '.join(line['command'])}` succeeded, but is not in the log"
    last = reading.saved[-1].position if reading.saved else 0
    for what, position in reading.counted.items():
        if what[0] != "round" and position > last:
            yield Note(f"{what[0]} came after the last step")


def pauses(evidence: Evidence, reading: Reading, _):
    for began, ended in reading.pauses:
        steps = Counter(step.hospital for step in reading.decided if began < step.position < ended)
        for hospital, count in steps.items():
            if count > evidence.job.in_flight:
                yield f"{hospital} had {count} steps decided in the pause from entry {began}"


def stages(evidence: Evidence, reading: Reading, _):
    """A server grants nothing, and holds no copy that counts, before it has enlisted."""
    for step in reading.saved:
        for server in {step.save.server, *step.save.shard} - reading.lineups_from(step.position)[0]:
            if server not in reading.retired:
                yield f"{step.step_id} counts on {server}, which had not enlisted"


def draining(evidence: Evidence, reading: Reading, _):
    """A server that has its own drain on disk takes no more copies."""
    for life in evidence.lives_of("trunk"):
        if ("drain", life.node) not in reading.counted:
            continue
        since = reading.counted["draining", life.node]
        knew_s = (line["at_s"] for line in life.of("archived") if line["position"] >= since)
        since_s = min(knew_s, default=math.inf)
        for talk in life.conversations():
            asked = talk.frames[0]
            is_new = (
                talk.opening[0] == "Store" and asked["what"] == "got" and asked["at_s"] > since_s
            )
            if is_new and talk.frame("Done"):
                yield f"{life.node} took {talk.opening[1]} while it was draining"
