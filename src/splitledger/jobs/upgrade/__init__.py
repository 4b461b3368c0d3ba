"""Brings the queue and the ledgers of release 0.2.0 into the one ledger, as the nodes start.

That release kept the queue as a set of files at every node, and gave each job a ledger of its own.
The first job's ledger simply goes on. A server gathers the rest, and proposes it as one `Imported`.
The first of those counts. No old file is changed, so a node may be killed at any moment.

    old_queue.py  how that release's notices are read
    holdings.py   what a server or member still has, and how it tells a server of that
    adoption.py   from all that to the `Imported`, with the last entries of each unfinished job
"""

from splitledger.jobs.upgrade.adoption import holds_back, imported
from splitledger.jobs.upgrade.holdings import (
    answer,
    at_a_member,
    forget_a_removed_ledger,
    is_needed,
)

__all__ = [
    "answer",
    "at_a_member",
    "forget_a_removed_ledger",
    "holds_back",
    "imported",
    "is_needed",
]
