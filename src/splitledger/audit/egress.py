"""Checks a hospital's record of all that has left it, and sums that up."""

import collections
import contextlib
import datetime
import itertools
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, field
from pathlib import Path

import msgspec

from splitledger.audit.findings import not_hiding
from splitledger.audit.installation import removed_runs
from splitledger.audit.log import Log, hospitals_in, read_facts
from splitledger.config.folder import OPERATOR, RunFolder
from splitledger.config.node import NodeConfig, load_node, role_of
from splitledger.errors import BadInputError
from splitledger.hospital.egress import Line, TornError, is_begun, read_record
from splitledger.hospital.gate import runs_with_traces
from splitledger.hospital.segments import End, Segment
from splitledger.hospital.traffic import Parts
from splitledger.identity.credentials import Credentials
from splitledger.protocol.entries import Saved
from splitledger.protocol.ports import PART, DamagedError, HistoryLine
from splitledger.storage.files import files_in
from splitledger.system.whole_files import files_under

_ACTIVATIONS = "Activations"
_BETWEEN_SEALS = "."
_BETWEEN_JOBS, _AFTER_JOB = "+", ":"

Archives = dict[str, list[Path]]  # their files, by name


@dataclass
class Total:
    messages: int = 0
    size_bytes: int = 0


@dataclass
class Summary:
    """Sums up the lines before any damage. The times are those of the jobs' own records."""

    problems: list[str] = field(default_factory=list)
    unchecked: list[str] = field(default_factory=list)
    first: float | None = None
    last: float | None = None
    seal: str = ""  # the last of each of its records, and then those of each later job
    by_type: dict[str, Total] = field(default_factory=lambda: collections.defaultdict(Total))
    by_peer: dict[str, Total] = field(default_factory=lambda: collections.defaultdict(Total))
    by_purpose: dict[str, Total] = field(default_factory=lambda: collections.defaultdict(Total))

    def __post_init__(self) -> None:
        self.parts = Parts()

    def add_up(self, line: Line) -> None:
        """The parts of activations count as one message, with the size in the last of them."""
        peer, kind, step, size_bytes, _ = line.departure
        before = self.parts.counted_before(peer, kind, step, size_bytes)
        if before and size_bytes <= before:
            self.problems.append(f"the activations of step {step} are no larger than their part")
        of_its_type = self.by_type[_ACTIVATIONS if kind == PART else kind]
        for total in of_its_type, self.by_peer[peer], self.by_purpose[line.purpose]:
            total.messages += not before
            total.size_bytes += size_bytes - before


def summarise_all(
    place: Path, seal: str | None, archives: Sequence[Path] = ()
) -> dict[str, Summary]:
    """Of a hospital's kit or node file, or of every hospital in a run's folder."""
    archived = _files_of(archives)
    if seal is not None and not seal.strip(_BETWEEN_SEALS):
        raise BadInputError("`--seal` is empty. Give the seal that an earlier `egress` printed.")
    files, log = [place], None
    if place.is_dir():
        folder = RunFolder(place)
        files = [path for name in hospitals_in(folder) if (path := folder.node_file(name)).exists()]
        if files and not folder.lone_node() and folder.node_file(OPERATOR).exists():
            log = read_facts(folder)
    nodes = [node for node in map(load_node, files) if role_of(node.name) == "hospital"]
    if not nodes or (seal and len(nodes) > 1):
        raise BadInputError(
            f"{place} does not belong to exactly one hospital. Name a hospital's kit or node file."
        )
    summaries = {node.name: Summary() for node in nodes}
    with not_hiding(lambda: (words for each in summaries.values() for words in each.problems)):
        for node in nodes:
            _sum_up_kit(summaries[node.name], node, log, seal or "", archived)
    for name, account in log.state.accounts.items() if log and not seal else ():
        if account.incarnation and name not in summaries:
            summaries[name] = Summary(unchecked=[f"its record, as {place} does not hold its kit"])
    return summaries


def _files_of(archives: Sequence[Path]) -> Archives:
    found = collections.defaultdict[str, list[Path]](list)
    for folder in archives:
        if not folder.is_dir():
            raise BadInputError(
                f"`--archive`: {folder} is not a folder. Name one that has the files from a "
                "folder egress/sealed."
            )
        for path in filter(Path.is_file, files_under(folder, "*")):
            found[path.name].append(path)
    return found


def _sum_up_kit(
    summary: Summary, node: NodeConfig, log: Log | None, seal: str, archived: Archives
) -> None:
    """Each later job has records of its own, in its folder."""
    credentials = Credentials(Path(node.credentials))
    trained = runs_with_traces(credentials)  # first, as a job may begin
    if credentials.job:  # so this is a later job's folder, which holds no other job's record
        trained &= {node.run}
    own, *others = seal.split(_BETWEEN_JOBS)
    sought = {run: seals for run, _, seals in (each.partition(_AFTER_JOB) for each in others)}
    summary.seal = _sum_up(summary, node, log, own, archived)
    if not is_begun(node.egress_path):
        _judge_absence(node, log, summary)
    elif log and not log.rows:
        summary.unchecked.append("whether it has every saved step, as no trunk server has a log")
    recorded = {node.run}
    for job in _later_jobs(node):
        if seals := _sum_up(summary, job, None, sought.pop(job.run, ""), archived):
            summary.seal += f"{_BETWEEN_JOBS}{job.run}{_AFTER_JOB}{seals}"
        if is_begun(job.egress_path):
            recorded.add(job.run)
    missing = trained - recorded | sought.keys()
    removed = removed_runs(node) - sought.keys() if missing else set()
    for run in sorted(missing):
        if run in removed:  # whose folder a hospital may delete
            summary.unchecked.append(f"the record of the removed job {run}, which is deleted")
        else:
            summary.problems.append(f"the record of job {run} is missing")


