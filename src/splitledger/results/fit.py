"""Fits a bottom and a head to a finished trunk, at a hospital that took no part in its training.

It all happens in this process, and nothing is sent. The trunk is *frozen*: its weights stay as they
are, and it runs in `eval` mode. A trunk with running statistics runs as in the alliance's steps
instead, and its statistics are then measured on this hospital's studies, as any other hospital's.
The head starts where every head of the alliance did, which is what the trunk has learned to serve.
At the end the bottom and the head are settled, as those of a snapshot are.
"""

import contextlib
import dataclasses
import itertools
import logging
from collections.abc import Callable, Iterator
from pathlib import Path

from msgspec.structs import replace
from safetensors import SafetensorError

from splitledger.audit import disks
from splitledger.audit.baseline import mock_secret, unapplied_privacy
from splitledger.audit.log import read_facts
from splitledger.audit.models import as_in_a_snapshot, evaluate
from splitledger.audit.snapshots import load_part
from splitledger.config.folder import RunFolder
from splitledger.config.job import Data, Job, Privacy
from splitledger.config.scans import Scans, scans_named
from splitledger.config.versions import NEWEST
from splitledger.data.opening import findings_of, open_own
from splitledger.data.sides import Past, Sides
from splitledger.errors import BadInputError, FatalError
from splitledger.learning import optimisers, own_statistics
from splitledger.learning.best_epoch import ScoredEpoch, best_epoch
from splitledger.learning.hospital import BottomAndHead
from splitledger.learning.network.building import BuiltNetwork, build_network, network_of
from splitledger.learning.network.parts import Part
from splitledger.learning.tensors import Tensors, decode, from_wire, pull_back, to_wire
from splitledger.learning.trunk import Trunk
from splitledger.protocol.entries import TRUNK
from splitledger.protocol.models import NonFiniteError, Scores
from splitledger.protocol.steps import digest
from splitledger.results.as_written import choice_for_results
from splitledger.results.model import OwnModel
from splitledger.results.trunks import choose_in

log = logging.getLogger(__name__)

_SITE = "hospital-0"  # of the job with one site that stands for the fit
_ANY_STUDIES = 10**9  # as planned until they have been counted


def scans_at(job: Job, place: str, labels: Path | None, one_study_per_patient: bool) -> Scans:
    """Read as the job's `[scans]` says, if it has one, but from here and into no cache."""
    like = job.scans and replace(job.scans, one_study_per_patient=False)
    scans = scans_named(place, labels, like)
    return replace(scans, one_study_per_patient=True) if one_study_per_patient else scans


def last_trunk(source: Path) -> bytes:
    """The trunk's part of the best or last snapshot of a run on one machine."""
    if not (folder := RunFolder(source)).is_on_one_machine:
        raise BadInputError(
            f"{source} is not the folder of a `run`, so it contains no trunk. Have an operator run "
            "`splitledger export DIR`, and give the file that they send you as `--trunk`."
        )
    facts = read_facts(folder)
    return load_part(folder, facts, choose_in(facts, None).number, TRUNK)


def trunk_in(path: Path, job: Job) -> bytes:
    """From the file that an operator's `export` wrote."""
    part, _ = own_statistics.apart(file := disks.read_file(path) or b"")
    origin = own_statistics.origin_of(file)
    if origin and origin.snapshot.parts.get(TRUNK) != digest(part):
        raise BadInputError(f"{path} is damaged. Have the operator send it again.")
    wanted = network_of(job).trunk.initial
    try:
        given = optimisers.weights_of(decode(part))
    except SafetensorError:
        given = {}
    if {n: w.shape for n, w in given.items()} != {n: w.shape for n, w in wanted.items()}:
        raise BadInputError(
            f"{path} is not a trunk of this job's network. Give `--trunk` the file that an "
            "operator wrote with `splitledger export`, and name the job file of that run."
        )
    return part


