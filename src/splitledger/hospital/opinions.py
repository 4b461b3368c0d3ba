"""Has work done by one trunk server after another, until its result is confirmed.

All arithmetic is reproducible, and one server may compute wrongly. So outside its steps, which the
servers check among themselves, a hospital believes a result only once

- the log has the same result, as it has for a step that is computed again, or
- two servers have given it, if possible in two zones, or
- the job's only server has computed it twice, which finds a fault that passes.

"Not finite" and "this version cannot be made again" are results like any other. If two servers
differ, a third settles it. If no third answers, the two are asked again, ever more seldom.

A server that is down still counts, so a node waits for it, and a command gives up. A hospital only
avoids a server that differs, and says so. It cannot outvote one, as it could be lying itself.
"""

import asyncio
import collections
import enum
import logging
import math
from collections.abc import Awaitable, Callable
from dataclasses import dataclass
from typing import TypeVar

from splitledger.config.timing import ANSWER_S, OPENING_S, RETRY_SOON_S, SLOW_PATH_S
from splitledger.errors import FatalError
from splitledger.hospital.boundary import MiscomputedError
from splitledger.hospital.home import LostVersionError
from splitledger.hospital.servers import Servers
from splitledger.protocol.models import NonFiniteError
from splitledger.protocol.ports import DeclinedError, LinkError
from splitledger.system.concurrency import Waits, every, now_s
from splitledger.transport.network import OpeningError

log = logging.getLogger(__name__)

T = TypeVar("T")

_RESULTS_KEPT = 4  # of each server. If no two of those are alike, the server is erratic.


class UnconfirmedError(FatalError):
    """A command has waited long enough for the servers."""


class IrreproducibleError(FatalError):
    """The work gives another result each time, which one faulty server cannot explain."""


class _NoResult(enum.Enum):
    NOT_FINITE = enum.auto()
    NO_VERSION = enum.auto()


class Tally:
    """The latest results that each server has given for one piece of work."""

    def __init__(self) -> None:
        self.by_server: dict[str, collections.deque[object]] = {}

    def add(self, server: str, result: object) -> None:
        self.by_server.setdefault(server, collections.deque(maxlen=_RESULTS_KEPT)).append(result)

    def giving(self, result: object) -> list[str]:
        return [server for server, given in self.by_server.items() if result in given]

    def differing_from(self, result: object) -> list[str]:
        return [s for s, given in self.by_server.items() if given.count(result) < len(given)]

    def confirms(self, result: object, is_alone: bool) -> bool:
        """`is_alone` says that the job has only one server."""
        times = sum(given.count(result) for given in self.by_server.values())
        return (times if is_alone else len(self.giving(result))) > 1

    def is_hopeless(self, is_alone: bool) -> bool:
        unlike = (
            sum(given.count(each) == 1 for each in given) for given in self.by_server.values()
        )
        return sum(count == _RESULTS_KEPT for count in unlike) >= (1 if is_alone else 2)

    def awaited(self, purpose: str) -> str:
        match sorted(self.by_server):
            case []:
                return f"the trunk, to {purpose}"
            case [first]:
                return f"a second trunk server beside {first}, to {purpose}"
            case several:
                return (
                    f"another trunk server, to {purpose}, because {' and '.join(several)} give "
                    "different results. Have the operator start or add one, and test those machines"
                )


class Patience:
    """Says when a command is to give up. That is later if a server is opening a closed job."""

    def __init__(self) -> None:
        self._began_s, self._stuck_s, self._is_opening = now_s(), math.inf, False

    def note(self, error: LinkError) -> None:
        is_starting = isinstance(error, DeclinedError) and error.reason == "starting"
        self._is_opening |= is_starting or isinstance(error, OpeningError)

    def is_over(self, after_s: float) -> bool:
        """The time counts from the first call, as the first try may itself have been long."""
        self._stuck_s = min(self._stuck_s, now_s())
        may_open = self._is_opening and now_s() < self._began_s + 2 * OPENING_S
        return now_s() >= self._stuck_s + after_s and not may_open


