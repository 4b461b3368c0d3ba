"""A hospital signs all that the log may say in its name, so that no server's key is enough.

Whoever has a trunk server's key can write any entry. So `state.py` ignores a hospital's entry
unless that hospital has signed it, and every reader of the log ignores the same ones. The signature
on a `Submission` lets a server refuse that step, and the one on a `Vote` lets it save it.

The signing key follows from the hospital's secret and the run, so it outlasts every disk and every
certificate. The log learns it from the hospital's first `Join`, whose *voucher* shows that the
holder of a certificate in that name has chosen it for this run. `Begin` names the authority that
signs those. So nothing that a hospital has signed in one job counts in another.
"""

import functools
import hmac
from typing import TypeVar

from blake3 import blake3
from cryptography import x509
from cryptography.exceptions import InvalidSignature, UnsupportedAlgorithm
from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey, Ed25519PublicKey
from cryptography.x509.oid import NameOID
from msgspec.structs import replace

from splitledger.protocol.entries import Proposal, Refuse, Save, Voucher, encode
from splitledger.protocol.messages import Submission, Vote
from splitledger.protocol.steps import UNSIGNED, first_chain_hash

Signed = Submission | Vote | Save | Proposal
S = TypeVar("S", bound=Signed)

_VOUCHING = b"splitledger: this hospital signs with "


class Signer:
    def __init__(self, secret: bytes, run: str) -> None:
        seed = blake3(encode((secret, run)), derive_key_context="splitledger signing key").digest()
        self._private = Ed25519PrivateKey.from_private_bytes(seed)
        self._run = first_chain_hash(run)
        self.key = self._private.public_key().public_bytes_raw()

    def signed(self, unsigned: S) -> S:
        return replace(unsigned, signature=self._sign(_statement(unsigned)))

    def has_signed(self, signed: Signed) -> bool:
        """Ed25519 signs a statement in one way only, and to sign is quicker than to verify."""
        return hmac.compare_digest(self._sign(_statement(signed)), signed.signature)

    def nonce_after(
        self, incarnation: int, its_nonce: bytes, salt: bytes, tally: bytes = b""
    ) -> bytes:
        """For the next `Join`. It begins with a part of the salt, and its end signs that part.

        It shows the process that is fenced that a holder of this key has heard of that very
        process. So a server can neither make one up, nor keep an old one for the purpose.

        Between the two, it hides any `tally` of the patients whom the hospital has dropped
        (`data/tallies.py`). Only this key can read that, or tell it from none.
        """
        if not tally:  # as with one, two `Join`s of a process have only six bytes in common
            varied = blake3(self._sign(encode(("varies", incarnation, its_nonce, salt)))).digest(2)
            return self._without_tally(incarnation, its_nonce, salt[:6] + varied)
        signature = self._sign(encode(("replaces", incarnation, its_nonce, salt[:6])))
        hidden = int.from_bytes(blake3(signature).digest(6)) ^ int.from_bytes(tally)
        return salt[:6] + hidden.to_bytes(6) + blake3(signature + tally).digest(4)

    def tally_in(self, incarnation: int, its_nonce: bytes, nonce: bytes) -> bytes | None:
        """Returns what the next `Join`'s nonce hides, or None unless this key has made it."""
        made_with = functools.partial(self.nonce_after, incarnation, its_nonce, nonce)
        if nonce == self._without_tally(incarnation, its_nonce, nonce[:8]):
            return b""
        tally = int.from_bytes(nonce[6:12]) ^ int.from_bytes(made_with(bytes(6))[6:12])
        return tally.to_bytes(6) if nonce == made_with(tally.to_bytes(6)) else None

    def _without_tally(self, incarnation: int, its_nonce: bytes, half: bytes) -> bytes:
        signature = self._sign(encode(("replaces", incarnation, its_nonce, half)))
        return half + blake3(signature).digest(8)

    def voucher(self, certificate: bytes, its_key: ec.EllipticCurvePrivateKey) -> Voucher:
        scheme = ec.ECDSA(hashes.SHA256(), deterministic_signing=True)
        proof = its_key.sign(_VOUCHING + self.key + self._run, scheme)
        return Voucher(self.key, certificate, proof, self._run)

    def _sign(self, statement: bytes) -> bytes:
        return self._private.sign(statement)


def is_signed_by(key: bytes, signed: Signed) -> bool:
    return _verifies(key, signed.signature, _statement(signed))


def vouches_for(hospital: str, voucher: Voucher, authority: bytes | None) -> bool:
    """Without an authority, only whether it is well formed. A log has no clock for expiry."""
    try:
        certificate = x509.load_der_x509_certificate(voucher.certificate)
        if authority is not None:
            certificate.verify_directly_issued_by(x509.load_der_x509_certificate(authority))
        names = certificate.subject.get_attributes_for_oid(NameOID.COMMON_NAME)
        its_key = certificate.public_key()
        if not isinstance(its_key, ec.EllipticCurvePublicKey):
            return False
        vouched = _VOUCHING + voucher.key + voucher.run
        its_key.verify(voucher.proof, vouched, ec.ECDSA(hashes.SHA256()))
    except (ValueError, TypeError, InvalidSignature, UnsupportedAlgorithm, x509.InvalidVersion):
        return False
    # Anyone can claim that the signature has unused bits, and a library may come to refuse that.
    is_as_issued = voucher.certificate.endswith(b"\0" + certificate.signature)
    return is_as_issued and [name.value for name in names] == [hospital]


def _statement(signed: Signed) -> bytes:
    match signed:
        case Submission(step=step) | Refuse(step=step):
            return encode(("submitted", step))
        case Vote() | Save():  # all that it takes to compute the step again, and to check that
            read = signed.version, signed.private_version
            return encode(("voted", signed.step, read, signed.trunk_digest, signed.private_digest))
        case _:
            return encode(replace(signed, signature=UNSIGNED))


@functools.lru_cache(maxsize=256)  # a server checks a vote, and soon reads the same in its `Save`
def _verifies(key: bytes, signature: bytes, statement: bytes) -> bool:
    try:
        Ed25519PublicKey.from_public_bytes(key).verify(signature, statement)
    except (ValueError, InvalidSignature):
        return False
    return True
