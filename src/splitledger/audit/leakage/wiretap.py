"""What a trunk server receives from a hospital: in a run that took place, or in a rehearsal.

No server keeps any of it, so a run's is computed again. Unlike replay, this follows only a few
hospitals, and takes the trunk's versions from the rounds' stored sums. Both of a step's gradients
must have the digests in the log, which shows that these are the bits that were sent.
"""

import collections
import dataclasses
import math
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any, NamedTuple

from msgspec.structs import replace

from splitledger.audit import disks
from splitledger.audit.baseline import THREADS, central_job, check_hospital, mock_secret, train
from splitledger.audit.log import Log, read_facts
from splitledger.audit.models import open_as_trained, open_trunk, train_step, with_pacs_cache
from splitledger.config.folder import RunFolder, load_kit
from splitledger.config.job import Job
from splitledger.config.node import role_of
from splitledger.data import drops
from splitledger.data.opening import counted, open_studies
from splitledger.data.sides import Past
from splitledger.errors import BadInputError, FatalError
from splitledger.hospital.dropping import gather_lists
from splitledger.identity.credentials import Credentials
from splitledger.learning import draws
from splitledger.learning.hospital import BottomAndHead
from splitledger.learning.network.approval import (
    load_approved_job,
    require_approved,
    require_code_in,
)
from splitledger.learning.network.parts import Skips
from splitledger.learning.studies import Studies
from splitledger.learning.tensors import decode
from splitledger.learning.trunk import Trunk
from splitledger.protocol.entries import Closed, Saved
from splitledger.protocol.models import Buffer, HospitalPass, TrunkModel
from splitledger.protocol.steps import Blob, digest, of_the_gradient, step_name, vote_digest


class Overheard(NamedTuple):
    """One step. Its activations are too large to keep, and follow from `batch` and `state`."""

    batch: int
    state: bytes  # the hospital's, for the attacks that are told its weights
    features: bytes
    feature_gradient: bytes


class Victim(BottomAndHead):
    """A hospital whose steps are overheard."""

    def __init__(self, job: Job, name: str, secret: bytes, studies: Studies, *of_run: Any) -> None:
        super().__init__(job, name, secret, studies, *of_run)
        self.job, self.name, self.secret, self.studies = job, name, secret, studies
        self.overheard: dict[int, Overheard] = {}  # by batch

    def begin(self, state: bytes, batch: int) -> HospitalPass:
        def note(features: bytes, gradient: bytes) -> None:
            self.overheard[batch] = Overheard(batch, state, features, gradient)

        return _Tapped(super().begin(state, batch), note)

    def skips(self, step: Overheard) -> Skips:
        """What the head took from the bottom, which no trunk server sees."""
        if not self._bottom.has_skips:
            return ()
        images, key = self._network.images(self.read(step.batch).scans), self.chance_key(step.batch)
        return self._bottom.train(decode(step.state), images, *key).skips

    def steps(self) -> list[Overheard]:
        return sorted(self.overheard.values())


class _Tapped:
    def __init__(self, own: HospitalPass, note: Callable[[bytes, bytes], None]) -> None:
        self._own, self._note = own, note
        self.activations, self.loss = own.activations, math.nan
        self.leaving, self.arriving = own.leaving, own.arriving

    def turn(self, features: Buffer) -> bytes:
        self._note(bytes(features), gradient := self._own.turn(features))
        return gradient

    def finish(self, activation_gradient: Buffer) -> bytes:
        return self._own.finish(activation_gradient)


def victims_in(source: Path, name: str | None, steps: int) -> tuple[str, list[Victim]]:
    """Overhears a run's folder, or rehearses a job file or a kit. It also says which, in words."""
    if source.is_dir() and len(RunFolder(source).node_files()) != 1:
        require_code_in(folder := RunFolder(source), folder.job())
        victims = overhear(folder, name, steps)
        names = ", ".join(victim.name for victim in victims)
        return f"{names}, recomputed and checked against the log's digests", victims
    if source.is_dir():
        node = load_kit(source)
        if role_of(node.name) != "hospital" or name not in (None, node.name):
            raise BadInputError(
                f"{source} is the kit of {node.name}. Name the kit of the hospital to attack."
            )
        job, name = node.own_job(), node.name
        require_approved(job, node.policy)
        own = Credentials(Path(node.credentials))
        gather_lists(node)
        dropped = drops.known_in(own.folder)
        past = Past(secret=own.secret(), fixed=dropped) if own.secret_file.exists() else None
    else:
        job, past = load_approved_job(source), None
    victim = rehearse(job, name, steps, past)
    return "a rehearsal on one site's studies, in which nothing left this machine", [victim]


