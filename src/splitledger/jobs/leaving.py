"""`drain` and `retire` for a trunk server of an installation, which leaves all its jobs at once.

Each running job's own log must let the server go first, since that job may be unable to spare it.
All are asked before any is changed, so a command that is refused has had no effect.
The queue then says that the server is dismissed. Every closed job makes its replicas again without
that server, and every later job retires it.
"""

import asyncio
import contextlib
import logging
from collections.abc import Awaitable, Callable, Collection, Iterable, Iterator
from pathlib import Path

from splitledger.config.folder import OPERATOR, RunFolder
from splitledger.config.timing import LOOK_S, ORDER_PATIENCE_S
from splitledger.errors import BadInputError, ClosedError, FatalError
from splitledger.identity.credentials import Credentials
from splitledger.jobs import commands
from splitledger.jobs.contacts import Contacts
from splitledger.jobs.folders import lay_out
from splitledger.jobs.queue_replica import QueueReplica
from splitledger.operations import orders
from splitledger.operations.operator import Operator
from splitledger.protocol.notices import Dismissed
from splitledger.protocol.queue import Queued
from splitledger.system.concurrency import now_s, race

log = logging.getLogger(__name__)


def kit_of(folder: RunFolder) -> RunFolder:
    """A later job's folder lies in the kit."""
    is_later = Credentials(Path(folder.node(OPERATOR).credentials)).job
    return RunFolder(folder.root.resolve().parent.parent) if is_later else folder


async def installation_of(folder: RunFolder, must_ask: bool = False) -> QueueReplica | None:
    """None under `run`, whose nodes keep no queue."""
    if folder.is_on_one_machine:
        return None
    copy = commands.open_copy(kit_of(folder).root, "operator", "remove a trunk server")
    if must_ask:
        with Contacts(copy, copy.config.answers_egress_path) as contacts:
            await contacts.compare_with_all()
    return copy


async def retire(copy: QueueReplica, server: str) -> None:
    commands.authorities_of(copy)
    async with commands.up_to_date(copy) as contacts:
        _require_known(copy, server)
        changed: list[str] = []

        async def from_the_job(operator: Operator) -> None:
            status = await operator.newest()
            if not (orders.has_begun(status) or is_needed_later or copy.job(operator.run).is_first):
                return  # its log takes no order yet, and `serve` gives this one after the dismissal
            if status.roster.stage_of(server) not in (None, "drained"):
                await orders.retire(operator, server)
                changed.append(operator.run)

        async def check(operator: Operator) -> None:
            if (await operator.newest()).roster.counts(server):
                await orders.retire(operator, server, only_checks=True)

        is_needed_later = copy.queue.open and not _can_spare(copy, server)  # as a trial allows
        if not is_needed_later:
            _require_spared(copy, contacts.waiting, server)
        await _ask_all(copy, contacts, check)
        with _naming(copy, changed, f"{server} has already left"):
            await _order(copy, contacts, from_the_job)
            if is_needed_later:
                unit = copy.machines.unit
                log.warning(
                    "%s leaves only this job, as later jobs need a second %s.", server, unit
                )
            else:
                await _dismiss(copy, contacts, server, has_left=True)


async def _ask_all(
    copy: QueueReplica, contacts: Contacts, check: Callable[[Operator], Awaitable[None]]
) -> None:
    """Raises if the queue or any running job would refuse. A job that runs alone says so itself."""
    commands.require_a_voice(copy)
    if len(copy.queue.open) > 1:
        await _order(copy, contacts, check, patience_s=2 * ORDER_PATIENCE_S)


@contextlib.contextmanager
def _naming(copy: QueueReplica, changed: Collection[str], effect: str) -> Iterator[None]:
    """Another command may come between the question and the order. The error then owns up."""
    try:
        yield
    except (BadInputError, FatalError) as error:
        if not changed:
            raise
        names = ", ".join(copy.job(run).name for run in changed)
        raise FatalError(f"{effect} these running jobs: {names}. {error}") from None


async def drain(
    copy: QueueReplica, server: str, wait_s: float, has_begun: Callable[[], None]
) -> None:
    """Returns once no job needs the server."""
    commands.authorities_of(copy)
    async with commands.up_to_date(copy) as contacts:
        _require_known(copy, server)
        _require_spared(copy, contacts.waiting, server)
        if copy.has_later_zones:
            raise orders.zones_not_in_force(server)
        orders.require_own_zones(server, copy.config.zones, copy.queue.zones)
        has_left = server in copy.queue.gone
        is_silent = not (has_left or server in contacts.waiting)
        if is_silent and not await _has_drained(copy, contacts, server):
            raise orders.unanswered_drain(server)

        async def check(operator: Operator) -> None:
            if not has_left and (await operator.newest()).roster.counts(server):
                await _begin_to_drain(operator, server, only_checks=True)

        await _ask_all(copy, contacts, check)
        awaited: dict[str, str] = {}
        try:
            async with asyncio.timeout(ORDER_PATIENCE_S + wait_s):
                await _hand_over(copy, contacts, server, awaited, has_begun)
        except TimeoutError:
            why = "".join(f" {name} is waiting for {words}." for name, words in awaited.items())
            how = "is still needed, so keep its machine on"
            if has_left:
                how = "has left, but not every job is known to be whole without it"
            raise FatalError(f"{server} {how}.{why} Run this command again.") from None
        await _dismiss(copy, contacts, server, has_left=True)


