"""Joins a hospital's model to the studies that its job names."""

import functools
from pathlib import Path
from typing import TYPE_CHECKING

from splitledger.config.job import Job
from splitledger.data import medmnist, synthetic
from splitledger.errors import BadInputError
from splitledger.learning.studies import Studies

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
        return _open_own(job, name).studies()
    if job.data.npz is None:
        return synthetic.open_studies(job, name)
    return medmnist.open_studies(job, name)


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

    own = _open_own(job, name)
    studies = own.studies()
    fingerprint = Fingerprint(kept, own, secret, SampleOrder(job, name, secret).places_in)
    return fingerprint.guarding(studies), fingerprint


def open_unchanged(job: Job, name: str, secret: bytes, kept: Path) -> Studies:
    """For those who check a run, and cannot accept a correction."""
    studies, fingerprint = open_held(job, name, secret, kept)
    if fingerprint and fingerprint.changes:
        heading = (
            f"these studies have changed since {name} last started. Put them back as they were, "
            "or start it, and it will accept those that no saved step has read."
        )
        raise BadInputError(fingerprint.listed(heading, fingerprint.changes))
    return studies


def open_hospital(
    job: Job, name: str, secret: bytes, start: bytes | None = None
) -> "BottomAndHead":
    from splitledger.learning.hospital import BottomAndHead

    return BottomAndHead(job, name, secret, open_studies(job, name), start)


def _open_own(job: Job, name: str) -> "OwnStudies":
    from splitledger.data.own_studies import OwnStudies
    from splitledger.learning.network.building import network_of
    from splitledger.learning.network.check import loss_takes

    if job.scans is None:
        raise BadInputError(
            f"The job has `data.findings`, but no `[scans]` says where {name}'s studies are. Add "
            "that table to its node file or, on one machine, to the job file: see docs/scans.md."
        )
    network = network_of(job, len(job.data.findings))
    own = OwnStudies(job, name, job.scans.of(name), network.input_shape)
    own.check_blank_labels(functools.partial(loss_takes, network))
    return own
