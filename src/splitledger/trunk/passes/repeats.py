"""Has a sample of this server's passes and sums repeated elsewhere, before their steps are saved.

One pass in `SAMPLE_STEPS` is checked, so a server that always errs is soon outvoted. Every pass is
checked if the job asks for that, or while this server is in a dispute, and none is then saved
unchecked. A hospital's next passes are also checked after one of them was not finite, or a faulty
machine could make the hospital give up a sound batch.

A pass overwrites its activations with their gradient, and a third server may yet need them. So a
step that may be checked is granted a second room, for a copy (`protocol/budget.py`). The witness is
called once the feature gradient is here, and computes while this server and the hospital go
backward. `polls.py` asks, and `witness.py` answers. A bit that has flipped before the copy, or that
flips during the download, is the same for the witness. So the hospital gets a *receipt* for the
payloads of a checked step, and declines the step if they are not the ones that it has.

To check a group's sum, its gradients must travel, which is what groups are there to avoid. So only
the sum of a sampled group's first two steps is checked, and a server in a dispute makes no larger
groups. A job that checks every pass has no groups.
"""

import asyncio
import collections
import contextlib
from collections.abc import AsyncIterator
from dataclasses import dataclass, field

import numpy as np

from splitledger.protocol.budget import Budget, Claim
from splitledger.protocol.chunks import send_chunks
from splitledger.protocol.messages import Content, Expecting, RepeatPass, RepeatSum
from splitledger.protocol.models import Buffer, TrunkModel
from splitledger.protocol.ports import Channel, DeclinedError, Workers
from splitledger.protocol.state import State
from splitledger.protocol.steps import digest, microseconds
from splitledger.protocol.verdicts import receipt_for
from splitledger.system.buffers import aligned_buffer
from splitledger.system.concurrency import every, stop
from splitledger.trunk.aggregation.versions import Served
from splitledger.trunk.passes.admission import Granted
from splitledger.trunk.passes.polls import Poll, Witnesses
from splitledger.trunk.passes.witness import NON_FINITE, result_of
from splitledger.trunk.replicas.placement import patience_s

SAMPLE_STEPS = 64  # which costs 1.6% of the passes' arithmetic: see journal/faulty-servers.md
DISPUTED_STEPS = 16  # that must be confirmed in a row, before a sample will do again
_ALERT_STEPS = 4  # of a hospital, after one that was not finite
_OWN_TIMES = 8  # as long as going one way takes here, a witness may take to compute


class NonFinitePassError(DeclinedError):
    """This server's own pass is not finite. A hospital declines with the same word."""

    def __init__(self) -> None:
        super().__init__("non-finite")


