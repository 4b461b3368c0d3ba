"""What a trunk server decides about the jobs, as pure functions of the queue and of a job's log.

`lifecycle.py` asks the job's process, keeps the time, and proposes what these functions return.
"""

import math
from collections.abc import Mapping

from msgspec.structs import replace

from splitledger.protocol.entries import Order, Retire, Stop
from splitledger.protocol.messages import Status
from splitledger.protocol.notices import MOST_WORDS, Close, Retirements
from splitledger.protocol.queue import CANCELLED, NO_SITE, Queued
from splitledger.protocol.snapshots import SKIPPED


def next_job(
    line: list[Queued], opened: list[Queued], most_jobs: Mapping[str, int]
) -> Queued | None:
    """No job passes one that it would hold up, or small jobs could starve a large one.

    `most_jobs` has how many jobs may be open, as each open job's process has said.
    """
    free = (job for n, job in enumerate(line) if not any(map(job.excludes, opened + line[:n])))
    job = next(free, None)

    def has_room(other: Queued) -> bool:
        """Until its process says, it is taken to have, unless the job has tried that."""
        assert job
        unsaid = math.inf if job.place < other.place else 0
        return most_jobs.get(other.run, unsaid) > len(opened)

    return job if job and all(map(has_room, opened)) else None


def crowds_another(job: Queued, opened: list[Queued], most_jobs: Mapping[str, int]) -> bool:
    """It may have been opened before an earlier job's process could say how much it needs."""
    earlier = [each for each in opened if each.place < job.place]
    return any(most_jobs.get(each.run, math.inf) <= len(earlier) for each in earlier)


def orders_for(job: Queued, status: Status, gone: set[str]) -> list[Order]:
    """Returns what the job's log has yet to hear of the queue."""
    away = [site for site in unretired(status) if job.stays_away(site) and not status.finished]
    orders: list[Order] = [] if has_no_site(job, status) else [*map(Retire, away)]
    servers = gone.intersection(status.roster.at("added", "serving", "draining"))
    orders += [Retire(server) for server in sorted(servers) if status.roster.may_retire(server)]
    is_short = bool(status.steps_left or status.stopped) and not status.finished
    if job.is_cancelled and is_short and (status.paused or not status.cancelled):
        orders.append(Stop(is_cancellation=True))
    elif status.steps_left and not status.stopped and job.is_stopped_by(status.saved):
        orders.append(Stop())
    return orders


def retirements_to_tell(job: Queued, status: Status) -> Retirements | None:
    """The queue needs no word of a site that stays away, or of the first job, which runs alone."""
    as_of = status.generation.number, status.position
    sites = tuple(site for site in job.job.hospitals if site in status.retired)
    is_news = not all(map(job.stays_away, job.retired ^ {*sites}))
    is_due = is_news and not job.is_first and as_of > job.retired_as_of
    return Retirements(job.run, as_of, sites) if is_due else None


def fault_of_the_servers(job: Queued, gone: set[str], is_deserted: bool) -> str:
    """A server may run a job that it has not been added to. Only a deserted job needs it then."""
    needed = {*(job.server_errors if is_deserted else job.roster)} - gone
    errors = {name: error for name, error in job.server_errors.items() if name in needed}
    if 2 * len(errors) <= len({*job.roster} - gone):
        return ""
    name = min(errors)
    return f"most of its trunk servers keep stopping with an error. {name} says: {errors[name]}"


def fault_of_the_sites(job: Queued, status: Status | None) -> str:
    if (sites := awaited(job, status)) and all(job.site_is(site, "failing") for site in sites):
        return f"it keeps stopping with an error at {', '.join(sites)}, whose logs say why"
    return ""


def progress_in(status: Status) -> tuple[int, int]:
    return status.generation.number, status.durable


def ended(
    job: Queued, status: Status | None, failure: str, has_final_snapshot: bool = False
) -> Close:
    if job.finished and job.finished.close and not has_final_snapshot:
        return replace(job.finished.close, turn=job.turn)  # no later error can fail it
    if status and status.finished and not status.may_change_best:  # likewise
        failure, has_final_snapshot = failure_in(status), True
    sites = unretired(status) if status else job.job.hospitals
    hospitals = tuple(site for site in sites if has_final_snapshot or not job.stays_away(site))
    known, saved = (tuple(status.saved_by_hospital), status.saved) if status else ((), 0)
    return Close(
        job.run, job.turn, failure[:MOST_WORDS], hospitals, has_final_snapshot, known, saved
    )


def failure_in(status: Status) -> str:
    """Of a log that has a final snapshot."""
    if status.cancelled:
        return CANCELLED
    if any(each.is_spoilt for each in status.snapshots):
        return SKIPPED
    return NO_SITE if status.retired and not unretired(status) else ""


def unretired(status: Status) -> list[str]:
    return [site for site in status.saved_by_hospital if site not in status.retired]


def has_no_site(job: Queued, status: Status | None) -> bool:
    """Only its log says which hospitals are retired, and which the first job has admitted."""
    if job.has_no_site and not job.is_first:
        return True
    sites = (unretired(status) or [*status.saved_by_hospital]) if status else []
    return bool(sites) and all(map(job.stays_away, sites))


def scoring(job: Queued, status: Status) -> list[str]:
    sites = unretired(status)
    return [site for site in sites if not (job.stays_away(site) or job.site_is(site, "done"))]


def awaited(job: Queued, status: Status | None) -> list[str]:
    """The sites that have steps left or, if none has, those that the final snapshot waits for.

    Without its log, nothing is known of the first job's.
    """
    if not (status and status.ready):
        return [] if job.is_first else [s for s in job.job.hospitals if not job.stays_away(s)]
    staying = unretired(status)
    left = [s for s in staying if status.saved_by_hospital[s] < status.steps_by_hospital[s]]
    parties = {party for snapshot in status.snapshots for party in snapshot.awaited}
    return left or [site for site in staying if site in parties]
