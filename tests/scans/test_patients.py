"""One patient is one patient however the ID is spelt, and a word for nobody is nobody."""

from pathlib import Path

import pytest

from splitledger.config.job import Job
from splitledger.config.versions import FIRST
from splitledger.data import patients
from splitledger.data.opening import open_own
from splitledger.data.own_studies import OwnStudies
from splitledger.data.sides import Past
from splitledger.errors import BadInputError
from tests.scans.test_sides import NAME, job_on, write_study


@pytest.mark.parametrize(
    "spellings",
    [
        ["17", "000017", "17.0", "17,00", "\uff11\uff17", "'017", '="017"', "\u200b17", "1.7E+01"],
        ["P17", "p017", "P-0017", "P 17", "p_17"],
        ["1234567", "1,234,567", "1.234.567", "1 234 567", "1,234,567.00", "1.234567e+06"],
        ["4857773456", "485 777 3456", "485-777-3456"],
        ["O'Brien", "OBRIEN", "o brien"],
    ],
)
def test_these_are_one_patient(spellings: list[str]) -> None:
    assert len({patients.digest_in(2, each) for each in spellings} - {None}) == 1
    assert None not in (patients.digest_in(2, each) for each in spellings)


def test_these_are_all_different_patients() -> None:
    given = ["0", "1", "10", "17", "170", "17.5", "P17", "Q17", "1-23", "12-3", "a01b2", "a1b02"]
    assert len({patients.digest_in(2, each) for each in given} - {None}) == len(given)


@pytest.mark.parametrize("given", ["***", "*", "+"])
def test_an_id_needs_a_letter_or_a_digit(given: str) -> None:
    assert patients.digest_in(2, given) is None


def site(home: Path, ids: list[str], headers: list[str] | None = None, first: int = 0) -> Job:
    rows = ["file,patient,mass"]
    for number, patient in enumerate(ids, first):
        write_study(home, number, headers[number - first] if headers else "")
        rows.append(f"{number:03}.dcm,{patient},{number % 2}")
    (home / "labels.csv").write_text("\n".join(rows))
    return job_on(home)


def sides_of(own: OwnStudies) -> tuple[set[int], set[int]]:
    """Study n is of patient n % 40."""
    trained, held_out = (
        {int(s.name[:3]) % 40 for s in side} for side in (own.training, own.held_out)
    )
    return trained, held_out


@pytest.mark.parametrize("second", ["{}", "{}.0", "N/A", "#N/A", "NULL", "None", "-1", "anonymous"])
def test_no_patient_is_on_both_sides(tmp_path: Path, second: str) -> None:
    padded = [f"{number:06}" for number in range(40)]
    job = site(tmp_path, [*padded, *map(second.format, range(40))], headers=padded * 2)
    trained, held_out = sides_of(open_own(job, NAME))
    assert trained and held_out and not trained & held_out


@pytest.mark.parametrize("placeholder", ["0", "999999", "***", "unbekannt"])
def test_a_placeholder_in_the_table_does_not_undo_a_right_header(tmp_path, placeholder) -> None:
    padded = [f"{number + 1:06}" for number in range(40)]
    job = site(tmp_path, [*padded, *padded[:25], *[placeholder] * 15], headers=padded * 2)
    trained, held_out = sides_of(open_own(job, NAME))
    assert trained and held_out and not trained & held_out


@pytest.mark.parametrize("placeholder", ["0", "999999", "unbekannt"])
def test_a_placeholder_among_pseudonyms_does_not_undo_a_right_header(tmp_path, placeholder) -> None:
    names, headers = ([f"{prefix}{number}" for number in range(40)] for prefix in ("P", "MRN"))
    job = site(tmp_path, [*names, *names[:25], *[placeholder] * 15], headers=headers * 2)
    trained, held_out = sides_of(open_own(job, NAME))
    assert trained and held_out and not trained & held_out


def test_an_id_that_a_spreadsheet_has_rounded_is_refused(tmp_path: Path) -> None:
    with pytest.raises(BadInputError, match=r"line 3, 001.dcm: .* rounded .* '1.23457E\+11'"):
        open_own(site(tmp_path, ["123456789012", "1.23457E+11"]), NAME)


@pytest.mark.parametrize(
    ("then", "now", "place"),
    [("{:06}", "{:06}", "cell"), ("{:06}", "{}", "cell"), ("P-{:03}", "P-{:03}", "header")],
)
def test_a_patient_keeps_the_side_that_a_run_of_arithmetic_1_gave(tmp_path, then, now, place):
    """The later job has only new studies of those patients, so no picture tells who they are."""

    def job_with(spelling: str, first: int) -> Job:
        ids = [spelling.format(number) for number in range(40)]
        if place == "cell":
            return site(tmp_path, ids, first=first)
        return site(tmp_path, [""] * 40, ids, first)

    earlier = open_own(job_with(then, 0).with_versions(FIRST), NAME)
    later = open_own(job_with(now, 40), NAME, Past(inherited=earlier.sides()))
    assert sides_of(later) == sides_of(earlier) and not later.warnings()
    everyone = job_on(tmp_path, share=0.99)
    assert sides_of(open_own(everyone, NAME, Past(inherited=earlier.sides()))) == sides_of(earlier)


NAMES, HEADERS = ([f"{prefix}{number}" for number in range(40)] for prefix in ("P", "MRN"))
WORDS = [f"see note {number}" for number in range(40)]
DOUBTFUL = {
    "words that each stand once": ([*NAMES, *WORDS], HEADERS * 2),
    "two words for one patient": ([*HEADERS, *NAMES, *WORDS], HEADERS * 3),
    "the patient's other file has no header": (
        [*HEADERS, *HEADERS[:22], *WORDS[22:]],
        [*[""] * 40, *HEADERS],
    ),
}


@pytest.mark.parametrize("case", DOUBTFUL)
def test_the_draw_parts_no_studies_that_a_header_may_link(tmp_path: Path, case: str) -> None:
    site(tmp_path, *DOUBTFUL[case])
    trained, held_out = sides_of(open_own(job_on(tmp_path, share=0.5), NAME))
    assert trained and held_out and not trained & held_out


def test_headers_that_would_link_most_patients_are_overruled(tmp_path: Path) -> None:
    """An anonymiser has numbered the studies of each export, in which patients come in turn."""
    site(tmp_path, NAMES * 2, [*HEADERS, *HEADERS[1:], HEADERS[0]])
    trained, held_out = sides_of(open_own(job_on(tmp_path, share=0.5), NAME))
    assert len(trained) > 10 and len(held_out) > 10 and not trained & held_out