@dataclass
class Opinions:
    _servers: Servers
    _waits: Waits
    _stop_if_hopeless: Callable[[str, LinkError], None]  # is told of each server that fails
    _has_room: Callable[[], bool]  # on its link, to ask the first two servers at once
    _patience_s: tuple[float, float] = math.inf, math.inf  # for a first result, and for a second

    def __post_init__(self) -> None:
        self._named: set[str] = set()  # in a warning

    async def confirmed(
        self,
        purpose: str,
        work: Callable[[str], Awaitable[T]],
        turn: int = 0,
        *,
        is_logged: Callable[[T], bool] | None = None,
        compared: Callable[[T], object] = lambda result: result,
        goes_forward: bool = False,  # and no further, so a lone server repeats it by itself
    ) -> T:
        """Returns what `work` gives at a server, beginning with the one whose `turn` it is.

        Raises `NonFiniteError` or `LostVersionError` if that is what the servers confirm.
        """
        tally, patience, asked = Tally(), Patience(), set[str]()
        pause_s, again_s, again_at_s = RETRY_SOON_S, RETRY_SOON_S, -math.inf

        async def ask(server: str) -> list[T]:
            nonlocal patience
            try:
                result = await work(server)
            except (NonFiniteError, LinkError) as error:
                if not self._add_verdict(tally, server, error):
                    assert isinstance(error, LinkError)
                    patience.note(error)
                    await asyncio.sleep(RETRY_SOON_S)
                return []
            patience = patience if tally.by_server else Patience()
            is_known = is_logged is not None and is_logged(result)
            is_known |= goes_forward and self._servers.is_alone
            return [result] if self._counts(tally, server, compared(result), is_known) else []

        with self._waits.on(lambda: tally.awaited(purpose)):
            while True:
                count = 1 if is_logged or tally.by_server or not self._has_room() else 2
                if servers := self._servers.to_ask(count, turn, asked, tally.by_server):
                    asked.update(servers)
                    for results in await every(map(ask, servers)):
                        if results:
                            return results[0]
                    continue
                # Every server has had its turn. Those that have failed soon get another.
                asked = set(tally.by_server)
                may_repeat = len(asked) > 1 or self._servers.is_alone
                self._stop_if_in_vain(tally, patience, purpose)
                if asked and may_repeat and now_s() >= again_at_s:
                    asked, again_s = set(), min(2 * again_s, SLOW_PATH_S)
                    again_at_s = now_s() + again_s
                else:
                    await asyncio.sleep(pause_s := min(2 * pause_s, ANSWER_S))

    def _add_verdict(self, tally: Tally, server: str, error: NonFiniteError | LinkError) -> bool:
        """Returns whether the error is a result. It raises one that is now confirmed."""
        if isinstance(error, MiscomputedError):
            if self._counts(tally, server, _NoResult.NO_VERSION):
                raise _lost_version(error, tally.giving(_NoResult.NO_VERSION)) from None
        elif isinstance(error, NonFiniteError) or (
            isinstance(error, DeclinedError) and error.reason == "non-finite"
        ):
            if self._counts(tally, server, _NoResult.NOT_FINITE):
                raise NonFiniteError from None
        else:
            self._stop_if_hopeless(server, error)
            self._servers.failed(server, error)
            return False
        return True

    def _counts(self, tally: Tally, server: str, result: object, is_logged: bool = False) -> bool:
        """Adds a result to the tally. If that confirms it, those who have differed are avoided."""
        tally.add(server, result)
        if not (is_logged or tally.confirms(result, self._servers.is_alone)):
            return False
        for other in tally.differing_from(result):
            if other not in self._named:
                self._named.add(other)
                log.warning(
                    "%s has given another result than the confirmed one, which is used instead. "
                    "Tell the operator to test that server's memory and processor.",
                    other,
                )
            self._servers.failed(other, DeclinedError("miscomputed"))
        return True

    def _stop_if_in_vain(self, tally: Tally, patience: Patience, purpose: str) -> None:
        if tally.is_hopeless(self._servers.is_alone):
            raise IrreproducibleError(
                f"This hospital cannot {purpose}, because the same pass gives another result each "
                f"time at {' and '.join(sorted(tally.by_server))}. Check that the network draws "
                "random numbers only from PyTorch, and have the machines' memory tested."
            )
        if patience.is_over(self._patience_s[bool(tally.by_server)]):
            raise UnconfirmedError(
                f"This command needs {tally.awaited(purpose)}. A result counts only once two "
                "servers have given it. `splitledger preflight KIT` shows which servers answer."
            )


def _lost_version(error: MiscomputedError, said_by: list[str]) -> LostVersionError:
    return LostVersionError(
        f"The trunk servers cannot make an old version of the trunk again, because {error} "
        f"at {' and '.join(sorted(said_by))}. This hospital's studies are not the cause. "
        "Tell the operator to check the memory and the processor of the server that made "
        "the round. A hospital that has lost its weights needs a copy of its mirror or of "
        "its state folder from after that round."
    )