async def _has_drained(copy: QueueReplica, contacts: Contacts, server: str) -> bool:
    """Says whether the running job has let the server go. Under `start`, the server then exits."""
    stages = []

    async def look(operator: Operator) -> None:
        stages.append((await operator.newest()).roster.stage_of(server))

    with contextlib.suppress(FatalError):  # the caller then says that the server does not answer
        await _order(copy, contacts, look)
    return "drained" in stages


async def _dismiss(copy: QueueReplica, contacts: Contacts, server: str, has_left: bool) -> None:
    """Dismisses the server. If another dismissal comes between, it looks again whether it may."""
    while server not in copy.queue.gone and (has_left or server not in copy.queue.leaving):
        _require_spared(copy, contacts.waiting, server)
        told = Dismissed(copy.config.run, server, has_left, turn=copy.queue.dismissals)
        with contextlib.suppress(commands.OvertakenError):
            await commands.say(copy, contacts, told)


async def _hand_over(
    copy: QueueReplica,
    contacts: Contacts,
    server: str,
    awaited: dict[str, str],
    has_begun: Callable[[], None],
) -> None:
    """The servers list only closed jobs, so a look counts only if no job has begun or ended."""
    has_left, drained_at = server in copy.queue.gone, dict[str, object]()

    def standing() -> object:
        return [(job.turn, job.is_open) for job in copy.queue.jobs if job.has_begun]

    async def is_in(operator: Operator) -> bool:
        return not has_left and (await operator.newest()).roster.counts(server)

    async def from_the_job(operator: Operator) -> None:
        if drained_at.get(operator.run) == (now := standing()):
            return
        if not await is_in(operator):  # it may have been retired, or have kept the closed job
            await _until_whole(copy, awaited)
        if await is_in(operator):
            await _begin_to_drain(operator, server)
            has_begun()
            await orders.until_drained(operator, server, wait_s=None)
            drained_at[operator.run] = now

    while True:
        before = standing()
        with _naming(copy, drained_at, f"{server} has already left"):
            await _order(copy, contacts, from_the_job, patience_s=None)
        if not has_left:
            await _dismiss(copy, contacts, server, has_left=False)
            has_begun()
        await _until_repaired(copy, contacts, awaited)
        await _order(copy, contacts, from_the_job, patience_s=None)  # it may have enlisted by now
        if standing() == before:
            return


async def _begin_to_drain(operator: Operator, server: str, only_checks: bool = False) -> None:
    """A job that has only just begun has yet to start at some of its servers."""
    until_s = now_s() + ORDER_PATIENCE_S
    while now_s() < until_s:
        with contextlib.suppress(FatalError):
            await orders.drain(operator, server, only_checks)
            return
        await asyncio.sleep(2 * LOOK_S)
    await orders.drain(operator, server, only_checks)


async def _until_whole(copy: QueueReplica, awaited: dict[str, str]) -> None:
    """Of the running job, which no server lists."""
    while any((repair := await commands.running_repair(copy)).values()):
        awaited.update(repair)
        await asyncio.sleep(2 * LOOK_S)
    awaited.clear()


async def _until_repaired(copy: QueueReplica, contacts: Contacts, awaited: dict[str, str]) -> None:
    """Waits until no server lists a repair. One that has just read the news may list none yet."""
    told: set[str] = set()
    while True:
        answered = await contacts.compare_with_all()
        awaited.clear()
        for name in copy.staying:
            if name not in told.intersection(answered):
                awaited[name] = "you to start or retire it, as it does not answer"
            elif contacts.waiting[name]:
                awaited[name] = contacts.waiting[name]
        awaited.update({} if awaited else await commands.closed_repair(copy))
        if not awaited:
            return
        told.update(answered)
        await asyncio.sleep(2 * LOOK_S)


async def _order(
    copy: QueueReplica,
    contacts: Contacts,
    order: Callable[[Operator], Awaitable[None]],
    patience_s: float | None = ORDER_PATIENCE_S,
) -> None:
    """Gives it to each running job, for as long as that job runs."""
    for job in copy.queue.open:
        await _order_one(copy, contacts, job, order, patience_s)


async def _order_one(
    copy: QueueReplica,
    contacts: Contacts,
    job: Queued,
    order: Callable[[Operator], Awaitable[None]],
    patience_s: float | None,
) -> None:
    turn = job.run, job.turn

    async def give() -> None:
        with contextlib.closing(Operator(lay_out(copy, job))) as operator:
            try:
                await order(operator)
            except ClosedError:  # the job has just ended, or is only now beginning
                await asyncio.sleep(2 * LOOK_S)
                await give()

    async def until_past() -> None:
        while turn in [(each.run, each.turn) for each in copy.queue.open]:
            await asyncio.sleep(2 * LOOK_S)
            await contacts.compare_with_all()

    try:
        await asyncio.wait_for(race(give(), until_past()), patience_s)
    except TimeoutError:
        raise FatalError(
            f"Job {job.name} did not answer, so this command may or may not take effect. Check the "
            "job with `splitledger status`, or cancel it. It is safe to run the command again."
        ) from None


def _require_known(copy: QueueReplica, server: str) -> None:
    if server not in copy.enrolled:
        raise BadInputError(f"The alliance has no trunk server {server}. Check the name.")


def _can_spare(copy: QueueReplica, server: str) -> bool:
    return server in copy.queue.gone or copy.can_spare([server])


def _require_spared(copy: QueueReplica, answering: Iterable[str], server: str) -> None:
    if not _can_spare(copy, server):
        raise BadInputError(orders.in_one_zone(server, copy.machines))
    if not copy.survive_a_loss({*answering} - {server}):
        raise FatalError(
            f"Too few trunk servers other than {server} answer, so {server} is still needed. Start "
            f"other servers {copy.machines.in_words('two')}, and run the command again."
        )
