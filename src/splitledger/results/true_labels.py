"""Finds out which of a hospital's findings a true label has trained, and not only noise.

The weights say so themselves, through any chain of jobs: see `learning/untrained.py`. Those of
release 0.4.0 and earlier do not. For them the answer is in each job's census, for as long as the
hospital has that job's folder. None of this ever leaves the hospital.
"""

import functools
from collections.abc import Iterator
from pathlib import Path

import msgspec
import torch
from torch import Tensor

from splitledger.config.folder import RunFolder
from splitledger.config.job import Job
from splitledger.config.node import NodeConfig
from splitledger.config.versions import THIRD
from splitledger.errors import BadInputError, is_passing
from splitledger.hospital import origins
from splitledger.hospital.gate import kit_of
from splitledger.hospital.job_records import CENSUS
from splitledger.identity.credentials import Credentials
from splitledger.learning.studies import Census
from splitledger.learning.untrained import UNKNOWN, true_flags
from splitledger.storage.files import read_line

_Chain = Iterator[tuple[Job, Credentials]]  # the latest job first


def truly_trained(config: NodeConfig, job: Job, state: bytes, findings: int) -> Tensor:
    """Returns 1, 0 or `UNKNOWN` for each finding."""
    return _resolved(true_flags(state, findings), _chain_of(config, job))


def _resolved(flags: Tensor, chain: _Chain) -> Tensor:
    """`flags` are of weights that the first job of the `chain` has trained."""
    if UNKNOWN not in flags or not (last := next(chain, None)):
        return flags
    job, credentials = last
    start = credentials.starting_weights()
    inherited = true_flags(start, len(flags)) if start else torch.zeros_like(flags)
    if job.versions.arithmetic > THIRD.arithmetic:
        own = torch.zeros_like(flags)  # or the flag would not be unknown
    elif counted := read_line(credentials.folder / CENSUS):
        census = msgspec.json.decode(counted, type=Census)
        own = (torch.tensor(census.missing) < census.studies).float()
        own = own if own.shape == flags.shape else torch.ones_like(flags)  # a task of one's own
    else:  # the job had no noise for missing labels, so a flag that was new in it is true
        own = torch.where(inherited == 0, 1, UNKNOWN)
    before = _resolved(inherited, chain)
    found = torch.where((own == 1) | (before == 1), 1, own.minimum(before))
    return found.where(flags == UNKNOWN, flags)


def _chain_of(config: NodeConfig, job: Job) -> _Chain:
    """Ends early if a job's folder is gone."""
    own = Credentials(Path(config.credentials))
    yield job, own
    try:
        yield from _in_the_kit(config) if own.job else _on_this_machine(config.name, job, own)
    except BadInputError as error:
        if is_passing(error):
            raise


def _on_this_machine(name: str, job: Job, own: Credentials) -> _Chain:
    while job.start:
        folder = RunFolder(Path(job.followed(own.folder.parents[1], job.start.run)))
        earlier = Credentials(folder.credentials(name))
        if earlier.secret() != own.secret():  # another run has taken the folder's name
            return
        yield (job := folder.job()), (own := earlier)


def _in_the_kit(config: NodeConfig) -> _Chain:
    kit = kit_of(config)
    root, plan_of = RunFolder(Path(kit.job).parent), functools.partial(origins.approved_plan, kit)
    for name, run, job, _ in origins.earlier_jobs(kit, plan_of(config.run), plan_of):
        folders = (root.later_job(each).credentials(kit.name) for each in (f"{name}.{run}", name))
        found = (each for each in map(Credentials, filter(Path.exists, folders)) if each.job == run)
        earlier = Credentials(Path(kit.credentials)) if run == kit.run else next(found, None)
        if earlier is None:
            return
        yield job, earlier
