"""Holds the record of `queue-N` against every check for each job, and docs/how-to/jobs.md."""

import itertools
import json
import math
import re
from collections import defaultdict
from dataclasses import dataclass, replace
from pathlib import Path

from splitledger.config.job import load_job
from tests.independent import conduct, egress
from tests.independent.audit import Verdict, judge
from tests.independent.evidence import Evidence, Life, Note, gather, lines_in, lives_in
from tests.independent.many_jobs import DUE, SITES
from tests.independent.reading import Reading
from tests.independent.records import TRUNK_FILE
from tests.independent.retraining import Retraining

_AT_ONCE_S = 10.0  # for a site that is awake to end a job from which it has withdrawn
_STOPPING_S = 30.0  # that a cancelled job has for its final snapshot
_OVER = "finished", "failed"
# All that a site may say of the queue, in the letters of `conduct.py`. J is a job's run ID.
_SAYINGS = re.compile(
    r"\[(AskRevoked \[N N N\] \[(\[N N N N\] ?){0,4}\]"
    r"|AskQueue N D (True|False) (True|False)|FetchCode J"
    r"|SiteNotice \["
    r"(Answer J (approved|declined) D|SiteReport J N N (running|failing|done)"
    r"|Serving J N D \[(D ?)*\] (True|False) D N)\] C P)\]"
)


@dataclass
class Record:
    lines: list[dict]
    jobs: dict[str, tuple[Evidence, Reading]]  # that have begun
    epsilons: dict[str, float]
    began_s: dict[tuple[str, str], list[float]]  # when a process of a job started at a site
    sites: list[Life]  # their `serve`, and their commands
    ports: set[str]  # in the node files
    left: list[Path]  # of the job that was removed, in its folder

    def of(self, what: str) -> list[dict]:
        return [line for line in self.lines if line["what"] == what]

    def commands(self, verb: str, job: str | None = None, who: str | None = None) -> list[dict]:
        given = (line for line in self.of("command") if line["words"][0] == verb)
        return [
            each for each in given if who in (None, each["who"]) and job in (None, _job_of(each))
        ]

    def obeyed(self, verb: str, job: str | None = None, who: str | None = None) -> list[dict]:
        return [line for line in self.commands(verb, job, who) if line["status"] == 0]

    def views(self, who: str) -> list[tuple[dict, dict[str, dict]]]:
        asked = self.obeyed("jobs", "--json", who)
        return [(line, {job["name"]: job for job in json.loads(line["out"])}) for line in asked]

    @property
    def last(self) -> dict[str, dict]:
        return self.views("watcher")[-1][1]

    def saved_spans(self, job: str, *sites: str) -> list[tuple[float, float]]:
        """When each saved step was submitted, and when it was reported, if it was."""
        if job not in self.jobs:
            return []
        evidence, reading = self.jobs[job]
        times = defaultdict(list)
        for line in itertools.chain(*evidence.histories.values()):
            times[line["step_id"]].append(line["time"])
        saved = (step for step in reading.saved if not sites or step.hospital in sites)
        return [(at[0], at[-1]) for step in saved if (at := times[step.step_id])]


def _job_of(command: dict) -> str:
    verb, *words = command["words"]
    return "".join(words[-1:] if verb == "submit" else words[:1])


def _first_s(lines: list[dict], key: str = "time") -> float:
    return min((line[key] for line in lines), default=math.inf)


def _holders(command: dict, form: str) -> set[str]:
    """Returns the servers whose disks had such a notice as the command returned."""
    return {
        server
        for server, held in command["held"].items()
        if any(re.fullmatch(form, " ".join(each)) for each in held)
    }


