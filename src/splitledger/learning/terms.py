"""The terms on which this machine would train a job: the job, the network's code and the numerics.

The log's first entry records those of the run, and a node whose own differ does not take part. The
numerics are compared by a *fingerprint*: a digest of one step and one round on made-up studies.
"""

import functools
from importlib.metadata import version

import numpy as np
from blake3 import blake3

from splitledger.config.job import Data, Job
from splitledger.config.network import NetworkChoice
from splitledger.learning import draws
from splitledger.learning.hospital import BottomAndHead
from splitledger.learning.network.building import BuiltNetwork, network_of
from splitledger.learning.network.user_code import code_digest
from splitledger.learning.studies import Batch, Indices, Studies
from splitledger.learning.trunk import Trunk
from splitledger.protocol.entries import Begin
from splitledger.protocol.models import RoundFacts

_STUDIES = 4


def own_terms(job: Job, trunk_digest: bytes = b"") -> Begin:
    numerics, metric = fingerprint(job.network, job.data.findings), network_of(job).task.metric
    return Begin(job.identity(), numerics, trunk_digest, code_digest(job.network), metric=metric)


def fingerprint(network: NetworkChoice, findings: tuple[str, ...] = ()) -> str:
    release = version("torch").partition("+")[0]
    bits = blake3(_train_once(network, findings)).hexdigest(8)
    return f"torch-{release}/avx2/1-thread/channels-last/{bits}"


def _train_once(network: NetworkChoice, findings: tuple[str, ...]) -> bytes:
    """Returns every gradient and state that came out."""
    job = Job(studies=(_STUDIES,), network=network, data=Data(findings=findings))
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
    shared = trunk.advance(shared, trunk.add(None, [(facts.weight, trunk_gradient)]), facts)
    private = hospital.apply(private, private_gradient, facts.progress)
    return b"".join([activation_gradient, trunk_gradient, private_gradient, shared, private])


def _noise(network: BuiltNetwork, indices: Indices) -> Batch:
    scans = draws.uniform((len(indices), *network.input_shape), "probe scans") - 0.5
    labels = draws.uniform((len(indices), *network.label_shape), "probe labels") < 0.5
    return Batch(scans, labels.astype(np.float32))
