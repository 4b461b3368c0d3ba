"""The orders that change a live run.

Each checks that it can take effect, proposes its log entry, and waits until the log has it.
`give` runs one from a command, within a time limit.

Every order but `snapshot` may be given again after it was cut short, or has succeeded, and then
changes nothing.
"""

import asyncio
import contextlib
import itertools
import logging
from collections.abc import Awaitable, Callable
from pathlib import Path
from typing import TypeVar, TypeVarTuple

from splitledger.config.folder import OPERATOR, RunFolder
from splitledger.config.names import name_problem
from splitledger.config.timing import MIRRORS_PATIENCE_S, ORDER_PATIENCE_S, RETRY_S
from splitledger.config.zones import Zones
from splitledger.errors import BadInputError, ClosedError, FatalError
from splitledger.operations.operator import JOB_HAS_FINISHED, JOB_IS_CLOSED, Operator
from splitledger.protocol.entries import (
    Add,
    Admit,
    Drain,
    Pause,
    Prune,
    PruneAround,
    PruneWithConsent,
    Reinstate,
    Resume,
    Stop,
)
from splitledger.protocol.machines import Machines
from splitledger.protocol.messages import Status
from splitledger.protocol.retries import doubt_about_survey
from splitledger.protocol.roster import FEWEST_STAYING, ZONES_NOT_IN_FORCE, Roster, Stage
from splitledger.protocol.rounds import checkpoint_of
from splitledger.protocol.snapshots import Snapshot
from splitledger.storage.files import files_in, is_in_use, make_folder, write_durably
from splitledger.system.concurrency import now_s

log = logging.getLogger(__name__)

T = TypeVar("T")
Args = TypeVarTuple("Args")


def give(
    folder: RunFolder,
    order: Callable[[Operator, *Args], Awaitable[T]],
    *arguments: *Args,
    extra_s: float = 0,
) -> T:
    """Connects as the folder's operator and runs the order. One that waits is given `extra_s`."""

    async def run() -> T:
        with contextlib.closing(Operator(folder.node(OPERATOR))) as operator:
            if is_at_rest(folder) or not (status := await operator.finds_a_server()):
                raise operator.unanswered(folder)
            if status.closed:
                await asyncio.wait_for(_require_open(operator), ORDER_PATIENCE_S)
            return await asyncio.wait_for(order(operator, *arguments), ORDER_PATIENCE_S + extra_s)

    try:
        return asyncio.run(run())
    except TimeoutError:
        raise FatalError(
            "The ledger did not answer, so this command may or may not take effect. Check with "
            "`splitledger status DIR`. It is safe to run the command again."
        ) from None


async def _require_open(operator: Operator) -> None:
    """Many an order would seem to be fulfilled already, while the job that was meant runs on."""
    if (status := await operator.newest()).closed:
        if why := doubt_about_survey(await operator.survey()):
            raise FatalError(f"Nothing has changed, because {why}. Start those servers.")
        raise ClosedError(JOB_HAS_FINISHED if status.finished else JOB_IS_CLOSED)


def is_at_rest(folder: RunFolder) -> bool:
    """It is a folder of `run`, in which no process works.

    A server that answers at its ports then belongs to another copy of the folder.
    """
    places = [folder.launcher, *files_in(folder.state(OPERATOR).parent, "*")]
    return folder.is_on_one_machine and not any(map(is_in_use, places))


async def snapshot(operator: Operator, wait_s: float) -> tuple[int, Snapshot]:
    """Its number, and how it stands when it is complete or `wait_s` has run out."""
    number = await operator.snapshot()
    taken = await operator.snapshot_numbered(number)
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(wait_s):
            while not taken.complete:
                await asyncio.sleep(RETRY_S)
                taken = await operator.snapshot_numbered(number)
    return number, taken


async def pause(operator: Operator) -> Status:
    before = await operator.as_of_now()
    if before.finished:
        raise FatalError("The run has finished, so there is nothing to pause.")

    def has_paused(now: Status) -> bool:
        return (now.pauses, now.paused) > (before.pauses, False)

    after = await operator.propose(Pause(before.pauses), lambda now: has_paused(now) or now.stopped)
    if not has_paused(after):
        raise FatalError("The run has been stopped, so there is nothing to pause.")
    return after


async def resume(operator: Operator) -> Status:
    before = await operator.as_of_now()
    if not before.paused:
        return before
    return await operator.propose(Resume(before.pauses), lambda now: now.pauses > before.pauses)


