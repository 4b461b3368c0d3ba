"""Gives a baseline the weights that a job with `[start]` begins with.

A job file takes them from the run that it names. A run's folder has its own copies, as that name
may have passed to another run. A kit has the hospital's own part, and the operator hands out the
trunk. All are held to their digests, or the comparison would be with another start.
"""

import contextlib
from collections.abc import Callable
from pathlib import Path

from safetensors import SafetensorError

from splitledger.audit.baseline import Inherited
from splitledger.audit.log import read_facts
from splitledger.config.folder import RunFolder
from splitledger.config.job import Job
from splitledger.errors import BadInputError
from splitledger.hospital.gate import kit_of
from splitledger.hospital.job_records import has_begun_with, has_lost_its_start
from splitledger.hospital.origins import approved_plan
from splitledger.identity.credentials import Credentials
from splitledger.learning import own_statistics
from splitledger.learning.trunk import Trunk
from splitledger.protocol.queue import FIRST
from splitledger.protocol.steps import digest, private_digest
from splitledger.results import places
from splitledger.results.baselines import Heir


def heirs_of(
    job: Job,
    source: Path,
    trunk_file: Path | None,
    inherited_files: Callable[[Job, Path, RunFolder], dict[Path, bytes]],
    say: Callable[[str], None],
) -> Callable[[str | None], Heir]:
    """Returns what gives the start of one hospital's model, or of the pool's for None."""
    if job.start and source.is_dir() and not RunFolder(source).is_on_one_machine:
        heir = _in_a_kit(job, source, trunk_file)
        return lambda alone: heir
    if trunk_file:
        raise BadInputError("`--trunk` is only for a kit whose job has `[start]`. Leave it out.")
    if not job.start:
        return lambda alone: Heir(Inherited())
    folder = RunFolder(source if source.is_dir() else Path(job.start.run))
    files = _in_a_run(folder) if source.is_dir() else inherited_files(job, source, folder)
    nodes = {name: Credentials(folder.credentials(name)) for name in job.nodes}

    def heir_of(alone: str | None) -> Heir:
        """A pool has one bottom and head, and takes those of the largest hospital that has any."""
        names = [alone] if alone else sorted(job.hospitals, key=job.studies_of, reverse=True)
        trunk = files[nodes[job.servers[0]].start]
        if not (heir := next((name for name in names if nodes[name].start in files), None)):
            return Heir(Inherited(trunk))
        if len(names) > 1:
            say(f"note: the bottom and the head start from those of {heir}.")
        own = nodes[heir]
        return Heir(Inherited(trunk, files[own.start], own.secret()), own.folder)

    return heir_of


def _in_a_run(folder: RunFolder) -> dict[Path, bytes]:
    """Returns the starting weights under the paths that `inherited_files` gave them."""
    log, files = read_facts(folder), dict[Path, bytes]()
    for own in (Credentials(folder.credentials(name)) for name in log.job.hospitals):
        if has_lost_its_start(own):
            raise BadInputError(f"{own.start} is missing or damaged. Restore it from a backup.")
        files |= {own.start: weights} if (weights := own.starting_weights()) else {}
    first, terms = Credentials(folder.credentials(log.job.servers[0])).start, log.state.terms
    copies = (Credentials(folder.credentials(name)).starting_weights() for name in log.holders)
    for trunk in filter(None, copies):
        with contextlib.suppress(SafetensorError):
            if not terms or terms.trunk == digest(Trunk(log.job, trunk).initial_state()):
                return files | {first: trunk}
    raise BadInputError(f"{first} is missing or damaged. Restore it from a backup.")


def _in_a_kit(job: Job, root: Path, trunk: Path | None) -> Heir:
    if places.has_several_nodes(RunFolder(root)):
        raise BadInputError(f"{root} has several nodes' files. Name one hospital's own kit.")
    config = places.hospital_in(root, None)
    start, own = (
        approved_plan(kit_of(config), config.run).start,
        Credentials(Path(config.credentials)),
    )
    assert start and job.start
    earlier = Path(job.start.run).name
    folder = "DIR" if earlier == FIRST else f"DIR/jobs/{earlier}"
    whose = f" --hospital {config.name}" * (config.name in start.parts)
    command = f"splitledger export {folder} --snapshot {start.snapshot}{whose}"
    fix = f"Have the operator run `{command}`, and give that file as `--trunk`."
    if not trunk:
        raise BadInputError(f"The job in {root} starts from the trunk of job {earlier}. {fix}")
    part, _ = own_statistics.apart(trunk.read_bytes())
    if digest(part) != start.trunk.digest:
        raise BadInputError(f"{trunk} is not the trunk that the job in {root} starts from. {fix}")
    weights = own.starting_weights()
    is_filed = (weights and private_digest(own.secret(), weights)) == start.parts.get(config.name)
    if not (is_filed or has_begun_with(own, weights)):  # which were rebuilt past a wrong step, say
        raise BadInputError(
            f"{own.start} is missing or damaged. Start the hospital, which puts that file there "
            "when the job begins, or restore its folder from a backup."
        )
    return Heir(Inherited(part, weights, own.secret()), own.folder)