def commands_last(record: Record):
    """A command that succeeded was then in a server's queue, and is in every server's in the end.

    Only a withdrawal can succeed without the ledger, and two servers must then hold it.
    """
    last = [line for line in record.of("command") if "held" in line][-1]
    notices = {
        "submit": ["Offer"],
        "retry": ["Offer"],
        "cancel": ["Cancelled"],
        "leave-out": ["LeftOut"],
        "remove": ["Removed"],
        "approve": ["Answer", "approved"],
        "decline": ["Answer", "declined"],
    }
    for verb, (kind, *says) in notices.items():
        for line in record.obeyed(verb):
            run = record.last.get(_job_of(line), {}).get("run")
            form = f"{kind} {run}" + (f" {says[0]} {line['who']}" if says else ".*")
            if verb == "retry":  # a later attempt than any that was there before it was given
                before = record.obeyed("submit")[-1]["held"].values()
                most = max(int(each[2]) for held in before for each in held if each[0] == "Offer")
                form = f"Offer {run} ({'|'.join(map(str, range(most + 1, most + 9)))})"
            said = f"`{' '.join(line['words'])}` said {line['out']!r}"
            waiting = _holders(line, f"Withdrawal {run} {line['who']}") if verb == "decline" else ()
            if not _holders(line, form) and len(waiting) < 2:
                yield f"{said} while it was in no server's queue"
            if lacking := last["held"].keys() - _holders(last, form):
                yield f"{said}, but in the end {sorted(lacking)} lack it"


def refusals(record: Record):
    """What must be refused is refused in clear words. Nothing else ends in a crash."""
    for line in record.of("command"):
        said, why = f"`{' '.join(line['words'])}` at {line['who']}", line.get("refusal")
        if "Traceback" in line["err"]:
            yield f"{said} printed a traceback: {line['err'].splitlines()[-1]}"
        elif why and line["status"] != 1 and not (line["status"] == 2 and why in line["err"]):
            yield f"{said} was not refused with {why!r}: {line['out']}{line['err']}"
        elif not why and line["status"] == 2:
            yield Note(f"`{line['words'][0]}` took a fault for bad input: {line['err'][-60:]!r}")
    for line in record.of("exit"):
        yield f"`serve` ended by itself at {line['node']}, with status {line['status']}"


def consent(record: Record):
    """No code of a job is imported at a site, and no process started, before the site approves."""
    starts = [(*key, at_s) for key, times in record.began_s.items() for at_s in times]
    for mark in record.of("import"):
        if mark["kind"] != "offered":
            yield f"code that was changed after its approval ran at {mark['where']}"
        if mark["where"][:1] == ["machines"] and mark["where"][1] in SITES:
            starts.append((mark["where"][3], mark["where"][1], mark["at"]))
    for job, site, at_s in (each for each in starts if each[0] != "first"):
        given = [each for each in record.commands("approve", job, site) if "refusal" not in each]
        if site == "mercy" and site in DUE[job].approving:  # by its policy
            given = record.of("allowed") if job == "second" else record.commands("submit", job)
        if at_s < _first_s(given, "began"):
            yield f"{job} ran at {site}, which had not approved it"


def withdrawals(record: Record):
    """To decline is final, and ends the site's part at once."""
    for line in record.obeyed("decline"):
        job, site, at_s = _job_of(line), line["who"], line["time"]
        if late := [s - at_s for s in record.began_s.get((job, site), []) if s > at_s + 1]:
            yield f"{site} started {job} again {max(late):.0f} s after it had declined"
        if late := [s for s, _ in record.saved_spans(job, site) if s > at_s + _AT_ONCE_S]:
            yield f"{site} trained {len(late)} steps of {job} after it had declined"