@dataclass
class Repeats:
    _model: TrunkModel
    _state: State
    _budget: Budget
    _witnesses: Witnesses
    _workers: Workers
    _checks_every_pass: bool

    def __post_init__(self) -> None:
        self._unchecked: dict[str, int] = {}  # steps since the last check of a pass, and of a sum
        self._under_way: set[Poll] = set()  # of passes
        self._owed = 0  # confirmations, in a dispute
        self._logged: tuple[int | None, int] = None, 0  # where it was last disputed, and cleared
        self._alerts: collections.Counter[str] = collections.Counter()

    @property
    def is_alone(self) -> bool:
        """Whether the job has no other server whose word would count."""
        return not self._witnesses.others

    def lack(self) -> str:
        """Returns what this server waits for, if it must check every pass and cannot."""
        if not self.must_check():
            return ""
        if not self._budget.can_check:
            return "memory for a copy of each step, to check every pass. Raise `trunk_memory_mib`"
        if not self._witnesses.can_be_had(is_needed=True):
            return "another trunk server that is not outvoted, to check each of its passes"
        return ""

    def wants_a_copy(self, claim: Claim) -> bool:
        """Whether a step that is granted now is to have a second room."""
        is_wanted = self._alerts[claim.hospital] > 0 or self._is_pass_due()
        return self.must_check() or (is_wanted and self._witnesses.can_be_had(is_needed=False))

    @contextlib.asynccontextmanager
    async def checking(
        self, granted: Granted, served: Served, activations: Buffer, studies: int
    ) -> AsyncIterator["Check"]:
        """The block computes the pass, and tells the check of it. It may raise "miscomputed"."""
        claim, check = granted.claim, Check(self, self._workers, granted, served, studies)
        if claim.has_a_copy and self.wants_a_copy(claim):
            check.activations = await self._copy(activations)
        elif self.must_check():  # which has come about since its grant
            raise DeclinedError("not-ready")
        try:
            yield check
        except DeclinedError as error:
            if error.reason == "non-finite":
                await self._check_what_there_is(check, isinstance(error, NonFinitePassError))
            raise
        finally:
            try:
                await stop(*filter(None, [check.settling, check.hashing]))
                if check.poll:
                    self._under_way.discard(check.poll)
                    await check.poll.aclose()
            finally:  # they refer to the check in turn, so its rooms would await a collection
                check.activations = check.poll = check.settling = check.hashing = None

    def note_non_finite(self, hospital: str) -> None:
        self._alerts[hospital] = _ALERT_STEPS

    def note_spoilt(self) -> None:
        """Has all passes checked for a while, as bytes seem to have changed in this server.

        No vote can follow, since a hospital could say so falsely.
        """
        self.must_check()  # which reads what the log has first
        self._owed = DISPUTED_STEPS

    async def _check_what_there_is(self, check: "Check", is_own: bool) -> None:
        """Unless it `is_own`, the hospital has found that, perhaps because of wrong features."""
        if check.pulled is None and (is_own or check.features):
            self.begin(check)
            await self.settle(check, NON_FINITE if is_own else digest(check.features))
        elif is_own:
            await self.settle(check, NON_FINITE)

    def begin(self, check: "Check") -> None:
        """Calls a witness, if this pass is to be checked."""
        claim, served, activations = check.granted.claim, check.served, check.activations
        seen, pulled = (self._state.position, self._state.chain_hash), check.pulled
        is_checked = activations is not None and self.wants_a_copy(claim)
        self._unchecked["pass"] = self._steps_since("pass") + 1
        if activations is None or not is_checked:
            return

        async def send(channel: Channel, for_s: float) -> None:
            sizes = check.studies, len(activations), pulled is not None
            await channel.send(RepeatPass(seen, microseconds(for_s), served.version, *sizes))
            lacks_version = (await channel.receive(Expecting)).lacks_version
            for each in activations, pulled or b"", *[served.weights] * lacks_version:
                await send_chunks(channel, Content(), each)

        size_bytes = len(activations) + self._model.served_bytes
        usual_s = patience_s(size_bytes) / 2 + _OWN_TIMES * self._budget.computing_s
        times_s, is_needed = (usual_s, check.granted.expires_s), self.must_check()
        check.poll = Poll(self._witnesses, "pass", seen[0], send, *times_s, is_needed)
        check.steps_before = self._unchecked["pass"]
        self._under_way.add(check.poll)
        self._alerts[claim.hospital] = max(0, self._alerts[claim.hospital] - 1)

    async def settle(self, check: "Check", own: bytes) -> None:
        if not check.poll:
            return
        try:
            if await check.poll.confirms(own):
                self._unchecked["pass"] = max(0, self._steps_since("pass") - check.steps_before)
                self._owed = max(0, self._owed - 1)
        except DeclinedError:
            self._owed = DISPUTED_STEPS if check.poll.has_differed else self._owed
            raise
        finally:
            self._under_way.discard(check.poll)

    @property
    def checks_whole_sums(self) -> bool:
        """Whether the next group may have only two steps."""
        return self.must_check() and self._witnesses.can_be_had(is_needed=False)

    def samples(self, steps: int) -> bool:
        """Counts a group of so many steps, and says whether to check the sum of its first two."""
        self._unchecked["sum"] = unchecked = self._steps_since("sum") + steps
        is_due = unchecked >= SAMPLE_STEPS or self.must_check()
        return is_due and self._witnesses.can_be_had(is_needed=False)

    async def check_sum(self, gradients: list[Buffer], own: bytes, until_s: float) -> None:
        """Raises `DeclinedError` if a witness has another sum, and no third server has this one."""
        seen = self._state.position, self._state.chain_hash
        sizes_bytes = len(gradients[0]), len(gradients[1])

        async def send(channel: Channel, for_s: float) -> None:
            await channel.send(RepeatSum(seen, microseconds(for_s), sizes_bytes))
            await channel.receive(Expecting)
            for each in gradients:
                await send_chunks(channel, Content(), each)

        times_s = patience_s(sum(sizes_bytes)) / 2, until_s
        poll = Poll(self._witnesses, "sum", seen[0], send, *times_s, False)
        async with contextlib.aclosing(poll):
            if await poll.confirms(own):
                self._unchecked["sum"] = 0

    def _steps_since(self, work: str) -> int:
        """A process that has just started cannot tell, so any saved step may have been its own."""
        return self._unchecked.setdefault(work, min(SAMPLE_STEPS, self._state.saved))

    def _is_pass_due(self) -> bool:
        """About half of the passes that have a room will go backward before the next one does."""
        coming = 1 + len(self._budget.held) // 2
        return not self._under_way and self._steps_since("pass") + coming >= SAMPLE_STEPS

    def must_check(self) -> bool:
        """A dispute that this server has no means to settle stops nothing."""
        place = self._state.roster.places.get(self._witnesses.name)
        disputed_at = place.disputed_at if place and place.doubt else None
        logged = disputed_at, place.cleared if place else 0
        if logged != self._logged:
            is_reinstated, self._logged = logged[1] != self._logged[1], logged
            self._owed = DISPUTED_STEPS if is_reinstated or disputed_at is not None else 0
        is_disputed = self._owed > 0 and self._budget.can_check and bool(self._witnesses.others)
        return self._checks_every_pass or is_disputed

    async def _copy(self, activations: Buffer) -> Buffer:
        room = self._model.room(len(activations)) or aligned_buffer(len(activations))
        into, own = np.frombuffer(room, np.uint8), np.frombuffer(activations, np.uint8)
        await self._workers.run(lambda: np.copyto(into, own))
        return room


