"""Checks that the ledger discards only entries that the trunk servers have stored."""

from collections import Counter

from tests.independent.conduct import Heartbeat, Report
from tests.independent.evidence import Evidence, Life, Note
from tests.independent.reading import Reading

_FAR_BEHIND = 2000  # entries, after which the third machine is not waited for


def _trims(life: Life):
    """Each trim, with how much of the log each server had by then said to be on its disk.

    The check `final` holds what a server says against what it has written.
    """
    peers = {line["line"]: line["peer"] for line in life.of("opened")}
    stored: Counter[str] = Counter()
    for line in life.of("archived", "got", "trimmed"):
        kind, *fields = line.get("message", [line["what"]])
        if kind == "archived":
            stored |= {life.node: line["position"]}
        elif kind == "Report":
            stored |= {peers[line["line"]]: Report(*fields).durable}
        elif kind == "Heartbeat":
            stored |= {name: health[0] for name, health in Heartbeat(*fields).servers.items()}
        elif kind == "trimmed":
            yield line["through"], stored


def trimmed(evidence: Evidence, reading: Reading, _):
    """An entry is on three machines first, or on two if the third is far behind."""
    for life in evidence.lives_of("trunk"):
        for through, stored in _trims(life):
            lineup = min(reading.lineups_from(through), key=reading.machines)
            counts_servers = reading.machines(lineup) == 1  # as a trial on one machine does
            furthest: Counter[str] = Counter()
            for server, position in stored.items():
                furthest |= {server if counts_servers else reading.hosts[server]: position}
            due = min(3, len(lineup) if counts_servers else reading.machines(lineup))
            positions = [*sorted(furthest.values(), reverse=True), 0, 0, 0]
            if positions[due - 1] >= through:
                yield Note("the ledger was trimmed")
            elif positions[1] >= through and positions[1] - positions[2] > _FAR_BEHIND:
                yield Note("the ledger was trimmed with its entries on two machines, not three")
            else:
                yield f"{life.node} trimmed through entry {through}, beyond {dict(stored)}"
