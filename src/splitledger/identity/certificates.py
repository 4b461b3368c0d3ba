"""What a certificate says: whose it is, who signed it, and until when it holds."""

import datetime
from dataclasses import dataclass
from functools import cached_property
from pathlib import Path
from typing import cast

from cryptography import x509
from cryptography.hazmat.primitives import serialization
from cryptography.hazmat.primitives.asymmetric.ec import EllipticCurvePublicKey
from cryptography.x509.oid import NameOID

from splitledger.errors import BadInputError

PEM = serialization.Encoding.PEM
NOTICE = datetime.timedelta(days=30)  # a node warns for this long that its certificate will expire
BACKDATED = datetime.timedelta(days=30)  # a clock that is behind must not lock a node out
_RENEWAL = datetime.timedelta(days=90)  # a node asks for so long, or for half of a shorter life


@dataclass(frozen=True)
class Certificate:
    signed: x509.Certificate

    @classmethod
    def read(cls, path: Path) -> "Certificate":
        try:
            return cls(x509.load_pem_x509_certificate(path.read_bytes()))
        except OSError as error:
            raise BadInputError(f"{path}: {error.strerror}. Check the path.") from None
        except ValueError:
            raise BadInputError(f"{path}: not a certificate. Copy it again.") from None

    @classmethod
    def from_der(cls, content: bytes) -> "Certificate":
        return cls(x509.load_der_x509_certificate(content))

    @property
    def pem(self) -> bytes:
        return self.signed.public_bytes(PEM)

    @property
    def der(self) -> bytes:
        return self.signed.public_bytes(serialization.Encoding.DER)

    @property
    def name(self) -> str:
        return common_name(self.signed.subject)

    @cached_property
    def serial(self) -> int:
        """Random, and so the certificate's own name: a renewed one has another."""
        return self.signed.serial_number

    @property
    def key(self) -> EllipticCurvePublicKey:
        return cast(EllipticCurvePublicKey, self.signed.public_key())  # we sign no other kind

    @property
    def hosts(self) -> list[str]:
        names = self.signed.extensions.get_extension_for_class(x509.SubjectAlternativeName)
        return [str(each.value) for each in names.value][1:]  # the first is its own name

    @cached_property
    def expires(self) -> datetime.datetime:
        return self.signed.not_valid_after_utc

    @property
    def expiry(self) -> str:
        return f"{self.expires:%Y-%m-%d %H:%M} UTC"

    @property
    def has_expired(self) -> bool:
        return self.expires <= utc_now()

    @property
    def expires_soon(self) -> bool:
        return self.expires <= utc_now() + NOTICE

    @property
    def signed_at(self) -> datetime.datetime:
        return self.signed.not_valid_before_utc + BACKDATED

    @property
    def life(self) -> datetime.timedelta:
        return self.expires - self.signed_at

    @property
    def renews_from(self) -> datetime.datetime:
        return self.expires - min(_RENEWAL, self.life / 2)

    @property
    def is_due(self) -> bool:
        return self.renews_from <= utc_now() < self.expires

    @property
    def is_self_renewed(self) -> bool:
        """Whether it was signed on the word of an earlier key, and not of a person."""
        return bool(self.signed.subject.get_attributes_for_oid(NameOID.DN_QUALIFIER))

    @property
    def enrolled(self) -> datetime.datetime:
        """When a person signed it, or the certificate that its renewals began with."""
        said = self.signed.subject.get_attributes_for_oid(NameOID.DN_QUALIFIER)
        return datetime.datetime.fromisoformat(str(said[0].value)) if said else self.signed_at

    @property
    def is_early(self) -> bool:
        """Not valid yet, which means that this machine's clock is behind."""
        return utc_now() < self.signed.not_valid_before_utc


def utc_now() -> datetime.datetime:
    return datetime.datetime.now(datetime.UTC)


def subject(name: str, role: str, enrolled: datetime.datetime | None = None) -> x509.Name:
    """Only a certificate that its node has renewed says when that node was `enrolled`."""
    parts = {NameOID.ORGANIZATIONAL_UNIT_NAME: role, NameOID.COMMON_NAME: name}
    parts |= {NameOID.DN_QUALIFIER: enrolled.isoformat()} if enrolled else {}
    return x509.Name([x509.NameAttribute(*part) for part in parts.items()])


def common_name(name: x509.Name) -> str:
    return "".join(str(part.value) for part in name.get_attributes_for_oid(NameOID.COMMON_NAME))
