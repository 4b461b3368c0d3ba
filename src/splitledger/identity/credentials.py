"""A node's credentials, and how it gets them.

A certificate carries the node's name, and the name begins with its role. A node makes its own key
and a *request*, the operator's authorities sign that (see `authorities.py`), and the node installs
the certificate. To renew is to do the same again: the old key serves until the new one is signed.
A running node does that by itself: see `renewals.py`.

A node is enrolled once. Each job after the first has a folder of credentials too, for what belongs
to that job alone, with a file that leads to the enrolment's folder for the rest.
"""

import contextlib
import functools
import os
import secrets
import ssl
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import msgspec
from cryptography import x509
from cryptography.exceptions import InvalidSignature, UnsupportedAlgorithm
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec

from splitledger.config.folder import STARTING_WEIGHTS, OfJob, job_of
from splitledger.config.node import role_of
from splitledger.errors import BadInputError, ExpiredError
from splitledger.identity.certificates import PEM, Certificate, subject
from splitledger.protocol.entries import Voucher
from splitledger.protocol.signatures import Signer
from splitledger.protocol.steps import digest, private_digest
from splitledger.storage.files import files_in, make_folder, sync_folder, write_durably
from splitledger.system.memory_files import memory_file

CORE_ROLES = ("trunk", "ledger")  # those that the core authority signs
SECRET_BYTES = 32
_UNREADABLE = ValueError, TypeError, InvalidSignature, UnsupportedAlgorithm, x509.InvalidVersion
_JOINED = "joined"
_TRIAL = "trial"
RENEW = (
    "To renew it, run `splitledger certificate request KIT --used-kit`, and install what the "
    "operator signs"
)


