"""Checks a hospital's record of all that has left it, and sums that up."""

import collections
from collections.abc import Iterable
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
    """Of the lines before any damage. The times and the seal are those of the node's own record."""

    problems: list[str] = field(default_factory=list)
    first: float | None = None
    last: float | None = None
    seal: str = ""
    by_type: dict[str, Total] = field(default_factory=lambda: collections.defaultdict(Total))
    by_peer: dict[str, Total] = field(default_factory=lambda: collections.defaultdict(Total))

    def add_up(self, line: Line) -> None:
        for total in (self.by_type[line.departure.kind], self.by_peer[line.departure.peer]):
            total.messages += 1
            total.size_bytes += line.departure.size_bytes


def summarise(node: NodeConfig, saves: Iterable[Save] = (), seal: str | None = None) -> Summary:
    """The log's `saves`, and a `seal` noted earlier, show if a whole record has been replaced."""
    summary, secret = Summary(), Credentials(Path(node.credentials)).secret()
    unseen = {(save.step.id.local_text, save.server) for save in saves}
    try:
        for line in read_record(node.egress_path, secret):
            summary.add_up(line)
            summary.first, summary.last = summary.first or line.time, line.time
            summary.seal = line.end.seal.decode()
            if summary.seal == seal:
                seal = None  # it is found
            if line.departure.kind == "Activations":
                unseen.discard((line.departure.step, line.departure.peer))
        if node.checks_egress_path.exists():  # what `verify`, `replay` and `predict` have sent
            for line in read_record(node.checks_egress_path, secret):
                summary.add_up(line)
    except DamagedError as error:
        summary.problems.append(str(error))
    if seal:
        summary.problems.append(f"no line has the seal {seal}")
    if unseen:
        summary.problems.append(f"it lacks {len(unseen)} saved step(s), such as {min(unseen)[0]}")
    return summary
