"""How a node renews its own certificate, and when the authorities agree to that.

The node makes a new key, and signs its request with both keys. The trunk servers only pass the
request and the answer on (`transport/renewals.py`). The authorities' keys stay in the operator's
folder, where `splitledger certificate renew` signs what `judge` allows.

A thief has the old key too, so three rules keep a theft from lasting unseen:

- A certificate has one successor. The thief and the node each ask for a key of their own, and the
  second request makes the name *disputed*: an alert fires, and nothing more is signed for it.
- A certificate that a person signs ends every earlier line of renewals.
- A line of renewals ends by itself, some years after the certificate that a person signed.

Nothing is revoked, so the old certificate lapses on the day on which it would have.
"""

import contextlib
import datetime
from collections.abc import Collection, Sequence
from typing import Literal, NamedTuple

import filelock
from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec

from splitledger.config.timing import FOLDER_LOCK_S
from splitledger.identity.certificates import Certificate
from splitledger.identity.credentials import Credentials, new_key, read_key
from splitledger.protocol.messages import AskRenewal

_RENEWING = b"splitledger: renew this certificate for that key "
_ECDSA = ec.ECDSA(hashes.SHA256())


def point_of(key: ec.EllipticCurvePublicKey) -> bytes:
    form = serialization.PublicFormat.UncompressedPoint
    return key.public_bytes(serialization.Encoding.X962, form)


def key_at(point: bytes) -> ec.EllipticCurvePublicKey:
    return ec.EllipticCurvePublicKey.from_encoded_point(ec.SECP256R1(), point)


def request_renewal(credentials: Credentials, own: Certificate) -> AskRenewal:
    """It names the same key every time, also after a crash, as a second one would be a dispute."""
    path = credentials.renewal_key(own)
    with filelock.FileLock(credentials.enrolment / "renewing", timeout=FOLDER_LOCK_S):
        next_key = read_key(path) if path.exists() else new_key(path)
    serial, point = own.serial.to_bytes(20), point_of(next_key.public_key())
    keys = read_key(credentials.key_of(own)), next_key
    return AskRenewal(
        serial, point, *(key.sign(_RENEWING + serial + point, _ECDSA) for key in keys)
    )


def is_well_formed(request: AskRenewal) -> bool:
    """Says whether it names a real key, whose holder has signed it."""
    with contextlib.suppress(ValueError, InvalidSignature):
        key, statement = key_at(request.key), _RENEWING + request.serial + request.key
        key.verify(request.next_proof, statement, _ECDSA)
        return point_of(key) == request.key
    return False


def is_request_of(holder: Certificate, request: AskRenewal) -> bool:
    with contextlib.suppress(InvalidSignature):
        holder.key.verify(request.proof, _RENEWING + request.serial + request.key, _ECDSA)
        return int.from_bytes(request.serial) == holder.serial and is_well_formed(request)
    return False


def take_renewal(credentials: Credentials, asked: AskRenewal, answer: bytes) -> Certificate | None:
    """Installs a server's answer, if it is the authority's certificate for the requested key."""
    own = Certificate.read(credentials.certificate)
    if own.serial != int.from_bytes(asked.serial):  # a person has installed another meanwhile
        return None
    renewed = credentials.of_the_alliance(answer)
    if not renewed or (renewed.name, point_of(renewed.key)) != (own.name, asked.key):
        return None
    if renewed.expires <= own.expires:
        return None
    credentials.install(renewed)
    return renewed


class Standing(NamedTuple):
    """What the operator knows of one name."""

    issued: Sequence[Certificate]  # oldest first
    revoked: Collection[int]  # serial numbers
    is_disputed: bool = False
    left: str = ""  # why the node is no longer in the alliance, or is not known to be


class Verdict(NamedTuple):
    act: Literal["sign", "pass", "refuse", "dispute"]
    why: str = ""


def judge(
    asker: Certificate,
    keys: Collection[bytes],
    standing: Standing,
    renew_for: datetime.timedelta,
    now: datetime.datetime,
) -> Verdict:
    """`keys` are those that the holders of the certificate `asker` have asked for.

    A server may repeat a request at any later time, so one that has been settled only passes.
    """
    issued, revoked = standing.issued, standing.revoked
    serials = [each.serial for each in issued]
    if asker.serial not in serials:
        return Verdict("refuse", "this folder lacks its certificate, and may be an old copy")
    if any(each.serial in revoked and each.key == asker.key for each in issued):
        return Verdict("pass")
    later = (each for each in issued[serials.index(asker.serial) :] if each.key != asker.key)
    if successor := next(later, None):
        is_settled = not successor.is_self_renewed or successor.serial in revoked
        return Verdict("pass" if is_settled or {*keys} == {point_of(successor.key)} else "dispute")
    if len({*keys}) > 1:
        return Verdict("dispute")
    if standing.is_disputed:
        return Verdict("refuse", "two holders of one key have asked to renew it")
    if standing.left:
        return Verdict("refuse", standing.left)
    if any(point_of(each.key) in keys for each in issued):
        return Verdict("refuse", "it asks for a key that it has had before")
    if now >= asker.expires:
        return Verdict("refuse", "its certificate has expired")
    if now >= asker.enrolled + renew_for:
        return Verdict("refuse", "the alliance file's `renew_for_days` have passed")
    return Verdict("sign" if now >= asker.renews_from else "pass")
