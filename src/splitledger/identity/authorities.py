"""The alliance's two authorities, which its operator keeps, and the certificates they have signed.

There are two because etcd lets in whoever its authority has signed. The *core* one signs trunk
servers and ledger members. The *edge* one signs hospitals and operators, who thus cannot reach the
ledger, and whose certificates are no good for a server.

    core.pem, edge.pem          public, and in every kit
    core-key.pem, edge-key.pem  needed only to sign
    core.crl, edge.crl          the certificates that each has revoked
    generation                  the ledger's, once `recover` has begun a new one
    generation-N                an earlier one, to which a restore may bring the servers back
    renew-for-days              as the alliance file has it
    issued/NAME.N.pem           every certificate ever signed, so that it can be revoked
    issued/NAME.N.used          a trunk server has been shown that one
    issued/NAME.N.disputed      that one or an earlier one has two holders: see `renewals.py`
"""

import contextlib
import datetime
import ipaddress
import itertools
import secrets
from collections.abc import Collection, Iterable, Iterator
from pathlib import Path

import filelock
from cryptography import x509
from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.x509.oid import ExtendedKeyUsageOID
from msgspec.structs import replace

from splitledger.config.alliance import RENEW_FOR_DAYS
from splitledger.config.names import in_order
from splitledger.config.node import role_of
from splitledger.errors import BadInputError
from splitledger.identity.certificates import BACKDATED, Certificate, common_name, subject, utc_now
from splitledger.identity.credentials import (
    CORE_ROLES,
    Credentials,
    new_key,
    read_key,
    write_private,
)
from splitledger.identity.succession import SignedGeneration, sign_generation, sign_summons
from splitledger.identity.switch_order import sign_order
from splitledger.protocol.generations import Generation
from splitledger.protocol.messages import Revoked
from splitledger.protocol.notices import Warranted, warranted
from splitledger.protocol.release import Release

VALID_DAYS = 825
_AUTHORITY_DAYS = 7300