@dataclass(frozen=True)
class Credentials:
    """A node's folder of keys. It is kept apart from the state folder, and outlasts it."""

    folder: Path

    def for_job(self, job: str, folder: Path) -> "Credentials":
        """Makes the folder of a later job's credentials."""
        way_back = os.path.relpath(self.enrolment, make_folder(folder))
        path, content = folder / "job.json", msgspec.json.encode(OfJob(job, way_back))
        if not path.exists() or path.read_bytes() != content:
            write_private(path, content)
        return Credentials(folder)

    @functools.cached_property
    def _of_job(self) -> OfJob:
        return job_of(self.folder)

    @property
    def job(self) -> str:
        """The run ID of the job that they are for. It is empty for the job that was provisioned."""
        # A later job's folder that has lost its `job.json` must not pass for the first job's.
        if not (self._of_job.job or self.core_authority.exists()):
            raise BadInputError(
                f"{self.folder} has neither {self.core_authority.name} nor job.json. Restore that "
                "folder. If it is a later job's, start `splitledger serve` again, or run "
                "`splitledger jobs`, to recreate it."
            )
        return self._of_job.job

    @property
    def enrolment(self) -> Path:
        """The folder of what all jobs share: the key, the certificates and the secret."""
        return Path(os.path.normpath(self.folder / self._of_job.enrolment))

    @property
    def key(self) -> Path:
        return self.enrolment / "key.pem"

    @property
    def next_key(self) -> Path:
        """The key that the last request was made for, until its certificate is installed."""
        return self.enrolment / "next-key.pem"

    def renewal_key(self, own: Certificate) -> Path:
        """The key with which the node itself asks to replace that certificate."""
        return self.enrolment / f"next-key-after-{own.serial:x}.pem"

    @property
    def certificate(self) -> Path:
        return self.enrolment / "certificate.pem"

    @property
    def studies(self) -> Path:
        """The fingerprint of a hospital's own studies."""
        return self.folder / "studies.fingerprint"

    @property
    def mirror_note(self) -> Path:
        """Says on which disk a hospital has found its mirror."""
        return self.enrolment / "mirror-disk"

    @property
    def queue_note(self) -> Path:
        """Tells a hospital's copy of the queue from one that has been restored."""
        return self.enrolment / "queue-mark"

    @property
    def core_authority(self) -> Path:
        return self.enrolment / "core-authority.pem"

    @property
    def edge_authority(self) -> Path:
        return self.enrolment / "edge-authority.pem"

    @property
    def core_revoked(self) -> Path:
        return self.enrolment / "core.crl"

    @property
    def edge_revoked(self) -> Path:
        return self.enrolment / "edge.crl"

    @property
    def generation(self) -> Path:
        """The ledger's, once the operator has recovered it."""
        return self.enrolment / "generation"

    @property
    def switch_order(self) -> Path:
        return self.enrolment / "switch-order"

    @property
    def secret_file(self) -> Path:
        return self.enrolment / "secret"

    @property
    def start(self) -> Path:
        return self.folder / STARTING_WEIGHTS

    def spare(self, path: Path) -> Path:
        """Returns where release 0.2.0 kept a copy of a file that a later job starts from."""
        return self.enrolment / f"{self.job}.{path.name}"

    def starting_weights(self) -> bytes | None:
        """The node's part of the snapshot that the run started from, if it has one."""
        return self.start.read_bytes() if self.start.exists() else None

    def secret(self) -> bytes:
        """A hospital's own. Its bottom, its sample order and its digests are keyed by it."""
        path = self.secret_file
        try:
            secret = bytes.fromhex(path.read_text())
        except (OSError, ValueError) as error:
            raise BadInputError(f"{path}: {error}. Restore the hospital's secret.") from None
        if len(secret) < SECRET_BYTES:  # what it keys could then be guessed
            raise BadInputError(f"{path} is empty or truncated. Restore the hospital's secret.")
        return secret

    def note_joined(self) -> None:
        """A job's log has taken this secret. If the note fails, the next start tries again."""
        with contextlib.suppress(OSError):
            if not self.has_joined():
                write_private(self.enrolment / _JOINED, private_digest(self.secret(), b"joined"))

    def has_joined(self) -> bool:
        note = self.enrolment / _JOINED
        return note.exists() and note.read_bytes() == private_digest(self.secret(), b"joined")

    def note_trial(self) -> None:
        """Records that the hospital's key and secret were made by whoever made the job."""
        if (proofs := self._proofs_of_a_trial()) and not self.is_of_a_trial():
            write_private(self.enrolment / _TRIAL, b"\n".join(sorted(proofs)))

    def is_of_a_trial(self) -> bool:
        """Whether that note was written by someone who had the present key or secret."""
        note = self.enrolment / _TRIAL
        return note.exists() and not self._proofs_of_a_trial().isdisjoint(note.read_bytes().split())

    def _proofs_of_a_trial(self) -> set[bytes]:
        """Either will do, as a key may be renewed, and a wrong secret has a refusal of its own."""
        contents = (path.read_bytes() for path in (self.key, self.secret_file) if path.exists())
        whole = (each for each in contents if len(each) >= 2 * SECRET_BYTES)  # or it can be guessed
        return {digest(b"trial" + each).hex().encode() for each in whole}

    def voucher(self, run: str) -> Voucher:
        """By which a hospital's certificate speaks for the key that signs its entries."""
        own = Certificate.read(self.certificate)
        return Signer(self.secret(), run).voucher(own.der, read_key(self.key_of(own)))

    def stamp(self) -> tuple[int, int] | None:
        """Changes when another certificate is installed."""
        with contextlib.suppress(OSError):
            status = self.certificate.stat()
            return status.st_ino, status.st_mtime_ns
        return None

    def require_valid(self, name: str) -> Certificate:
        """The node's certificate. Raises if it is missing, has expired or is another node's."""
        if not self.certificate.exists():
            raise BadInputError(
                f"{self.folder} has no certificate yet. Run `splitledger certificate request KIT`, "
                "have the operator sign the request, and run `splitledger certificate install KIT "
                "CERTIFICATE.pem`."
            )
        if (own := Certificate.read(self.certificate)).has_expired:
            raise ExpiredError(
                f"{self.certificate} expired on {own.expiry}, if this machine's clock is right. "
                f"{RENEW}. Nothing is lost meanwhile."
            )
        if own.name != name:
            raise BadInputError(
                f"{self.certificate} is the certificate of {own.name}. Install the certificate of "
                f"{name}."
            )
        if self.key_of(own) != self.key:
            self.install(own)  # an earlier installation was cut short
        return own

    def request(self, name: str) -> bytes:
        """What the operator signs. Its key is new, as that of an earlier request may be stolen."""
        is_new_hospital = role_of(name) == "hospital" and not self.certificate.exists()
        if is_new_hospital and not self.secret_file.exists():
            write_private(self.secret_file, secrets.token_hex(SECRET_BYTES).encode())
        if self.next_key.exists():  # the operator may yet sign the earlier request
            self.next_key.rename(self.enrolment / f"next-key-{secrets.token_hex(4)}.pem")
        key = new_key(self.next_key)
        draft = x509.CertificateSigningRequestBuilder().subject_name(subject(name, role_of(name)))
        return draft.sign(key, hashes.SHA256()).public_bytes(PEM)

    def install(self, certificate: Certificate) -> None:
        """If this is cut short, doing it again finishes it."""
        key = self.key_of(certificate)
        write_private(self.certificate, certificate.pem)
        key.replace(self.key)
        for earlier in self._earlier_keys() if key == self.next_key else ():
            earlier.unlink(missing_ok=True)
        sync_folder(self.enrolment)

    def _earlier_keys(self) -> list[Path]:
        return files_in(self.enrolment, "next-key-*.pem")

    def _authority_of(self, certificate: Certificate) -> Path:
        is_core = role_of(certificate.name) in CORE_ROLES
        return self.core_authority if is_core else self.edge_authority

    def of_the_alliance(self, content: bytes) -> Certificate | None:
        """Reads a node's certificate from a message, if the right authority has signed it."""
        with contextlib.suppress(*_UNREADABLE):
            found = Certificate.from_der(content)
            authority = Certificate.read(self._authority_of(found))
            found.signed.verify_directly_issued_by(authority.signed)
            return None if found.signed.subject == authority.signed.subject else found
        return None

    def key_of(self, certificate: Certificate) -> Path:
        """The file with the certificate's key. Raises if it is another alliance's or node's."""
        authority = self._authority_of(certificate)
        try:
            certificate.signed.verify_directly_issued_by(Certificate.read(authority).signed)
        except (ValueError, InvalidSignature):
            raise BadInputError(
                f"The certificate of {certificate.name} was not signed by {authority}. It belongs "
                "to another alliance or run. Have this alliance's operator sign a request."
            ) from None
        for path in (self.key, self.next_key, *self._earlier_keys()):
            if path.exists() and read_key(path).public_key() == certificate.signed.public_key():
                return path
        raise BadInputError(
            f"The certificate of {certificate.name} matches no private key in {self.folder}. Run "
            "`splitledger certificate request KIT --used-kit`, and have the operator sign the new "
            "request."
        )

    def client_context(self) -> ssl.SSLContext:
        """This and the next are for HTTPS to and between ledger members."""
        return self._context(ssl.PROTOCOL_TLS_CLIENT, [self.core_authority])

    def server_context(self) -> ssl.SSLContext:
        context = self._context(ssl.PROTOCOL_TLS_SERVER, [self.core_authority, self.edge_authority])
        context.num_tickets = 0
        return context

    def _context(self, side: int, authorities: list[Path]) -> ssl.SSLContext:
        context = _RenewingContext(side)
        context.minimum_version = ssl.TLSVersion.TLSv1_3
        context.verify_mode = ssl.CERT_REQUIRED
        try:
            context.present(self)
            with copied_to_memory(*authorities) as copies:
                for authority in copies:
                    context.load_verify_locations(authority)
        except OSError as error:
            raise BadInputError(
                f"{self.folder}: cannot load the credentials ({error}). Restore that folder."
            ) from None
        return context


