"""The commands that read the queue or add to it. Each can be interrupted, and then run again."""

import asyncio
import contextlib
import itertools
import logging
import tempfile
from collections.abc import AsyncIterator, Iterator
from pathlib import Path

from splitledger.config.folder import node_file_in
from splitledger.config.node import role_of
from splitledger.config.scans import Scans
from splitledger.config.timing import (
    LOOK_S,
    OPENING_S,
    ORDER_PATIENCE_S,
    QUEUE_PATIENCE_S,
    STOPPING_S,
)
from splitledger.errors import BadInputError, FatalError
from splitledger.identity.authorities import Authorities
from splitledger.identity.credentials import Credentials, write_private
from splitledger.jobs import code, consent, final_orders, offers, removal, upgrade
from splitledger.jobs.contacts import Contacts
from splitledger.jobs.folders import (
    fetch_trunk,
    folder_of,
    lay_out,
    look_for_mirror,
    policy_of,
)
from splitledger.jobs.queue_replica import QueueReplica
from splitledger.monitoring.escaping import one_line
from splitledger.operations.operator import Operator
from splitledger.protocol.alliance import MOST_OFFERS
from splitledger.protocol.messages import Inspect, Revoked, Status
from splitledger.protocol.notices import (
    Cancelled,
    LeftOut,
    Notice,
    Offer,
    Plan,
    Removed,
    Statement,
    StopAt,
    Warranted,
)
from splitledger.protocol.queue import NO_START, Queued
from splitledger.protocol.release import QUEUE
from splitledger.protocol.roster import ZONES_NOT_IN_FORCE
from splitledger.storage.files import make_folder
from splitledger.system.concurrency import every, now_s

log = logging.getLogger(__name__)

_RIGHTS = {"operator": "an operator", "hospital": "a hospital"}
_COMMANDS = {Cancelled: "cancel", LeftOut: "leave-out", Removed: "remove", StopAt: "stop"}


class OvertakenError(FatalError):
    """A command's notice has not counted, as another came before it."""


def open_copy(place: Path, role: str | None = None, doing: str = "") -> QueueReplica:
    """`role` is the one that may be `doing` this."""
    copy = QueueReplica(node_file_in(place))
    if role and role_of(name := copy.config.name) != role:
        raise BadInputError(
            f"{place} has the certificate of {name}, and only {_RIGHTS[role]} may {doing}. "
            f"Name {_RIGHTS[role]}'s kit."
        )
    return copy


def authorities_of(copy: QueueReplica) -> Authorities:
    """For what cannot be undone, and so must be beyond an operator's stolen key."""
    if not (copy.kit.authorities / "edge-key.pem").exists():
        raise BadInputError(
            f"{copy.kit.root} lacks the keys in authorities/, which are needed to remove a job or "
            "a trunk server for good. Name the folder that was given to `provision` as `--dir`."
        )
    return Authorities(copy.kit.authorities)


@contextlib.contextmanager
def _in_touch(copy: QueueReplica) -> Iterator[Contacts]:
    """A site's commands take turns, as they share one record of what they send."""
    is_site = role_of(copy.config.name) == "hospital"
    turn = consent.turn_to_answer(copy) if is_site else contextlib.nullcontext()
    with turn, Contacts(copy, copy.config.answers_egress_path) as contacts:
        yield contacts


@contextlib.asynccontextmanager
async def up_to_date(copy: QueueReplica, needs_the_ledger: bool = True) -> AsyncIterator[Contacts]:
    """Brings the copy up to the ledger's end or, if that is not needed, as near as it can."""
    with _in_touch(copy) as contacts:
        await _catch_up(contacts, needs_the_ledger or not (copy.count or _is_new(copy)))
        if contacts.current:
            await _repeat_lost_orders(copy, contacts, only_tells=not needs_the_ledger)
        await _delete_removed(copy)
        try:
            yield contacts
        finally:
            _note_servers_of_the_jobs(copy)


def _note_servers_of_the_jobs(copy: QueueReplica) -> None:
    """An operator runs no `serve`, which keeps each job's node file up to date at a hospital."""
    for job in copy.queue.jobs if role_of(copy.config.name) == "operator" else ():
        if job.has_begun and not job.is_removed:
            with contextlib.suppress(OSError):  # which `jobs` reports
                lay_out(copy, job)


