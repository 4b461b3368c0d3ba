"""A made-up alliance, for tests that write the queue's notices by hand."""

import datetime
import functools
from collections.abc import Iterable

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization

from splitledger.config.job import Job
from splitledger.config.node import role_of
from splitledger.identity.certificates import subject
from splitledger.protocol.alliance import Alliance
from splitledger.protocol.notices import (
    Inheritance,
    Notice,
    Plan,
    Revoke,
    Statement,
    Warranted,
    signed,
    warranted,
)
from splitledger.protocol.steps import Blob, digest
from tests.signing import key_of

FIRST = "0" * 8
_DAY, _DER = datetime.datetime(2020, 1, 1, tzinfo=datetime.UTC), serialization.Encoding.DER


def serial_of(key: str) -> int:
    """A key is called NAME, or NAME/ANYTHING if that node has several."""
    return int.from_bytes(digest(key.encode())[:8]) + 1


@functools.cache
def certificate_of(key: str) -> bytes:
    name = key.partition("/")[0]
    issuer = "core" if name == "core" or role_of(name) in ("trunk", "ledger") else "edge"
    names, public = (subject(issuer, "test"), subject(name, "test")), key_of(key).public_key()
    draft = x509.CertificateBuilder(*names, public, serial_of(key), _DAY, _DAY)
    return draft.sign(key_of(issuer), hashes.SHA256(), ecdsa_deterministic=True).public_bytes(_DER)


_key_of = functools.cache(key_of)


def notice(key: str, statement: Statement, has_warrant: bool = True) -> Notice:
    if has_warrant and isinstance(statement, Warranted):
        statement = warranted(statement, _key_of("edge"))
    return signed(statement, certificate_of(key), _key_of(key))


def revoking(*keys: str) -> Revoke:
    def list_of(issuer: str) -> bytes:
        own = (key for key in keys if key.startswith("trunk-") == (issuer == "core"))
        entries = [x509.RevokedCertificateBuilder(serial_of(key), _DAY).build() for key in own]
        draft = x509.CertificateRevocationListBuilder(
            subject(issuer, "test"), _DAY, _DAY, revoked_certificates=entries
        )
        whole = draft.sign(_key_of(issuer), hashes.SHA256(), ecdsa_deterministic=True)
        return whole.public_bytes(_DER)

    return Revoke(FIRST, list_of("core"), list_of("edge"))


def plan(name: str, sites: Iterable[str], servers: int = 3, start: str = "") -> Plan:
    studies = ", ".join(f"{site} = 64" for site in sites)
    inherited = Inheritance(start, 0, Blob("state", "1", bytes(16)), {}) if start else None
    text = f"studies = {{ {studies} }}\ntrunk_servers = {servers}"
    return Plan(FIRST, name, text, "stand-in", {}, {}, inherited)


def unfounded(first_job: Job) -> Alliance:
    return Alliance(FIRST, first_job, (certificate_of("core"), certificate_of("edge")))
