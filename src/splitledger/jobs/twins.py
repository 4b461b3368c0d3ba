"""Of two copies of one hospital under `serve`, the newer goes on and the older stops for good.

Each start takes a *standing* above all that it has heard of, and notes that in its kit. A kit that
finds a higher standing in the queue than its own has been replaced since it last ran, however late
it starts and whatever its clock says. It announces itself all the same, but names no newer copy.
If that copy runs, it answers by naming this one, which stops. If none does, this one goes on, as
it must when its disk is merely an old image.
"""

import asyncio
import contextlib
import secrets
import time
from typing import NamedTuple, NoReturn

import msgspec
from msgspec.structs import replace

from splitledger.config.timing import LOOK_S
from splitledger.errors import FatalError
from splitledger.jobs.contacts import Contacts
from splitledger.jobs.queue_replica import QueueReplica
from splitledger.protocol.notices import MOST_REPLACED, Serving
from splitledger.storage.files import read_line, with_checksum, write_durably


class Standing(NamedTuple):
    started_s: int  # the time of day, or a later one if a forerunner has claimed that
    turn: int  # with which its processes join


class Twins:
    def __init__(self, copy: QueueReplica, contacts: Contacts) -> None:
        self._copy, self._contacts = copy, contacts
        self._replaced_note = copy.kit.queue / "replaced"
        self._process, self._began_s = secrets.token_bytes(16), time.monotonic()
        self._not_newer = {self._process, *(each.process for each in copy.servings)}
        self._servings: set[Serving] = set()
        self._may_be_restored = copy.mark.was_made and not copy.mark.is_intact
        self._note = copy.kit.queue / "standing"
        noted = copy.mark.is_intact and read_line(self._note)  # or the kit is a new copy
        self._standing = msgspec.json.decode(noted, type=Standing) if noted else None
        self._was_newest: bool | None = None  # when it had heard all, after this start

    def _heard(self) -> set[Serving]:
        """Returns every start that it has heard of, though a thief's may since have replaced it."""
        self._servings.update(self._copy.servings)
        return self._servings

    def require_not_replaced(self) -> None:
        if self._replaced_note.exists():
            raise self._replaced()

    def _replaced(self) -> FatalError:
        return FatalError(
            "Another copy of this hospital has taken over, so this one takes part in no job. If it "
            f"is the right one, stop the other, delete {self._replaced_note}, and start again."
        )

    def stop_for_good(self) -> NoReturn:
        """A copy that is replaced stays away, as it would throw out the other by joining again."""
        with contextlib.suppress(OSError):
            write_durably(self._replaced_note, b"")
            self._note.unlink(missing_ok=True)  # whoever deletes the other note makes it the newest
        raise self._replaced()

    def stop_if_replaced(self) -> None:
        """Nobody can name a kit that has never been heard, so for that one the clocks decide.

        No clock can stop a copy for a notice that it had already, or for one from the future.
        """
        for each in self._heard():
            # To a restored copy, a forerunner whose clock was ahead looks like a newer one.
            if each.started_s > time.time() or self._may_be_restored:
                self._not_newer.add(each.process)
            is_newer = not self._standing and self._started_s() < each.started_s
            if self._process in each.replaces or (is_newer and each.process not in self._not_newer):
                self.stop_for_good()

    def _started_s(self) -> int:
        """By the clock as it is now, which may have been set since."""
        return max(0, int(time.time() - (time.monotonic() - self._began_s)))

    @property
    def turn(self) -> int:
        """A process joins with this, so the job's log too can tell which copy is the newer."""
        return self.serving().turn if self._was_newest else self._own_standing().turn

    def _own_standing(self) -> Standing:
        if self._standing:
            return self._standing
        earlier = (each for each in self._heard() if each.process in self._not_newer)
        started_s = max([self._started_s(), *(each.started_s + 1 for each in earlier)])
        return Standing(started_s, 1 + max((each.turn for each in self._heard()), default=0))

    async def _take_a_stand(self) -> None:
        """A kit that cannot note its standing only gives way more readily after its next start."""
        own = self._standing
        self._was_newest = not (own and any(e.started_s > own.started_s for e in self._heard()))
        if self._was_newest:
            self._standing = None
            self._standing = self._own_standing()
            with contextlib.suppress(OSError):
                content = with_checksum(msgspec.json.encode(self._standing))
                await asyncio.to_thread(write_durably, self._note, content)

    def serving(self) -> Serving:
        """It takes over from the copy that spoke last, unless that is the newer.

        Each names only copies whose notices outrank its own, so no two name each other.
        """
        copy = self._copy
        own = Serving(copy.config.run, 1, self._process, (), copy.has_joined)
        own = replace(own, started_s=self._own_standing().started_s)
        last = max(self._heard(), key=lambda e: (e.turn, e.has_joined, e.process), default=None)
        if last and last.process == self._process:
            own = replace(last, has_joined=own.has_joined)
        elif last:
            replaces = (last.process, *last.replaces)[:MOST_REPLACED]
            is_newer = last.started_s > own.started_s
            own = replace(own, turn=last.turn + 1, replaces=() if is_newer else replaces)
        return copy.sealed(own)

    async def announce(self) -> None:
        """It listens first, or its notice could hide an older copy's without naming that copy."""
        self.stop_if_replaced()
        if self._contacts.has_heard_all:
            self._not_newer |= {each.process for each in self._heard()}
            if not (self._copy.mark.is_intact or self._contacts.may_lack_a_withdrawal):
                await asyncio.to_thread(self._copy.mark.make)
            self._may_be_restored = False
            if self._was_newest is None:
                await self._take_a_stand()
            # With its present certificate, which `revoke` can then find in the queue.
            key = self._copy.config.name, self._copy.serial
            if self._copy.queue.servings.get(key) != (own := self.serving()):
                await self._contacts.say(own)
                await asyncio.sleep(LOOK_S)
            else:
                self._copy.move_note.unlink(missing_ok=True)  # which the queue has now made void