async def _repeat_lost_orders(copy: QueueReplica, contacts: Contacts, only_tells: bool) -> None:
    """One that fails stops no other command. A command that only looks must change nothing."""
    for order in final_orders.lost(copy):
        job = copy.job(order.run)
        command = f"`splitledger {_COMMANDS[type(order)]}` for job {job.name}"
        may_go_on = job.is_over and not (job.is_cancelled or job.has_final_snapshot)
        if isinstance(order, Cancelled) and may_go_on and not job.is_removed:
            log.warning(
                "The servers have lost %s, as after a restore. The job has failed since, and "
                "`splitledger retry` lets it train again.",
                command,
            )
        elif copy.queue.is_in_force(order, copy.config.name):
            final_orders.note(copy, order)
        elif isinstance(order, LeftOut | StopAt) and job.has_final_snapshot:
            log.warning("The servers have lost %s, and the job has ended since.", command)
            final_orders.forget(copy, order)
        elif isinstance(order, Removed):
            log.warning(
                "Job %s was removed, but the servers have it again, as after a restore. Run "
                "`splitledger remove DIR %s --yes` again. To keep the job, delete %s instead.",
                job.name,
                job.name,
                copy.kit.queue / f"{job.run}.*.order",
            )
        elif only_tells and isinstance(order, StopAt):
            log.warning(
                "The servers have lost %s, as after a restore. `resume` repeats it, and so does "
                "your next command that changes the queue. The job then ends at step %s.",
                command,
                f"{order.saved:,}",
            )
        elif only_tells:
            log.warning(
                "The servers have lost %s, as after a restore. Run it again, or else your next "
                "command that changes the queue repeats it.",
                command,
            )
        else:
            log.warning("The servers have lost %s, as after a restore. It is repeated.", command)
            try:
                await _repeat(copy, contacts, job, order)
            except (BadInputError, FatalError) as error:
                log.warning("%s could not be repeated. %s", command, error)


async def _repeat(
    copy: QueueReplica, contacts: Contacts, job: Queued, order: Cancelled | LeftOut | StopAt
) -> None:
    if not isinstance(order, Cancelled):
        await say(copy, contacts, order)
    elif not job.is_over:
        await say(copy, contacts, Cancelled(job.run, job.attempt))


async def _delete_removed(copy: QueueReplica) -> None:
    """Another operator may have removed the job. A folder that resists stops no other command."""
    if role_of(copy.config.name) == "operator":
        for job in (each for each in copy.queue.jobs if each.is_removed):
            try:
                await asyncio.to_thread(removal.at_an_operator, copy, job)
            except OSError as error:
                log.warning("Some files of the removed job %s are left: %s", job.name, error)


def _is_new(copy: QueueReplica) -> bool:
    """Says whether an empty queue is the truth, as no earlier release can have left any job."""
    return not upgrade.is_needed(copy.queue.first.job)


async def _catch_up(contacts: Contacts, needs_the_ledger: bool = True) -> None:
    until_s = now_s() + QUEUE_PATIENCE_S
    while await contacts.compare_with_all():
        if contacts.current or not needs_the_ledger:
            return
        if now_s() > until_s:
            waits = (
                f" {name} waits for {what}." for name, what in contacts.waiting.items() if what
            )
            raise FatalError(
                "No trunk server can read the queue from the ledger, so nothing has changed there."
                f"{one_line(next(waits, ''))}"
            )
        await asyncio.sleep(LOOK_S)
    needed = contacts.network.trust.obstacle
    raise FatalError(
        "No trunk server answers about the queue. Check that the servers run `splitledger "
        "serve`." + (f" This command needs {needed}." if needed else "")
    )


def job_named(copy: QueueReplica, name: str) -> Queued:
    match copy.named(name):
        case [only]:
            return only
        case []:
            names = ", ".join(job.name for job in copy.queue.jobs)
            raise BadInputError(f"There is no job {name}. Use one of: {names}.")
        case several:
            runs = ", ".join(job.run for job in several)
            raise BadInputError(f"Several jobs are called {name}. Give a run ID instead: {runs}.")


