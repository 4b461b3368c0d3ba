"""What the alliance is measured against: training on everyone's studies at once, or on one site's.

Both train one bottom, trunk and head in this process with no staleness. A round's batches are
computed side by side on the same weights, which makes it one large batch and uses several cores.

A baseline follows the job's `[training]` and `[start]`, so that a tuned run meets a tuned baseline.
Keys about machines, links and faults have nothing to act on. `unapplied` names the others that it
leaves out, which are the price of splitting, and so a part of what the comparison is to show.
"""

import math
from collections.abc import Callable, Iterator, Mapping
from concurrent.futures import Executor, ThreadPoolExecutor
from itertools import repeat
from typing import Any, NamedTuple

import numpy as np
from msgspec.structs import replace

from splitledger.audit.models import as_in_a_snapshot, evaluate, train_step
from splitledger.config.job import Job, Privacy
from splitledger.config.names import as_choices
from splitledger.data.opening import open_studies
from splitledger.errors import BadInputError, FatalError
from splitledger.learning.best_epoch import ScoredEpoch, best_epoch
from splitledger.learning.hospital import BottomAndHead
from splitledger.learning.network.building import network_of
from splitledger.learning.network.check import check_last_batch
from splitledger.learning.scores import summarise
from splitledger.learning.studies import Batch, Census, Indices, Studies
from splitledger.learning.tensors import decode, encode
from splitledger.learning.trunk import Trunk
from splitledger.protocol.models import NonFiniteError, RoundFacts, Scores

THREADS = 4  # more only queue for the interpreter's lock, and are slower
_MOST_ROUND_STEPS = 32


class Inherited(NamedTuple):
    """What a baseline takes from the run that `[start]` names."""

    trunk: bytes | None = None
    own_part: bytes | None = None  # one hospital's bottom and head
    secret: bytes | None = None  # that hospital's, from which its bottom's constants are drawn


_NOTHING = Inherited()


def baseline(job: Job, alone: str | None = None) -> dict[str, Any]:
    """Trains on all sites' studies, or those of `alone`, and sums the scores up."""
    return summarise(train_baseline(job, alone).scores)


def train_baseline(
    job: Job,
    alone: str | None,
    inherited: Inherited = _NOTHING,
    opened: Mapping[str, Studies] | None = None,  # by default, as a new run would divide them
    on_scores: Callable[[Mapping[str, Scores]], object] = lambda _: None,  # of each scored epoch
) -> ScoredEpoch:
    """Returns the model of the last epoch, or of the best if the job keeps that."""
    check_hospital(job, alone, "--alone")
    names = [alone] if alone else job.hospitals
    sites = {name: opened[name] if opened else open_studies(job, name) for name in names}
    sizes = [sites[name].training_count or job.studies_of(name) for name in names]
    central = _for_a_pool(unsplit_job(job, alone), sum(sizes))
    trunk, secret = (
        Trunk(central, inherited.trunk),
        inherited.secret or mock_secret(job, "baseline"),
    )

    def model_of(studies: Studies) -> BottomAndHead:
        return BottomAndHead(central, central.hospitals[0], secret, studies, inherited.own_part)

    pooled, models = model_of(_pool([*sites.values()], sizes)), [*map(model_of, sites.values())]

    def scored(number: int, state: bytes, served: bytes) -> ScoredEpoch:
        # Its batches mix the sites, so one set of statistics is what it has learned with.
        state, statistics = as_in_a_snapshot(pooled, state, trunk, served)
        rest = repeat(state), repeat(trunk), repeat(served), repeat(statistics)
        scores = dict(zip(names, threads.map(evaluate, models, *rest), strict=True))
        on_scores(scores)
        return ScoredEpoch(number, state, served, statistics, scores)

    with ThreadPoolExecutor(THREADS) as threads:
        ended = train(central, pooled, trunk, threads)
        wanted = (each for each in ended if job.training.keeps_best or each[0] == job.epochs)
        try:
            best = best_epoch((scored(*each) for each in wanted), job.training.patience)
        except NonFiniteError as error:
            raise FatalError(
                f"The baseline has diverged: {error}. Lower the job's learning rates."
            ) from None
    return best._replace(trunk=trunk.whole(best.trunk))


def unapplied(job: Job, alone: str | None) -> list[str]:
    """Says which of the job's keys a baseline leaves out, although they change what is learned."""
    unsplit, said = unsplit_job(job, alone), []
    if job.network.one_model != unsplit.network.one_model:
        said.append("`network.one_model` is not applied: the baseline trains the bottom too.")
    if job.network.cut_kib != unsplit.network.cut_kib:
        said.append("`network.cut_kib` is not applied: nothing is sent, so the cut stays whole.")
    if job.network.cut not in (None, "float32", "sparse", unsplit.network.cut):
        said.append("`network.cut` is not applied: nothing is sent, so nothing is rounded.")
    if job.numerics.trunk == "bfloat16":
        said.append("`numerics.trunk` is not applied: it chooses the kernels of trunk servers.")
    if (_own_round_steps(job) or 1) > 1:
        said.append(
            "`training.round_steps` is only an upper limit: it counts the steps of all hospitals, "
            "and a baseline's rounds update the bottom and the head too."
        )
    return said + unapplied_privacy(job.privacy, unsplit.privacy)


