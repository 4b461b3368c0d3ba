"""Whoever reads a record of studies, as in a mirror, cannot test an ID or a file's name."""

from pathlib import Path

import pytest

from splitledger.data import sides
from splitledger.data.opening import open_own
from splitledger.data.sides import Past, Sides
from splitledger.errors import BadInputError
from splitledger.hospital.job_records import key_records
from splitledger.identity.credentials import Credentials
from splitledger.protocol.steps import digest
from tests.scans.test_sides import NAME, job_on, write_scans

SECRET = bytes(range(32))
GUESSES = [digest(each.encode()) for n in range(20) for each in (f"p{n}", f"{n:03}.dcm")]
# As release 0.2.0 wrote it, of other pictures than the tests have.
PLAIN = Sides(
    frozenset(("patient", each) for each in GUESSES[:20:2]) | {("name", GUESSES[1])},
    frozenset(("header", each) for each in GUESSES[20::2]),
)


def can_be_tested(record: bytes) -> bool:
    return any(guess in record for guess in GUESSES)


def test_a_new_record_is_keyed_and_needs_its_own_secret(tmp_path: Path) -> None:
    write_scans(tmp_path, range(20))
    record = open_own(job_on(tmp_path), NAME, Past(secret=SECRET)).sides()
    assert not can_be_tested(record.encoded())
    with pytest.raises(BadInputError, match="made with a different secret"):
        open_own(job_on(tmp_path), NAME, Past(inherited=record, secret=bytes(32)))


def test_a_plain_record_is_keyed_in_place_and_protects_as_before(tmp_path: Path) -> None:
    credentials = Credentials(tmp_path / "credentials").for_job("later", tmp_path / "later")
    start = sides.inherited_path(credentials.folder)
    paths = sides.own_path(credentials.folder), start, credentials.spare(start)
    credentials.enrolment.mkdir()
    credentials.secret_file.write_text(SECRET.hex())
    for path in paths:
        path.write_bytes(PLAIN.encoded())

    key_records(credentials)  # no log has shown yet that this is the hospital's secret
    assert all(can_be_tested(path.read_bytes()) for path in paths)
    credentials.note_joined()
    key_records(credentials)
    assert not any(can_be_tested(path.read_bytes()) for path in paths)

    write_scans(tmp_path, range(20))
    for record in PLAIN, sides.past_in(credentials.folder).inherited:
        own = open_own(job_on(tmp_path, share=0.99), NAME, Past(inherited=record, secret=SECRET))
        assert [int(each.name[:3]) for each in own.held_out] == [*range(10, 20)]
