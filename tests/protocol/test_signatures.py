"""Whoever has a server's key can write any entry. None counts in a hospital's name."""

import pytest
from cryptography import x509
from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey
from cryptography.hazmat.primitives.serialization import Encoding
from msgspec.structs import replace

from splitledger.errors import FatalError
from splitledger.protocol.entries import (
    Admit,
    Begin,
    Entry,
    Evaluation,
    Join,
    Mark,
    Part,
    Refuse,
    Score,
    Seal,
    Voucher,
)
from splitledger.protocol.messages import Submission
from splitledger.protocol.signatures import Signer, vouches_for
from splitledger.protocol.state import State
from tests.protocol.scripts import DIGEST, A, B, kinds, land, prepare, save, sealed, step
from tests.signing import (
    AUTHORITY,
    certificate_of,
    honest,
    key_of,
    secret_of,
    signer_of,
    voucher_of,
)

C = "hospital-2"
THIEF = Signer(b"a guess", "run")
OTHER = b"\1" * 16


@pytest.mark.parametrize("forger", [THIEF, signer_of(B), Signer(secret_of(A), "another run")])
@pytest.mark.parametrize(
    "entry",
    [Refuse(step(0), "no-room"), Join(A, 2, DIGEST, (step(0),)), Part(0, A, 1, DIGEST)],
    ids=lambda entry: type(entry).__name__,
)
def test_a_forgery_neither_counts_nor_takes_the_true_entrys_place(
    state: State, entry: Entry, forger: Signer
) -> None:
    land(state, Mark(0))
    assert kinds(state, forger.signed(entry)) == []
    assert kinds(state, entry) != []


def test_a_step_that_was_not_voted_for_is_not_saved(state: State) -> None:
    asked = signer_of(A).signed(Submission(step(0), 0)).signature
    for forged in (THIEF.signed(prepare(step(0))), replace(prepare(step(0)), signature=asked)):
        assert kinds(state, sealed(forged)) == []
    assert kinds(state, save(step(0))) == ["Saved"]


@pytest.mark.parametrize(
    "change",
    [
        {"step": step(0, batch=1)},
        {"version": 1},
        {"private_version": 1},
        {"trunk_digest": OTHER},
        {"private_digest": OTHER},
    ],
    ids=lambda change: next(iter(change)),
)
def test_a_vote_is_good_for_nothing_but_what_was_computed(state: State, change: dict) -> None:
    true = prepare(step(0))
    [saved] = land(state, replace(true, **change), true, Seal(step(0).id, 1))
    assert saved.save == true


def test_a_score_cannot_be_forged(state: State) -> None:
    land(state, THIEF.signed(Score(A, 1000, 1)), Score(A, 1, 900))
    assert state.accounts[A].score.digits == 900


@pytest.mark.parametrize(
    "voucher",
    [
        None,
        voucher_of(C),  # which a server has seen, but cannot sign for
        replace(voucher_of(C), key=THIEF.key),
        THIEF.voucher(certificate_of(C), key_of("trunk-0")),
        THIEF.voucher(certificate_of(B), key_of(B)),
        THIEF.voucher(certificate_of(C, issuer="core"), key_of(C)),
        Voucher(THIEF.key, b"no certificate", b""),
    ],
    ids=["none", "copied", "rekeyed", "other key", "other name", "other authority", "junk"],
)
def test_only_its_certificate_can_give_a_hospital_its_key(state: State, voucher: Voucher) -> None:
    land(state, Admit(C, 1))
    assert kinds(state, THIEF.signed(Join(C, 1, DIGEST, (), voucher))) == []
    assert kinds(state, Join(C, 1, DIGEST, ())) == ["Joined"]


def test_once_it_has_joined_not_even_its_certificate_changes_its_key(state: State) -> None:
    stolen = THIEF.voucher(certificate_of(A), key_of(A))
    assert kinds(state, THIEF.signed(Join(A, 2, DIGEST, (), stolen))) == []
    assert kinds(state, signer_of(A).signed(Join(A, 2, DIGEST, ()))) == ["Joined"]


@pytest.mark.parametrize("authority", [b"", certificate_of("core", issuer="core")])
def test_no_server_serves_a_run_that_was_begun_under_another_authority(authority: bytes) -> None:
    with pytest.raises(FatalError, match="certificate authority differs"):
        Begin("job", "numerics", authority=authority).require(honest(Begin("job", "numerics")))


@pytest.mark.parametrize("kind", [Ed25519PrivateKey, X25519PrivateKey])
def test_a_certificate_with_another_kind_of_key_vouches_for_nothing(kind: type) -> None:
    """The second cannot verify at all, and an error here would stop every reader of the log."""
    true = x509.load_der_x509_certificate(certificate_of(C))
    key, day = kind.generate().public_key(), true.not_valid_before_utc
    draft = x509.CertificateBuilder(true.issuer, true.subject, key, 1, day, day)
    certificate = draft.sign(key_of("edge"), hashes.SHA256()).public_bytes(Encoding.DER)
    assert not vouches_for(C, replace(voucher_of(C), certificate=certificate), None)


def test_a_certificate_counts_only_in_the_form_in_which_it_was_issued() -> None:
    """Or the release of `cryptography` would decide whether a `Join` counts."""
    for name in map("hospital-{}".format, range(8)):
        true = certificate_of(name)
        at = -1 - len(x509.load_der_x509_certificate(true).signature)  # its unused bits
        odd = true[:at] + b"\1" + true[at + 1 :]
        assert not vouches_for(name, replace(voucher_of(name), certificate=odd), AUTHORITY)


def test_a_hospital_knows_its_own_voucher_and_signature_again() -> None:
    signer = signer_of(A)
    assert signer.voucher(certificate_of(A), key_of(A)) == voucher_of(A)
    assert vouches_for(A, voucher_of(A), authority=None)
    assert signer.has_signed(prepare(step(0)))
    assert not signer.has_signed(THIEF.signed(prepare(step(0))))


def test_no_server_can_share_an_evaluation_in_a_hospitals_name(state: State) -> None:
    land(state, Mark(0), Evaluation(A, 0, (None,)), THIEF.signed(Evaluation(A, 0, ())))
    assert [each.findings for each in state.evaluations_of(0)] == [(None,)]


def test_a_join_from_another_job_gives_a_hospital_no_key(state: State) -> None:
    """The jobs of an alliance share their authority, and each hospital's certificate and secret."""
    land(state, Admit(C, 1))
    earlier, voucher = Signer(secret_of(C), "earlier"), voucher_of(C, "earlier")
    for replayed in voucher, replace(voucher, run=voucher_of(C).run):
        assert kinds(state, earlier.signed(Join(C, 1, DIGEST, (), replayed))) == []
    assert kinds(state, Join(C, 1, DIGEST, ())) == ["Joined"]
