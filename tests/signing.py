"""A made-up authority, the same at every call, for tests that write hospitals' entries by hand."""

import contextlib
import datetime
import functools
import hashlib
from collections.abc import Iterator
from unittest import mock

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from msgspec.structs import replace

from splitledger.hospital import boundary
from splitledger.identity.certificates import subject
from splitledger.protocol import signatures, state
from splitledger.protocol.entries import (
    TRUNK,
    Begin,
    Entry,
    Evaluation,
    GroupCommit,
    Join,
    Limited,
    NoScore,
    Part,
    Refuse,
    Save,
    Score,
    Voucher,
    Waive,
)
from splitledger.protocol.signatures import Signer, vouches_for
from splitledger.protocol.steps import UNSIGNED, digest


def key_of(name: str) -> ec.EllipticCurvePrivateKey:
    return ec.derive_private_key(int.from_bytes(digest(name.encode())), ec.SECP256R1())


def certificate_of(name: str, issuer: str = "edge") -> bytes:
    day = datetime.datetime(2020, 1, 1, tzinfo=datetime.UTC)
    names = subject(issuer, "test"), subject(name, "test")
    draft = x509.CertificateBuilder(*names, key_of(name).public_key(), 1, day, day)
    signed = draft.sign(key_of(issuer), hashes.SHA256(), ecdsa_deterministic=True)
    return signed.public_bytes(serialization.Encoding.DER)


AUTHORITY = certificate_of("edge")


def secret_of(hospital: str) -> bytes:
    return f"the secret of {hospital}".encode()


@functools.cache
def signer_of(hospital: str) -> Signer:
    return Signer(secret_of(hospital), "run")


@functools.cache
def voucher_of(hospital: str, run: str = "run") -> Voucher:
    return Signer(secret_of(hospital), run).voucher(certificate_of(hospital), key_of(hospital))


_vouches_for = functools.cache(vouches_for)


@contextlib.contextmanager
def signing_by_hashes() -> Iterator[None]:
    """For the simulator: a wrong key or statement still fails, without the curve's arithmetic."""

    def sign(key: bytes, statement: bytes) -> bytes:
        return hashlib.blake2b(statement, key=key).digest()

    with (
        mock.patch.object(Signer, "_sign", lambda self, said: sign(self.key, said)),
        mock.patch.object(signatures, "_verifies", lambda key, by, said: by == sign(key, said)),
        mock.patch.object(state, "vouches_for", _vouches_for),
        mock.patch.object(boundary, "vouches_for", _vouches_for),
    ):
        yield


def hospital_of(entry: Entry) -> str | None:
    """The one that must sign it."""
    match entry:
        case Save(step=step) | Refuse(step=step):
            return step.id.hospital
        case Evaluation(hospital=name) | Waive(hospital=name) | NoScore(hospital=name):
            return name
        case Limited(hospital=name):
            return name
        case Join(hospital=name) | Score(hospital=name) | Part(party=name) if name != TRUNK:
            return name
    return None


def honest(entry: Entry) -> Entry:
    """Fills in what a script has left out: the authority, a voucher or a signature."""
    if isinstance(entry, Begin):
        return replace(entry, authority=AUTHORITY)
    if isinstance(entry, GroupCommit):
        return GroupCommit(tuple(map(honest, entry.entries)))
    if not (hospital := hospital_of(entry)) or entry.signature != UNSIGNED:
        return entry
    if isinstance(entry, Join) and not entry.voucher:
        entry = replace(entry, voucher=voucher_of(hospital))
    return signer_of(hospital).signed(entry)
