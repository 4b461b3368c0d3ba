"""Joins a hospital's model to the studies that its job names."""

from pathlib import Path
from typing import TYPE_CHECKING

from splitledger.config.job import Job
from splitledger.data import medmnist, synthetic
from splitledger.errors import BadInputError
from splitledger.learning.studies import Studies

if TYPE_CHECKING:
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


def open_unchanged(
    job: Job, name: str, secret: bytes, kept: Path, is_training: bool = False
) -> Studies:
    """Holds its own studies to the fingerprint in `kept`, which is taken as training begins."""
    if not job.data.findings:
        return open_studies(job, name)
    from splitledger.data import fingerprint

    own = _open_own(job, name)
    fingerprint.hold_to(kept, own, secret)
    studies = own.studies()
    if is_training:
        fingerprint.take(kept, own, secret)
    return studies


def open_hospital(
    job: Job, name: str, secret: bytes, start: bytes | None = None
) -> "BottomAndHead":
    from splitledger.learning.hospital import BottomAndHead

    return BottomAndHead(job, name, secret, open_studies(job, name), start)


def _open_own(job: Job, name: str) -> "OwnStudies":
    from splitledger.data.own_studies import OwnStudies
    from splitledger.learning.network.building import network_of

    if job.scans is None:
        raise BadInputError(
            f"The job has `data.findings`, but no `[scans]` says where {name}'s studies are. Add "
            "that table to its node file or, on one machine, to the job file: see docs/scans.md."
        )
    shape = network_of(job, len(job.data.findings)).input_shape
    return OwnStudies(job, name, job.scans.of(name), shape)