async def look(
    copy: QueueReplica, name: str | None = None
) -> tuple[dict[str, int], dict[str, str]]:
    """Brings the copy and the jobs' folders up to date.

    Returns the saved steps of the runs that a server has counted, and what each server waits for.
    """
    async with up_to_date(copy, needs_the_ledger=False) as contacts:
        own = copy.config.name
        for job in [job_named(copy, name)] if name else copy.queue.jobs:
            if not job.is_first and (role_of(own) == "operator" or job.is_offered_to(own)):
                lay_out(copy, job)
                if not (name or role_of(own) == "operator" or job.is_approved_by(own)):
                    continue  # offers may be many, so a site fetches only what it asks to see
                with contextlib.suppress(*() if name else (BadInputError,)):
                    if not job.is_removed:
                        await contacts.fetch_code(job.plan, folder_of(copy, job).code)
        if name and role_of(own) == "operator" and not (job := job_named(copy, name)).is_removed:
            _keep_start(copy, job, await _lacking_start(copy, job))
        if contacts.silent:
            log.warning("%s did not answer.", ", ".join(contacts.silent))
        if not contacts.current:
            log.warning("The ledger did not answer, and may know more than is shown here.")
        for site, answer in itertools.chain(*contacts.withdrawals.values()):
            if site != own and answer.run in copy.queue.by_run:  # only to be shown
                copy.job(answer.run).declined.add(site)
        finished = {job.run: job.saved for job in copy.queue.jobs if job.finished}
        return contacts.saved | finished, contacts.waiting


async def running_repair(copy: QueueReplica) -> dict[str, str]:
    """Returns what each running job lacks of being whole. Only an operator may ask."""
    if role_of(copy.config.name) != "operator":
        return {}
    if not copy.queue.open:
        overruled = copy.config.zones.overruled_by(copy.queue.zones)
        why = ZONES_NOT_IN_FORCE if copy.has_later_zones else overruled
        return {"the earlier jobs": why and f"zones, as {why}"}
    return {f"job {job.name}": await _shortfall_of(copy, job) for job in copy.queue.open}


async def closed_repair(copy: QueueReplica) -> dict[str, str]:
    """Has each server read its files of the closed jobs, and returns the repairs that are due."""
    if role_of(copy.config.name) != "operator" or not copy.queue.closed:
        return {}
    with contextlib.closing(Operator(copy.config, QUEUE)) as operator:
        operator.network.learn(copy.servers)
        asking = (operator.ask(server, Inspect(counts=True), Status) for server in copy.staying)
        said = zip(copy.staying, await every(asking), strict=True)
    return {server: status.shortfall for server, status in said if status and status.shortfall}


async def _shortfall_of(copy: QueueReplica, job: Queued) -> str:
    shortfall = "no count can be made, as no trunk server answers for it"
    config = lay_out(copy, job)
    with contextlib.closing(Operator(config)) as operator, contextlib.suppress(TimeoutError):
        async with asyncio.timeout(ORDER_PATIENCE_S):
            counted = await operator.counted(await operator.survey())
            shortfall = next((each.shortfall for each in counted.values() if each), shortfall)
    return shortfall and f"enough replicas to be whole: {shortfall}"


def _start_paths(copy: QueueReplica, job: Queued) -> list[Path]:
    """An operator's `replay` looks for the first weights where the servers keep theirs."""
    return [Credentials(folder_of(copy, job).credentials(s)).start for s in job.job.servers]


async def _lacking_start(copy: QueueReplica, job: Queued) -> bytes | None:
    """Fetches the trunk that the job starts from, unless the operator's folder needs none."""
    if not (start := job.plan.start) or all(map(Path.exists, _start_paths(copy, job))):
        return None
    if not (part := await fetch_trunk(lay_out(copy, copy.job(start.run)), start)):
        raise FatalError("No trunk server that answers has the snapshot to start from.")
    return part


def _keep_start(copy: QueueReplica, job: Queued, part: bytes | None) -> None:
    if part:
        first, *others = _start_paths(copy, job)
        write_private(first, part)
        for path in others:
            path.unlink(missing_ok=True)
            make_folder(path.parent).joinpath(path.name).hardlink_to(first)