async def stop(operator: Operator) -> Status:
    return await operator.propose(
        Stop(), lambda now: (now.stopped and not now.paused) or not now.steps_left
    )


async def reinstate(operator: Operator, server: str) -> bool:
    """Returns whether anything was held against the server."""
    roster = (await operator.as_of_now()).roster
    if not roster.counts(server):
        present = ", ".join(roster.at("serving", "draining"))
        raise BadInputError(f"{server} is no trunk server of this job. Name one of {present}.")
    if doubt := roster.doubt_of(server):
        await operator.propose(
            Reinstate(server, doubt.seen), lambda now: now.roster.doubt_of(server) != doubt
        )
    return doubt is not None


async def require_room_for(operator: Operator, hospital: str) -> Status:
    before = await operator.newest()
    is_alone = len(before.roster.at("added", "serving", "draining")) == 1
    if is_alone and before.holds_one_step and hospital not in before.studies_by_hospital:
        raise BadInputError(
            "The only trunk server has memory for one step at a time, so the hospitals would wait "
            "for each other. First run `splitledger add-server`, or raise `trunk_memory_mib`."
        )
    return before


async def admit(operator: Operator, hospital: str, studies: int) -> None:
    if problem := name_problem(hospital):  # the log would ignore it, and this would wait in vain
        raise BadInputError(problem)
    await require_room_for(operator, hospital)
    after = await operator.propose(
        Admit(hospital, studies),
        lambda now: hospital in now.studies_by_hospital or now.stopped or not now.steps_left,
    )
    if hospital not in after.studies_by_hospital:
        raise FatalError("The run has no steps left. Start a new run from its snapshot.")
    if hospital in after.retired:
        raise BadInputError(f"{hospital} has been retired. Admit it under a new name.")
    if (logged := after.studies_by_hospital[hospital]) != studies:
        raise BadInputError(f"{hospital} is in the run already, with {logged:,} studies.")


async def retire(operator: Operator, node: str, only_checks: bool = False) -> None:
    """If it `only_checks`, it raises what it otherwise would, and nothing changes."""
    statuses = await operator.survey(but=node)  # a server that is gone would cost a timeout
    if not any(statuses.values()):
        raise FatalError(f"No trunk server other than {node} answers, so {node} is still needed.")
    known = [*filter(None, statuses.values())]
    if not any(node in (*each.saved_by_hospital, *each.roster.places) for each in known):
        raise BadInputError(f"The run has no hospital or trunk server {node}. Check the name.")
    roster = max(known, key=lambda each: (each.ready, each.position)).roster
    if roster.counts(node):
        _require_checks_without(node, roster, "serving", "draining")
    if only_checks:
        is_spared = (await operator.newest()).roster.may_retire(node)
    else:
        is_spared = await operator.retire(node)
    if not is_spared:
        raise BadInputError(in_one_zone(node, (await operator.newest()).roster.machines))


def _require_checks_without(server: str, roster: Roster, *staying: Stage) -> None:
    if not roster.keeps_its_checks_without(server, *staying):
        outvoted = [name for name in roster.at(*staying) if roster.is_outvoted(name)]
        raise BadInputError(
            f"{' and '.join(outvoted)} has been outvoted, so without {server} no two trunk servers "
            "could check each other's work. First add a server with `splitledger add-server`, or "
            f"mend {outvoted[0]} and run `splitledger reinstate DIR {outvoted[0]}`."
        )


def in_one_zone(server: str, machines: Machines) -> str:
    return (
        f"Without {server}, all trunk servers would be {machines.in_words('one')}, whose loss "
        f"would lose saved steps. First put a server {machines.in_words('another')} under "
        "`[hosts]` in the alliance file, run `splitledger provision` and `splitledger add-server`, "
        "and start the new server."
    )


def zones_not_in_force(server: str) -> FatalError:
    return FatalError(f"{server} may still be needed, as {ZONES_NOT_IN_FORCE}.")


def require_own_zones(server: str, own: Zones, in_force: Zones) -> None:
    """Refuses to drain a server by zones that the operator's node file contradicts."""
    if why := own.overruled_by(in_force):
        raise FatalError(f"{server} may still be needed, as {why}.")


def has_begun(status: Status) -> bool:
    """Says whether the log has the job's terms, which name the metric. Before, no order counts."""
    return bool(status.metric)