def rehearse(job: Job, name: str | None, steps: int, past: Past | None = None) -> Victim:
    """Trains the job's network on one site's studies alone, for about `steps` at most."""
    check_hospital(job, name, "--hospital")
    name = name or min(job.hospitals, key=job.studies_of)
    studies = open_studies(job, name, past)
    job = counted(job, name, studies)
    count = min(job.studies_of(name), steps * job.batch_size)
    epochs = min(job.epochs, steps * job.batch_size // count)
    alone = central_job(replace(job, epochs=epochs), count)
    # Drawn from all, since a site's list may be sorted by finding.
    drawn = draws.permutation(job.studies_of(name), "rehearsal")
    some = dataclasses.replace(studies, training=lambda numbers: studies.training(drawn[numbers]))
    victim = Victim(alone, alone.hospitals[0], mock_secret(job, name), some)
    with ThreadPoolExecutor(THREADS) as threads:
        collections.deque(train(alone, victim, Trunk(alone), threads), maxlen=0)
    return victim


def overhear(folder: RunFolder, only: str | None, steps: int) -> list[Victim]:
    """Follows the smallest hospitals, or `only` one, from their first step until `steps` are up."""
    log = read_facts(folder)
    check_hospital(log.job, only, "--hospital")
    names = [only] if only else sorted(log.remaining(log.job.hospitals), key=log.job.studies_of)
    feeds = (item.fact for name in names for item in log.feeds[name])
    chosen = [fact for fact in feeds if isinstance(fact, Saved)][:steps]
    if not chosen or not log.state.terms:
        raise BadInputError(
            f"{folder.root} has no saved step to attack. To attack a rehearsal, name "
            f"{folder.job_file}."
        )
    followed = dict.fromkeys(saved.save.step.id.hospital for saved in chosen)
    for name in followed:
        credentials = folder.credentials(name)
        if drops.replaced_in(credentials).kept or drops.pending_in(drops.fixed_in(credentials)):
            raise BadInputError(
                f"{name} has dropped patients, so its first steps cannot be computed again. Name "
                "another hospital with `--hospital`."
            )
    job = with_pacs_cache(log.job, folder)
    victims = {
        name: open_as_trained(
            Victim, job, name, Credentials(folder.credentials(name)), folder.state(name)
        )
        for name in followed
    }
    _recompute(folder, log, victims, sorted(chosen, key=lambda saved: saved.index))
    return list(victims.values())


def _recompute(
    folder: RunFolder, log: Log, victims: dict[str, Victim], chosen: list[Saved]
) -> None:
    """Trains the victims on these steps again, so that they are overheard."""
    trunk = open_trunk(folder, log)
    readers = collections.Counter(saved.save.version for saved in chosen)
    versions, served = _versions(folder, log, trunk, sorted(readers)), {}
    states = {name: [victim.initial_state()] for name, victim in victims.items()}
    for saved in chosen:
        save, name = saved.save, saved.save.step.id.hospital
        while save.version not in served:
            version, served[version] = next(versions)
        victim, read = victims[name], states[name][save.private_version]
        own, of_trunk = train_step(victim, read, save.step.batch, trunk, served[save.version])
        voted = vote_digest(victim.secret, step_name(log.run, save.step), own, save.private_digest)
        found = of_the_gradient(voted), digest(of_trunk)
        if found != (of_the_gradient(save.private_digest), save.trunk_digest):
            raise FatalError(
                f"Step {save.step.id.text(log.run)} now gives a different result than when it was "
                "saved. `splitledger replay DIR` shows where the run first differs."
            )
        states[name].append(victim.apply(states[name][-1], own, saved.progress))
        readers[save.version] -= 1
        if not readers[save.version]:
            del served[save.version]


def _versions(
    folder: RunFolder, log: Log, trunk: TrunkModel, wanted: Iterable[int]
) -> Iterator[tuple[int, bytes]]:
    """Each as it was served, made from the one before or from a checkpoint that is nearer."""

    def stored(blob: Blob) -> bytes:
        if data := disks.find_blob(folder, log.holders, blob):
            return data
        raise BadInputError(
            f"{folder.root}: no trunk server has the {blob.kind} of round {blob.label}. To attack "
            f"a rehearsal instead, name {folder.job_file}."
        )

    rounds, state, reached = log.facts(Closed), trunk.initial_state(), 0
    for version in wanted:
        for closed in reversed(rounds[reached:version]):
            if checkpoint := closed.round.state_blob:
                state, reached = stored(checkpoint), closed.round.version
                break
        for closed in rounds[reached:version]:
            state = trunk.advance(state, stored(closed.round.sum_blob), closed.facts)
        reached = version
        yield version, bytes(trunk.served(state))
