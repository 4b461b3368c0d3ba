"""The terms on which this machine would train a job: the job, the network's code and the numerics.

The log's first entry records those of the run, and a node whose own differ does not take part. The
numerics are compared by a *fingerprint*: a digest of one step on made-up studies, and of what the
optimisers make of it.

A trunk with other numerics than the hospitals' has a fingerprint of its own, which only servers and
a replay must match. Two processors can agree for many steps and then part, so no sample is proof.
That fingerprint therefore names all that the libraries choose native kernels by. It also trains for
longer, and on a full batch, as kernels and their division among threads are chosen by shape.
"""

import functools
from collections.abc import Callable, Iterator
from importlib.metadata import version
from pathlib import Path

import numpy as np
import torch
from blake3 import blake3
from msgspec.structs import replace

from splitledger.config.job import Job
from splitledger.config.versions import FIRST
from splitledger.errors import BadInputError
from splitledger.learning import draws, muon
from splitledger.learning.hospital import BottomAndHead
from splitledger.learning.network.building import BuiltNetwork, blamed, network_of
from splitledger.learning.network.constants import has_drawn_constants
from splitledger.learning.network.user_code import code_digest, own_modules
from splitledger.learning.studies import Batch, Indices, Studies
from splitledger.learning.trunk import Trunk
from splitledger.protocol.entries import Begin
from splitledger.protocol.models import Buffer, RoundFacts

_STUDIES = 4
_PROBE_SHAPES = (96, 1152), (320, 202)  # the tall one takes strips, and parts of vectors
_TRUNK_ROUNDS, _ROUND_STEPS = 4, 4
_INSTRUCTIONS = ("avx", "amx", "fma")  # how the names of those that compute begin


def own_terms(job: Job, trunk_digest: bytes = b"") -> Begin:
    numerics, task = fingerprint(job), network_of(job).task
    terms = Begin(job.identity(), numerics, trunk_digest, code_digest(job.network))
    return replace(terms, metric=task.metric, higher_is_better=task.higher_is_better)


def require_same_draws(
    job: Job, earlier: Job, read_terms: Callable[[], Begin | None], job_file: Path
) -> None:
    """Another PyTorch may draw other constants from the same seed. The fingerprint shows it.

    `read_terms` reads the earlier job's log, which only a network with such constants needs.
    """
    if not (has_drawn_constants(job) and (then := read_terms())):
        return
    if own_terms(job).torch == then.torch:
        return
    with own_modules(earlier.network.path):
        now = own_terms(earlier)
    if now.numerics.replace(now.torch, then.torch) != then.numerics:
        raise BadInputError(
            f"{job_file}: `start.run` was trained with {then.torch}, and {now.torch} may draw its "
            "network's random constants differently. They are in no snapshot, so the earlier "
            f"weights might not fit them. Install {then.torch}."
        )


def fingerprint(job: Job) -> str:
    release = version("torch").partition("+")[0]
    bits = functools.reduce(blake3.update, _train_once(job), blake3())
    return f"torch-{release}/avx2/1-thread/channels-last/{bits.hexdigest(8)}"


def trunk_fingerprint(job: Job, trunk: Trunk) -> str:
    """This process and `trunk` must have the job's numerics."""
    release, numerics = version("torch").partition("+")[0], job.numerics
    processor = "any processor with AVX2" if numerics.trunk == "portable" else processor_kind()
    profile = f"PyTorch {release}'s {numerics.trunk} kernels in {numerics.threads_a_pass} thread(s)"
    problem = f'the trunk fails with `numerics.trunk = "{numerics.trunk}"`'
    with blamed(job.network, problem, "Choose other numerics."):
        return f"{profile} on {processor} (fingerprint {_train_trunk(job, trunk)})"


