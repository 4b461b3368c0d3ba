"""Decides which generation of the ledger a node belongs to.

The core authority's signature shows that a generation was once begun, but not that it is the
present one. After a restore, a node that was left out may still have a generation of the lost time.
Its cut is a position in a log that no longer exists, and it would erase the restored log.

So what a node hears from another is only an *offer*. The node itself needs one of two proofs:

- A *summons*: `recover` has signed the generation together with the random nonce of this very
  process. A restored node is a new process, so no summons of the lost time can name it.
- The ledger's members are seen to use that generation: see `ledger/succession.py`.
"""

import contextlib
import secrets
from collections.abc import Collection
from pathlib import Path
from typing import TypeVar

import msgspec
from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives.asymmetric import ec

from splitledger.identity.certificates import Certificate
from splitledger.protocol.generations import FIRST_GENERATION, Generation

T = TypeVar("T")

_ECDSA = ec.ECDSA(hashes.SHA256())
_SUMMONS = b"a summons: "  # which neither a generation nor a job's name begins with


class _Summons(msgspec.Struct, frozen=True):
    generation: bytes  # signed
    nonces: list[bytes]
    older: list[bytes] = []  # of the processes that ran before that generation was declared


def sign(value: object, key: ec.EllipticCurvePrivateKey, kind: bytes = b"") -> bytes:
    signed = msgspec.msgpack.encode(value)
    return msgspec.msgpack.encode((signed, key.sign(kind + signed, _ECDSA)))


def verified(content: bytes, authority: Certificate, kind: bytes, shape: type[T]) -> T | None:
    try:
        signed, signature = msgspec.msgpack.decode(content, type=tuple[bytes, bytes])
        authority.key.verify(signature, kind + signed, _ECDSA)
        return msgspec.msgpack.decode(signed, type=shape)
    except (msgspec.DecodeError, InvalidSignature):
        return None


def sign_generation(generation: Generation, key: ec.EllipticCurvePrivateKey) -> bytes:
    return sign(generation, key)


def sign_summons(
    signed: bytes,
    nonces: Collection[bytes],
    older: Collection[bytes],
    key: ec.EllipticCurvePrivateKey,
) -> bytes:
    return sign(_Summons(signed, sorted(nonces), sorted(older)), key, _SUMMONS)


class SignedGeneration:
    """The latest generation of the ledger that the core authority has signed."""

    def __init__(self, authority: Path, path: Path, job: str = "") -> None:
        """`job` is for the ledger that a later job had to itself under release 0.2.0."""
        self._authority, self._job = Certificate.read(authority), job.encode()
        self.path = path
        self.content = b""
        self.generation = FIRST_GENERATION
        with contextlib.suppress(FileNotFoundError):
            self.take(path.read_bytes())

    def take(self, content: bytes) -> bool:
        """Adopts one if the authority signed it and it is later. Returns whether it did."""
        if later := self._later_in(content):
            self.content, self.generation = content, later
        return later is not None

    def _later_in(self, content: bytes) -> Generation | None:
        if content == self.content:
            return None
        generation = verified(content, self._authority, self._job, Generation)
        return generation if generation and generation.rank > self.generation.rank else None


class Succession(SignedGeneration):
    """A running node's generation, and the later ones of which it has heard."""

    def __init__(self, authority: Path, path: Path) -> None:
        super().__init__(authority, path)
        self.nonce = secrets.token_bytes(8)
        self._offers: dict[int, bytes] = {}
        self.seen_to_begin: int | None = None  # the last generation that is newer than this process

    @property
    def offers(self) -> dict[int, bytes]:
        """The later generations that have begun at some time, signed, by their numbers."""
        return {at: signed for at, signed in self._offers.items() if at > self.generation.number}

    def hear(self, offer: bytes, summons: bytes) -> bool:
        """Returns whether the summons has brought this process into a later generation."""
        if (later := self._later_in(offer)) and not later.is_ending:
            self._offers[later.number] = offer
        is_named = self.nonce in summons
        told = verified(summons, self._authority, _SUMMONS, _Summons) if is_named else None
        if not (told and self.nonce in told.nonces and self.take(told.generation)):
            return False
        if self.nonce in told.older:
            self.seen_to_begin = self.generation.number
        return True
