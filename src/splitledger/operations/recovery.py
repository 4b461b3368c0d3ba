"""`splitledger recover`: a new ledger, which goes on from the longest log of the trunk servers.

It acts only if a node says that the ledger is lost. A ledger that is merely down may hold saved
steps that no server has, and comes back by itself.

1. The operator declares that the ledger's generation is ending. Each server then stops reading the
   ledger for good, and writes what it has read to its disk.
2. When every server has done so, none has acted on an entry beyond the longest of their logs. The
   operator declares a new generation that begins there.
3. The members are summoned through the servers, and bootstrap an empty cluster there. The
   other servers copy what they lack from the one that has it.

So it loses nothing that a server's disk holds, even if the old ledger comes back meanwhile. It may
be cut short at any point and given again. If the servers are known to have stored more than they
now hold, it goes on only if the operator has accepted that loss.

A log that is old or empty cannot say which servers have been added since. So every server that has
an address must be heard, unless a log shows that it has left, or the operator goes without it.

The operator's folder may know of a generation that no server has, because the servers have since
been restored from a backup. Its cut is a position in a log that is lost. So that generation is
never passed on: the logs are measured afresh, and the new generation gets a number beyond it.

Under `serve` the ledger holds the queue and the logs of some jobs. The steps are then taken with
each server's `serve`, and in the second, every one of those logs is measured and cut by itself.
"""

import asyncio
import contextlib
import itertools
from collections.abc import Callable, Collection, Mapping
from dataclasses import dataclass
from typing import NamedTuple

from msgspec.structs import replace

from splitledger.config.folder import OPERATOR, RunFolder
from splitledger.config.job import MEMBERS
from splitledger.config.timing import LOSS_NOTICED_S, ORDER_PATIENCE_S, RETRY_S
from splitledger.errors import BadInputError, FatalError
from splitledger.identity.authorities import Authorities
from splitledger.operations.operator import Operator
from splitledger.protocol.generations import (
    AWAITED_LOG,
    AWAITED_RECOVERY,
    AWAITED_RECOVERY_WITHOUT,
    FIRST_GENERATION,
    Generation,
)
from splitledger.protocol.messages import Status
from splitledger.protocol.queue import FIRST
from splitledger.protocol.release import QUEUE
from splitledger.protocol.roster import Roster
from splitledger.storage.files import exclusive
from splitledger.system.concurrency import every, now_s

Survey = Mapping[str, Status | None]

_WAYS_OUT = (
    "Nothing has changed. If the others were restored from a backup, stop {0}, move aside its "
    "`nodes/`, its `jobs/` and any files `generation` and `stored-*` in its credentials, and "
    "start it again. Otherwise stop the servers that are wrong, and name each of them with "
    "`--without`."
)


async def recover_ledger(
    folder: RunFolder, without: list[str], start_s: float = 0, loss_after: int | None = None
) -> Status | None:
    """Returns None if the ledger works. The servers are given `start_s` to answer at all.

    The operator has accepted the loss of the log after the position `loss_after`.
    """
    folder.node(OPERATOR)  # which says so if this is no run's folder
    if not folder.authorities.is_dir():
        raise BadInputError(
            f"{folder.root} has no certificate authorities. Name the folder that was given to "
            "`provision` as `--dir`."
        )
    config = RunFolder(folder.authorities.parent).node(OPERATOR)  # a later job's folder lies in it
    authorities = Authorities(folder.authorities)
    with exclusive(folder.authorities), contextlib.ExitStack() as operators:

        def operator_of(label: str) -> Operator:
            return operators.enter_context(contextlib.closing(Operator(config, label)))

        is_served = not folder.is_on_one_machine and await operator_of(QUEUE).finds_a_server()
        operator = operator_of(QUEUE if is_served or authorities.generation.cuts else "")
        kind = _ServedRecovery if is_served or authorities.generation.cuts else _Recovery
        return await kind(operator, authorities, without, loss_after, operator_of).run(start_s)


def _latest_roster(survey: Survey) -> Roster:
    return max(filter(None, survey.values()), key=lambda status: status.position).roster