def processor_kind() -> str:
    """Its make, its widest vectors, a digest of all its kinds of vector, and a core's caches."""
    has = torch.cpu.get_capabilities()
    make = str(has["cpu_name"]).partition(" ")[0]
    kinds = " ".join(sorted(name for name in has if name.startswith(_INSTRUCTIONS) and has[name]))
    vectors = f"{torch.backends.cpu.get_cpu_capability()}-{blake3(kinds.encode()).hexdigest(2)}"
    caches = " and ".join(str(has[f"{level}_cache_size"] >> 10) for level in ("l1d", "l2"))
    return f"{make} with {vectors} and caches of {caches} KiB"


def _train_trunk(job: Job, trunk: Trunk) -> str:
    """Returns the digest of all that comes out of some rounds. The first step has a full batch.

    Portable kernels differ from the hospitals' only in their threads, which that one step shows.
    """
    is_brief = job.numerics.trunk == "portable" and job.versions.arithmetic != FIRST.arithmetic
    network, bits = network_of(job), blake3()
    state = trunk.initial_state()
    for number in range(1, _TRUNK_ROUNDS + 1):
        served, total = trunk.served(state), None
        for step in range(_ROUND_STEPS):
            studies = job.batch_size if (number, step) == (1, 0) else 2
            made_up = draws.uniform((studies, *network.activation_shape), "probe", number, step)
            inner = trunk.forward(served, network.wire.pack(torch.from_numpy(made_up)))
            pulled = draws.uniform((len(inner.features) // 4,), "probe gradient", number, step)
            activation_gradient, gradient = inner.backward((pulled - 0.5).tobytes())
            bits.update(inner.features).update(activation_gradient)
            if is_brief:
                probed = (gradient, *map(_probe_muon, _PROBE_SHAPES))
                return functools.reduce(blake3.update, probed, bits).hexdigest(8)
            total = trunk.add(total, [(1.0, gradient)])
        assert total is not None
        state = trunk.advance(state, total, RoundFacts(number, _ROUND_STEPS, 0.7, 3.0, 0.5))
    return bits.update(state).hexdigest(8)


def _train_once(like: Job) -> Iterator[Buffer]:
    """Yields every gradient and state that came out."""
    job = Job(studies=(_STUDIES,), network=like.network, data=like.data, versions=like.versions)
    if job.versions.arithmetic != FIRST.arithmetic:
        job = replace(job, seed=like.seed)  # or every node would build and keep a second network
    built = network_of(job)
    findings = tuple(map(str, range(built.findings)))
    noise = functools.partial(_noise, built)
    studies = Studies(findings, noise, noise, held_out_count=0)
    hospital, trunk = BottomAndHead(job, "hospital-0", b"probe", studies), Trunk(job)
    private, shared = hospital.initial_state(), trunk.initial_state()

    outer = hospital.begin(private, 0)
    inner = trunk.forward(trunk.served(shared), outer.activations)
    activation_gradient, trunk_gradient = inner.backward(outer.turn(inner.features))
    private_gradient = outer.finish(activation_gradient)

    facts = RoundFacts(number=1, steps=1, weight=0.7, mean_staleness=3.0, progress=0.5)
    private = hospital.apply(private, private_gradient, facts.progress)
    yield from (activation_gradient, trunk_gradient, private_gradient)
    if job.versions.arithmetic == FIRST.arithmetic or built.has_own_round_optimiser:
        yield trunk.advance(shared, trunk.add(None, [(facts.weight, trunk_gradient)]), facts)
    else:  # a round of Muon on a large trunk would hold up every node's start
        yield from (shared, *map(_probe_muon, _PROBE_SHAPES))
    yield private


def _probe_muon(shape: tuple[int, int]) -> bytes:
    """Returns what Muon makes of a made-up gradient. The hospital's update has tried the rest."""
    gradient = torch.from_numpy(draws.uniform(shape, "probe matrix") - 0.5)
    return muon.step(gradient, gradient, damping=0.8).numpy().tobytes()


def _noise(network: BuiltNetwork, indices: Indices) -> Batch:
    scans = draws.uniform((len(indices), *network.input_shape), "probe scans") - 0.5
    labels = draws.uniform((len(indices), *network.label_shape), "probe labels") < 0.5
    return Batch(scans, labels.astype(np.float32))
