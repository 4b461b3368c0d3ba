"""Whom a node trusts, and why others do not trust it.

TLS checks that a peer's certificate is the alliance's, once, when the connection is made. Here it
is checked again at every conversation, for it may have been revoked or have expired since.
"""

import contextlib
import math
import re
import weakref
from collections.abc import Callable

from splitledger.config.timing import RETRY_REJECTED_S, timing
from splitledger.errors import BadInputError
from splitledger.identity.certificates import Certificate
from splitledger.identity.credentials import RENEW, Credentials
from splitledger.identity.revocations import Revocations
from splitledger.protocol.messages import Programs
from splitledger.protocol.ports import DeclinedError, LinkError
from splitledger.system.concurrency import now_s
from splitledger.transport.channel import TlsChannel
from splitledger.transport.resting import stir

_REVOKED = f"the operator has revoked this node's certificate. Ask the operator why. {RENEW}"


class Trust:
    def __init__(self, credentials: Credentials) -> None:
        self.revocations = Revocations(credentials, on_news=self._sever_the_revoked)
        self._path = credentials.certificate
        self._own = Certificate.read(self._path)
        self._peers = weakref.WeakKeyDictionary[TlsChannel, Certificate]()
        self._last_shown: dict[str, Certificate] = {}  # by each peer
        self._rejected: dict[str, str] = {}  # why each server did not take our certificate,
        self._unreached: dict[str, str] = {}  # or was not reached, since any last answered
        self._answered_s = self._rejected_s = -math.inf
        self.has_left: Callable[[str], bool] = lambda _: False  # set by a node that reads the log
        self.can_run: Callable[[], Programs] = tuple  # set by a node that could switch its release

    def admit(self, channel: TlsChannel, shown: Certificate) -> bool:
        """Notes the certificate that a new connection's peer has shown. Returns `holds`."""
        self._peers[channel] = self.revocations.shown[shown.serial] = shown
        self._last_shown[shown.name] = shown
        return self.holds(channel)

    def holds(self, channel: TlsChannel) -> bool:
        """Whether the peer's certificate is neither revoked nor expired."""
        return self._is_valid(self._peers[channel])

    def known_to_be_valid(self) -> set[str]:
        """Returns the peers whose last certificate, of those shown to this process, holds."""
        return {name for name, shown in self._last_shown.items() if self._is_valid(shown)}

    def _is_valid(self, shown: Certificate) -> bool:
        return not (self.revocations.include(shown) or shown.has_expired)

    def _sever_the_revoked(self) -> None:
        """Whoever is in the middle of a conversation finds that the peer has hung up."""
        stir()
        for channel in self._peers:
            if not self.holds(channel):
                channel.hang_up()

    def note_answer(self) -> None:
        self._answered_s = now_s()
        self._rejected.clear()
        self._unreached.clear()

    def note_unreached(self, server: str, error: LinkError) -> None:
        """That holds this node up only if no other server answers, and this one is in the run."""
        if self.has_left(server):
            self._unreached.pop(server, None)
        elif now_s() - self._answered_s >= timing().silence_s:
            self._unreached[server] = str(error)

    def note_rejection(self, server: str, error: LinkError) -> str | None:
        """Returns why the server would not take our certificate, if the error means that."""
        if isinstance(error, DeclinedError) and error.reason == "revoked":
            why = _REVOKED
        elif alert := re.search(r"alert (.*certificate.*|unknown ca|decrypt error)", str(error)):
            why = (
                f"it rejects this node's certificate ({alert[1]}). Check both machines' clocks, "
                "and run `splitledger preflight KIT`"
            )
        else:
            return None
        self._rejected[server], self._rejected_s = why, now_s()
        return why

    def pause_s(self, server: str) -> float:
        """Returns how long to wait before dialling a server that has rejected our certificate.

        Only a person can mend that, and each try costs both ends a handshake.
        """
        left_s = self._rejected_s + RETRY_REJECTED_S - now_s()
        return max(left_s, 0.0) if server in self._rejected else 0.0

    @property
    def own(self) -> Certificate:
        """The certificate that is installed now or, while that cannot be read, the last."""
        with contextlib.suppress(BadInputError):
            self._own = Certificate.read(self._path)
        return self._own

    @property
    def is_revoked(self) -> bool:
        return self.revocations.include(self._own) or _REVOKED in self._rejected.values()

    @property
    def obstacle(self) -> str | None:
        """What this node must wait for before any server will talk to it, and the fix."""
        return self.certificate_obstacle or _first(self._unreached)

    @property
    def certificate_obstacle(self) -> str | None:
        own = self.own
        if own.has_expired:
            return f"a new certificate, as its own expired on {own.expiry}. {RENEW}"
        if own.is_early:
            return (
                "its certificate to become valid. This machine's clock may be behind: set the clock"
            )
        if self.is_revoked:
            return f"a new certificate, as {_REVOKED}"
        return _first(self._rejected)


def handshake_failure(server: str, error: LinkError) -> LinkError:
    if re.search("has expired|not yet valid", str(error)):
        fix = "Check this machine's clock, and have the operator renew that server's certificate"
    else:
        fix = "Check that it is this run's server, and that no firewall or proxy inspects TLS to it"
        if "silent" in str(error):
            fix += ". If a round trip takes about a second or more, raise `timing.silence_s`"
    return LinkError(f"TLS with {server} fails ({error}). {fix}")


def _first(failures: dict[str, str]) -> str | None:
    return f"a connection to {min(failures)}: {failures[min(failures)]}" if failures else None