def _not_gone(survey: Survey) -> list[str]:
    """The servers that may hold the longest log."""
    roster = _latest_roster(survey)
    gone = roster.at("drained", "retired")
    return [server for server in dict.fromkeys([*roster.places, *survey]) if server not in gone]


def _counted(survey: Survey) -> list[str]:
    """The servers that are ready whenever the ledger works."""
    return _latest_roster(survey).at("serving", "draining")


class _Loss(NamedTuple):
    after: int  # the position
    words: str


def _losses_in(log: str, statuses: Mapping[str, Status], present: Generation) -> list[_Loss]:
    """Returns one loss if the servers are known to have stored more of a log than they hold."""
    longest = max(statuses.values(), key=lambda status: status.position)
    stored = max(present.start, *(status.once_stored for status in statuses.values()))
    words = (
        f"The trunk servers had stored {log} up to position {stored:,}, but the longest log that "
        f"they now hold ends at position {longest.position:,}, with {longest.saved:,} saved steps."
    )
    return [_Loss(longest.position, words)] if longest.position < stored else []


def _require_one_generation(statuses: Mapping[str, Status]) -> None:
    """While no ledger works, nothing shows whether a later generation is of a lost time."""
    latest = max((status.generation for status in statuses.values()), key=lambda its: its.number)

    def may_have_been_restored(of: Status) -> bool:
        was_measured = of.generation.is_ending and latest.keeps(of.generation, of.position)
        return of.generation.number < latest.number and of.position > 0 and not was_measured

    if earlier := ", ".join(name for name, of in statuses.items() if may_have_been_restored(of)):
        later = ", ".join(n for n, of in statuses.items() if of.generation.number == latest.number)
        raise FatalError(
            f"{earlier} took no part in the last recovery, but {later} has read a different log "
            f"since. {_WAYS_OUT.format(later)}"
        )


def _require_one_queue(statuses: Mapping[str, Status]) -> None:
    """Raises if the servers' queues differ. No ledger has vouched for what they last copied."""
    sides: dict[bytes, list[str]] = {}
    for server, status in statuses.items():
        sides.setdefault(status.chain_hash, []).append(server)
    if len(sides) > 1:
        raise FatalError(
            f"The queue of {' differs from that of '.join(map(', '.join, sides.values()))}. A "
            "server may have hidden an answer or a revocation. Run the command again, and name the "
            "servers that are wrong with `--without`. Delete their `jobs/.queue` before they "
            "start again."
        )