def outcomes(record: Record):
    """In the end everyone is shown the same, which is what was ordered and what the logs hold."""
    for who in "operator", *SITES:
        for name, job in (record.views(who) or [(0, {})])[-1][1].items():
            if job | {"folder": ""} != record.last.get(name, {}) | {"folder": ""}:
                yield f"{who} is shown {job}, and another operator {record.last.get(name)}"
    if record.last.keys() != DUE.keys():
        yield f"the jobs are {[*record.last]}"
    for name in record.last.keys() & DUE.keys():
        job, due = record.last[name], DUE[name]
        if (job["state"], job["hospitals"]) != (due.state, [*due.staying]):
            yield f"{name} is {job['state']} with {job['hospitals']}, and not {due}"
        reading = record.jobs[name][1] if name in record.jobs else None
        saved = reading.saved if reading else []
        if strangers := {step.hospital for step in saved} - {*due.approving}:
            yield f"{name} was trained by {sorted(strangers)}"
        if job["removed"]:
            continue
        if job["state"] == "finished" and not (reading and reading.is_finished):
            yield f"{name} is shown as finished, but its log has no complete final snapshot"
        if not (reading and reading.is_finished):
            yield from [Note(f"{name} was ended as it stood")] * bool(saved)
        elif (job["saved_steps"], {*job["hospitals"]}) != (
            len(saved),
            reading.cursors.keys() - reading.retired,
        ):
            yield f"{name} is shown as {job}, but its log has {len(saved)} steps"
        for line in record.obeyed("cancel", name):
            if "has a final snapshot" in line["out"] and not (reading and reading.is_finished):
                yield f"`cancel` told of a final snapshot of {name}, which its log lacks"
            took_s = line["time"] - _first_s(record.commands("cancel", name), "began")
            if saved and "has a final snapshot" not in line["out"] and took_s < _STOPPING_S:
                yield f"{name} was ended as it stood, {took_s:.0f} s after it was cancelled"
        most = max(view[name]["saved_steps"] for _, view in _views_of(record, name))
        if job["saved_steps"] < most:
            yield f"{name} has ended with {job['saved_steps']} steps, but was shown with {most}"
    for line in record.of("spoilt"):
        failures = {view[line["job"]]["failure"] for _, view in _views_of(record, line["job"])}
        if line["is_still"] and not any("at ost-2" in (why or "") for why in failures):
            yield f"{line['job']} was not shown to fail where its code had been changed"


def _views_of(record: Record, job: str) -> list[tuple[dict, dict[str, dict]]]:
    return [(line, view) for line, view in record.views("watcher") if job in view]


def shown_truly(record: Record):
    """`jobs` tells of no step that is not saved, and takes back no job, answer or end."""
    for (_, before), (line, view) in itertools.pairwise(record.views("watcher")):
        running = [name for name, job in view.items() if job["state"] == "running"]
        for one, other in itertools.combinations(running, 2):
            if "first" in (one, other) or {*view[one]["hospitals"]} & {*view[other]["hospitals"]}:
                yield f"{one} and {other} were both shown running at {line['time']}"
        yield from (f"{name} is no longer shown" for name in before.keys() - view.keys())
        for name in before.keys() & view.keys():
            old, new = before[name], view[name]
            is_retried = _first_s(record.commands("retry", name), "began") < line["time"]
            is_final = old["state"] == "finished" or (old["state"] == "failed" and not is_retried)
            if is_final and new["state"] != old["state"]:
                yield f"{name} was {old['state']}, and then {new['state']}"
            is_asked_again = {*new["unanswered"]} - {*old["unanswered"]}
            if is_asked_again or {*old["declined"]} - {*new["declined"]}:
                yield f"an answer to {name} was taken back at {line['time']}"
    for name in record.last.keys() - {"scrap"}:
        submitted_s = [at_s for at_s, _ in record.saved_spans(name)]
        for line, view in _views_of(record, name):
            if view[name]["saved_steps"] > sum(at_s < line["time"] for at_s in submitted_s):
                yield f"{name} was shown with {view[name]['saved_steps']} steps, which it lacked"


