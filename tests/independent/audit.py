"""Holds a run's folder against every check."""

from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass, field
from pathlib import Path

from tests.independent import changes, conduct, egress, records, trimming
from tests.independent.evidence import Evidence, Note, gather
from tests.independent.reading import Reading
from tests.independent.retraining import Retraining

OF_RECORDS = (
    records.one_log,
    records.printed_log,
    records.exactly_once,
    records.counts,
    records.machines,
    records.told_the_truth,
    records.told_everything,
    records.in_order,
    records.replay,
    records.snapshots,
    records.replicas,
    records.trunk_disks,
    records.no_tracebacks,
    records.on_time,
    changes.obeyed,
    changes.pauses,
    changes.stages,
    egress.sealed,
)
OF_TAPS = (
    conduct.boundary,
    conduct.numbers,
    conduct.payloads,
    conduct.leases,
    conduct.votes,
    conduct.durable_at_the_trunk,
    conduct.durable_at_the_hospital,
    conduct.final,
    conduct.never_undone,
    conduct.kept,
    conduct.memory,
    changes.draining,
    changes.waivers,
    changes.shut_out,
    changes.absences,
    egress.recorded,
    trimming.trimmed,
)
_SHOWN = 5
_LOSSES = ("but in the log it is None", "which the log has lost")  # how such findings end
_KILL_S = 0.5  # for an event to take effect; a node needs longer to start again


@dataclass
class Verdict:
    scope: str
    broken: dict[str, list[str]] = field(default_factory=dict)  # by check
    notes: Counter[str] = field(default_factory=Counter)

    def add(self, check: str, findings: Iterator[str]) -> None:
        for finding in findings:
            if isinstance(finding, Note):
                self.notes[finding] += 1
            else:
                self.broken.setdefault(check, []).append(finding)

    def describe(self) -> str:
        lines = [f"{'BROKEN' if self.broken else 'clean'}: {self.scope}"]
        for check, problems in self.broken.items():
            lines += [f"  {check} ({len(problems)}): {problem}" for problem in problems[:_SHOWN]]
        return "\n".join(lines + [f"  note ({n}): {note}" for note, n in self.notes.items()])


def tapped(evidence: Evidence, reading: Reading, _: Retraining) -> Iterator[str]:
    """The checks of the taps would all pass a node of which nothing was recorded."""
    frames = {life.node for life in evidence.lives if life.of("sent", "got")}
    if not frames:
        yield "no tap has recorded anything"
    parties = {party for step in reading.saved for party in (step.hospital, step.save.server)}
    for node in sorted(parties - frames):
        yield f"{node} took part in a saved step, but its tap has recorded no frame"


def judge(evidence: Evidence, reading: Reading, retraining: Retraining) -> Verdict:
    saved, refused = len(reading.saved), len(reading.decided) - len(reading.saved)
    verdict = Verdict(f"{saved} saved, {refused} refused, {len(evidence.lives)} processes tapped")
    for check in (*OF_RECORDS, tapped, *OF_TAPS):
        verdict.add(check.__name__, check(evidence, reading, retraining))
    return verdict


def audit(root: Path, must_finish: bool = True) -> Verdict:
    evidence = gather(root)
    reading = Reading(evidence)
    verdict = judge(evidence, reading, Retraining(evidence, reading))
    is_only_loss = all(
        each.endswith(_LOSSES) for found in verdict.broken.values() for each in found
    )
    if verdict.broken and is_only_loss and not must_finish and _fell_silent(evidence):
        return Verdict("steps were lost with the disks, and no outcome was reported after that")
    if must_finish and not reading.is_finished:
        verdict.broken["finished"] = ["the log has no complete final snapshot"]
    return verdict


def _fell_silent(evidence: Evidence) -> bool:
    """Beyond the model saved steps may be gone. Nothing may then be said on what is left."""
    lost_s = evidence.fired[-1]["time"] + _KILL_S
    lines = (line for history in evidence.histories.values() for line in history)
    return not any(line["time"] > lost_s and line["event"] != "submitted" for line in lines)
