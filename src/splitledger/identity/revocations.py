"""Which certificates no longer count.

Each authority signs a list of those that it has revoked, an X.509 CRL, and a list only ever grows.
So a node may take one from anybody: it keeps the fullest that the authority has signed. The
operator hands a new list to the trunk servers, and every node keeps asking one server after another
for theirs. That needs neither the ledger nor any one server, which may be the very one revoked.

The lists lie with the credentials, so a node that has lost its disk does not forget them.

Under `serve` a node is several processes, which share those files and read them again and again.

The ledger's generation revokes every earlier ledger. It travels and is kept with the lists, but a
node does not take it from anybody: see `succession.py`. The order to switch to a later release also
travels with them, and only grows as they do.
"""

import asyncio
import contextlib
import logging
import ssl
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import Any

from cryptography import x509
from msgspec.structs import replace

from splitledger.config.node import role_of
from splitledger.config.timing import REVOCATIONS_DELAY_S
from splitledger.errors import BadInputError
from splitledger.identity.certificates import Certificate
from splitledger.identity.credentials import (
    CORE_ROLES,
    Credentials,
    peer_certificate,
    write_private,
)
from splitledger.identity.renewed import Renewed
from splitledger.identity.succession import Succession
from splitledger.identity.switch_order import SwitchOrder
from splitledger.protocol.generations import Generation
from splitledger.protocol.messages import AskRevoked, Revoked, SwapRevoked
from splitledger.protocol.ports import Channel, DeclinedError
from splitledger.system.concurrency import Signal, now_s

log = logging.getLogger(__name__)


class RevokedList:
    """The serial numbers that one authority has revoked, and the signed list that says so."""

    def __init__(self, authority: Path, path: Path) -> None:
        self._authority = Certificate.read(authority)
        self.path = path
        self.content = b""
        self.serials: dict[int, int] = {}  # with the number of those that were revoked before
        if not (path.is_file() and self.take(path.read_bytes())):
            raise BadInputError(
                f"{path} is missing, or is not a revocation list that {authority.name} has signed. "
                "Copy it from another kit of this alliance."
            )

    def take(self, content: bytes) -> bool:
        """Adopts a list if the authority signed it and it revokes more. Returns whether it did."""
        if content == self.content:
            return False
        try:
            signed = x509.load_der_x509_crl(content)
            if not signed.is_signature_valid(self._authority.key):
                return False
        except (ValueError, x509.InvalidVersion):
            return False
        serials = {each.serial_number: before for before, each in enumerate(signed)}
        if is_news := (not self.content or serials.keys() > self.serials.keys()):
            self.content, self.serials = content, serials
        return is_news

    def read_again(self) -> bool:
        """Returns whether another process of this node has had news."""
        with contextlib.suppress(OSError):
            return self.take(self.path.read_bytes())
        return False


_Kept = RevokedList | Succession | SwitchOrder


def lists_of(credentials: Credentials) -> tuple[RevokedList, RevokedList]:
    """The core authority's and the edge authority's."""
    return (
        RevokedList(credentials.core_authority, credentials.core_revoked),
        RevokedList(credentials.edge_authority, credentials.edge_revoked),
    )