class Authorities:
    def __init__(self, folder: Path) -> None:
        self._folder = folder
        # Held by whoever reads a file here and then writes, as commands may run side by side.
        self.changing = filelock.FileLock(folder / "changing")

    @classmethod
    def found(cls, folder: Path) -> "Authorities":
        """Creates both authorities for a new alliance, unless the folder has them already."""
        if not (folder / "edge.pem").exists():
            run = secrets.token_hex(4)
            write_private(folder / "changing", b"")
            for kind in ("core", "edge"):
                key = new_key(folder / f"{kind}-key.pem")
                own = _self_signed(f"{run} {kind}", key)
                write_private(folder / f"{kind}.crl", _revoked_list(own, key, []))
                write_private(folder / f"{kind}.pem", own.pem)
        return cls(folder)

    def require_those_of(self, run: str) -> None:
        """A volume that is not mounted looks like a folder in which an alliance may be founded."""
        fix = "Mount or restore that folder, and run the command again."
        for kind, ending in itertools.product(("core", "edge"), (".pem", "-key.pem", ".crl")):
            if not (self._folder / f"{kind}{ending}").exists():
                raise BadInputError(f"{self._folder} lacks {kind}{ending}. {fix}")
        if self.run != run:
            raise BadInputError(f"{self._folder} is of alliance {self.run}, not of {run}. {fix}")

    @property
    def run(self) -> str:
        """The ID of the alliance and of its first job, which is in the authorities' names."""
        return self._certificate("core").name.split()[0]

    def introduce(self, credentials: Credentials) -> None:
        """Gives a node what is public: the authorities' certificates, and what they revoked."""
        write_private(credentials.core_authority, self._certificate("core").pem)
        write_private(credentials.edge_authority, self._certificate("edge").pem)
        write_private(credentials.core_revoked, (lists := self.revoked()).core)
        write_private(credentials.edge_revoked, lists.edge)

    def issue(
        self, name: str, folder: Path, hosts: Iterable[str] = (), days: float = VALID_DAYS
    ) -> Credentials:
        """Requests, signs and installs in one go, for a node whose key the operator may see."""
        credentials = Credentials(folder)
        self.introduce(credentials)
        credentials.install(self.sign(name, credentials.request(name), hosts, days))
        return credentials

    def sign(
        self, name: str, request: bytes, hosts: Iterable[str] = (), days: float = VALID_DAYS
    ) -> Certificate:
        """Signs a node's request, and takes nothing from it but its key.

        `hosts` are those at which a ledger member is dialled, which etcd checks.
        """
        return self._certify(name, _requested_key(name, request), hosts, days)

    def renew(self, old: Certificate, key: ec.EllipticCurvePublicKey) -> Certificate:
        """Signs a successor that lasts as long. `renewals.judge` decides whether it may."""
        days, hosts = old.life / datetime.timedelta(days=1), self.issued(old.name)[-1].hosts
        return self._certify(old.name, key, hosts, days, old.enrolled)

    def _certify(
        self,
        name: str,
        key: ec.EllipticCurvePublicKey,
        hosts: Iterable[str],
        days: float,
        enrolled: datetime.datetime | None = None,
    ) -> Certificate:
        role, kind, uses = role_of(name), _kind(name), [ExtendedKeyUsageOID.CLIENT_AUTH]
        if kind == "core":
            uses.append(ExtendedKeyUsageOID.SERVER_AUTH)
        issuer = self._certificate(kind)
        names = x509.SubjectAlternativeName([_host(host) for host in (name, *hosts)])
        certificate = Certificate(
            _draft(subject(name, role, enrolled), issuer.signed.subject, key, days)
            .add_extension(_key_identifier(issuer), critical=False)
            .add_extension(names, critical=False)
            .add_extension(x509.ExtendedKeyUsage(uses), critical=False)
            .sign(read_key(self._folder / f"{kind}-key.pem"), hashes.SHA256())
        )
        with self.changing:
            self._require_unspent(name, key)
            write_private(self._record(name, len(self.issued(name))), certificate.pem)
        return certificate

    def _require_unspent(self, name: str, key: ec.EllipticCurvePublicKey) -> None:
        """A certificate is public, so a new one for an old key would let a thief of it back in."""
        earlier = {each.serial for each in self.issued(name) if each.signed.public_key() == key}
        if earlier & (self.revoked_serials() | {each.serial for each in self.superseded(name)}):
            raise BadInputError(
                f"That request is an old one, for a key of {name} that has since been revoked or "
                f"replaced. Have {name} run `splitledger certificate request KIT --used-kit`, and "
                "sign the file that it writes."
            )

    def own_among(self, contents: Iterable[bytes], name: str) -> Iterator[Certificate]:
        """Yields those that are certificates of that name, and that its authority has signed."""
        issuer = self._certificate(_kind(name)).signed
        for content in contents:
            with contextlib.suppress(ValueError, x509.InvalidVersion, InvalidSignature):
                (found := Certificate.from_der(content)).signed.verify_directly_issued_by(issuer)
                if found.name == name:
                    yield found

    def superseded(self, name: str) -> list[Certificate]:
        """Returns those for other keys than the newest. One request may have been signed twice."""
        issued = self.issued(name)
        return [e for e in issued if e.signed.public_key() != issued[-1].signed.public_key()]

    def revoke(self, name: str, certificates: Iterable[Certificate]) -> None:
        kind = _kind(name)
        path, key = self._folder / f"{kind}.crl", read_key(self._folder / f"{kind}-key.pem")
        with self.changing:
            entries = [*x509.load_der_x509_crl(path.read_bytes())]
            serials = {each.serial for each in certificates} - {e.serial_number for e in entries}
            new = [x509.RevokedCertificateBuilder(serial, utc_now()).build() for serial in serials]
            if new:
                write_private(path, _revoked_list(self._certificate(kind), key, [*entries, *new]))

    def warrant(self, statement: Warranted) -> Warranted:
        return warranted(statement, read_key(self._folder / "edge-key.pem"))

    def revoked(self) -> Revoked:
        """Without the generation, which may be of a time that restored servers have lost."""
        core, edge = ((self._folder / f"{kind}.crl").read_bytes() for kind in ("core", "edge"))
        return Revoked(core, edge)

    @property
    def generation(self) -> Generation:
        return self._signed_generation().generation

    @property
    def generation_file(self) -> Path:
        return self._folder / "generation"

    def generation_numbered(self, number: int) -> Generation:
        """A later generation that began after a restore has other cuts for that number."""
        declared = (path for path in self._folder.glob("generation*") if not path.suffix)
        kept = map(self._signed_generation, declared)
        later = [each.generation for each in kept if each.generation.number >= number]
        return min(later, key=lambda each: each.number, default=self.generation).back_to(number)

    def declare(self, generation: Generation) -> Generation:
        """Notes a beginning before any node hears of it, so that no number recurs."""
        if not generation.is_ending:
            if (last := self._signed_generation()).content:
                write_private(self._folder / f"generation-{last.generation.number}", last.content)
            key = read_key(self._folder / "core-key.pem")
            write_private(self.generation_file, sign_generation(generation, key))
        return generation

    def summon(
        self, generation: Generation, nonces: Collection[bytes], older: Collection[bytes] = ()
    ) -> Revoked:
        """Returns the news that brings the processes with these nonces into that generation.

        `older` has the nonces that were heard before the generation was declared.
        """
        key = read_key(self._folder / "core-key.pem")
        summons = sign_summons(sign_generation(generation, key), nonces, older, key)
        return replace(self.revoked(), summons=summons)

    def order_switch(self, release: Release) -> bytes:
        return sign_order(release, read_key(self._folder / "core-key.pem"))

    def _signed_generation(self, path: Path | None = None) -> SignedGeneration:
        return SignedGeneration(self._folder / "core.pem", path or self.generation_file)

    def holders(self) -> list[str]:
        names = {path.name.split(".")[0] for path in (self._folder / "issued").glob("*.pem")}
        return sorted(in_order(names), key=role_of)

    def in_force(self) -> dict[str, list[Certificate]]:
        """Each holder's certificates that are not revoked, though they may have expired."""
        revoked = self.revoked_serials()
        return {
            name: [each for each in self.issued(name) if each.serial not in revoked]
            for name in self.holders()
        }

    @property
    def renew_for_days(self) -> int:
        path = self._folder / "renew-for-days"
        text = path.read_bytes().strip() if path.exists() else b"%d" % RENEW_FOR_DAYS
        if not (text.isdigit() and len(text) <= 4):
            raise BadInputError(f"{path} is damaged. Run `splitledger provision` again.")
        return int(text)

    def allow_renewals(self, for_days: int) -> None:
        write_private(self._folder / "renew-for-days", b"%d\n" % for_days)

    def note_in_use(self, shown: Certificate) -> None:
        """It also records a later certificate than the folder has, as in an old copy of it."""
        if not (issued := self.issued(shown.name)):
            return
        is_known = any(each.serial == shown.serial for each in issued)
        if not is_known and shown.signed_at > issued[-1].signed_at:
            write_private(self._record(shown.name, len(issued)), shown.pem)
            issued.append(shown)
        for number, each in enumerate(issued):
            if each.serial == shown.serial:
                self._mark(shown.name, number, "used")

    def may_be_in_use(self, name: str) -> list[Certificate]:
        """Returns the unrevoked ones, from the last that the node is known to have installed."""
        revoked, issued = self.revoked_serials(), self.issued(name)
        in_force = [number for number, each in enumerate(issued) if each.serial not in revoked]
        last = max((n for n in in_force if self._record(name, n, "used").exists()), default=0)
        return [issued[number] for number in in_force if number >= last]

    def awaited_renewals(self) -> list[Certificate]:
        """Returns those that have been signed for a running node, which may still ask for them."""
        pairs = (certificates[-2:] for certificates in self.in_force().values())
        replaced = (pair for pair in pairs if len(pair) == 2 and not pair[0].has_expired)
        return [new for _, new in replaced if new.is_self_renewed]

    def note_dispute(self, asker: Certificate) -> None:
        """It is about that certificate's renewals too, but about none that a person signed."""
        issued = self.issued(asker.name)
        first = [each.serial for each in issued].index(asker.serial)
        line = itertools.takewhile(
            lambda each: each.is_self_renewed or each.key == asker.key, issued[first:]
        )
        self._mark(asker.name, first + len([*line]) - 1, "disputed")

    def is_disputed(self, name: str) -> bool:
        """A dispute lasts until every certificate that it is about is revoked or has expired."""
        issued = self.issued(name)
        marks = (n + 1 for n in range(len(issued)) if self._record(name, n, "disputed").exists())
        doubted = (each for each in issued[: max(marks, default=0)] if not each.has_expired)
        return any(each.serial not in self.revoked_serials() for each in doubted)

    def _mark(self, name: str, number: int, mark: str) -> None:
        if not (path := self._record(name, number, mark)).exists():
            write_private(path, b"")

    @property
    def expires(self) -> datetime.datetime:
        return min(self._certificate(kind).expires for kind in ("core", "edge"))

    def revoked_serials(self) -> set[int]:
        signed = self.revoked()
        lists = map(x509.load_der_x509_crl, (signed.core, signed.edge))
        return {entry.serial_number for each in lists for entry in each}

    def issued(self, name: str) -> list[Certificate]:
        """Oldest first."""
        found: list[Certificate] = []
        while (path := self._record(name, len(found))).exists():
            found.append(Certificate.read(path))
        return found

    def _record(self, name: str, number: int, ending: str = "pem") -> Path:
        return self._folder / "issued" / f"{name}.{number}.{ending}"

    def _certificate(self, kind: str) -> Certificate:
        return Certificate.read(self._folder / f"{kind}.pem")