@dataclass
class _Recovery:
    _operator: Operator
    _authorities: Authorities
    _without: list[str]
    _loss_after: int | None
    _operator_of: Callable[[str], Operator]  # a job, by its label

    async def run(self, start_s: float) -> Status | None:
        old = self._authorities.generation
        statuses = await self._until_all(
            lambda _: True,
            start_s,
            "did not answer, and may know of steps that no other server has. Start it. If it will "
            "never return, name it with `--without`.",
        )
        if unknown := set(self._without) - {*self._operator.network.servers, *MEMBERS}:
            raise BadInputError(
                f"The run has no server or member {min(unknown)}. Check the names after "
                "`--without`."
            )
        if any(status.generation.number > old.number for status in statuses.values()):
            raise FatalError(
                "The servers know of a later recovery than this folder does, so the folder may be "
                "an old copy. Copy the file `generation` from a server's credentials "
                f"to {self._authorities.generation_file}."
            )
        latest = max(status.generation.number for status in statuses.values())
        present = self._authorities.generation_numbered(latest)
        await self._require_one_past(statuses)
        if not await self._is_needed(present):
            return None
        return await self._replace(replace(present, is_ending=True))

    async def _require_one_past(self, statuses: dict[str, Status]) -> None:
        """To end a ledger that works stops all training, so servers that differ are named first."""
        ready = [
            server for server, status in statuses.items() if status.ready and not status.closed
        ]
        if len(ready) == len(statuses):
            return
        reach = await every(map(self._operator.reaches_the_ledger, ready))
        working = [*itertools.compress(ready, reach)]
        if not working:
            _require_one_generation(statuses)
            return
        others = (server for server in statuses if server not in (*ready, *working))
        if odd := [each for each in others if await self._differ(each, working[0], statuses)]:
            raise FatalError(
                f"The ledger has last worked for {', '.join(working)}, but {', '.join(odd)} has "
                f"read a different log. {_WAYS_OUT.format(', '.join(odd))}"
            )

    async def _differ(self, server: str, working: str, statuses: dict[str, Status]) -> bool:
        """Whether a server has another past than one for which the ledger works."""
        own, other = statuses[server], statuses[working]
        if own.generation.number != other.generation.number:
            return own.generation.number > other.generation.number
        shorter, longer = (own, working) if own.durable < other.durable else (other, server)
        try:
            await self._operator.inspect(longer, (shorter.durable, shorter.chain_hash))
        except FatalError:
            return True
        return False

    async def _replace(self, ending: Generation) -> Status:
        statuses = await self.until_stopped(ending, self._authorities.declare(ending))
        self._require_no_loss(statuses, ending)
        longest = await self.longest_of(statuses)
        hashes = {"": longest.chain_hash}
        return await self._begin(ending.cut_off(longest.position, self._next_number, hashes))

    @property
    def _next_number(self) -> int:
        return self._authorities.generation.number + 1

    async def _is_needed(self, present: Generation) -> bool:
        """Only what is said of the present generation counts, so every server is told of it."""
        signs = [AWAITED_RECOVERY, *map(AWAITED_RECOVERY_WITHOUT.format, self._without)]
        until_s = now_s() + LOSS_NOTICED_S
        while True:
            statuses = await self._until_all(
                lambda status: status.generation.number == present.number,
                ORDER_PATIENCE_S,
                "does not answer.",
                present,
            )
            said = {name: words for of in statuses.values() for name, words in of.waiting.items()}
            is_lost = any(sign in words for sign in signs for words in said.values())
            if is_lost or self._lack_a_log(statuses):
                self._require_no_loss(statuses, present)
                return True
            # A job's own servers may all have left, and only a ledger that works can add others.
            counted = statuses.keys() & _counted(statuses) or statuses
            # A server stays ready for some seconds without the ledger.
            are_ready, asking = self._are_ready([statuses[s] for s in counted]), self._operator
            if are_ready and all(await asyncio.gather(*map(asking.reaches_the_ledger, counted))):
                return False
            if now_s() >= until_s:
                waits = "".join(
                    f"\n{name} waits for {words}" for name, words in sorted(said.items())
                )
                raise FatalError(
                    "No node says that the ledger is lost, so nothing has changed. Start the "
                    f"members that are down, on new machines if necessary, and try again.{waits}"
                )
            await asyncio.sleep(2 * RETRY_S)

    def _are_ready(self, statuses: list[Status]) -> bool:
        return all(status.ready for status in statuses)

    def _lack_a_log(self, statuses: dict[str, Status]) -> bool:
        return all(AWAITED_LOG in of.waiting.get(server, "") for server, of in statuses.items())

    def _require_no_loss(self, statuses: dict[str, Status], present: Generation) -> None:
        """A cut is final: a disk that turns up later cannot bring the rest of the log back."""
        self._require_accepted(_losses_in("the log", statuses, present))

    def _require_accepted(self, losses: list[_Loss]) -> None:
        """One number accepts them all, so all are shown together."""
        least = min((loss.after for loss in losses), default=None)
        if least is not None and (self._loss_after is None or self._loss_after > least):
            raise FatalError(
                f"{' '.join(loss.words for loss in losses)} So the ledger has not been replaced. "
                "They have already taken what they can from their folders `damaged-TIME`. If a "
                "disk or a backup has a longer log, or a server says that it has too little memory "
                "for such a folder, start a server that can read it and run the command again. To "
                f"lose all later steps for good, add `--accept-loss-after {least}`."
            )

    async def until_stopped(self, ending: Generation, news: Generation | None) -> dict[str, Status]:
        return await self._until_all(
            lambda status: status.generation == ending and status.durable == status.position,
            ORDER_PATIENCE_S,
            "has not stopped reading the old ledger. Nothing is trained until `recover` has "
            "finished, so check that server and run the command again.",
            news,
        )

    async def longest_of(self, statuses: dict[str, Status]) -> Status:
        """Returns the status with the longest log, and raises unless that has all the others."""
        longest = max(statuses, key=lambda server: statuses[server].position)
        for server, status in statuses.items():
            while not await self._compare(server, status, longest):
                # A job's process is started anew when its server catches up with the queue.
                words = "did not answer. Start it, and run the command again."
                await self._until_all(lambda _: True, ORDER_PATIENCE_S, words)
        return statuses[longest]

    async def _compare(self, server: str, status: Status, longest: str) -> Status | None:
        """Raises unless this server's log is a prefix of the longest. None if that is silent."""
        try:
            return await self._operator.inspect(longest, (status.durable, status.chain_hash))
        except FatalError:
            raise FatalError(
                f"{server} and {longest} have read different logs. Compare them with the "
                "hospitals' histories, and name the servers that are wrong with `--without`."
            ) from None

    async def _begin(self, new: Generation) -> Status:
        older = frozenset(self._operator.nonces)  # as they are before the declaration
        statuses = await self._until_all(
            lambda status: status.generation == new and status.ready,
            ORDER_PATIENCE_S,
            "has not reached the new ledger yet. See that three members run, and run the "
            "command again.",
            self._authorities.declare(new),
            _counted,
            older,
        )
        return max(statuses.values(), key=lambda status: status.position)

    async def until_back(self) -> None:
        """Waits for an open job's new processes, so that the operator's next command finds them."""
        with contextlib.suppress(FatalError):  # the ledger is recovered even if this job is broken
            await self._until_all(lambda of: of.ready, ORDER_PATIENCE_S, "", among=_counted)

    async def _until_all(
        self,
        holds: Callable[[Status], bool],
        within_s: float,
        otherwise: str,
        news: Generation | None = None,
        among: Callable[[Survey], list[str]] = _not_gone,
        older: Collection[bytes] = (),
    ) -> dict[str, Status]:
        """Tells the servers the news, until the condition holds for each of those `among` them."""
        operator, until_s = self._operator, now_s() + within_s
        while True:
            if news:  # whose answers have the nonces for the next turn
                await operator.revoke(self._authorities.summon(news, operator.nonces, older))
            survey = await operator.survey()
            heard = {name: of for name, of in survey.items() if of and name not in self._without}
            named = among(dict.fromkeys(survey) | heard) if heard else []
            needed = [server for server in named if server not in self._without]
            late = [server for server in needed if not (server in heard and holds(heard[server]))]
            if needed and not late:
                return {server: heard[server] for server in needed}
            if now_s() >= until_s:
                raise FatalError(f"{', '.join(late or operator.network.servers)} {otherwise}")
            await asyncio.sleep(2 * RETRY_S)