@dataclass
class Check:
    """What one pass tells of itself. Most passes are not checked, and then this costs nothing."""

    _repeats: Repeats
    _workers: Workers
    granted: Granted
    served: Served
    studies: int
    activations: Buffer | None = field(default=None, repr=False)  # a copy
    features: bytes = field(default=b"", repr=False)
    pulled: Buffer | None = field(default=None, repr=False)
    poll: Poll | None = None
    steps_before: int = 0
    hashing: asyncio.Task[list[bytes]] | None = None  # the four payloads, in their order
    settling: asyncio.Task[None] | None = None

    def goes_backward(self, pulled: Buffer) -> None:
        self.pulled = pulled if self.activations is None else bytes(pulled)
        self._repeats.begin(self)

    def has_given(self, of_activations: Buffer, trunk_digest: bytes, norm: float) -> None:
        """The verdict does not wait for the download, so a stalled hospital delays no sample."""

        async def settle(hashing: asyncio.Task[list[bytes]]) -> None:
            _, features, _, gradient = await hashing
            await self._repeats.settle(self, result_of(features, gradient, trunk_digest, norm))

        if self.poll:
            assert self.activations is not None and self.pulled is not None
            payloads = self.activations, self.features, self.pulled, of_activations
            self.hashing = asyncio.create_task(self._digests_of(payloads))
            self.settling = asyncio.create_task(settle(self.hashing))

    async def _digests_of(self, payloads: tuple[Buffer, ...]) -> list[bytes]:
        return await every(self._workers.run(digest, each) for each in payloads)

    async def receipt(self) -> bytes | None:
        return receipt_for(*await self.hashing) if self.hashing else None

    async def until_passed(self) -> None:
        if self.settling:
            await self.settling