def _kind(name: str) -> str:
    return "core" if role_of(name) in CORE_ROLES else "edge"


def _revoked_list(
    authority: Certificate, key: ec.EllipticCurvePrivateKey, entries: list[x509.RevokedCertificate]
) -> bytes:
    """It never lapses: a run must not stop because its operator had nothing new to revoke."""
    draft = x509.CertificateRevocationListBuilder(
        authority.signed.subject, utc_now(), authority.expires, revoked_certificates=entries
    ).add_extension(_key_identifier(authority), critical=False)
    return draft.sign(key, hashes.SHA256()).public_bytes(serialization.Encoding.DER)


def _requested_key(name: str, content: bytes) -> ec.EllipticCurvePublicKey:
    fix = (
        f"Have {name} run `splitledger certificate request KIT`, and send the file that it writes."
    )
    try:
        request = x509.load_pem_x509_csr(content)
    except ValueError:
        raise BadInputError(f"That file is not a certificate request. {fix}") from None
    if (asked := common_name(request.subject)) != name:
        raise BadInputError(f"That request is from {asked!r}, not from {name}. {fix}")
    key = request.public_key()
    if not isinstance(key, ec.EllipticCurvePublicKey) or not request.is_signature_valid:
        raise BadInputError(f"That request is not signed with its own elliptic-curve key. {fix}")
    return key


