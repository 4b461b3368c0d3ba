"""Has each round made in another zone too, before the coordinator proposes it.

One wrong bit in a sum or an update would spoil the job for good. So *checkers* add up and apply
every round for themselves, at the same time as the coordinator (`checker.py`). The round is
proposed as soon as one of them has the same digests of the sum, the weights and the whole state.

The first checker is the server that is next in line, which can therefore take over at once. A
trunk whose state is slow to make again has a second, in a third zone, so that any one of the three
can be lost without a pause. If the answers fail or are late, a further such server is asked. If
they differ, a third server settles that, in whichever zone it is.

A server that differs from two others is *doubted*: it makes its next round from the checkpoint, and
checks its adders. If it or an adder differs even then, the fault is that server's own, and the log
is told (`protocol/verdicts.py`). Where nobody agrees, all are doubted.
"""

import asyncio
import contextlib
import logging
import math
from collections.abc import Iterable
from dataclasses import dataclass, field
from typing import NamedTuple

from msgspec.structs import replace

from splitledger.config.timing import RETRY_S, SUSPECT_S
from splitledger.protocol.entries import Differed, Saved
from splitledger.protocol.messages import CheckRound, RoundDigests, Side
from splitledger.protocol.ports import LinkError, Network
from splitledger.protocol.rounds import CHECKPOINT_ROUNDS
from splitledger.protocol.standing import Standing
from splitledger.protocol.verdicts import sides_by
from splitledger.system.concurrency import Signal, Waits, now_s, race, stop
from splitledger.trunk.aggregation.checker import Checker
from splitledger.trunk.aggregation.sides import sides_of
from splitledger.trunk.aggregation.states import needs_a_standby
from splitledger.trunk.aggregation.sums import SHUNNED_S
from splitledger.trunk.aggregation.versions import Versions
from splitledger.trunk.differences import Differences
from splitledger.trunk.log.archive import LogView
from splitledger.trunk.membership.peers import Peers
from splitledger.trunk.replicas.placement import FEWEST_REPLICAS, patience_s

log = logging.getLogger(__name__)


class _Asked(NamedTuple):
    side: Side
    at_s: float


@dataclass(eq=False)
class Check:
    """The check of one round."""

    own: CheckRound  # with the coordinator's side
    steps: list[Saved]
    seen: int = 0  # as in `Differed`
    asked: dict[str, _Asked] = field(default_factory=dict)
    answers: dict[str, RoundDigests | None] = field(default_factory=dict)  # None if it has failed
    agreed: RoundDigests | None = None

    @property
    def sides(self) -> list[Side]:
        return [self.own.side, *(each.side for each in self.asked.values())]

    @property
    def relied_on(self) -> set[str]:
        """The adders whose mistakes could be in any side's sum."""
        return {server for side in self.sides for server in side.relied_on}


