"""The operator's order to switch to a later release, as a node keeps it and passes it on.

The core authority signs it, as it cannot be taken back and so must be beyond a stolen key. Nodes of
every later wire hand it to those of earlier ones, so no release may change its form.
"""

import contextlib
from pathlib import Path

from cryptography.hazmat.primitives.asymmetric import ec

from splitledger.identity.certificates import Certificate
from splitledger.identity.succession import sign, verified
from splitledger.protocol.release import Release

_KIND = b"an order to switch: "  # which nothing else that the authority signs begins with


def sign_order(release: Release, key: ec.EllipticCurvePrivateKey) -> bytes:
    return sign(release, key, _KIND)


class SwitchOrder:
    """The latest that this node has heard of."""

    def __init__(self, authority: Certificate, path: Path) -> None:
        self._authority, self.path = authority, path
        self.content = b""
        self.release: Release | None = None

    def release_in(self, content: bytes) -> Release | None:
        return verified(content, self._authority, _KIND, Release)

    def take(self, content: bytes) -> bool:
        """Adopts one if the authority signed it and it is later. Returns whether it did."""
        if content in (b"", self.content):
            return False
        release = self.release_in(content)
        if release is None or (self.release and release <= self.release):
            return False
        self.content, self.release = content, release
        return True

    def read_again(self) -> None:
        """One that is lost or damaged is heard again from a trunk server."""
        with contextlib.suppress(OSError):
            self.take(self.path.read_bytes())