def submit(copy: QueueReplica, path: Path, name: str) -> Queued:
    with tempfile.TemporaryDirectory(dir=copy.kit.queue, prefix="submitting-") as place:
        draft = make_folder(Path(place, "network"))
        job, digest = offers.read_job(copy, path, name, draft)

        async def offer() -> Queued:
            async with up_to_date(copy) as contacts:
                await offers.fetch_earlier_code(copy, contacts, path, job)
                plan = await offers.plan_of(copy, path, name, job, digest, draft)
                _require_free(copy, plan)
                _require_room(copy, plan.run)
                queued = copy.queue.by_run.get(plan.run) or Queued(plan.run, plan.job, plan)
                folder = folder_of(copy, queued).code
                if plan.files:
                    code.put_in_place(draft, folder)
                lay_out(copy, queued)
                start = await _lacking_start(copy, queued)
                if not queued.attempt:
                    with contextlib.suppress(OvertakenError):  # of which the next lines say more
                        await say(copy, contacts, Offer(plan.run, copy.queue.next_attempt, plan))
                _require_free(copy, plan)  # as another operator may have been quicker
                if not copy.find(plan.run) or copy.job(plan.run).lacks_its_start:
                    _require_room(copy, plan.run)
                    raise FatalError(f"Job {name} cannot run, as {NO_START}.")
                _keep_start(copy, queued, start)  # only now could `remove` find it
                await _store_code(copy, contacts, plan, folder)
                return copy.job(plan.run)

        return asyncio.run(offer())


def _require_free(copy: QueueReplica, plan: Plan) -> None:
    was_removed = final_orders.was_removed(copy, plan.run)  # though the servers may have forgotten
    if was_removed or any(other.is_removed for other in copy.named(plan.name)):
        raise BadInputError(
            f"There is a job {plan.name} already, which has been removed and cannot run again. "
            "Give `--name` a new name."
        )
    if any(other.plan != plan for other in copy.named(plan.name)):
        raise BadInputError(
            f"There is a job {plan.name} already, with other code or settings, and a job cannot be "
            "changed once it is offered. Give `--name` a new name, and the sites are asked again."
        )


async def _store_code(copy: QueueReplica, contacts: Contacts, plan: Plan, folder: Path) -> None:
    """Hands the servers a job's files, which must be in two zones, as a saved step must."""
    if plan.files:
        await contacts.compare_with_all()  # so that each has read the offer
        holders = await contacts.with_each(lambda each: contacts.store_code(each, plan, folder))
        if not copy.survive_a_loss(holders):
            takers = f"only {', '.join(holders)} has" if holders else "no trunk server has"
            raise FatalError(
                f"Job {plan.name} is offered, but {takers} stored its code. Run the command again "
                "when more servers answer."
            )


def _require_room(copy: QueueReplica, run: str) -> None:
    if not copy.queue.has_room_for(run, copy.serial):
        raise BadInputError(
            f"The queue has {MOST_OFFERS} jobs that were offered with {copy.config.name}'s "
            "certificate, which is the most that it takes. Remove some with `splitledger remove`, "
            "or renew the certificate. If you do not know those jobs, revoke it too."
        )


async def approve(copy: QueueReplica, name: str, digest: str | None) -> Queued:
    async with up_to_date(copy) as contacts:
        job, own = _offered(copy, name), copy.config.name
        if job.stays_away(own):
            how = "been left out of" if own in job.left_out else "declined"
            raise BadInputError(
                f"This site has {how} job {name}, which is final. Ask the operator for a new job."
            )
        consent.require_digest(job, digest)
        if job.is_approved_by(own):
            consent.require_terms(copy, job, policy_of(copy))
        else:
            # Release 0.2.0 could lose a site's approval, which it needs to rebuild its model.
            if job.is_over and not (job.has_final_snapshot and own in job.hospitals):
                raise BadInputError(f"Job {name} has failed, because {one_line(job.failure)}.")
            if not job.is_over:  # or its own log checks the secret
                consent.require_one_secret(copy)
            consent.require_acceptable(copy, job, policy := policy_of(copy))
            await _require_second_copy(copy, job)
            if doubt := consent.doubt_about_total(contacts, policy):
                raise FatalError(f"{doubt} Run the command again when more servers answer.")
            if not await contacts.fetch_code(job.plan, folder := folder_of(copy, job).code):
                raise FatalError(f"No trunk server that answers has the code of job {name}.")
            code.require_as_claimed(job.plan, folder)
            await _require_sealed_start(copy, job)
            await asyncio.to_thread(consent.require_secret_bottom, copy, job, policy)
            if not job.is_over and job.job.privacy.label_epsilon and job.job.data.findings:
                await asyncio.to_thread(_require_labels_understood, copy, job)
        require_a_voice(copy)  # as the site goes by what it has recorded
        if word := consent.word_on_newcomers(copy):  # first, as the job may begin without `serve`
            await say(copy, contacts, word)
        copy.record(approval := consent.answer(copy, job, "approved"))
        await say(copy, contacts, approval)
        copy.approval_mark(job.run).make()
        lay_out(copy, job := copy.job(job.run))
        return job