def _later_jobs(node: NodeConfig) -> list[NodeConfig]:
    folders = map(RunFolder, files_in(RunFolder(Path(node.job).parent).queue.parent, "*"))
    return [load_node(path) for each in folders if (path := each.node_file(node.name)).exists()]


def _saved_in_history(node: NodeConfig) -> set[str]:
    """Returns the steps as the record names them. A torn line is for `verify` to judge."""
    steps = set()
    with contextlib.suppress(FileNotFoundError), node.history_path.open("rb") as lines:
        for line in lines:
            with contextlib.suppress(msgspec.DecodeError, UnicodeDecodeError):
                if (told := msgspec.json.decode(line, type=HistoryLine)).event == "saved":
                    steps.add(told.step_id.partition("/")[2])
    return steps


def _sum_up(
    summary: Summary, node: NodeConfig, log: Log | None, seal: str, archived: Archives
) -> str:
    """Returns the last seals of one job's records.

    The `log`, the history and a `seal` noted earlier each show if a whole record has been replaced.
    """
    told = _saved_in_history(node)  # first, as the hospital may be running
    secret = Credentials(Path(node.credentials)).secret()
    # The node's own, and those of `serve`, of `approve`, and of `verify`, `replay` and `predict`.
    paths = [node.egress_path, node.queue_egress_path]
    paths += [node.answers_egress_path, node.checks_egress_path]
    sought = seal.split(_BETWEEN_SEALS, len(paths) - 1)
    saves = (saved.save for saved in log.facts(Saved)) if log else ()
    unseen = {(s.step.id.local_text, s.server) for s in saves if s.step.id.hospital == node.name}
    last_seals, absent = [], {path: list[Segment]() for path in paths}
    for path, unfound in itertools.zip_longest(paths, sought):
        last = End()
        summary.parts = Parts()  # as each job numbers its steps anew
        for line in _lines_of(path, secret, summary, archived, absent[path]):
            summary.add_up(line)
            last = line.end
            unfound = None if unfound == last.seal.decode() else unfound
            if path == node.egress_path:
                summary.first, summary.last = summary.first or line.time, line.time
                if line.departure.kind == _ACTIVATIONS:
                    unseen.discard((line.departure.step, line.departure.peer))
                    told.discard(line.departure.step)
        ends = [each.end.seal.decode() for each in absent[path]]
        last_seals.append(max([last, *(each.end for each in absent[path])]).seal.decode())
        summary.unchecked += _describe_absent(path, absent[path])
        if unfound and ends and unfound not in ends:
            summary.unchecked.append(f"whether an absent segment of {path} has the seal {unfound}")
        elif unfound and not ends:
            summary.problems.append(f"no line of {path} has the seal {unfound}")
    if lacking := told | {step for step, _ in unseen}:
        steps = f"{len(lacking)} saved step(s), such as {min(lacking)}"
        if absent[node.egress_path]:
            summary.unchecked.append(f"whether an absent segment has {steps}")
        else:
            summary.problems.append(f"the record lacks {steps}, in {node.egress_path}")
    return _BETWEEN_SEALS.join(last_seals).rstrip(_BETWEEN_SEALS)


def _describe_absent(path: Path, absent: list[Segment]) -> Iterator[str]:
    """One line for each stretch of them, as years of segments may be in an archive."""
    for _, numbered in itertools.groupby(enumerate(absent), lambda pair: pair[1].number - pair[0]):
        stretch = [segment for _, segment in numbered]
        first, last = stretch[0], stretch[-1]
        names = dict.fromkeys(each.path_beside(path).name for each in (first, last))
        yield (
            f"{last.end.size_bytes - first.start.size_bytes:,} bytes of {path}, up to "
            f"{datetime.datetime.fromtimestamp(last.sealed_s):%Y-%m-%d %H:%M:%S}, which the totals "
            f"leave out. Give `--archive` the folder that has {' to '.join(names)}"
        )


def _lines_of(
    path: Path, secret: bytes, summary: Summary, archived: Archives, absent: list[Segment]
) -> Iterator[Line]:
    def note_absent(segment: Segment) -> None:
        absent.append(segment)
        summary.parts = Parts()  # as the rest of a message may be in it

    try:
        if is_begun(path):
            yield from read_record(path, secret, lambda name: archived.get(name, ()), note_absent)
    except TornError as error:
        summary.unchecked.append(str(error))
    except DamagedError as error:
        summary.problems.append(str(error))


def _judge_absence(node: NodeConfig, log: Log | None, summary: Summary) -> None:
    """A hospital that has never started has no record. Only the log can show that it has not."""
    account = log.state.accounts.get(node.name) if log and log.rows else None
    has_told = node.history_path.exists() and node.history_path.stat().st_size > 0
    if has_told or (account and account.incarnation):
        summary.problems.append(f"{node.egress_path} is missing, although the hospital has run")
    elif not account:
        summary.unchecked.append(
            f"{node.egress_path} is missing: it was removed, or the hospital has never started"
        )
