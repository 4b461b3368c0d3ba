"""What `splitledger egress` finds in a hospital's egress record."""

import collections
import datetime
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field
from pathlib import Path

from splitledger.config.node import NodeConfig
from splitledger.hospital.egress import Line, read_record
from splitledger.identity.credentials import Credentials
from splitledger.protocol.entries import Save
from splitledger.protocol.ports import DamagedError


@dataclass
class Total:
    messages: int = 0
    size_bytes: int = 0


@dataclass
class Summary:
    """Of the lines that could be vouched for."""

    problems: list[str] = field(default_factory=list)
    first: float | None = None
    last: float | None = None
    seal: str = ""
    by_type: dict[str, Total] = field(default_factory=lambda: collections.defaultdict(Total))
    by_peer: dict[str, Total] = field(default_factory=lambda: collections.defaultdict(Total))

    def count(self, line: Line) -> None:
        self.first, self.last, self.seal = (
            self.first or line.time,
            line.time,
            line.end.seal.decode(),
        )
        self.add_up(line)

    def add_up(self, line: Line) -> None:
        for total in (self.by_type[line.departure.kind], self.by_peer[line.departure.peer]):
            total.messages += 1
            total.size_bytes += line.departure.size_bytes


def summarise(node: NodeConfig, saves: Iterable[Save] = (), seal: str | None = None) -> Summary:
    """The alliance's log and a `seal` noted earlier are anchors that lie outside the hospital."""
    summary, secret = Summary(), Credentials(Path(node.credentials)).secret()
    unseen = {(save.step.id.local_text, save.server) for save in saves}
    try:
        for line in read_record(node.egress_path, secret):
            summary.count(line)
            seal = None if seal == summary.seal else seal
            if line.departure.kind == "Activations":
                unseen.discard((line.departure.step, line.departure.peer))
        if node.checks_egress_path.exists():
            for line in read_record(node.checks_egress_path, secret):
                summary.add_up(line)
    except DamagedError as error:
        summary.problems.append(str(error))
    if seal:
        summary.problems.append(f"no line has the seal {seal}")
    if unseen:
        summary.problems.append(f"it lacks {len(unseen)} saved step(s), such as {min(unseen)[0]}")
    return summary


def describe(hospital: str, summary: Summary) -> Iterator[str]:
    yield f"{hospital}: the record is {'NOT intact' if summary.problems else 'intact'}"
    yield from (f"  problem: {problem}" for problem in summary.problems)
    if summary.first and summary.last:
        yield f"  from {_date(summary.first)} to {_date(summary.last)}, last seal {summary.seal}"
    peers = {f"to {peer}": total for peer, total in sorted(summary.by_peer.items())}
    for what, total in (*sorted(summary.by_type.items()), *peers.items()):
        yield f"  {what:<16}{total.messages:>11,} messages{total.size_bytes:>19,} bytes"


def _date(time: float) -> str:
    return f"{datetime.datetime.fromtimestamp(time):%Y-%m-%d %H:%M:%S}"