@contextlib.contextmanager
def copied_to_memory(*paths: Path) -> Iterator[list[Path]]:
    """For OpenSSL, which takes a file that it fails to read for a bad one, and hides the error."""
    with contextlib.ExitStack() as files:
        copies = []
        for path in paths:
            file = files.enter_context(os.fdopen(memory_file("credentials"), "wb", 0))
            file.write(path.read_bytes())
            copies.append(Path(f"/proc/self/fd/{file.fileno()}"))
        copies[-1].read_bytes()  # as OpenSSL needs a descriptor to spare
        yield copies


class _RenewingContext(ssl.SSLContext):
    """Each new connection presents the certificate that is installed at that moment."""

    def present(self, credentials: Credentials) -> None:
        stamp = credentials.stamp()
        with copied_to_memory(credentials.certificate, credentials.key) as (certificate, key):
            self.load_cert_chain(certificate, key)
        self._credentials, self._presented = credentials, stamp

    def wrap_socket(self, *arguments: Any, **options: Any) -> ssl.SSLSocket:
        self._renew()
        return super().wrap_socket(*arguments, **options)

    def wrap_bio(self, *arguments: Any, **options: Any) -> ssl.SSLObject:
        self._renew()
        return super().wrap_bio(*arguments, **options)

    def _renew(self) -> None:
        with contextlib.suppress(OSError):  # half installed: the next connection tries again
            if self._credentials.stamp() != self._presented:
                self.present(self._credentials)


def peer_certificate(connection: ssl.SSLObject) -> Certificate:
    """The one that the peer has proved to be its own."""
    return Certificate.from_der(connection.getpeercert(binary_form=True) or b"")


def new_key(path: Path) -> ec.EllipticCurvePrivateKey:
    key, plain = ec.generate_private_key(ec.SECP256R1()), serialization.NoEncryption()
    write_private(path, key.private_bytes(PEM, serialization.PrivateFormat.PKCS8, plain))
    return key


def read_key(path: Path) -> ec.EllipticCurvePrivateKey:
    try:
        key = serialization.load_pem_private_key(path.read_bytes(), password=None)
    except (OSError, ValueError, TypeError) as error:
        raise BadInputError(f"{path}: cannot read the key ({error}). Restore it.") from None
    if not isinstance(key, ec.EllipticCurvePrivateKey):
        raise BadInputError(f"{path}: not an elliptic-curve key. Restore it.")
    return key


def write_private(path: Path, content: bytes) -> None:
    make_folder(path.parent).chmod(0o700)
    write_durably(path, content, is_shared=True)
    path.chmod(0o600)  # the folder has kept others out meanwhile
