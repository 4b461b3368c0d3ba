"""Turns a job file into the plan that is offered to the sites."""

import asyncio
import contextlib
import itertools
import logging
import re
import tomllib
from pathlib import Path

from msgspec.structs import replace

from splitledger.config.alliance import server_machine
from splitledger.config.files import as_toml
from splitledger.config.idle_keys import refuse_other_scans
from splitledger.config.job import Job, Start, load_job, require_same_outputs
from splitledger.config.names import as_choices
from splitledger.config.network import STAND_IN
from splitledger.config.timing import OPENING_S
from splitledger.config.training import length_warning
from splitledger.errors import BadInputError, FatalError
from splitledger.jobs import code
from splitledger.jobs.contacts import Contacts
from splitledger.jobs.folders import folder_of, lay_out
from splitledger.jobs.queue_replica import QueueReplica
from splitledger.learning.network.user_code import code_digest, copy_code, is_copied
from splitledger.operations.operator import Operator
from splitledger.operations.provision import tried
from splitledger.operations.sizing import as_begun
from splitledger.protocol.entries import TRUNK, Begin
from splitledger.protocol.notices import JOB_NAME, Inheritance, Plan
from splitledger.protocol.queue import Queued
from splitledger.protocol.retries import doubt_about_survey
from splitledger.protocol.snapshots import require_finite_start, usual_snapshot

log = logging.getLogger(__name__)

_MOST_JOB_BYTES = 1 << 18


def read_job(copy: QueueReplica, path: Path, name: str, draft: Path) -> tuple[Job, str]:
    """Returns the job and its code's digest, and puts the code that goes with it in `draft`.

    It may fork, so it is called before any thread starts.
    """
    if not re.fullmatch(JOB_NAME, name):
        raise BadInputError(
            f"`--name` cannot be {name!r}. Use up to 64 letters, digits, hyphens and underscores, "
            "and begin with a letter or a digit. A name may not look like a run ID, which has 8 to "
            "12 of the characters 0 to 9 and a to f."
        )
    job = _with_servers(copy, path, name, load_job(path).with_versions(None))
    _check_fit(copy, path, job)
    refuse_other_scans(job, path, load_job(Path(copy.config.job)).scans)
    # A command that is repeated must offer the same job, though the servers have changed since.
    earlier = next((each.job.chosen for each in copy.named(name)), None)
    machine = None if earlier else copy.config.server_machine or server_machine()
    job = tried(as_begun(job, path, earlier), path, machine, is_new=True)
    if job.scans:
        log.warning("The job's `[scans]` is ignored: each site's node file has its own.")
    if job.network.build != STAND_IN and is_copied(job.network):
        copy_code(job.network, draft)
    npz, digest = job.data.npz and Path(job.data.npz).name, code_digest(job.network)
    network, data = replace(job.network, path=None), replace(job.data, npz=npz)
    return replace(job, network=network, data=data, scans=None, written_in=None), digest


def _with_servers(copy: QueueReplica, path: Path, name: str, job: Job) -> Job:
    if "trunk_servers" in tomllib.loads(path.read_text("utf-8")):
        return job
    # A command that is repeated must offer the same job, though a server has come since.
    before = (each.job.trunk_servers for each in copy.named(name))
    return replace(job, trunk_servers=next(before, _count_servers(copy)))


def _count_servers(copy: QueueReplica) -> int:
    """Up to the first that is unknown, as a job's servers are numbered without a gap."""
    enrolled = copy.enrolled
    return next(count for count in itertools.count() if f"trunk-{count}" not in enrolled)


def _check_fit(copy: QueueReplica, path: Path, job: Job) -> None:
    enrolled = copy.config.own_job().hospitals
    if job.event or job.pace or job.limits or job.zones:
        raise BadInputError(
            f"{path}: `event`, `pace`, `limits` and `zones` work only with `splitledger run`, on "
            "one machine. Remove them."
        )
    if strangers := [site for site in job.hospitals if site not in enrolled]:
        raise BadInputError(
            f"{path}: `studies` has {strangers[0]}, which is not enrolled. Use some of "
            f"{as_choices(enrolled)}, or add the hospital to `admitted` in the alliance file and "
            "run `splitledger provision`."
        )


def _check_machines(copy: QueueReplica, path: Path, name: str, job: Job) -> None:
    """Only with a queue that is up to date, which says which servers have come and left."""
    if job.trunk_servers > (count := _count_servers(copy)):
        raise BadInputError(
            f"{path}: `trunk_servers` is {job.trunk_servers}, but the alliance has {count}. "
            "Lower it, or remove it to use them all."
        )
    together = copy.machines.in_words("one")
    if not copy.survive_a_loss(job.servers) and copy.named(name):
        raise BadInputError(
            f"There is a job {name} already, which `splitledger jobs` shows. It cannot be offered "
            f"again, as these servers have left or are {together}. For a new job, give `--name` "
            "a new name."
        )
    if not copy.survive_a_loss(job.servers) and job.trunk_servers == count < len(copy.enrolled):
        raise BadInputError(
            f"{copy.node_file} lacks trunk-{count}, which has never been started, and the servers "
            f"before it are {together}. Copy the node file from the latest `provision`."
        )
    if not copy.survive_a_loss(job.servers):
        raise BadInputError(
            f"{path}: `trunk_servers` is {job.trunk_servers}, which puts all the job's servers "
            f"{together}, whose loss would lose saved steps. Raise it, or remove it."
        )