async def _require_second_copy(copy: QueueReplica, job: Queued) -> None:
    if job.is_over or not consent.started_from(copy, job) or copy.credentials.is_of_a_trial():
        return
    await look_for_mirror(copy)
    if consent.lacks_a_copy_for(copy, job, policy_of(copy)):
        mirror = copy.config.mirror
        why = f" The mirror {mirror} is on the state folder's disk, or cannot be reached."
        raise BadInputError(
            f"Job {job.name} starts from this site's model of an earlier job, and could not be "
            f"rebuilt if that model were lost.{why if mirror else ''} In {copy.node_file}, set "
            "`mirror` to a folder on another disk, and start `serve` again. Or, if you back up the "
            "credentials folder after each approval, set `has_backup = true` under `[policy]`. "
            "Then approve the job."
        )


def _require_labels_understood(copy: QueueReplica, job: Queued) -> None:
    from splitledger.results import describing  # which a server must not import

    name = copy.config.name
    usual = Scans(folder=str(copy.kit.scans(name)))
    describing.require_labels_understood(job.job, name, copy.config.scans or usual)


async def _require_sealed_start(copy: QueueReplica, job: Queued) -> None:
    from splitledger.jobs.models import seal_start  # which a server must not import

    if not await seal_start(copy, job):
        raise FatalError(
            f"Job {job.name} is not approved. It starts from a model that this kit has lost, so a "
            "backup would lack that model too. Run `splitledger serve KIT` until it has repaired "
            "the earlier job, or restore that job's files. Then approve the job again."
        )


async def decline(copy: QueueReplica, name: str) -> Queued:
    """Stops the site's part in a job at once, by a file of its own, and then tells the queue.

    That a job has ended is only a server's word, and the site may still rebuild and score it.
    """
    if not copy.named(name):
        await look(copy)
    job = _offered(copy, name)
    copy.record(withdrawal := consent.answer(copy, job, "declined"))
    with _in_touch(copy) as contacts:
        await contacts.compare_with_all()
        if contacts.current:
            await contacts.say(withdrawal)  # through one server, so that the ledger gets it once
        await _have_it_held(copy, contacts, notice := copy.sign(withdrawal))
        contacts.current.clear()  # as only what they say from now on shows that the ledger has it
        is_confirmed = await contacts.confirm() and contacts.are_two_current
        is_unsure = not is_confirmed or copy.queue.would_count(notice)
        if is_unsure and copy.move_note.exists():
            raise FatalError(
                "The answer is recorded here, but the ledger did not answer, and a copy of this "
                "kit that has been moved may not hear of it. Run the command in that copy too."
            )
        if is_unsure:
            log.warning(
                "The ledger did not answer, so trunk servers hold this answer until it does. If "
                "you restore this kit or its disk before then, run the command again."
            )
    return copy.job(job.run)


async def _have_it_held(copy: QueueReplica, contacts: Contacts, withdrawal: Notice) -> None:
    """Has servers in two zones take a withdrawal, since one alone may lie about the ledger."""
    holders = await contacts.with_each(lambda server: contacts.hand(server, withdrawal))
    if not copy.survive_a_loss(holders):
        raise FatalError(
            "The answer is recorded here, so this site takes no part in the job. But too few trunk "
            "servers have stored it, so it could be lost with this site's disk. `serve` tells them "
            "when it can. Or run the command again when more servers answer."
        )


def _offered(copy: QueueReplica, name: str) -> Queued:
    if not (job := job_named(copy, name)).is_offered_to(copy.config.name):
        raise BadInputError(f"Job {name} is not offered to {copy.config.name}. It needs no answer.")
    return job


