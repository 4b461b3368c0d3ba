"""`baseline.json`, which says what a kept baseline is, and tells it from any other."""

from pathlib import Path
from typing import Any, Literal

import msgspec

from splitledger.config.job import difference
from splitledger.config.names import as_choices
from splitledger.config.scans import Scans
from splitledger.errors import BadInputError

Kind = Literal["pooled", "local"]

ABOUT = "baseline.json"


class KeptSite(msgspec.Struct, frozen=True):
    scans: Scans | None
    credentials: str | None  # with the secret of its record, unless the record has its own
    is_of_a_run: bool
    secret_mark: str | None = None


class KeptModel(msgspec.Struct, frozen=True):
    epoch: int
    credentials: str | None  # with the secret from which its bottom's constants are drawn
    digests: dict[str, str]  # of its files, by name
    secret_mark: str | None = None


class Asked(msgspec.Struct, frozen=True):
    """All that makes two baselines the same. Release 0.5.0 kept only the first four."""

    kind: Kind
    job: str
    code: str
    scans: dict[str, Scans | None]  # without their caches
    run: str | None = None  # the ID of the run whose baseline it is
    starts: list[str] = []  # the digest of each model's starting weights
    studies: dict[str, str] = {}  # each hospital's digest


class About(msgspec.Struct, frozen=True):
    asked: Asked
    admitted: dict[str, int]
    sites: dict[str, KeptSite]
    models: dict[str, KeptModel]  # under "pooled", or under each hospital's name
    summary: dict[str, Any]  # of the validation scores, as in a run's report


def about_in(root: Path) -> About:
    try:
        return msgspec.json.decode((root / ABOUT).read_bytes(), type=About)
    except msgspec.DecodeError:
        raise BadInputError(
            f"{root / ABOUT} is damaged. Restore it, or train the baseline again in a new folder."
        ) from None


def require_same(root: Path | None, kept: Asked, asked: Asked) -> None:
    if kept == asked:
        return
    if (kept.kind, [*kept.scans]) != (asked.kind, [*asked.scans]):
        differs = f"it is a {kept.kind} baseline of {as_choices([*kept.scans])}"
    elif kept.job != asked.job:
        differs = difference(kept.job, asked.job)
    elif not kept.studies:
        differs = "an earlier release trained it, and did not record on which labels"
    else:
        differs = next(
            words
            for key, words in {
                "code": "its network had other code",
                "scans": "`[scans]` differs",
                "run": "it is not the baseline of this run or job file",
                "starts": "it started from other weights",
                "studies": "it was trained or validated on other scans or labels",
            }.items()
            if getattr(kept, key) != getattr(asked, key)
        )
    raise BadInputError(f"{root} contains another baseline: {differs}. Give `--dir` a new folder.")
