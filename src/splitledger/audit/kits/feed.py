"""A hospital's feed: the facts that concern it, which is all that it is ever told of the log."""

import contextlib
import random
from collections.abc import Iterator

from splitledger.audit.log import Log
from splitledger.config.job import Job
from splitledger.errors import FatalError
from splitledger.hospital.boundary import Boundary
from splitledger.protocol.accounts import Account, Batches
from splitledger.protocol.entries import (
    Filed,
    Joined,
    Marked,
    Refused,
    Retired,
    Saved,
)
from splitledger.protocol.messages import Follow, Item
from splitledger.protocol.ports import LinkError
from splitledger.protocol.snapshots import Snapshot
from splitledger.protocol.state import State
from splitledger.protocol.steps import first_chain_hash
from splitledger.transport.network import TlsNetwork

_TELLERS = 2  # a feed is not signed, so it is heard from this many servers


async def fetch_feed(
    network: TlsNetwork, boundary: Boundary, run: str
) -> tuple[list[Item], list[str]]:
    """The whole of it so far, and the servers that told it alike."""
    feeds: dict[str, list[Item]] = {}
    asked: set[str] = set()
    while len(feeds) < _TELLERS and (others := set(network.servers) - asked):
        asked.add(server := random.choice(sorted(others)))
        with contextlib.suppress(LinkError):
            feeds[server] = await _feed_from(network, boundary, run, server)
    if not feeds:
        needed = network.trust.obstacle or "a trunk server that is ready"
        raise FatalError(f"This check needs {needed}.")
    longest = max(feeds.values(), key=len)
    if any(feed != longest[: len(feed)] for feed in feeds.values()):
        raise FatalError(f"{' and '.join(feeds)} tell this hospital different stories.")
    return longest, sorted(feeds)


async def _feed_from(network: TlsNetwork, boundary: Boundary, run: str, server: str) -> list[Item]:
    feed: list[Item] = []
    position, chain_hash = 0, first_chain_hash(run)
    while True:
        news = await boundary.follow(server, Follow(len(feed), position, chain_hash))
        network.learn(news.addresses)
        feed += news.items
        if not (news.more and feed):
            return feed
        position, chain_hash = feed[-1].position, feed[-1].chain_hash


def as_log(job: Job, run: str, name: str, feed: list[Item], is_done: bool) -> Log:
    """The log as far as a feed shows it, so that a folder's checks can be used on a kit.

    Of other parties it says nothing. `is_done` is whether the hospital has finished its work.
    """
    state = State.initial(job, run)
    account = Account(Batches(job.steps_of(name)), job.studies_of(name))
    state.accounts = {name: account}
    for item in feed:
        match item.fact:
            case Joined(incarnation=incarnation):
                account.incarnation = incarnation
            case Saved(save=save):
                account.batches.add(save.step.batch)
                state.saved += 1
            case Refused():
                state.refused += 1
            case Marked(snapshot=number, steps=steps, final=final):
                earlier = range(len(state.snapshots), number)  # from before its admission
                state.snapshots += [Snapshot(0, False, None, []) for _ in earlier]
                state.snapshots.append(Snapshot(steps, final, None, [] if is_done else [name]))
            case Filed(part=part) if part.party == name:
                state.snapshots[part.snapshot].parts[name] = part.digest
            case Retired():
                state.retired.append(name)
    return Log(job, run, [], feed, state, is_settled=is_done)


def miscounted(log: Log, name: str) -> Iterator[str]:
    """Each of its batches must be saved once. `log` is what `as_log` gives."""
    saved = [each.save.step.batch for each in log.facts(Saved)]
    if len(set(saved)) < len(saved):
        yield "a batch is saved more than once"
    is_due = log.state.is_trained and not log.state.retired
    if is_due and (missing := set(range(log.job.steps_of(name))) - set(saved)):
        yield f"the run ended, but batch {min(missing)} was never saved"