def _self_signed(name: str, key: ec.EllipticCurvePrivateKey) -> Certificate:
    own = subject(name, "splitledger authority")
    signing = x509.KeyUsage(
        key_cert_sign=True,
        crl_sign=True,
        digital_signature=False,
        content_commitment=False,
        key_encipherment=False,
        data_encipherment=False,
        key_agreement=False,
        encipher_only=False,
        decipher_only=False,
    )
    return Certificate(
        _draft(own, own, key.public_key(), _AUTHORITY_DAYS)
        .add_extension(x509.BasicConstraints(ca=True, path_length=0), critical=True)
        .add_extension(signing, critical=True)
        .sign(key, hashes.SHA256())
    )


def _draft(
    holder: x509.Name, issuer: x509.Name, key: ec.EllipticCurvePublicKey, days: float
) -> x509.CertificateBuilder:
    return (
        x509.CertificateBuilder()
        .subject_name(holder)
        .issuer_name(issuer)
        .public_key(key)
        .serial_number(1 + secrets.randbits(127))
        .not_valid_before(utc_now() - BACKDATED)
        .not_valid_after(utc_now() + datetime.timedelta(days=days))
        .add_extension(x509.SubjectKeyIdentifier.from_public_key(key), critical=False)
    )


def _key_identifier(authority: Certificate) -> x509.AuthorityKeyIdentifier:
    """Strict checks, such as Python's from 3.13 on, reject what does not name its signer's key."""
    return x509.AuthorityKeyIdentifier.from_issuer_public_key(authority.key)


def _host(host: str) -> x509.GeneralName:
    try:
        return x509.IPAddress(ipaddress.ip_address(host))
    except ValueError:
        return x509.DNSName(host)
