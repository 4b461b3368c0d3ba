"""Joins a hospital's model to the studies that its job names."""

import functools
from pathlib import Path
from typing import TYPE_CHECKING

from splitledger.config.job import Job
from splitledger.data import medmnist, synthetic
from splitledger.errors import BadInputError
from splitledger.learning.studies import Studies
from splitledger.protocol.accounts import MOST_TIMES_PLANNED, recount_problem

if TYPE_CHECKING:
    from splitledger.data.fingerprint import Fingerprint
    from splitledger.data.own_studies import OwnStudies
    from splitledger.learning.hospital import BottomAndHead


def check_data(job: Job) -> None:
    """Raises `BadInputError` if the job's file of studies cannot be read. Does not import torch."""
    if job.data.npz is not None:
        medmnist.read_file(job)


def open_studies(job: Job, name: str) -> Studies:
    if job.data.findings:
        return open_own(job, name).studies()
    if job.data.npz is None:
        return synthetic.open_studies(job, name)
    return medmnist.open_studies(job, name)


def counted(job: Job, name: str, studies: Studies) -> Job:
    """The job as that hospital trains it: on as many studies as it has."""
    return job.counting({name: studies.training_count}) if studies.training_count else job


def warnings_of(job: Job, name: str, own: "OwnStudies") -> list[str]:
    has, planned = len(own.training), job.planned_of(name)
    misfit = (
        f"{name} has {has:,} studies to train on, and the job plans for {planned:,}. It will train "
        f"on all of them, but its learning rates would fit better if `studies` said {has:,}."
    )
    is_far_off = not planned / 2 <= has <= 2 * planned
    warnings = own.patients_warning(), own.names_warning(), misfit if is_far_off else None
    return [words for words in warnings if words]


def findings_of(job: Job, name: str) -> tuple[str, ...]:
    """Without reading a hospital's own scans."""
    return job.data.findings or open_studies(job, name).findings


def open_held(
    job: Job, name: str, secret: bytes, kept: Path
) -> tuple[Studies, "Fingerprint | None"]:
    """A hospital's own studies come with the fingerprint in `kept`, and are held to it."""
    if not job.data.findings:
        return open_studies(job, name), None
    from splitledger.data.fingerprint import Fingerprint
    from splitledger.learning.hospital import SampleOrder

    own = open_own(job, name)
    studies = own.studies()
    order = SampleOrder(counted(job, name, studies), name, secret)
    fingerprint = Fingerprint(kept, own, secret, order.places_in)
    return fingerprint.guarding(studies), fingerprint


def open_unchanged(job: Job, name: str, secret: bytes, kept: Path) -> Studies:
    """For those who check a run, and cannot accept a correction."""
    studies, fingerprint = open_held(job, name, secret, kept)
    if fingerprint and fingerprint.changes:
        heading = (
            f"these studies have changed since {name} last started. Put them back as they were, or "
            "start the hospital, which will accept the changed studies that no saved step has read."
        )
        raise BadInputError(fingerprint.listed(heading, fingerprint.changes))
    return studies


def open_hospital(
    job: Job, name: str, secret: bytes, start: bytes | None = None
) -> "BottomAndHead":
    from splitledger.learning.hospital import BottomAndHead

    studies = open_studies(job, name)
    return BottomAndHead(counted(job, name, studies), name, secret, studies, start)


def open_own(job: Job, name: str) -> "OwnStudies":
    from splitledger.data.own_studies import OwnStudies
    from splitledger.data.sources import Wanted
    from splitledger.learning.network.building import network_of
    from splitledger.learning.network.check import check_lone_study, loss_takes

    if job.scans is None:
        raise BadInputError(
            f"The job has `data.findings`, but no `[scans]` says where {name}'s studies are. Add "
            "that table to its node file or, on one machine, to the job file: "
            "see docs/how-to/scans.md."
        )
    network = network_of(job, len(job.data.findings))
    wanted = Wanted(job.data.findings, network.task, network.input_shape)
    own = OwnStudies(job, name, job.scans.of(name), wanted)
    has = len(own.training)
    if has != job.counted.get(name, has):
        raise BadInputError(f"{own.origin}: {recount_problem(has, job.counted[name])}")
    if has > MOST_TIMES_PLANNED * job.planned_of(name):
        raise BadInputError(
            f"{own.origin}: {name} has {has:,} studies to train on, which is over "
            f"{MOST_TIMES_PLANNED} times the {job.planned_of(name):,} that the job plans its "
            f"learning rates for. Set the job's `studies` to about {has:,}, or hold out more "
            "studies."
        )
    if has % job.batch_size == 1:
        check_lone_study(network, name)
    own.check_blank_labels(functools.partial(loss_takes, network))
    return own
