"""What the alliance is measured against: training on everyone's studies at once, or on one site's.

Both train one bottom, trunk and head in this process with no staleness. A round's batches are
computed side by side on the same weights, which makes it one large batch and uses several cores.
"""

import math
from collections.abc import Callable
from concurrent.futures import Executor, ThreadPoolExecutor
from itertools import repeat
from typing import Any

import numpy as np
from msgspec.structs import replace

from splitledger.audit.models import as_in_a_snapshot, evaluate, train_step
from splitledger.config.job import Job
from splitledger.config.names import as_choices
from splitledger.config.training import Training
from splitledger.data.opening import open_studies
from splitledger.data.sides import Past
from splitledger.errors import BadInputError
from splitledger.learning.hospital import BottomAndHead
from splitledger.learning.network.building import network_of
from splitledger.learning.network.check import check_last_batch
from splitledger.learning.scores import summarise
from splitledger.learning.studies import Batch, Indices, Studies
from splitledger.learning.tensors import decode, encode
from splitledger.learning.trunk import Trunk
from splitledger.protocol.models import RoundFacts

THREADS = 4  # more only queue for the interpreter's lock, and are slower


def baseline(
    job: Job, alone: str | None = None, past_of: Callable[[str], Past | None] = lambda _: None
) -> dict[str, Any]:
    """Trains on all sites' studies, or those of `alone`, and sums the scores up.

    With `[start]`, each site's past decides which studies the run itself would hold out.
    """
    check_hospital(job, alone, "--alone")
    names = [alone] if alone else job.hospitals
    sites = {name: open_studies(job, name, past_of(name)) for name in names}
    sizes = [sites[name].training_count or job.studies_of(name) for name in names]
    central = _for_a_pool(_unsplit(job), sum(sizes))
    trunk = Trunk(central)

    def model_of(studies: Studies) -> BottomAndHead:
        return BottomAndHead(central, central.hospitals[0], mock_secret(job, "baseline"), studies)

    with ThreadPoolExecutor(THREADS) as threads:
        pooled = model_of(_pool([*sites.values()], sizes))
        state, served = train(central, pooled, trunk, threads)
        # Its batches mix the sites, so one set of statistics is what it has learned with.
        state, statistics = as_in_a_snapshot(pooled, state, trunk, served)
        rest = repeat(state), repeat(trunk), repeat(served), repeat(statistics)
        scores = threads.map(evaluate, map(model_of, sites.values()), *rest)
        return summarise(dict(zip(names, scores, strict=True)))


def check_hospital(job: Job, name: str | None, option: str) -> None:
    if name not in (None, *job.hospitals):
        choices = as_choices(job.hospitals)
        raise BadInputError(f"`{option}` cannot be {name!r}. Use one of: {choices}.")


def mock_secret(job: Job, name: str) -> bytes:
    """Stands in for a hospital's secret where there is nobody to keep it from."""
    return f"{job.seed}/{name}".encode()


def central_job(job: Job, studies: int) -> Job:
    """Like `job` at one site, but without its training or privacy settings."""
    steps = job.epochs * math.ceil(studies / job.batch_size)
    # With no ledger to wait for, a short job does best with rounds smaller than the cluster's.
    training = Training(round_steps=max(1, min(32, steps // 1500)))
    return Job(
        studies=(studies,),
        seed=job.seed,
        epochs=job.epochs,
        batch_size=job.batch_size,
        network=job.network,
        data=job.data,
        training=training,
        versions=job.versions,
    )


def _unsplit(job: Job) -> Job:
    """Leaves out what only splitting asks for: a frozen, public bottom, and rounding at the cut."""
    network = replace(job.network, cut="float32", one_model=False)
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

    return Studies(sites[0].findings, read, sites[0].held_out, held_out_count=0)


def train(job: Job, model: BottomAndHead, trunk: Trunk, threads: Executor) -> tuple[bytes, bytes]:
    """Returns the final state of bottom and head, and the final trunk."""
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
    return private, trunk.served(shared)