def one_at_a_time(record: Record):
    """Jobs take turns, in order, and none trains before every answer is in or after its end."""
    steps = sorted((*span, name) for name in record.jobs for span in record.saved_spans(name))
    turns = [name for name, _ in itertools.groupby(name for *_, name in steps)]
    due = ["first", "second", "endless", "spoilt", "heir", "spoilt"]
    if turns not in (due, due[:-1], [*due[:3], *due[4:]]):  # as `spoilt` fails early, or never
        yield f"the jobs trained in the order {turns}"
    for name in record.jobs:
        submitted_s = [at_s for at_s, _ in record.saved_spans(name)]
        asked = record.commands("leave-out", name)[:1]
        for site in DUE[name].approving:
            given = record.commands("approve", name, site)
            asked += [line for line in given if "refusal" not in line][:1]
        if any(at_s < line["began"] for at_s in submitted_s for line in asked):
            yield f"{name} began before every site had answered"
        ends = [line for line, view in _views_of(record, name) if view[name]["state"] in _OVER]
        ended_s = _first_s(ends + record.obeyed("cancel", name))
        again_s = _first_s(record.commands("retry", name), "began")
        if late := [at_s for at_s in submitted_s if ended_s < at_s < again_s]:
            yield f"{name} trained {len(late)} steps after it was shown to have ended"
    for line in record.of("slept"):
        yield from [Note(f"{line['job']} waited for a sleeper")] * (line["saved"] <= 5)


def kept_apart(record: Record):
    """A site signs for each job with another key, and no vote is in the logs of two jobs."""
    jobs = defaultdict(set)
    for name, (evidence, reading) in record.jobs.items():
        for life in evidence.lives_of("hospital"):
            for entry in (frame["message"][1] for frame in life.frames("sent", "Propose")):
                if entry[0] == "Join" and entry[5]:
                    jobs[entry[5][0]].add(name)
        for step in reading.saved:
            jobs[step.save.signature].add(name)
    yield from (
        f"{sorted(each)} share a key or a signature" for each in jobs.values() if each - {min(each)}
    )


def privacy(record: Record):
    """`spent` adds up the jobs that a site approved and that began. A policy's total holds."""
    for site in SITES:
        begun = {name for name, _ in record.began_s}
        due = sum(record.epsilons[name] for name in begun if site in DUE[name].approving)
        for line in record.obeyed("spent", who=site):
            if json.loads(line["out"]) != {"all labels": due}:
                yield f"{site} is told that it has spent {line['out']}, and not {due}"
    if (used := sum(record.epsilons[job] for job, site in record.began_s if site == "mercy")) > 4:
        yield f"mercy has trained with a total epsilon of {used}"


def removal(record: Record):
    """The servers and the members delete a job that is removed, and its site keeps its records."""
    if (removed := [name for name, job in record.last.items() if job["removed"]]) != ["scrap"]:
        yield f"{removed} are shown as removed"
    for path in record.left:
        if path.parts[0] == "nodes" and path.parts[1] not in SITES:
            yield f"{path} is left of scrap"
    if Path("history/st-marys.jsonl") not in record.left:
        yield "st-marys has lost its history of scrap"


def one_enrolment(record: Record):
    for line in record.of("keys"):
        yield from (f"{path} is new, or has changed" for path in line["changed"])
    opened = {port for line in record.of("ports") for port in line["open"]}
    yield from (f"{port} was open, and is in no node file" for port in opened - record.ports)


def queue_boundary(record: Record):
    """What a site says of the queue has no room for anything else, and is in its egress record."""
    first, runs = record.jobs["first"][0], "|".join(job["run"] for job in record.last.values())
    for life in record.sites:
        for line in life.of("stray", "socket.listen", "socket.sendto", "socket.sendmsg"):
            yield f"{life.node} went round its connections: {line}"
        for line in life.of("socket.connect"):
            if "{}:{}".format(*line["address"]) not in first.addresses[life.node]:
                yield f"{life.node} dialled {line['address']}"
        for frame in life.of("sent"):
            shape = re.sub(runs, "J", conduct.shape_of(frame["message"], life.node))
            if frame["size"] or not _SAYINGS.fullmatch(shape):
                yield f"{life.node} sent {frame['message']} with {frame['size']} bytes"
    yield from egress.recorded(replace(first, lives=record.sites))


