"""Whether a fact could be the next of this hospital's feed.

Facts are not signed, so this cannot tell a plausible lie from the truth. It sees to it that none
takes the hospital where no log could: past its cursor, to weights that it never had, or to numbers
that the boundary would not let out again.
"""

from splitledger.hospital.books import Standing
from splitledger.protocol.entries import TRUNK, Filed, Joined, Marked, Refused, Saved
from splitledger.protocol.messages import Item
from splitledger.protocol.steps import StepId

MOST_SNAPSHOTS = 10_000  # each takes room on the hospital's disk


def can_follow(item: Item, hospital: str, standing: Standing) -> bool:
    if item.position < standing.position:
        return False
    cursor = StepId(hospital, standing.incarnation, standing.sequence)
    match item.fact:
        case Saved(save=save, progress=progress):
            return (
                save.step.id == cursor
                and standing.batches.needs(save.step.batch)
                and 0 <= standing.applied - save.private_version < len(standing.states)
                and 0 <= progress <= 1
            )
        case Refused(step=step):
            return step.id == cursor
        case Joined() as joined:
            return (joined.hospital, joined.incarnation) == (hospital, standing.incarnation + 1)
        case Marked(snapshot=snapshot):
            return snapshot not in standing.parts and len(standing.parts) < MOST_SNAPSHOTS
        case Filed(part=part):
            return part.party == TRUNK or part.snapshot in standing.unfiled
        case _:
            return True
