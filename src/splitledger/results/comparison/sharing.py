"""What a hospital may share of its comparison, and what `combine` makes of several such files.

The terms are those of a shared evaluation (`evaluation/alliance.py`): the policy must allow it,
figures have three digits, counts are rounded down to tens, and a finding that rests on few patients
is left out. The file is never sent. It is short plain text, which the hospital reads and passes on.

No file has a prediction, so they give the mean over the sites, and no figure over all patients.
"""

import math
from collections.abc import Sequence
from pathlib import Path
from typing import Annotated

import msgspec
import numpy as np

from splitledger.config.names import is_hospital
from splitledger.config.policy import Policy
from splitledger.errors import BadInputError
from splitledger.protocol.entries import ROUNDED_TO
from splitledger.results.comparison.differences import (
    MEAN_OF_FINDINGS,
    MEAN_OF_SITES,
    Difference,
    mean_of_sites,
)
from splitledger.results.comparison.showing import Comparison
from splitledger.results.evaluation.site import Predicted

_Figure = Annotated[float, msgspec.Meta(ge=-1e30, le=1e30)]
_Words = Annotated[str, msgspec.Meta(pattern=r"^[^\x00-\x1f\x7f-\x9f]*\Z")]  # safe on a terminal


class _SharedFinding(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    a: _Figure
    difference: _Figure
    standard_error: Annotated[float, msgspec.Meta(ge=0, le=1e30)]
    degrees_of_freedom: Annotated[int, msgspec.Meta(ge=1, le=10**9)]
    fewest_patients: int
    counts: dict[_Words, int]


class _Question(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """Every hospital must have asked the same."""

    a: _Words
    b: _Words
    metric: _Words
    higher_is_better: bool
    split: _Words


class _Shared(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    hospital: str
    compared: _Question
    findings: dict[_Words, _SharedFinding]


def require_allowed(hospital: str, policies: Sequence[Policy]) -> int:
    """Returns the fewest patients on which a shared figure may rest."""
    if not (policies and all(each.share_evaluation for each in policies)):
        raise BadInputError(
            f"`--share` needs {hospital}'s consent. Let A or B be its kit, and set "
            "`share_evaluation = true` under `[policy]` in its node file."
        )
    return max(each.fewest_shared_patients for each in policies)


def shareable(comparison: Comparison, both: Sequence[Predicted], fewest_patients: int) -> bytes:
    [(hospital, own)] = comparison.differences.items()
    if both[0].model.job.data.npz:
        raise BadInputError(
            "With `data.npz`, all hospitals are scored on the same studies, so their figures are "
            "not independent and cannot be combined. Leave `--share` out."
        )
    # The mean of the findings counts the fewest patients of any, so it gives none of them away.
    findings = {
        finding: _shared(each)
        for finding, each in own.items()
        if each.terms is not None and each.patients >= fewest_patients
    }
    a, b = map(_name_of, both)
    asked = _Question(a, b, comparison.metric, comparison.higher_is_better, comparison.split)
    return msgspec.json.format(msgspec.json.encode(_Shared(hospital, asked, findings))) + b"\n"


def combined(paths: Sequence[Path]) -> Comparison:
    sites: dict[str, dict[str, Difference]] = {}
    files = [(path, _read(path)) for path in paths]
    asked = files[0][1].compared
    for path, shared in files:
        if shared.hospital in sites:
            raise BadInputError(f"{path} is a second file of {shared.hospital}. Name only one.")
        for key in asked.__struct_fields__:
            if (own := getattr(shared.compared, key)) != (first := getattr(asked, key)):
                raise BadInputError(
                    f"{path} is of another comparison than {paths[0]}: its `{key}` is {own!r}, and "
                    f"not {first!r}. Ask {shared.hospital} to compare the same models."
                )
        sites[shared.hospital] = {
            finding: _difference(shared.hospital, each) for finding, each in shared.findings.items()
        }
    if not any(sites.values()):
        raise BadInputError(
            "No hospital had enough patients to share a finding. Hold out more studies."
        )
    means = mean_of_sites(sites)
    if MEAN_OF_FINDINGS in means and not all(MEAN_OF_FINDINGS in own for own in sites.values()):
        del means[MEAN_OF_FINDINGS]  # which would pass for that of the hospitals in the other rows
    rows = sites | {MEAN_OF_SITES: means}
    return Comparison(asked.a, asked.b, asked.metric, asked.higher_is_better, asked.split, rows)


def _name_of(site: Predicted) -> str:
    """One that is the same at every hospital, unlike the name of a folder."""
    origin = site.model.origin
    if "baseline" in origin:
        return f"{origin['baseline']} baseline"
    return f"run {origin['run']} (snapshot {origin['snapshot']})"


def _shared(each: Difference) -> _SharedFinding:
    assert each.first is not None and each.value is not None
    patients = each.patients - each.patients % ROUNDED_TO
    figures = (float(f"{x:.3g}") for x in (each.first, each.value, math.sqrt(each.variance)))
    first, difference, error = figures
    freedom = int(min(each.freedom, patients - 1))  # or it would be the exact count
    counts = {kind: count - count % ROUNDED_TO for kind, count in each.counts.items()}
    return _SharedFinding(first, difference, error, freedom, patients, counts)


def _difference(hospital: str, each: _SharedFinding) -> Difference:
    terms = {hospital: np.array([each.standard_error])}
    both = each.a, each.a - each.difference
    return Difference(*both, each.counts, each.fewest_patients, terms, 0, each.degrees_of_freedom)


def _read(path: Path) -> _Shared:
    try:
        shared = msgspec.json.decode(path.read_bytes(), type=_Shared)
        if not is_hospital(shared.hospital):
            raise ValueError("it names no hospital")
    except (msgspec.DecodeError, ValueError) as error:
        raise BadInputError(
            f"{path} is not a file that `compare --share` wrote ({error}). Ask for it again."
        ) from None
    return shared