def fit(
    job: Job,
    scans: Scans,
    trunk_part: bytes,
    trained: Sides,
    epochs: int,
    tell: Callable[[str], None],
) -> tuple[OwnModel, bytes, Scores]:
    """Returns the model, its trunk and its held-out scores. `tell` is told how far it has come."""
    training = job.training
    if job.start:  # a rate of 0 kept the earlier run's weights, which this hospital has not got
        bottom, head = training.bottom_learning_rate or None, training.head_learning_rate or None
        training = replace(training, bottom_learning_rate=bottom, head_learning_rate=head)
    findings, choice = findings_of(job, job.hospitals[0]), choice_for_results(job)
    alone = Job(
        studies=(_ANY_STUDIES,),
        seed=job.seed,
        epochs=epochs,
        batch_size=job.batch_size,
        # A narrow cut's projections depend on the format.
        network=choice if choice.cut_kib else replace(choice, cut="float32"),
        data=Data(findings=findings),
        scans=replace(scans, measurements=findings),  # as no gradient leaves this process
        privacy=Privacy(common_start=job.privacy.common_start),
        training=replace(training, round_steps=1, staleness_steps=None),
        versions=NEWEST,  # even for an old trunk, which never sees a scan or a label
    )
    for note in unapplied_privacy(job.privacy, alone.privacy):
        log.warning("note: %s", note)
    unused = (f"hospital-{number}" for number in itertools.count(len(job.studies)))
    name = next(name for name in unused if name not in job.planned)  # which was not in the run
    own = open_own(replace(alone, studies={name: _ANY_STUDIES}), name, Past(inherited=trained))
    if own.window and alone.scans:  # which the site may have left to its scans' common range
        alone = replace(alone, scans=replace(alone.scans, window=own.window))
    for warning in own.warnings():
        log.warning("Warning: %s", warning)
    studies = own.studies()
    assert studies.training_count
    alone, secret = replace(alone, studies=(studies.training_count,)), mock_secret(job, "fit")
    network, trunk = network_of(alone), Trunk(alone)
    served = trunk.served(trunk_part)

    def scored(number: int, state: bytes) -> ScoredEpoch:
        state, statistics = as_in_a_snapshot(site, state, trunk, served)
        scores = evaluate(site, state, trunk, served, statistics)
        return ScoredEpoch(number, state, served, statistics, {_SITE: scores})

    with _thawed(network) if job.start else contextlib.nullcontext():
        site = BottomAndHead(alone, _SITE, secret, studies)
        ended = enumerate(_train(alone, site, decode(served), tell), start=1)
        wanted = (each for each in ended if training.keeps_best or each[0] == epochs)
        best = best_epoch(itertools.starmap(scored, wanted), training.patience)
    if training.keeps_best:
        log.warning("The best epoch was %d, of at most %d.", best.number, epochs)
    origin = {"fitted_to_trunk": digest(trunk_part).hex()}
    model = OwnModel(alone, secret, studies.findings, network, best.own_part, origin)
    return model, own_statistics.in_place(trunk_part, best.statistics), best.scores[_SITE]


@contextlib.contextmanager
def _thawed(network: BuiltNetwork) -> Iterator[None]:
    """Has the frozen layers of the bottom and the head trained, unless they are pretrained.

    In a job with `[start]`, those had an earlier run's weights. Here they would stay random.
    """
    setting = dataclasses.replace(network.setting, key=(network.seed + 1,))
    others = build_network(network.choice, setting).parts
    before = {part: part.trained for part in (network.bottom, network.head)}
    for part, trained in before.items():
        other = Part(part.name, others[part.name]).initial
        own = part.attributes  # which names all its weights, and no statistics
        drawn = (n for n in own.keys() - network.pretrained if not other[n].equal(part.initial[n]))
        layers = {name.rpartition(".")[0] for name in drawn if name not in trained}
        part.trained = [n for n in own if n in trained or n.rpartition(".")[0] in layers]
        if layers:
            log.warning(
                "note: the %s's frozen layers are trained, as this hospital does not have the "
                "weights of `start` for them.",
                part.name,
            )
    head, offsets = network.head, network.offsets
    biases = (name for name in head.trained if name.endswith(".bias") and name not in offsets)
    network.offsets = offsets + [n for n in biases if head.initial[n].shape == network.logit_shape]
    try:
        yield
    finally:
        network.offsets = offsets
        for part, trained in before.items():
            part.trained = trained


def _train(
    job: Job, site: BottomAndHead, frozen: Tensors, tell: Callable[[str], None]
) -> Iterator[bytes]:
    """Yields the bottom and the head after each epoch."""
    network, state = network_of(job), site.initial_state()
    for step in range(steps := job.total_steps):
        try:
            outer = site.begin(state, step)
            bitmaps = network.wire.bitmaps_in(outer.activations)
            received = network.wire.unpack(outer.activations).requires_grad_()
            if site.has_trunk_statistics:
                features = network.trunk.train(frozen, received, *site.chance_key(step)).output
            else:
                features = network.trunk.frozen(frozen, received)
            pulled = from_wire(outer.turn(to_wire(features)), network.feature_shape)
            gradient = pull_back([(features, pulled)], {"": received})[""]
            sent_back = network.wire.pack_gradient(gradient, bitmaps)
            state = site.apply(state, outer.finish(sent_back), progress=1)
        except NonFiniteError as error:
            raise FatalError(f"In step {step}, {error}. Check the scans' scale.") from None
        tell(f"step {step + 1:,} of {steps:,}")
        if (step + 1) % job.batches_of(_SITE) == 0:
            yield state
