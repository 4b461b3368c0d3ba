"""report.json: what a finished run did, by its log, its histories and the launcher's logbook."""

import collections
import itertools
import json
from collections.abc import Iterable, Sequence
from typing import Any

import msgspec
import numpy

from splitledger.audit.disks import read_lines
from splitledger.audit.log import Log, read_facts
from splitledger.cluster.logbook import EVERY_NODE, Logbook
from splitledger.config.folder import RunFolder
from splitledger.config.job import Job
from splitledger.config.node import role_of
from splitledger.console.limited_by import for_a_whole_run
from splitledger.console.report import epochs, scores, settings, timing
from splitledger.errors import FatalError
from splitledger.hospital.traffic import SentBytes, in_words
from splitledger.learning.scores import describe
from splitledger.protocol.bottlenecks import Bottleneck, Site
from splitledger.protocol.entries import Closed, Refused, Saved
from splitledger.protocol.ports import HistoryLine
from splitledger.protocol.snapshots import usual_snapshot
from splitledger.storage.files import write_durably

Report = dict[str, Any]


def write_report(folder: RunFolder) -> Report:
    log, logbook = read_facts(folder), Logbook.load(folder)
    if logbook.completed and not log.state.finished:
        raise FatalError(
            f"The run in {folder.root} has finished, but its trunk servers have lost the end of "
            "its log, so no report was written. Restore their state folders."
        )
    notes = scores.read_notes(folder, log.remaining(log.job.hospitals))
    drained = log.state.roster.at("drained")
    report = {
        "run": log.run,
        "saved_steps": log.state.saved,
        "refused_steps": log.state.refused,
        **_times(folder, log, logbook),
        "metric": log.state.metric,
        log.state.metric.lower(): scores.final_scores(notes),
        **epochs.figures(log, notes),
        "label_epsilon": log.job.privacy.label_epsilon,
        **_steps(log),
        "sent_bytes": {
            name: SentBytes(folder.egress(name)).by_purpose() for name in log.job.hospitals
        },
        **_resources(folder, log.job, logbook),
        "retired": [name for name in log.state.retired if name not in drained],
        "drained": drained,
        "admitted": log.job.hospitals[len(log.job.studies) :],
        "added_servers": log.job.servers[log.job.trunk_servers :],
        "pauses": log.state.pauses + log.state.paused,
        "oldest_version": log.state.pruned,
        "snapshots": [
            {"steps": s.steps, "complete": s.complete} | ({"spoilt": True} if s.is_spoilt else {})
            for s in log.state.snapshots
        ],
        **({"diverged": why} if (why := _why_diverged(log)) else {}),
        "events_fired": len(logbook.fired),
        "events": [
            msgspec.to_builtins(each.event)
            | {"nodes": each.nodes, "time": each.time, "saved_steps": each.saved}
            for each in logbook.fired
        ],
        "settings": settings.in_force(log.job),
    }
    scores.draw_curves(log.state.metric, notes, folder.curves)
    write_durably(folder.report, json.dumps(report, indent=2).encode() + b"\n")
    return report


def summary(report: Report) -> list[str]:
    lines = [
        f"Saved {report['saved_steps']:,} steps and refused {report['refused_steps']:,} in "
        f"{report['wall_s']:.1f} s: {report['steps_per_s']:.1f} steps/s.",
        "The longest gap between saved steps at a healthy hospital was "
        f"{report['longest_healthy_gap_s']:.1f} s.",
    ]
    if sent := {name: each for name, each in report["sent_bytes"].items() if each}:
        most = max(sent, key=lambda name: sum(sent[name].values()))
        lines.append(f"{most} sent the most: {in_words(sent[most])}.")
    if limited_by := report.get("limited_by"):
        lines.append(f"The job was limited by {limited_by['words']}.")
    lines += describe(report["metric"], report[report["metric"].lower()])
    if report["stopped_early"]:
        lines.append("The run was stopped early.")
    lines += epochs.summary(report)
    if report["retired"]:
        lines.append(f"The run finished without {', '.join(report['retired'])}, now retired.")
    return lines