async def _until_begun(operator: Operator, advice: str) -> None:
    """Waits for a job that may be about to begin, and says at once what to do if it is not."""
    why = "The job has not begun, as no second trunk server has confirmed its terms."
    log.warning("%s %s", why, advice)
    try:
        await asyncio.wait_for(operator.until(has_begun), 0.75 * ORDER_PATIENCE_S)
    except TimeoutError:
        raise FatalError(f"No server was added. {why} {advice}") from None


async def add_server(
    operator: Operator,
    server: str,
    address: str,
    notes: Path | None = None,
    gone: dict[str, str] | None = None,
    advice: str = "",
) -> str:
    """Returns its address, which is the earlier one if it had been added already.

    A log numbers its servers without a gap. So those before this one that are `gone` from the
    installation are added first, and `serve` then retires them. The `advice` says how to
    make a job begin that has not.
    """
    status = await operator.newest()
    roster, gone = status.roster, gone or {}
    later = (f"trunk-{number}" for number in itertools.count(len(roster.places)))
    passed = list(itertools.takewhile(gone.__contains__, later))
    next_name = f"trunk-{len(roster.places) + len(passed)}"
    if server not in (*roster.at("added", "serving"), next_name):
        raise BadInputError(f"{server} cannot be added. The next server must be named {next_name}.")
    if advice and server == next_name and not has_begun(status):
        await _until_begun(operator, advice)
    for name in passed if server == next_name else ():
        await add_server(operator, name, gone[name])
    if notes:
        write_durably(make_folder(notes) / server, b"")
    after = await operator.propose(Add(server, address), lambda now: server in now.roster.places)
    return after.roster.addresses.get(server, address)


async def drain(operator: Operator, server: str, only_checks: bool = False) -> None:
    """Returns once the server is draining, if not gone. If it `only_checks`, nothing changes."""
    statuses, roster = await operator.survey(), (await operator.as_of_now()).roster
    if roster.stage_of(server) in ("draining", "drained"):
        return
    if roster.stage_of(server) != "serving":
        raise BadInputError(
            f"{server} is not serving. Name one of {', '.join(roster.at('serving'))}."
        )
    if not statuses.get(server):
        raise unanswered_drain(server)
    staying = [name for name in roster.at("serving") if name != server]
    if operator.zones.named_s > roster.machines.zones.named_s:
        raise zones_not_in_force(server)
    require_own_zones(server, operator.zones, roster.machines.zones)
    if roster.machines.count_zones(staying) < roster.fewest_machines > 1:
        raise BadInputError(in_one_zone(server, roster.machines))
    _require_checks_without(server, roster, "serving")
    where = f" {roster.machines.in_words('two')}" if roster.fewest_machines > 1 else ""
    too_few = (
        f"Fewer than {FEWEST_STAYING} servers that answer would remain{where}. Add or start a "
        "server first."
    )
    answering = [name for name in staying if statuses.get(name)]
    sound = [name for name in answering if not roster.is_outvoted(name)]
    if not roster.would_do(answering) or len(sound) < FEWEST_STAYING:
        raise FatalError(too_few)
    if only_checks:
        return
    since = roster.places[server].since
    after = await operator.propose(
        Drain(server, since),
        lambda now: now.roster.places[server].since != since or not now.roster.may_drain(server),
    )
    if after.roster.stage_of(server) == "serving":
        raise FatalError(too_few)


def unanswered_drain(server: str) -> FatalError:
    return FatalError(
        f"{server} does not answer. Start it, or, if it will never return, run `splitledger "
        f"retire DIR {server}`."
    )


async def until_drained(operator: Operator, server: str, wait_s: float | None) -> None:
    try:
        async with asyncio.timeout(wait_s):
            await operator.as_of_now()  # or a server that lags could say that it still serves
            after = await operator.until(lambda now: now.roster.stage_of(server) != "draining")
    except TimeoutError:
        raise FatalError(
            f"{server} is still draining, and will continue. Follow it with `splitledger status "
            "DIR`, or run this command again."
        ) from None
    if after.roster.stage_of(server) == "serving":
        raise FatalError(
            f"{server} has stopped draining and serves again, because too few other servers are "
            "left. Add a server first."
        )


def last_stored_snapshot(status: Status) -> int:
    """Returns the last snapshot of which the servers have stored the trunk, with all before it."""
    if not (stored := [*itertools.takewhile(lambda each: each.trunk_blob, status.snapshots)]):
        raise BadInputError(
            "Pruning needs a complete snapshot, or one that waits only for hospitals. Take one "
            "with `splitledger snapshot DIR`."
        )
    return len(stored) - 1