async def leave_out(copy: QueueReplica, name: str, sites: list[str]) -> list[str]:
    """By default, the sites that have not answered."""
    async with up_to_date(copy) as contacts:
        if (job := job_named(copy, name)).has_final_snapshot:
            raise BadInputError(f"Job {name} has ended, so nobody can be left out of it.")
        if strangers := [site for site in sites if not job.is_offered_to(site)]:
            raise BadInputError(f"Job {name} has no site {strangers[0]}. Check the name.")
        sites = sites or [*job.unanswered, *sorted(job.left_out)]
        if sites and not await _has_a_site_but(copy, job, sites):
            raise BadInputError(
                f"Job {name} would have no site left. Wait for a site to approve it, or run "
                f"`splitledger cancel DIR {name}`."
            )
        for count, site in enumerate(sites):
            try:
                await say(copy, contacts, LeftOut(job.run, site))
            except FatalError as error:
                if not count:
                    raise
                raise FatalError(
                    f"Job {name} is to run without {', '.join(sites[:count])}, but the command "
                    f"stopped at {site}. {error}"
                ) from None
        return sites


async def _has_a_site_but(copy: QueueReplica, job: Queued, sites: list[str]) -> bool:
    """Only its log says which hospitals are retired, and which the first job has admitted."""
    others = {*job.hospitals, *job.unanswered} - {*sites, *job.left_out, *job.declined}
    if not others or job.ended:  # its end names the hospitals of its log
        return bool(others)
    if job.has_begun:
        with contextlib.closing(Operator(lay_out(copy, job))) as operator:
            statuses = filter(None, (await operator.survey()).values())
        begun = (each for each in statuses if each.saved_by_hospital)
        if status := max(begun, key=lambda each: each.position, default=None):
            return bool(others.intersection(status.saved_by_hospital).difference(status.retired))
    if not job.knows_its_sites and others.isdisjoint(job.job.founding):
        raise FatalError(
            f"No trunk server says whether another hospital was admitted to job {job.name}, so "
            "nobody is left out. Run the command again when more servers answer."
        )
    return True


async def cancel(copy: QueueReplica, name: str) -> Queued:
    """Returns when the job has ended."""
    async with up_to_date(copy) as contacts:
        job = job_named(copy, name)
        await say(copy, contacts, Cancelled(job.run, job.attempt))
        return await _until_ended(copy, contacts, job)


async def _until_ended(copy: QueueReplica, contacts: Contacts, job: Queued) -> Queued:
    """Waits for the end of a cancelled attempt, which another may follow at once."""
    until_s = now_s() + 3 * job.job.lengthened(STOPPING_S) + ORDER_PATIENCE_S
    while (job := copy.job(job.run)).is_cancelled and not job.is_over:
        if now_s() > until_s:
            raise FatalError(
                f"Job {job.name} is cancelled, but has not ended yet. Follow it with `splitledger "
                "jobs DIR`."
            )
        await asyncio.sleep(LOOK_S)
        await contacts.compare_with_all()
    return job


async def retry(copy: QueueReplica, name: str) -> Queued:
    async with up_to_date(copy) as contacts:
        if (job := await _until_ended(copy, contacts, job_named(copy, name))).is_removed:
            raise BadInputError(f"Job {name} has been removed. Submit it under a new name.")
        if job.finished and not job.is_over:
            raise BadInputError(f"Job {name} has finished, so there is nothing to try again.")
        if job.has_final_snapshot and not await _was_closed_by_a_thief(copy, job):
            raise BadInputError(
                f"Job {name} has ended with a final snapshot. Submit a job that starts from it."
            )
        if job.lacks_its_start:
            raise BadInputError(f"Job {name} cannot run, as {NO_START}. Submit a new job.")
        if not (returning := sorted(job.returning)) and job.has_no_site and job.lacks_sites:
            raise BadInputError(f"No site takes part in job {name}. Submit it under a new name.")
        await say(copy, contacts, job.offer(copy.queue.next_attempt))
        final_orders.forget(copy, Cancelled(job.run, job.attempt))
        for site in returning:
            final_orders.forget(copy, LeftOut(job.run, site))
        if returning:
            log.warning(
                "A certificate that is now revoked had left the job without sites, so these are no "
                "longer left out: %s.",
                ", ".join(returning),
            )
        return copy.job(job.run)