class _ServedRecovery(_Recovery):
    """Its operator talks to each server's `serve`, whose log is the queue."""

    async def _differ(self, server: str, working: str, statuses: dict[str, Status]) -> bool:
        own, other = statuses[server], statuses[working]
        if own.generation.number != other.generation.number:
            return own.generation.number > other.generation.number
        if own.generation.is_ending or AWAITED_RECOVERY not in own.waiting.get(server, ""):
            return False  # it may only be behind
        if own.chain_hash != other.chain_hash:
            return True
        for label in (each for each, end in other.ends.items() if end is None):
            job = self._of_job(label, statuses)
            logs = {name: of for name, of in (await job._operator.survey()).items() if of}
            if {server, working} <= logs.keys() and await job._differ(server, working, logs):
                return True
        return False

    def _are_ready(self, statuses: list[Status]) -> bool:
        """A job's processes may be about to find that the ledger lacks some of their log."""
        stuck = set.intersection(*({*status.unready} for status in statuses))
        return super()._are_ready(statuses) and not stuck

    def _lack_a_log(self, statuses: dict[str, Status]) -> bool:
        """A job may run on only some of the servers."""
        labels = {label for status in statuses.values() for label in status.logs}
        teams = [{s: of for s, of in statuses.items() if label in of.logs} for label in labels]
        return any(map(super()._lack_a_log, [statuses, *teams]))

    def _require_no_loss(self, statuses: dict[str, Status], present: Generation) -> None:
        """`_replace` does this, together with the jobs' logs."""

    def _require_none_lost(
        self, serves: dict[str, Status], logs: Mapping[str, dict[str, Status]]
    ) -> None:
        """`logs` has each job's statuses, by its label."""
        generations = {label: its for of in serves.values() for label, its in of.logs.items()}
        losses = [
            loss
            for label, statuses in logs.items()
            for loss in _losses_in(f"the log of job {label or FIRST}", statuses, generations[label])
        ]
        words = "The trunk servers have lost the latest jobs and answers in the queue."
        of_queue = _losses_in("the queue", serves, FIRST_GENERATION)
        self._require_accepted(losses + [_Loss(loss.after, words) for loss in of_queue])

    async def _require_none_lost_so_far(self) -> None:
        """To end the generation stops every job, so a loss that is plain is refused before that."""
        serves = await self._until_all(lambda _: True, ORDER_PATIENCE_S, "does not answer.")
        if any(one.ends != other.ends for one, other in itertools.pairwise(serves.values())):
            return  # a server with an old queue may run a job that has since been removed
        logs = {}
        for label in {e for of in serves.values() for e in of.unready if e in of.logs}:
            survey = await self._of_job(label, serves)._operator.survey()
            holders = [server for server, status in serves.items() if label in status.logs]
            if all(map(survey.get, holders)):
                logs[label] = {name: of for name, of in survey.items() if of and name in holders}
        self._require_none_lost(serves, logs)

    async def _replace(self, ending: Generation) -> Status:
        await self._require_none_lost_so_far()
        statuses = await self.until_stopped(ending, self._authorities.declare(ending))
        end = max(status.position for status in statuses.values())
        statuses = await self._until_all(
            lambda status: status.durable == status.position == end,
            ORDER_PATIENCE_S,
            "has not caught up with the other servers' queue. Run the command again.",
        )
        _require_one_queue(statuses)
        logs = {label: its for status in statuses.values() for label, its in status.logs.items()}
        ends = next(iter(statuses.values())).ends
        if unseen := [label for label, its in ends.items() if its is None and label not in logs]:
            raise FatalError(
                f"No trunk server that answers runs job {unseen[0] or FIRST}, so the ledger has "
                "not been replaced. Start that job's servers with `splitledger serve`, and run the "
                "command again."
            )
        jobs = {label: self._of_job(label, statuses) for label in logs}
        stopped, longest = {}, {}
        for label, generation in logs.items():  # in one visit, as few closed jobs are open at once
            stopped[label] = await jobs[label].until_stopped(generation, None)
            longest[label] = await jobs[label].longest_of(stopped[label])
        self._require_none_lost(statuses, stopped)
        cuts = {label: its for label, its in ends.items() if its}
        cuts |= {label: status.position for label, status in longest.items()}
        hashes = {label: status.chain_hash for label, status in longest.items()}
        hashes[QUEUE] = next(iter(statuses.values())).chain_hash
        new = ending.cut_off(end, self._next_number, hashes, cuts)
        begun = await self._begin(new)
        await every(jobs[label].until_back() for label in jobs if begun.ends.get(label, 0) is None)
        return begun

    def _of_job(self, label: str, serves: dict[str, Status]) -> _Recovery:
        operator = self._operator_of(label)
        operator.network.learn(self._operator.network.addresses)
        holders = [server for server, status in serves.items() if label in status.logs]
        others = [server for server in operator.network.servers if server not in holders]
        return _Recovery(operator, self._authorities, others, self._loss_after, self._operator_of)