def snapshot_to_prune_to(status: Status, number: int | None) -> int:
    """Checks `number`. By default it is the last that is complete, with all before it, if any is.

    What has been pruned has no say in that, so the same command prunes no further a second time.
    """
    last = last_stored_snapshot(status)
    if number is None:
        complete = [*itertools.takewhile(lambda each: each.complete, status.snapshots)]
        return len(complete) - 1 if complete else last
    if number > last:
        raise BadInputError(
            f"Cannot prune to snapshot {number}: the servers must have stored that snapshot and "
            f"all earlier snapshots. Give `--snapshot` {last} or less."
        )
    return number


async def require_consent_to_prune(operator: Operator, number: int, wait_s: float) -> None:
    """Raises unless each hospital that has no mirror has consented, as to automatic pruning.

    A hospital says so a few seconds after it has started, for which this waits `wait_s`.
    """
    until_s = now_s() + wait_s
    while unwilling := (await operator.newest()).yet_to_consent(number):
        if now_s() >= until_s:
            raise FatalError(
                "Nothing was pruned, because these hospitals have no mirror, so one lost disk "
                f"would then destroy their models: {', '.join(unwilling)}. Each must set `mirror` "
                "in its node file, or accept that risk there with `allow_pruning_without_mirror = "
                "true` under `[policy]`. In the folder of a `run`, set `prune_unmirrored = true` "
                "under `[disks]` in the folder's job.toml."
            )
        await asyncio.sleep(RETRY_S)


async def prune(operator: Operator, number: int, needs_consent: bool = True) -> Status:
    status = await operator.newest()
    if doubted := status.doubted_mirrors:
        raise FatalError(
            "Nothing was pruned, because these hospitals have not joined the job since the "
            f"upgrade: {', '.join(doubted)}. An earlier release began this job, and took a folder "
            "on a hospital's state disk for a mirror. Have each of them start its node with this "
            "release, and run this command again."
        )
    through = status.snapshots[: number + 1]
    is_complete, oldest = all(each.complete for each in through), through[-1].oldest_read
    entry = PruneWithConsent(number) if needs_consent else Prune(number)
    if is_complete and oldest > status.pruned:
        return await _prune_all(operator, number, entry)
    status = await _prune_around(operator, number)
    if is_complete and oldest == status.pruned and status.spared:  # rules before 4 keep those
        return await operator.propose_once(entry)
    return status


async def _prune_around(operator: Operator, number: int) -> Status:
    """The log spares what any hospital has not waived, so a mirror that is late costs only room."""
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(MIRRORS_PATIENCE_S):
            await operator.until(lambda now: not not_mirrored_by(now, number))
    while True:
        before = await operator.newest()
        oldest = max(checkpoint_of(before.snapshots[number].oldest_read), before.pruned)
        if (after := await operator.propose_once(PruneAround(oldest))).pruned >= oldest:
            return after
        await asyncio.sleep(RETRY_S)


async def _prune_all(operator: Operator, number: int, entry: Prune) -> Status:
    """Waits a while for the hospitals' mirrors, as the log ignores the entry until then.

    A hospital may give its mirror up meanwhile, and the log then needs its consent.
    """

    def awaited(now: Status) -> list[str]:
        asks = isinstance(entry, PruneWithConsent) and number < len(now.snapshots)
        return not_mirrored_by(now, number) + (now.yet_to_consent(number) if asks else [])

    def is_pruned(now: Status) -> bool:
        return number < len(now.snapshots) and now.pruned >= now.snapshots[number].oldest_read

    until_s = now_s() + MIRRORS_PATIENCE_S
    while True:
        after = await operator.propose(entry, lambda now: is_pruned(now) or bool(awaited(now)))
        if is_pruned(after):
            return after
        if now_s() > until_s:
            raise FatalError(
                f"Nothing was pruned, because the mirrors of these hospitals may lack snapshot "
                f"{number}: {', '.join(awaited(after))}. Have each hospital repair "
                "its mirror and start its node, and run this command again. If a hospital stays "
                "away, take another snapshot and give its number to `--snapshot`."
            )
        await asyncio.sleep(RETRY_S)


def not_mirrored_by(status: Status, number: int) -> list[str]:
    known = status.snapshots[number : number + 1]
    return known[0].not_mirrored_by(number, status.mirrored_by_hospital) if known else []
