"""Checks a hospital's record of all that has left it, and sums that up."""

import collections
from collections.abc import Iterable
from dataclasses import dataclass, field
from pathlib import Path

from splitledger.audit.log import hospitals_in, read_facts
from splitledger.config.folder import RunFolder
from splitledger.config.node import NodeConfig, load_node, role_of
from splitledger.errors import BadInputError
from splitledger.hospital.egress import Line, read_record
from splitledger.identity.credentials import Credentials
from splitledger.protocol.entries import Save, Saved
from splitledger.protocol.ports import DamagedError


@dataclass
class Total:
    messages: int = 0
    size_bytes: int = 0


@dataclass
class Summary:
    """Sums up the lines before any damage. Times and seal are those of the node's own record."""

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


def summarise_all(place: Path, seal: str | None) -> dict[str, Summary]:
    """Of a hospital's kit or node file, or of every hospital in a run's folder."""
    files, saves = [place], []
    if place.is_dir():
        folder = RunFolder(place)
        files = [path for name in hospitals_in(folder) if (path := folder.node_file(name)).exists()]
        if any(folder.state(server).exists() for server in folder.job().servers):
            saves = [saved.save for saved in read_facts(folder).facts(Saved)]
    nodes = [node for node in map(load_node, files) if role_of(node.name) == "hospital"]
    if not nodes or (seal and len(nodes) > 1):
        raise BadInputError(
            f"{place} does not belong to exactly one hospital. Name a hospital's kit or node file."
        )
    return {
        node.name: summarise(node, (s for s in saves if s.step.id.hospital == node.name), seal)
        for node in nodes
    }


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
        # What `serve` has sent, and commands like `verify`, `replay` and `predict`.
        others = node.queue_egress_path, node.answers_egress_path, node.checks_egress_path
        for path in filter(Path.exists, others):
            for line in read_record(path, secret):
                summary.add_up(line)
    except DamagedError as error:
        summary.problems.append(str(error))
    if seal:
        summary.problems.append(f"no line of the record has the seal {seal}")
    if unseen:
        summary.problems.append(
            f"the record lacks {len(unseen)} saved step(s), such as {min(unseen)[0]}"
        )
    return summary
