"""Draws a drill at random: faults of every kind, often at once, that stay inside the fault model.

The model lets one trunk disk and one ledger disk be lost between repairs. Events follow the job's
progress and cannot know when a repair is over, so each drill picks one unlucky server and one
unlucky member, and no others lose a disk. Any hospital may, and any node may suffer the rest.
"""

import random

import msgspec

from splitledger.config.job import Action, Event, Job
from splitledger.config.names import EVERY_HOSPITAL

_PASSING: tuple[Action, ...] = ("kill", "pause", "isolate", "mute", "deafen")
_DISK_LOSSES: tuple[Action, ...] = ("wipe", "rollback", "damage")
_LENGTHS_S = (0, 0.2, 0.5, 1, 1, 2, 3, 5, 8, 12)  # on either side of every timeout and of the lease
_TOGETHER = 0.4  # the chance that an event fires with the one before it
_VANISH = 0.3  # the chance, for each role, that a drill loses one of its nodes for good


def with_random_faults(job: Job, seed: int, count: int) -> Job:
    """The job's own events are replaced, as together with these they could leave the model."""
    chance = random.Random(seed)
    # A lone server has the only copy of the trunk, and cannot afford to lose it.
    server = [chance.choice(job.servers)] if len(job.servers) > 1 else []
    member = [chance.choice(job.members)]
    spared = (job.hospitals[1:], server if len(job.servers) > 3 else [], member)
    events = [
        Event(at=round(chance.uniform(0.7, 1), 3), action="vanish", target=chance.choice(nodes))
        for nodes in spared
        if nodes and chance.random() < _VANISH
    ][:count]
    while len(events) < count:
        at = events[-1].at if events and chance.random() < _TOGETHER else round(chance.random(), 3)
        action = chance.choice((*_PASSING, *_PASSING, *_DISK_LOSSES, None))
        if action is None:
            events.append(Event(at=at, action="snapshot"))
            continue
        unlucky = [chance.choice(job.hospitals), *server, *member]
        target = chance.choice(unlucky) if action in _DISK_LOSSES else _any_target(job, chance)
        events.append(Event(at=at, action=action, target=target, for_s=chance.choice(_LENGTHS_S)))
    return msgspec.structs.replace(job, event=tuple(sorted(events, key=lambda event: event.at)))


def _any_target(job: Job, chance: random.Random) -> str:
    groups = [EVERY_HOSPITAL, "trunk-*", "ledger-*", "*"]
    kinds = (job.hospitals, job.servers, job.members, ["leader"], groups)
    return chance.choice(chance.choices(kinds, weights=(3, 4, 2, 2, 1))[0])