class Revocations:
    """Both authorities' lists. `on_news` is called whenever one has grown."""

    def __init__(self, credentials: Credentials, on_news: Callable[[], None]) -> None:
        self.core, self.edge = lists_of(credentials)
        self.succession = Succession(credentials.core_authority, credentials.generation)
        authority = Certificate.read(credentials.core_authority)
        self.switch = SwitchOrder(authority, credentials.switch_order)
        self.switch.read_again()
        self._on_news = on_news
        self._saved, self._heard = Signal(), Signal()
        self._saving = asyncio.Lock()
        self._unsaved: dict[_Kept, int] = {}  # with the failed writes
        self.told_by: dict[str, float] = {}  # when this process last took each node's lists
        self._nonces: dict[str, bytes] = {}  # of the servers and members that have called
        self.shown: dict[int, Certificate] = {}  # by this process's peers, by serial number
        self.renewed = Renewed(credentials)
        self._summons = b""  # the operator's last, for those

    @property
    def lists(self) -> Revoked:
        lists = self.core.content, self.edge.content
        return Revoked(*lists, self.succession.content, switch=self.switch.content)

    @property
    def generation(self) -> Generation:
        return self.succession.generation

    async def until_later_than(self, number: int, is_ending: bool) -> None:
        """Waits for news of the ledger's generation."""
        await self._saved.until(lambda: self.generation.rank > (number, is_ending))

    async def until_core_differs_from(self, content: bytes) -> None:
        await self._heard.until(lambda: self.core.content != content)

    def include(self, certificate: Certificate) -> bool:
        return certificate.serial in self.core.serials or certificate.serial in self.edge.serials

    def has(self, hospitals_serial: bytes) -> bool:
        return int.from_bytes(hospitals_serial) in self.edge.serials

    async def take(self, lists: Revoked) -> None:
        for own, content in (self.core, lists.core), (self.edge, lists.edge):
            if own.take(content):
                self._note_news(own)
        if self.succession.hear(lists.generation, lists.summons):
            self._note_news(self.succession)
        if self.switch.take(lists.switch):
            self._note_news(self.switch)
        await self._save_and_tell()

    async def enter(self, signed: bytes) -> None:
        """Takes an offered generation that the ledger's members have been seen to use."""
        if self.succession.take(signed):
            self._note_news(self.succession)
        await self._save_and_tell()

    def _note_news(self, own: _Kept) -> None:
        self._unsaved[own] = 0
        self._heard.notify()
        self._on_news()

    async def _save_and_tell(self) -> None:
        try:
            await self.save()
        finally:
            self._saved.notify()

    async def save(self) -> None:
        """What cannot be written now is left for the next call."""
        async with self._saving:
            for own in [*self._unsaved]:
                try:
                    await asyncio.to_thread(write_private, own.path, content := own.content)
                except OSError as error:
                    if not self._unsaved[own]:
                        log.warning("cannot write %s, and will keep trying: %s", own.path, error)
                    self._unsaved[own] += 1
                    continue
                if own.content == content:
                    del self._unsaved[own]

    def read_again(self) -> None:
        """Another process of this node may have had news."""
        self.switch.read_again()
        for own in self.core, self.edge:
            if own.read_again():
                self._heard.notify()
                self._on_news()

    async def answer(self, channel: Channel, opening: AskRevoked | SwapRevoked | Revoked) -> None:
        """Anyone may ask a trunk server for its lists. An operator is answered once they are
        on the disk, which is where the node's other processes find them."""
        match opening:
            case AskRevoked():
                await asyncio.sleep(REVOCATIONS_DELAY_S)
            case SwapRevoked(core, edge) if role_of(channel.peer) in CORE_ROLES:
                await self.take(Revoked(core, edge))
                self.told_by[channel.peer], self._nonces[channel.peer] = now_s(), opening.nonce
                with contextlib.suppress(DeclinedError):  # the next call tries again
                    await self.keep_renewed(self.shown.values())
            case Revoked() if role_of(channel.peer) == "operator":
                await self.take(opening)
                self._summons = opening.summons or self._summons
                if self._unsaved:
                    raise DeclinedError("not-durable")
            case _:
                raise DeclinedError("forbidden")
        answer = self._answer_to(opening)
        if isinstance(opening, Revoked):
            try:
                stored = await asyncio.to_thread(self.renewed.valid)
            except OSError:
                raise DeclinedError("not-durable") from None
            answer = replace(answer, certificates=[*{*answer.certificates, *stored}])
        await channel.send(answer)

    async def keep_renewed(self, certificates: Iterable[Certificate]) -> None:
        """Stores those that have renewed themselves, or else raises `DeclinedError`."""
        if lacking := self.renewed.lacking(certificates):
            try:
                await asyncio.to_thread(self.renewed.store, lacking)
            except OSError:
                raise DeclinedError("not-durable") from None

    def _answer_to(self, opening: AskRevoked | SwapRevoked | Revoked) -> Revoked:
        if isinstance(opening, Revoked):
            nonces = [self.succession.nonce, *self._nonces.values()]
            shown = [each.der for each in self.shown.values()]
            return replace(self.lists, nonces=nonces, certificates=shown)
        return replace(self.lists, summons=self._summons * isinstance(opening, SwapRevoked))

    def guard(self, context: ssl.SSLContext) -> ssl.SSLContext:
        """Makes the context's connections fail at their next read once the peer is revoked."""
        revocations = self

        class Guarded(ssl.SSLObject):
            _peer: Certificate | None = None

            def read(self, *arguments: Any) -> Any:
                self._peer = self._peer or peer_certificate(self)
                if revocations.include(self._peer):
                    raise ssl.SSLError(f"the certificate of {self._peer.name} has been revoked")
                return super().read(*arguments)

        context.sslobject_class = Guarded
        return context
