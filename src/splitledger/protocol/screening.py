"""Says whether an entry that a hospital proposes could count, so that no other takes up the log.

This decides nothing, and so does not bear on safety: `state.py` still judges every entry where it
lands. It may let through an entry that then counts for nothing, but never stops one that would.
"""

from splitledger.protocol.entries import (
    Evaluation,
    Join,
    Limited,
    NoScore,
    Order,
    Part,
    Proposal,
    Refuse,
    Score,
    Waive,
)
from splitledger.protocol.epochs import to_be_told
from splitledger.protocol.signatures import is_signed_by
from splitledger.protocol.state import State


def could_count(state: State, hospital: str, entry: Proposal | Order) -> bool:
    """If it were the log's next entry. The hospital has proposed it in its own name."""
    account, snapshots = state.accounts[hospital], state.snapshots
    key = account.key
    match entry:
        case Join():
            key = key or (entry.voucher.key if entry.voucher else b"")
            is_news = entry.incarnation == account.incarnation + 1
        case Refuse():
            is_news = state.is_next(entry.step.id)
        case Part():
            is_due = entry.snapshot < len(snapshots) and entry.incarnation == account.incarnation
            is_news = is_due and hospital in snapshots[entry.snapshot].awaited
        case Score():
            is_news = entry != account.score or bool(to_be_told(snapshots, entry))
        case NoScore():
            is_news = bool(to_be_told(snapshots, entry))
        case Evaluation():
            is_news = entry.snapshot < len(snapshots) and entry != account.evaluation
        case Waive() if entry.is_withdrawal:
            is_news = account.may_withdraw(entry.steps)
        case Waive():
            is_news = any(until <= entry.steps for until in account.needs.values())
            if entry.snapshots is not None:
                mirrored = min(entry.snapshots, len(snapshots))
                is_news |= account.mirrored is None or account.mirrored < mirrored
            is_news |= account.does_without != (entry.snapshots is None)
            is_news &= entry.incarnation == account.incarnation
        case Limited():
            is_news = entry.limit.number == account.limit.number + 1
        case _:
            return False
    return is_news and hospital not in state.retired and is_signed_by(key, entry)
