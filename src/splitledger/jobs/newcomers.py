"""The commands by which a hospital joins a job that is running.

The operator invites it. It approves the job as any site does, and so does each of the job's sites
whose policy asks for that. The queue then lets it enter (`protocol/queue.py`), and the servers
admit it to the job's log (`protocol/job_life.py`).
"""

from collections.abc import Iterator

from splitledger.config.names import as_choices
from splitledger.errors import BadInputError
from splitledger.hospital.welcome import Welcome
from splitledger.jobs import commands
from splitledger.jobs.queue_replica import QueueReplica
from splitledger.protocol.alliance import Alliance
from splitledger.protocol.notices import Invited, Welcomed
from splitledger.protocol.queue import Queued


def studies_of(copy: QueueReplica, site: str) -> int:
    if site not in (enrolled := copy.config.own_job()).hospitals:
        raise BadInputError(
            f"{site} is not enrolled. Name one of {as_choices(enrolled.hospitals)}, or add it to "
            "`admitted` in the alliance file and run `splitledger provision`."
        )
    return enrolled.planned_of(site)


async def invite(copy: QueueReplica, run: str, site: str, studies: int) -> Queued:
    async with commands.up_to_date(copy) as contacts:
        job = copy.job(run)
        if job.stays_away(site) or site in job.retired:
            raise BadInputError(f"{site} has left job {job.name}, which is final.")
        if site in job.job.founding or job.invited.get(site, studies) != studies:
            planned = job.invited.get(site) or job.job.planned_of(site)
            raise BadInputError(f"Job {job.name} has {site} already, with {planned:,} studies.")
        if site not in job.invited and (not job.is_open or job.is_cancelled or job.finished):
            raise BadInputError(
                f"Job {job.name} is not running, so nobody can join it. Name {site} in `studies` "
                "of a new job."
            )
        await commands.say(copy, contacts, Invited(run, site, studies))
        return copy.job(run)


async def welcome(copy: QueueReplica, name: str, newcomer: str) -> None:
    for known in (each for each in copy.known_jobs if each.name == name):
        if newcomer in (notes := Welcome(copy.credentials, known.run)).awaited():
            notes.approve(newcomer)  # it is in the job's log already, so the queue has no say
            return
    async with commands.up_to_date(copy) as contacts:
        job, own = commands.job_named(copy, name), copy.config.name
        if own not in job.hospitals or own == newcomer:
            raise BadInputError(f"{own} has no say in whether {newcomer} joins job {name}.")
        if newcomer not in job.invited:
            others = f" Name one of {as_choices(job.newcomers)}." if job.newcomers else ""
            raise BadInputError(f"{newcomer} has not been invited to job {name}.{others}")
        Welcome(copy.credentials, job.run).approve(newcomer)
        await commands.say(copy, contacts, Welcomed(job.run, [*job.invited].index(newcomer)))


def unapproved(copy: QueueReplica, job: Queued) -> Iterator[str]:
    """Says, at a hospital, which newcomers have joined without the approval that it asks for."""
    for site in [] if job.is_over else Welcome(copy.credentials, job.run).awaited():
        if site not in job.retired:
            yield f"{site} has joined without this site's `approve --newcomer {site}`."


def described(queue: Alliance, job: Queued) -> Iterator[str]:
    for site in job.newcomers:
        if awaited := job.awaited_for(site, queue.asking):
            yield f"{site} is invited, and waits for approval from {', '.join(awaited)}."
        elif queue.is_busy(site, but_for=job):
            yield f"{site} is invited, and joins when its other job has ended."
        else:
            yield f"{site} is invited, and joins when the job runs again."