async def _was_closed_by_a_thief(copy: QueueReplica, job: Queued) -> bool:
    """Says whether the job's own log lacks the final snapshot that the queue was told of."""
    if job.closed_by not in copy.queue.revoked:
        return False
    with contextlib.closing(Operator(lay_out(copy, job))) as operator:
        try:
            return not (await asyncio.wait_for(operator.newest(), OPENING_S)).finished
        except TimeoutError:
            raise FatalError(f"No trunk server answers for job {job.name}.") from None


async def remove(copy: QueueReplica, name: str, is_confirmed: bool) -> None:
    authorities_of(copy)
    async with up_to_date(copy, needs_the_ledger=is_confirmed) as contacts:
        if final_orders.was_removed(copy, (job := job_named(copy, name)).run) and is_confirmed:
            await _repeat(copy, contacts, job, Cancelled(job.run, job.attempt))  # after a restore
            job = await _until_ended(copy, contacts, job)
        if not job.is_over:
            raise BadInputError(
                f"Job {name} has not ended. Cancel it first, with `splitledger cancel DIR {name}`."
            )
        if heirs := copy.queue.heirs_of(job):
            raise BadInputError(
                f"Job {heirs[0].name} starts from job {name}, and needs it to recover from a lost "
                f"disk. Remove job {heirs[0].name} first."
            )
        if is_confirmed:
            try:
                await say(copy, contacts, Removed(job.run, job.attempt))
            except OvertakenError:
                raise FatalError(
                    f"Job {name} is kept, as it or a job that starts from it has just been "
                    "offered. See `splitledger jobs DIR`."
                ) from None
            await asyncio.to_thread(removal.at_an_operator, copy, job)


async def revoke(place: Path, lists: Revoked) -> dict[str, bool] | None:
    """Which servers have the lists now, for all their jobs. None if none of them runs `serve`."""
    copy = open_copy(place)
    with contextlib.closing(Operator(copy.config, QUEUE)) as operator:
        operator.network.learn(copy.servers)
        if not any((has_heard := await operator.revoke(lists)).values()):
            return None
        with _in_touch(copy) as contacts:  # this copy may not know who has come or gone
            await contacts.compare_with_all()
        if copy.servers.keys() - has_heard.keys():
            operator.network.learn(copy.servers)
            has_heard = await operator.revoke(lists)
    await asyncio.sleep(2 * LOOK_S)  # for the jobs' processes to read them
    return has_heard


async def say(copy: QueueReplica, contacts: Contacts, statement: Statement) -> None:
    """Returns only once the queue is as the statement asks, so no caller need check that."""
    if isinstance(statement, Warranted):
        statement = authorities_of(copy).warrant(statement)
    require_a_voice(copy)
    until_s = now_s() + QUEUE_PATIENCE_S
    # A server that lies could make up the record, so the others are asked for it too.
    while not (await contacts.say(statement) and await contacts.confirm()):
        if now_s() > until_s:
            raise FatalError(
                "The ledger did not answer, so this command may or may not take effect. It is "
                "safe to run the command again."
            )
        await asyncio.sleep(LOOK_S)
    if not copy.queue.is_in_force(statement, copy.config.name):
        require_a_voice(copy)
        job = copy.find(statement.run)
        state = f" Job {job.name} is {copy.queue.state_of(job)} now." if job else ""
        raise OvertakenError(
            f"The queue did not take this change.{state} See `splitledger jobs DIR`."
        )
    # To cancel a job that had ended has changed nothing, and must not end it after a restore.
    has_cancelled = isinstance(statement, Cancelled) and copy.job(statement.run).is_cancelled
    if has_cancelled or isinstance(statement, LeftOut | Removed | StopAt):
        assert isinstance(statement, final_orders.Final)
        final_orders.note(copy, statement)


def require_a_voice(copy: QueueReplica) -> None:
    if copy.serial in copy.queue.revoked or copy.queue.is_spent(copy.serial):
        raise FatalError(
            f"The queue takes no more from {copy.config.name}'s certificate, which is revoked or "
            "has signed too much. Renew the certificate."
        )