async def fetch_earlier_code(copy: QueueReplica, contacts: Contacts, path: Path, job: Job) -> None:
    """Another operator may have offered it, and Python would then take this job's code for it."""
    for earlier in _jobs_at(copy, path, Path(job.start.run)) if job.start else ():
        plan = earlier.plan if earlier.has_final_snapshot and not earlier.is_removed else None
        if plan and not await contacts.fetch_code(plan, folder_of(copy, earlier).code):
            raise FatalError(f"No trunk server that answers has the code of job {earlier.name}.")


async def plan_of(
    copy: QueueReplica, path: Path, name: str, job: Job, digest: str, draft: Path
) -> Plan:
    _check_machines(copy, path, name, job := _with_servers(copy, path, name, job))
    if warning := length_warning(job.total_steps, job.trunk_servers):
        log.warning(warning)
    start = None
    if job.start:
        earlier, start = await _inheritance(copy, path, job, job.start)
        job = replace(job, start=Start(run=earlier, snapshot=start.snapshot))
    servers = {server: copy.enrolled[server] for server in job.servers}
    text, files = as_toml(job).decode(), code.listed(draft)
    if len(text) + 100 * len(files) > _MOST_JOB_BYTES:
        raise BadInputError(
            f"{path}: the job and the list of its {len(files):,} files are too long to offer. "
            "Install its code at each node with pip instead, and remove `network.path`."
        )
    plan = Plan(copy.config.run, name, text, digest, files, servers, start)
    code.require_well_formed(plan)
    code.require_as_offered(plan, draft)
    return plan


def _jobs_at(copy: QueueReplica, job_file: Path, place: Path) -> list[Queued]:
    """`start.run` is an earlier job's name, or else its folder in this kit."""
    if place.parent == job_file.parent.absolute() and (named := copy.queue.named(place.name)):
        return named
    if (folder := place.resolve()) == copy.kit.root:
        return copy.queue.named(copy.config.run)
    is_a_jobs = folder == copy.kit.later_job(folder.name).root.resolve()
    return copy.queue.named(folder.name) if is_a_jobs else []


def _require_same_constants(copy: QueueReplica, job: Job, earlier: Queued, path: Path) -> None:
    if job.network.build != STAND_IN:  # which has none, so that `submit` needs no PyTorch
        from splitledger.learning.network.constants import require_same_constants

        require_same_constants(*_with_their_code(copy, job, earlier, path), path)


def _require_same_draws(copy: QueueReplica, job: Job, earlier: Queued, path: Path) -> None:
    """It needs a thread of its own, and servers that have opened the earlier job."""
    from splitledger.audit.findings import Findings
    from splitledger.audit.sources.servers import TrunkServers
    from splitledger.learning.terms import require_same_draws

    def read_terms() -> Begin | None:
        with TrunkServers(lay_out(copy, earlier)) as servers:
            return servers.read_log(Findings()).state.terms

    require_same_draws(*_with_their_code(copy, job, earlier, path), read_terms, path)


def _with_their_code(copy: QueueReplica, job: Job, earlier: Queued, path: Path) -> tuple[Job, Job]:
    network = replace(job.network, path=load_job(path).network.path)
    return replace(job, network=network), load_job(Path(lay_out(copy, earlier).job))


async def _inheritance(
    copy: QueueReplica, path: Path, job: Job, start: Start
) -> tuple[str, Inheritance]:
    named = _jobs_at(copy, path, Path(start.run))
    if len(named) != 1:
        names = ", ".join(each.name for each in copy.queue.jobs)
        raise BadInputError(f"{path}: `start.run` must name one earlier job. Use one of: {names}.")
    if not (earlier := named[0]).has_final_snapshot:
        way_out = (
            "Run `splitledger retry` for that job. If it cannot train on, as when it has diverged, "
            "then `retire` each of its hospitals from it, and set `start.snapshot`."
            if earlier.is_over and earlier.has_begun and not earlier.is_removed
            else "Submit this job after that job has ended."
        )
        raise BadInputError(
            f"{path}: `start.run` is job {earlier.name}, which has not ended with a final "
            f"snapshot. {way_out}"
        )
    if earlier.is_removed:
        raise BadInputError(f"{path}: `start.run` is job {earlier.name}, which has been removed.")
    require_same_outputs(job, earlier.job, path)
    _require_same_constants(copy, job, earlier, path)
    with contextlib.closing(Operator(lay_out(copy, earlier))) as operator:
        try:
            asking = operator.until(lambda status: status.finished)
            final = await asyncio.wait_for(asking, OPENING_S)
        except TimeoutError:
            raise FatalError(f"No trunk server answers for job {earlier.name}.") from None
        if start.snapshot is None and final.may_change_best:  # that server may lack the last scores
            statuses = await operator.survey()
            if why := doubt_about_survey(statuses):
                raise FatalError(
                    f"Job {earlier.name} may have a better epoch, because {why}. Start those "
                    "servers, or set `start.snapshot`."
                )
            final = max([final, *filter(None, statuses.values())], key=lambda each: each.position)
        if job.network.build != STAND_IN:
            await asyncio.to_thread(_require_same_draws, copy, job, earlier, path)
    snapshots = final.snapshots
    number = usual_snapshot(snapshots) if start.snapshot is None else start.snapshot
    if number >= len(snapshots) or not (trunk := snapshots[number].trunk_blob):
        raise BadInputError(
            f"{path}: `start.snapshot` cannot be {number}. Use 0 to {len(snapshots) - 1}."
        )
    snapshots[number].require_every_round(number)
    require_finite_start(snapshots, number, earlier.job.versions, job.hospitals)
    parts = {site: part for site, part in sorted(snapshots[number].parts.items()) if site != TRUNK}
    trained = tuple(site for site, saved in sorted(final.saved_by_hospital.items()) if saved)
    return earlier.name, Inheritance(earlier.run, number, trunk, parts, trained)
