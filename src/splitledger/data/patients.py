"""Tells which IDs stand for one patient, and which stand for nobody.

One table may join several exports, and each program spells an ID in its own way: `000017`, `17` and
`17.0`, or `P-017` and `p17`. To take those for different patients would put one patient on both
sides. To take two patients for one only keeps their studies together.

Arithmetic 1 compared IDs almost *as spelt*, and its records of studies have digests of that form.
"""

import re
from collections.abc import Iterator

from splitledger.data import cells
from splitledger.protocol.steps import digest

_ORDINARY = re.compile(r"(?:[A-Za-z]+[-_]?)?[0-9]+")  # as most are, which is quick to tell
_NOBODY = re.compile(
    r"none|nil|noid|nopatient|unknownpatient|anon|anonymous|anonymi[sz]ed|deidentified|redacted"
    r"|removed|inf|infinity|x{3,}|"  # or no letter or digit at all, as in `***`
)
_SENTINEL = re.compile(r"-(1|9+)(\.0+)?")
_AS_TEXT = re.compile(r"""^=?["']+|["']+$""")  # as in `'017` and `="017"`, which keep their zeros
_SCIENTIFIC = re.compile(r"(\d)(?:[.,](\d+))?e\+(\d{1,2})")
_NUMBERED = re.compile(r"([^\W\d_]*)[\W_]*(\d+(?:[\W_]+\d+)*)")
_GROUPED = re.compile(r"\d{1,3}([,.' ]\d{3})+")
_DIGITS_OF_A_NATIONAL_ID = range(8, 14)  # which is written in groups or without them
_WIDEST_PADDING = 12


def is_nobody(given: str, arithmetic: int) -> bool:
    """Returns whether this stands where an ID should, but only says that there is none."""
    if _ORDINARY.fullmatch(given):
        return False
    if arithmetic < 2 or cells.is_blank(given, arithmetic):
        return cells.is_blank(given, arithmetic)
    return bool(_NOBODY.fullmatch(cells.bare(given)) or _SENTINEL.fullmatch(cells.folded(given)))


def require_whole(given: str, whose: str = "patient") -> None:
    """Raises `ValueError` if a spreadsheet has rounded the ID, as to `1.23457E+11`."""
    found = "+" in given and _SCIENTIFIC.fullmatch(cells.folded(given))
    if found and len(found[2] or "") < int(found[3]):
        raise ValueError(
            f"a spreadsheet has rounded the {whose}'s ID to {given!r}. Export the table again, "
            "with that column as text."
        )


def digest_in(arithmetic: int, given: str) -> bytes | None:
    """Returns the digest by which a run knows the patient, or None if the ID stands for nobody."""
    if arithmetic < 2 or not given:
        return digest_as_spelt(given)
    return None if is_nobody(given, arithmetic) else digest_of(given)


def digest_as_spelt(given: str) -> bytes | None:
    """Returns the digest by which arithmetic 1 knows a patient."""
    # pandas writes a column of numbers as floats if one of its cells is empty.
    name = re.sub(r"^(\d+)\.0$", r"\1", given.strip().casefold())
    return digest(name.encode()) if name else None


def digest_of(given: str) -> bytes | None:
    """Returns a digest that is the same for every spelling of one ID."""
    return digest(_standard(given).encode()) if given else None


def alike(given: str) -> tuple[bytes | None, bytes | None, bytes | None]:
    """Returns two digests, of which IDs share one if only their punctuation and zeros differ.

    So do `1-23` and `12-3`. These digests may link patients, but never prove that they are one.
    The third is that of the number alone in an ID such as `MRN-017`.
    """
    if not given or is_nobody(given, 2):
        return None, None, None
    number = digest_of(found[2]) if (found := _NUMBERED.fullmatch(given)) and found[1] else None
    if _ORDINARY.fullmatch(given):
        return digest_of(given), None, number
    text = _AS_TEXT.sub("", cells.folded(given)).strip()
    if _SCIENTIFIC.fullmatch(signed := re.sub(r"e\+?", "e+", text)):  # Java writes `1.2345678E7`
        text = _standard(signed)

    def unpadded(text: str) -> str:
        return re.sub(r"(?<!\d)0+(?=\d)", "", text)

    text = re.sub(r"(?<=\d)[.,]00?$", "", text)
    forms = unpadded(cells.bare(text)), unpadded(cells.bare(unpadded(text)))
    return digest(forms[0].encode()), digest(forms[1].encode()), number


def may_be_one(first: str, second: str) -> bool:
    """Returns whether two IDs differ at most as `alike` allows, or by a prefix that one lacks."""
    (*ours, our_number), (*theirs, their_number) = alike(first), alike(second)
    if not (ours[0] and theirs[0]):
        return False
    ours, theirs = [*filter(None, ours), digest_of(first)], [*theirs, digest_of(second)]
    return any(e in theirs for e in (*ours, our_number) if e) or their_number in ours


def padded_digests(given: str) -> Iterator[bytes]:
    """Yields `digest_as_spelt` for each number of leading zeros that the ID may have had."""
    if found := re.fullmatch(r"(\D*)(\d+)", _standard(given)):
        for width in range(len(found[2]) + 1, _WIDEST_PADDING + 1):
            yield digest(f"{found[1]}{found[2].zfill(width)}".encode())


def _standard(given: str) -> str:
    if given.isascii() and given.isdecimal():
        return given.lstrip("0") or "0"
    text = _AS_TEXT.sub("", cells.folded(given)).strip()
    if (found := _SCIENTIFIC.fullmatch(text)) and not (found[2] or "")[int(found[3]) :].strip("0"):
        return found[1] + (found[2] or "").ljust(int(found[3]), "0")[: int(found[3])]
    if not _GROUPED.fullmatch(text):
        text = re.sub(r"^([\d,.' ]*\d)[.,]0+$", r"\1", text) if text.count(".") < 2 else text
    if not (found := _NUMBERED.fullmatch(text)):
        # Zeros count here, or two digests such as `a01b2` and `a1b02` would be one patient.
        return re.sub(r"(?<!\d)[\W_]+|[\W_]+(?!\d)", "", text)
    numbers = re.findall(r"\d+", found[2])
    if _GROUPED.fullmatch(found[2]) or len("".join(numbers)) in _DIGITS_OF_A_NATIONAL_ID:
        numbers = ["".join(numbers)]
    # Site 1's patient 23 is not site 12's patient 3.
    return found[1] + "-".join(str(int(each)) for each in numbers)
