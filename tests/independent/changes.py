"""Checks of what an operator did to a live run, from docs/how-to/runbook.md."""

import math
from collections import Counter
from pathlib import PurePath

from tests.independent.evidence import Evidence, Note, role_of
from tests.independent.reading import Reading
from tests.independent.retraining import Retraining

_TO_HEAR_S = {"trunk": 10.0, "hospital": 30.0}  # of a revocation, for one that was not told at once
_HEARSAY_S = 5.0  # for the news that a hospital is there to reach every server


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
            case "retire":
                is_logged = words[0] in reading.retired
            case "prune":
                is_logged = reading.pruned > 0
            case "stop":
                is_logged = bool(reading.left_with)
            case "recover":  # which writes nothing in the log
                is_logged = True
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
    """A server grants nothing, and holds no replica that counts, before it has enlisted."""
    for step in reading.saved:
        for server in {step.save.server, *step.save.shard} - reading.lineups_from(step.position)[0]:
            if server not in reading.retired:
                yield f"{step.step_id} counts on {server}, which had not enlisted"


def draining(evidence: Evidence, reading: Reading, _):
    """A server that has its own drain on disk takes no more replicas."""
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


def waivers(evidence: Evidence, reading: Reading, retraining: Retraining):
    """A hospital waives only what its mirror has, and only what is waived is pruned unasked."""
    for life in () if evidence.job.disks.prune_unmirrored else evidence.lives_of("hospital"):
        drafted, named, durable = {}, {}, 0
        for line in life.of("mirrored", "renamed", "synced", "sent"):
            path = PurePath(line.get("path", ""))
            if line["what"] == "mirrored":
                drafted[path.name] = retraining.applied.get(line["digest"], 0)
            elif line["what"] == "renamed" and path.name in drafted:
                named[path.parent.name] = drafted.pop(path.name)
            elif line["what"] == "synced":
                durable = max(durable, named.pop(path.name, 0))
            elif line.get("message", [""])[0] == "Propose":
                kind, *fields = line["message"][1]
                if kind == "Waive" and fields[3] and fields[1] > durable:
                    yield f"{life.node} waived {fields[1]} steps when its mirror had {durable}"
    for version, waived in reading.waived_by.items():
        yield Note("the coordinator pruned")
        for name, steps in waived.items():
            own = [step for step in reading.saved if step.hospital == name]
            if any(step.save.version < version for step in own[steps:]):
                yield f"versions before {version} were pruned, which {name} had not waived"


def shut_out(evidence: Evidence, *_):
    """Nobody begins or answers a conversation with a revoked key, also after losing its disk."""
    for order in evidence.revoked:
        for life in (life for life in evidence.lives if life.clock == order["boot"]):
            role, since_s = role_of(life.node), order["at_s"]
            if role == "hospital" or life.node in order["unheard"]:
                opened_s = (line["at_s"] for line in life.of("opened") if line["at_s"] > since_s)
                since_s = min(opened_s, default=since_s) + _TO_HEAR_S[role]
            for talk in life.conversations():
                said = [f["message"][0] for f in talk.frames if f["what"] == "sent"]
                is_new = talk.frames[0]["began_s"] > since_s
                if is_new and talk.serial in order["serials"] and set(said) - {"Failure"}:
                    yield f"{life.node} said {said} to the revoked key of {talk.peer}"


def absences(evidence: Evidence, reading: Reading, _):
    """Unless the operator says so, a hospital is retired only after its whole time of absence."""
    servers = evidence.lives_of("trunk")
    ordered = [frame["message"][1] for life in servers for frame in life.frames("got", "Propose")]
    for name in reading.retired & set(evidence.job.hospitals):
        entry = ["Retire", name]
        times = [
            (at["at_s"], s.clock)
            for s in servers
            for at in s.of("proposed")
            if at["entry"] == entry
        ]
        if entry in ordered:
            continue
        if not times:
            yield f"nobody proposed to retire {name}"
            continue
        if evidence.job.retire_after_s is None:
            yield f"{name} was retired without an order, though the job sets no `retire_after_s`"
            continue
        at_s, clock = min(times)
        from_s = at_s - evidence.job.retire_after_s + _HEARSAY_S
        for life in (life for life in evidence.lives_of("hospital") if life.node == name):
            heard = life.frames("got", "News") + life.frames("got", "Features")
            seen_s = [f["at_s"] for f in heard if from_s < f["at_s"] < at_s - _HEARSAY_S]
            if seen_s and life.clock == clock:
                yield f"{name} was retired {at_s - max(seen_s):.0f} s after a server answered it"
