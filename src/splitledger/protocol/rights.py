"""Says which role may send which request to a trunk server. The certificate gives the role."""

from splitledger.config.node import role_of
from splitledger.protocol.entries import (
    Add,
    Admit,
    Evaluation,
    Join,
    Limited,
    Mark,
    NoScore,
    Order,
    Part,
    Proposal,
    Refuse,
    Retire,
    SaveGroup,
    Score,
    SealGroup,
    Stop,
    StopWaiting,
    Waive,
)
from splitledger.protocol.messages import (
    AddUp,
    Ask,
    AskClock,
    AskHoldings,
    AskSnapshots,
    Attach,
    CheckIn,
    CheckRound,
    Examine,
    Fetch,
    FetchLog,
    FetchVersion,
    Follow,
    Inspect,
    Inventory,
    Lane,
    LookAround,
    Message,
    PreVote,
    Probe,
    Propose,
    Recompute,
    RepeatPart,
    RepeatPass,
    RepeatSum,
    Store,
    Version,
)

_OPENINGS: dict[str, tuple[type[Message], ...]] = {
    "hospital": (Ask, Lane, Recompute, Follow, Propose, AskSnapshots),
    "trunk": (
        *(Attach, PreVote, Store, Fetch, AddUp, CheckRound, Version, FetchVersion, FetchLog),
        *(AskHoldings, AskClock, RepeatPass, RepeatSum, RepeatPart),
        Examine,  # for the room on its disk
        Inventory,  # of a closed job
        *(Inspect, Propose),  # for `serve`, which watches its job, and for groups
    ),
    "ledger": (CheckIn,),
    "operator": (Inspect, Inventory, Examine, LookAround, Propose, FetchLog, Fetch),
}


def may_open(name: str, opening: Message) -> bool:
    """Whether a caller may begin a conversation with this message."""
    role = role_of(name)
    if isinstance(opening, Fetch) and opening.blob.kind == "gradient":
        return role == "trunk"  # an operator replays from sums, and never sees a single step
    if isinstance(opening, Store) and not opening.blob.is_well_named:
        return False  # once on the disk, it would trip up whatever reads its name
    return role in _OPENINGS and isinstance(opening, (Probe, *_OPENINGS[role]))


def may_propose(
    name: str, entry: Proposal | Order | SaveGroup | SealGroup, is_own_serve: bool = False
) -> bool:
    """A hospital speaks only for itself, and only an operator gives orders.

    A server's own `serve` passes on those that an operator has put in the queue. It is known only
    by the server's certificate, which could also write them to the ledger.
    """
    match entry:
        case Join() | Score() | NoScore() | Evaluation() | Waive() | Limited():
            return name == entry.hospital
        case Refuse():
            return name == entry.step.id.hospital
        case Part():
            return name == entry.party
        case SaveGroup() | SealGroup():  # which it could also write to the ledger
            return role_of(name) == "trunk"
        case Retire() | Add() | Admit() | StopWaiting() | Mark() if is_own_serve:
            return True
        case Retire() if role_of(name) == "trunk":  # a site that has declined the job
            return role_of(entry.node) == "hospital"
        case Stop() if role_of(name) == "trunk":  # a job that the operator has cancelled
            return True
        case _:
            return role_of(name) == "operator"