def _times(folder: RunFolder, log: Log, logbook: Logbook) -> Report:
    stretches = logbook.stretches
    histories = {
        name: timing.by_steady_clock(read_lines(folder.history(name), HistoryLine))
        for name in log.job.hospitals
    }
    everyone = list(itertools.chain(*histories.values()))
    wall_s = timing.wall_s(everyone, stretches, logbook.completed or stretches[-1].end)
    latencies_s = [
        s for part in timing.by_stretch(everyone, stretches) for s in timing.latencies_s(part)
    ]
    gaps_s = {
        name: max(
            timing.longest_healthy_gap_s(
                part, (o for o in stretch.outages if o.node in (name, EVERY_NODE))
            )
            for stretch, part in zip(stretches, timing.by_stretch(lines, stretches), strict=True)
        )
        for name, lines in histories.items()
    }
    return {
        "wall_s": wall_s,
        "steps_per_s": log.state.saved / wall_s if wall_s else 0.0,
        "step_latency_s": _spread(latencies_s),
        "longest_healthy_gap_s": max(gaps_s.values()),
        "longest_healthy_gap_s_by_hospital": gaps_s,
        "resumes": len(stretches) - 1,
        "limited_by": msgspec.to_builtins(_limited_by(log, logbook, everyone, wall_s)),
    }


def _limited_by(
    log: Log, logbook: Logbook, lines: list[HistoryLine], wall_s: float
) -> Bottleneck | None:
    rests_s = collections.defaultdict[str, float](float)
    for stretch in logbook.stretches:
        for rest in (outage for outage in stretch.outages if outage.is_rest):
            rests_s[rest.node] += (rest.end or stretch.end) - rest.start
    batches = log.state.batches_by_hospital()
    sites = {name: Site(of.saved, rests_s[name]) for name, of in batches.items()}
    last = logbook.stretches[-1]
    trained = max([last.start, *(line.time for line in lines if line.event == "saved")])
    ending_s = (logbook.completed or last.end) - trained
    return for_a_whole_run(log.job, logbook.step_times, sites, wall_s - ending_s, ending_s)


def _steps(log: Log) -> Report:
    saved = log.facts(Saved)
    ends = [0, *(closed.round.steps for closed in log.facts(Closed))]
    return {
        "activation_bytes": sum(step.save.activation_bytes for step in saved),
        "gradient_bytes": sum(step.save.gradient_bytes for step in saved),
        "staleness_steps": _spread([step.staleness for step in saved]),
        "steps_below_full_weight": sum(step.weight < 1 for step in saved),
        "rounds": len(ends) - 1,
        "round_steps": _spread([end - start for start, end in itertools.pairwise(ends)]),
        "refusals": _tally(step.reason for step in log.facts(Refused)),
        "steps_by_server": _tally(step.save.server for step in saved),
    }


def _why_diverged(log: Log) -> str:
    if not (snapshots := log.state.snapshots):
        return ""
    result = snapshots[usual_snapshot(snapshots)]
    return result.why_diverged(log.job.versions, log.remaining(log.job.hospitals))


def _resources(folder: RunFolder, job: Job, logbook: Logbook) -> Report:
    servers = [logbook.usage[name] for name in job.servers]
    hospitals = [logbook.usage[name] for name in job.hospitals]
    cpu_s: dict[str, float] = collections.defaultdict(float)
    disk_mib: dict[str, float] = collections.defaultdict(float)
    for name in job.nodes:
        # SQLite's "-shm" holds no data, and comes and goes with whoever reads the records.
        paths = (path for path in folder.state(name).rglob("*") if not path.name.endswith("-shm"))
        files = (path for path in paths if path.is_file())
        disk_mib[role_of(name)] += sum(path.stat().st_size for path in files) / 2**20
        cpu_s[role_of(name)] += logbook.usage[name].cpu_s
    return {
        "peak_held_mib": max(server.peak_held_bytes for server in servers) / 2**20,
        "peak_trunk_rss_mib": max(server.peak_rss_bytes for server in servers) / 2**20,
        "idle_trunk_rss_mib": max(server.idle_rss_bytes for server in servers) / 2**20,
        "peak_hospital_rss_mib": max(each.peak_rss_bytes for each in hospitals) / 2**20,
        "cpu_s": {role: round(total, 1) for role, total in cpu_s.items()},
        "disk_mib": {role: round(total, 1) for role, total in disk_mib.items()},
        "starts": {name: logbook.usage[name].starts for name in job.nodes},
    }


def _spread(values: Sequence[float]) -> dict[str, float]:
    p50, p99, most = numpy.percentile(values or [0], [50, 99, 100], method="inverted_cdf").tolist()
    return {"p50": p50, "p99": p99, "max": most}


def _tally(names: Iterable[str]) -> dict[str, int]:
    return dict(collections.Counter(names).most_common())