@dataclass
class Checks:
    _log: LogView
    _peers: Peers
    _versions: Versions
    _checker: Checker
    _network: Network
    _waits: Waits
    _differences: Differences

    def __post_init__(self) -> None:
        self._state = self._log.state
        self._usual: list[str] = []  # the last round's checkers, which have a state at hand
        self._doubted: dict[str, float] = {}  # up to which round, once one has been begun for that
        self._waited_s = 0.0  # for the last round's checker, after this server was done
        self._hearing: set[asyncio.Task[None]] = set()
        self._heard = Signal()

    def end_of(self, version: int, start: int) -> int | None:
        """Returns where a round should end, if a checker may have applied it already."""
        return self._checker.end_of(version, start)

    def begin(self, version: int, steps: list[Saved]) -> Check:
        """Sets the checkers to work."""
        peers, self._usual = self._peers, self._choose()
        appliers, turn = [peers.name, *self._usual], version // CHECKPOINT_ROUNDS
        sides = sides_of(steps, appliers, self._may_add, peers.machines, turn)
        side = self._side(peers.name, sides[peers.name], version)
        check = Check(CheckRound(version, steps[0].index, steps[-1].index + 1, side), steps)
        check.seen = self._state.position
        self._checker.note(check.own)
        for server in self._usual:
            self._ask(check, server, sides[server])
        return check

    async def confirm(self, check: Check, own: RoundDigests) -> bool:
        """Returns whether a checker has the same digests. If not, the round must be begun again."""
        began_s = now_s()
        wait_s = max(patience_s(self._versions.weights_bytes) / 2, 2 * self._waited_s)
        late_s = began_s + wait_s
        with self._waits.on(f"a server in another zone to check round {check.own.version}"):
            while own not in check.answers.values():
                if not (candidates := self._candidates(any(check.answers.values()))):
                    break  # no other server is sound, as `status` says
                if now_s() < late_s and self._awaited(check):
                    heard, until_s = len(check.answers), min(RETRY_S, late_s - now_s())
                    await self._heard.until(lambda: len(check.answers) > heard, until_s)  # noqa: B023
                    continue
                for server in self._awaited(check):
                    self._peers.rest(server, "checker", SUSPECT_S)
                    wait_s, self._waited_s = 2 * wait_s, now_s() - began_s
                if not await self._ask_another(check, own, candidates):
                    return False
                late_s = now_s() + wait_s
        self._waited_s = now_s() - began_s
        # A doubted checker needs the round's gradients for longer, and the log would free them.
        doubted = [each for each in self._awaited(check) if check.asked[each].side.is_doubted]
        await self._heard.until(lambda: check.answers.keys() >= {*doubted}, late_s - now_s())
        check.agreed = own
        self._heard.notify()
        return True

    def outvote(self, check: Check, servers: Iterable[str]) -> None:
        """These have differed in a round that is agreed, and no adder can be the cause."""
        agreeing = (each for each, theirs in check.answers.items() if theirs == check.agreed)
        side = self._peers.name, *agreeing
        for server in servers:
            self._differences.report(Differed("round", (side, (server,)), check.seen))

    async def give_up(self) -> None:
        """Ends all checks that are under way."""
        await stop(*self._hearing)

    def _choose(self) -> list[str]:
        zone_of, candidates = self._peers.machines.zone_of, self._candidates()
        chosen = candidates[:1]
        if needs_a_standby(self._versions.weights_bytes):
            fit = [each for each in candidates[1:] if self._is_fit(each)]
            fit.sort(key=lambda s: (zone_of(s) == zone_of(chosen[0]), s not in self._usual))
            chosen += fit[:1]
        return chosen

    def _candidates(self, have_differed: bool = False) -> list[str]:
        """Returns the servers whose word would count, the best first."""
        peers, keepers, at_s = self._peers, self._peers.keepers(0), now_s()
        others = (s for s in peers.successors(peers.name) if peers.is_live(s) or s in keepers)
        standings = {each: peers.standing(each, "checker") for each in others}

        def is_apart(server: str) -> bool:
            return peers.machines.are_enough([peers.name, server], FEWEST_REPLICAS, keepers)

        def rank(server: str) -> tuple[Standing, float]:
            rested_s = max(at_s, peers.rest_of(server, "checker").until_s)
            return max(standings[server], Standing.SLOW), rested_s

        sound = [each for each, standing in standings.items() if standing.is_sound]
        # None is known to be apart from a server that the zones leave out.
        best = sound if have_differed else [*filter(is_apart, sound)] or sound
        if best and not any(map(peers.is_live, best)):  # if an outvoted server agrees, that counts
            best += [each for each in standings if standings[each] is Standing.OUTVOTED]
        return sorted(best, key=rank)

    def _may_add(self, server: str) -> bool:
        return self._peers.standing(server, "adder") is Standing.FIT

    def _is_fit(self, server: str) -> bool:
        return self._peers.standing(server, "checker") is Standing.FIT

    def _awaited(self, check: Check) -> list[str]:
        """Returns those that have yet to answer, and have not failed another round meanwhile."""
        return [
            server
            for server, asked in check.asked.items()
            if server not in check.answers
            and self._peers.rest_of(server, "checker").since_s <= asked.at_s
        ]

    async def _ask_another(self, check: Check, own: RoundDigests, candidates: list[str]) -> bool:
        """Returns False if no further answer could confirm this server's digests."""
        peers, adders = self._peers, check.own.side.relied_on
        taken = {server for side in check.sides for server in side.adders}
        differing = {server: theirs for server, theirs in check.answers.items() if theirs}
        unasked = [each for each in candidates if each not in check.asked]
        unasked.sort(key=lambda each: (not self._is_fit(each), each in adders, each in taken))
        is_one_left = any(peers.is_live(each) and each not in adders for each in unasked[:1])
        if len(differing) > 1 or (differing and not is_one_left):
            self._note_difference(check, own, differing)
            return False
        if not unasked:
            await asyncio.sleep(RETRY_S)
            for server in [each for each in check.answers if not check.answers[each]]:
                del check.asked[server], check.answers[server]
            return True
        if (server := unasked[0]) in adders:  # its word cannot count, but the next try's can
            return False
        taken |= {peers.name, *check.asked}
        free = {each for each in peers.ring(0) if self._may_add(each)} - taken
        sides = sides_of(check.steps, [server], free.__contains__, peers.machines, turn=0)
        self._ask(check, server, sides[server])
        return True

    def _note_difference(
        self, check: Check, own: RoundDigests, differing: dict[str, RoundDigests]
    ) -> None:
        are_alike = len(differing) > len(set(differing.values()))
        is_outvoted = are_alike and check.relied_on.isdisjoint(differing)
        log.error(
            "computes round %d again, as it has come to other digests than %s. If this goes on, "
            "check the memory and the processor of %s",
            check.own.version,
            " and ".join(differing),
            "this server" if is_outvoted and check.own.side.is_doubted else "these servers",
        )
        for server in self._peers.name, *(() if is_outvoted else differing):
            self._doubted[server] = math.inf
        differed = Differed("round", sides_by(differing | {self._peers.name: own}), check.seen)
        if check.own.side.is_doubted and (is_outvoted or not are_alike):
            self._differences.report(differed)

    def _side(self, applier: str, adders: tuple[str, ...], version: int) -> Side:
        """A doubt holds for the next round that is begun, and for each further try of that one."""
        if is_doubted := version <= self._doubted.get(applier, 0):
            self._doubted[applier] = version
        return Side(adders, is_doubted)

    def _ask(self, check: Check, server: str, adders: tuple[str, ...]) -> None:
        side = self._side(server, adders, check.own.version)
        check.asked[server] = asked = _Asked(side, now_s())
        self._hearing.add(task := asyncio.create_task(self._hear(check, server, asked)))
        task.add_done_callback(self._hearing.discard)

    async def _hear(self, check: Check, server: str, asked: _Asked) -> None:
        """Goes on for a round or two after another checker has agreed."""
        request = replace(check.own, side=asked.side)
        theirs = await race(self._answer_of(server, request), self._until_past(request))
        differing = theirs.differing if theirs else ()
        check.answers[server] = theirs = theirs and replace(theirs, differing=())
        self._heard.notify()
        if not theirs and (asked.side.is_doubted or not check.agreed):
            self._peers.rest(server, "checker", SUSPECT_S)
            self._doubted |= {server: math.inf} if asked.side.is_doubted else {}
        await self._heard.until(lambda: check.agreed or check.asked.get(server) is not asked)
        if not check.agreed:
            return
        if theirs == check.agreed:
            self._peers.end_rest(server, "checker")
            self.outvote(check, differing)
        elif self._peers.is_live(server):
            self._versions.send(request.version, server)
        if theirs and theirs != check.agreed:
            self._doubt(server, request)
            self.outvote(check, [server] * request.side.is_doubted)

    def _doubt(self, server: str, request: CheckRound) -> None:
        adders = " or ".join(request.side.adders)
        words = "%s computes round %d differently from two other servers, "
        if request.side.is_doubted:
            words += "even from the checkpoint and without help. Check its memory and its processor"
            self._peers.rest(server, "checker", SHUNNED_S)
        else:
            words += "and will begin again from the checkpoint"
            words += f". The fault may also lie with {adders}" if adders else ""
        log.error(words, server, request.version)
        self._doubted[server] = math.inf

    async def _answer_of(self, server: str, request: CheckRound) -> RoundDigests | None:
        with contextlib.suppress(LinkError):
            async with self._network.dial(server) as channel:
                await channel.send(request)
                return await channel.receive(RoundDigests)
        return None

    async def _until_past(self, request: CheckRound) -> RoundDigests | None:
        """A doubted server has up to a checkpoint's rounds to compute first."""
        last = request.version + (2 * CHECKPOINT_ROUNDS if request.side.is_doubted else 1)
        await self._log.until(lambda: self._state.version > last)
        return None