def unapplied_privacy(asked: Privacy, applied: Privacy) -> list[str]:
    keys = (key for key in asked.__struct_fields__ if getattr(asked, key) != getattr(applied, key))
    return [f"`privacy.{key}` is not applied: nothing leaves the hospital." for key in keys]


def check_hospital(job: Job, name: str | None, option: str) -> None:
    if name not in (None, *job.hospitals):
        choices = as_choices(job.hospitals)
        raise BadInputError(f"`{option}` cannot be {name!r}. Use one of: {choices}.")


def mock_secret(job: Job, name: str) -> bytes:
    """Stands in for a hospital's secret where there is nobody to keep it from."""
    return f"{job.seed}/{name}".encode()


def central_job(job: Job, studies: int) -> Job:
    """Like `job` at one site, without the keys about machines."""
    steps, training = job.epochs * math.ceil(studies / job.batch_size), job.training
    # With no ledger to wait for, a short job does best with rounds smaller than the cluster's.
    round_steps = max(1, min(_own_round_steps(job) or _MOST_ROUND_STEPS, steps // 1500))
    return Job(
        studies=(studies,),
        seed=job.seed,
        epochs=job.epochs,
        batch_size=job.batch_size,
        network=job.network,
        data=job.data,
        privacy=job.privacy,
        training=replace(training, round_steps=round_steps, staleness_steps=None),
        versions=job.versions,
    )


def _own_round_steps(job: Job) -> int | None:
    """Returns the number that the user has set, and not one that `run` has chosen."""
    given = job.training.round_steps
    return None if given == job.chosen.round_steps else given


def unsplit_job(job: Job, alone: str | None) -> Job:
    """Leaves out what only splitting asks for: a frozen, public bottom, and a smaller cut.

    Pooled studies have left their hospitals, so they keep the job's noise. One that trains alone
    has nobody to hide its studies from, and noise would flatter the alliance.
    """
    if not (job.start and job.network.cut_kib):  # whose weights fit only its projections
        job = replace(job, network=replace(job.network, cut="float32", cut_kib=None))
    if alone:
        job = replace(job, privacy=Privacy(common_start=job.privacy.common_start))
    if job.start:  # the weights of one model fit only one model
        return job
    network = replace(job.network, one_model=False)
    return replace(job, network=network, data=replace(job.data, window=None))


def _for_a_pool(job: Job, studies: int) -> Job:
    """Leaves a study out if it would be a batch by itself, and the network cannot take that."""
    central = central_job(job, studies)
    if studies % job.batch_size == 1 and studies > 1:
        try:
            check_last_batch(network_of(central), central.hospitals[0], 1)
        except BadInputError:
            return central_job(job, studies - 1)
    return central


def _pool(sites: list[Studies], sizes: list[int]) -> Studies:
    """Numbers the sites' training studies one after another, so that a batch mixes them."""
    starts = np.cumsum([0, *sizes])

    def read(indices: Indices) -> Batch:
        owners = np.searchsorted(starts, indices, "right") - 1
        parts = [sites[at].training(indices[owners == at] - starts[at]) for at in np.unique(owners)]
        return Batch(*map(np.concatenate, zip(*parts, strict=True)))

    def census() -> Census:
        own = [site.census() for site in sites if site.census]
        firsts = zip(own, starts.tolist(), strict=False)
        ranks = {first + at: rank for each, first in firsts for at, rank in each.ranks.items()}
        return Census(sum(sizes), np.sum([each.missing for each in own], 0).tolist(), ranks)

    first = sites[0]
    return Studies(first.findings, read, first.held_out, 0, census=first.census and census)


def train(
    job: Job, model: BottomAndHead, trunk: Trunk, threads: Executor
) -> Iterator[tuple[int, bytes, bytes]]:
    """Yields the epochs done, the bottom and head, and the trunk, after a round that ends one."""
    epoch_steps = job.total_steps // job.epochs
    private, shared = model.initial_state(), trunk.initial_state()
    starts = range(0, job.total_steps, job.round_steps)
    for number, first in enumerate(starts, start=1):
        batches = range(first, min(first + job.round_steps, job.total_steps))
        rest = repeat(trunk), repeat(trunk.served(shared))
        gradients = list(threads.map(train_step, repeat(model), repeat(private), batches, *rest))
        steps, progress = len(batches), first / job.total_steps
        mean = trunk.add(None, [(1 / steps, gradient) for gradient, _ in gradients])
        total = trunk.add(None, [(1.0, gradient) for _, gradient in gradients])
        tensors, rules = decode(private), model.rules(len(starts), progress, progress)
        model.update(tensors, decode(mean), rules)
        private = encode(tensors)
        shared = trunk.advance(shared, total, RoundFacts(number, steps, steps, 0.0, progress))
        if trunk.is_spoilt(shared):
            raise NonFiniteError("a weight of the trunk is not finite")
        if (epochs := batches.stop // epoch_steps) > first // epoch_steps:
            yield epochs, private, trunk.served(shared)
