"""Computes one hospital's steps again where the trunk is not at hand, as a rebuild does."""

import contextlib
import itertools
import random
from collections.abc import Callable

from splitledger.audit import disks
from splitledger.audit.log import Log
from splitledger.audit.replay.claims import part_of
from splitledger.audit.replay.tasks import gradients_of, state_of
from splitledger.audit.sources.feed import Feed
from splitledger.concurrency import Signal, Waits
from splitledger.config.folder import RunFolder
from splitledger.errors import FatalError
from splitledger.hospital.home import HomeServer, PrunedError
from splitledger.hospital.rebuilding import Rebuilder
from splitledger.hospital.servers import Servers
from splitledger.hospital.state import HospitalState
from splitledger.process import ThreadWorkers
from splitledger.protocol.accounts import Batches
from splitledger.protocol.entries import Saved, encode
from splitledger.protocol.steps import digest, private_digest

OnStep = Callable[[int, int], None]  # is told the steps done, and their total
Recomputed = tuple[int, dict[str, bytes]]  # how many steps, and the digest of every value


def recompute(
    folder: RunFolder, log: Log, feed: Feed, notes: list[str], on_step: OnStep
) -> Recomputed:
    """From the seed or, if that history is pruned, from the oldest weights that it can."""
    name = feed.config.name
    seed = HospitalState(Batches(log.job.steps_of(name)), [feed.model.initial_state()], b"")
    checkpoint = disks.read_hospital_state(folder.state(name))
    last = [checkpoint] if isinstance(checkpoint, HospitalState) else []
    for start in itertools.chain([seed], disks.read_markers(folder.state(name)), last):
        with contextlib.suppress(PrunedError):
            trusted, made = start.applied, feed.run(_train(log, feed, start, on_step))
            if trusted:
                words = f"history is pruned: its weights after {trusted} steps are taken on trust"
                notes.append(words)
            return made
    raise FatalError("History is pruned beyond all that is on this hospital's disk.")


async def _train(log: Log, feed: Feed, state: HospitalState, on_step: OnStep) -> Recomputed:
    name, job, secret = feed.config.name, log.job, feed.secret
    digests = {part_of(log, number, name): own for number, own in state.parts.items()}
    for applied, weights in enumerate(state.states, start=state.applied + 1 - len(state.states)):
        digests[state_of(name, applied)] = private_digest(secret, weights)
    steps, workers = log.facts(Saved)[state.applied :], ThreadWorkers(feed.config.threads, "passes")
    home = HomeServer(feed.boundary, Servers(feed.network, random.Random()), Signal(), Waits())
    rebuilder = Rebuilder(job, feed.model, workers, state, feed.boundary, home, Waits())
    async with rebuilder:
        for done, saved in enumerate(steps, start=1):
            later = (each.save for each in steps[done : done + job.in_flight])
            gradient, said = await rebuilder.recompute(saved.save, later)
            private, shared, norm = gradients_of(saved.index)
            digests[private] = private_digest(secret, gradient)
            digests |= {shared: said.trunk_digest, norm: digest(encode(said.gradient_norm))}
            if digests[private] != saved.save.private_digest:
                return done, digests  # all that follows would differ, and so must not be sent
            after = await workers.run(feed.model.apply, state.states[-1], gradient, saved.progress)
            state.add_step(saved.save.step.batch, after, job.in_flight)
            digests[state_of(name, state.applied)] = private_digest(secret, after)
            on_step(done, len(steps))
    return len(steps), digests
