"""What `splitledger egress` prints."""

import datetime
from collections.abc import Iterator

from splitledger.audit.egress import Summary


def describe(hospital: str, summary: Summary) -> Iterator[str]:
    verdict = "NOT FULLY CHECKED" if summary.unchecked else "intact"
    yield f"{hospital}: the record is {'NOT intact' if summary.problems else verdict}"
    yield from (f"  not checked: {what}" for what in summary.unchecked)
    yield from (f"  problem: {problem}" for problem in summary.problems)
    if summary.first and summary.last:
        yield f"  from {_date(summary.first)} to {_date(summary.last)}"
    if summary.seal:
        yield f"  last seal {summary.seal}"
    peers = {f"to {peer}": total for peer, total in sorted(summary.by_peer.items())}
    purposes = {f"for {each}": total for each, total in sorted(summary.by_purpose.items())}
    for what, total in (*sorted(summary.by_type.items()), *peers.items(), *purposes.items()):
        yield f"  {what:<16}{total.messages:>11,} messages{total.size_bytes:>19,} bytes"


def _date(time: float) -> str:
    return f"{datetime.datetime.fromtimestamp(time):%Y-%m-%d %H:%M:%S}"