OF_THE_QUEUE = (
    *(commands_last, refusals, consent, withdrawals, outcomes, shown_truly, one_at_a_time),
    *(kept_apart, privacy, removal, one_enrolment, queue_boundary),
)


def _of_the_job(files: dict[str, Path], is_damaged: bool) -> dict[str, Path]:
    """Without the mark that `serve` leaves, and what is set aside when damage hides its owner."""

    def is_set_aside(name: str) -> bool:
        place, _, rest = name.partition("/")
        return is_damaged and place.startswith("foreign-") and bool(TRUNK_FILE.fullmatch(rest))

    names = (name for name in files if name.rpartition("/")[2] != "whole")
    return {name: files[name] for name in names if not is_set_aside(name)}


def read_record(root: Path) -> Record:
    lines, scrap = lines_in(root / "told.jsonl"), root / "jobs/scrap"
    damaged = {line["node"] for line in lines if line.get("kind") == "damage"}
    folders = {"first": root} | {path.parent.name: path.parent for path in root.glob("jobs/*/run")}
    jobs, began_s = {}, defaultdict(list)
    for name, folder in folders.items():
        for tap in folder.glob("taps/*.jsonl"):
            if (node := tap.name.split(".")[0]) in SITES:
                began_s[name, node].append(int(tap.name.split(".")[1]) / 1e9)
        if (folder / "taps").exists() and name != "scrap":
            evidence = gather(folder)
            for node, files in evidence.files.items():
                evidence.files[node] = _of_the_job(files, is_damaged=node in damaged)
            jobs[name] = evidence, Reading(evidence)
    settings = "".join(path.read_text() for path in root.glob("config/*.toml"))
    return Record(
        lines=lines,
        jobs=jobs,
        epsilons={n: load_job(at / "job.toml").privacy.label_epsilon for n, at in folders.items()},
        began_s=dict(began_s),
        sites=lives_in(root / "queue-taps"),
        ports=set(re.findall(r'^listen\w* = "(.*)"', settings, re.MULTILINE)),
        left=[path.relative_to(scrap) for path in scrap.rglob("*") if path.is_file()],
    )


def audit_jobs(root: Path) -> Verdict:
    """A job that starts from another is trained again from that one's second training."""
    record, verdict, finals = read_record(root), Verdict(""), {}
    for name in (name for name in DUE if name in record.jobs):
        evidence, reading = record.jobs[name]
        if start := evidence.job.start:
            if not (parts := finals.get(Path(start.run).name)):
                verdict.broken[name] = ["the job from which it starts has no final snapshot"]
                continue
            evidence.starts = parts | {"trunk-0": parts["trunk"]}
        retraining = Retraining(evidence, reading)
        if reading.is_finished:
            parts = retraining.parts[len(reading.saved)]
            finals[name] = {party: parts[party] for party in reading.snapshots[-1].parts}
        own = judge(evidence, reading, retraining)
        verdict.scope += f"\n  {name}: {own.scope}"
        verdict.broken |= {f"{check} of {name}": found for check, found in own.broken.items()}
        verdict.notes += own.notes
    for check in OF_THE_QUEUE:
        verdict.add(check.__name__, check(record))
    counts = (f"{len(record.of(what))} {what}s" for what in ("command", "fault", "disk"))
    verdict.scope = "{}, {}, and {} lost".format(*counts) + verdict.scope
    return verdict


def audit_stopped_job(root: Path) -> Verdict:
    evidence = gather(root / "jobs/stopped")
    evidence.files = {node: _of_the_job(files, False) for node, files in evidence.files.items()}
    reading = Reading(evidence)
    verdict = judge(evidence, reading, Retraining(evidence, reading))
    if not reading.is_finished:
        verdict.broken["finished"] = ["the log has no complete final snapshot"]
    return verdict
