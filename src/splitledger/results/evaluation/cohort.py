"""Chooses the studies on which an exported model is measured.

An export names no study, so only the table or the run's record can say what has trained it. If
either puts studies in several splits, or in `train`, the user must choose. A figure over them all
would look like a test, and be none.
"""

import json
from collections import Counter
from collections.abc import Sequence
from pathlib import Path
from typing import Literal, NamedTuple

from splitledger.config.folder import RunFolder
from splitledger.config.scans import SPLITS, Scans, Split
from splitledger.config.versions import NEWEST
from splitledger.data import sides
from splitledger.data.cache import Known
from splitledger.data.sides import Past
from splitledger.data.split import Relations
from splitledger.data.study import Study
from splitledger.errors import BadInputError
from splitledger.identity.credentials import Credentials
from splitledger.results import places, records
from splitledger.results.about import text_in

Marks = Sequence[Split | None]  # of studies, in their order


class Cohort(NamedTuple):
    split: Split | Literal["all"] | None = None
    record: Past | None = None  # which overrules the table
    divided_by: Scans | None = None  # the settings with which that record was made

    @property
    def skipped(self) -> tuple[Split | None, ...]:
        """The marks of the studies that need not be read."""
        if self.record or self.split in ("all", None):
            return ()
        return tuple(each for each in (*SPLITS, None) if each != self.split)

    def refuse_idle_keys(self, scans: Scans) -> None:
        """Only a job draws and repeats studies. Its own settings may stand beside its record."""
        usual, own = Scans(folder=""), self.divided_by
        for key in "held_out_share", "test_share", "folds", "fold", "oversample":
            if getattr(scans, key) not in (getattr(usual, key), getattr(own or usual, key)):
                raise BadInputError(
                    f"`scans.{key}` would have no effect, because only a job divides and repeats "
                    "studies. Remove the key. To score the studies that a job has drawn, give "
                    "`evaluate` its kit or folder as `--record`, and add `--split test`."
                )

    def places(self, origin: str, marks: Marks, unread: Marks = ()) -> list[int]:
        """Returns the places of the chosen studies, or raises `BadInputError`."""
        counts = Counter([*marks, *unread])
        said = ", ".join(
            f"{counts[s]:,} {s or 'in no split'}" for s in (*SPLITS, None) if counts[s]
        )
        said = f"{origin}: {'by the record ' if self.record else ''}its studies are {said}."
        if self.split is None and (counts["train"] or len(counts) > 1):
            best = next((each for each in SPLITS[::-1] if counts[each]), "test")
            fix = (
                f"Choose a split, as in `--split {best}`."
                if best != "train"
                else "Name other studies."
            )
            raise BadInputError(
                f"{said} A model scores too well on the studies that trained it or chose its "
                f"epoch. {fix} If this model has met none of them, give `--split all`."
            )
        chosen = [place for place, mark in enumerate(marks) if self.split in (None, "all", mark)]
        if counts and not chosen and self.split not in counts:
            raise BadInputError(
                f"{said} Give `--split` one of those, or name the column of splits in "
                "`scans.split`. For studies that a job has drawn itself, name its kit or folder in "
                "`--record`."
            )
        return chosen

    def recorded(self, studies: list[Study], known: dict[str, Known]) -> Marks:
        """Returns the splits as the run had them. A study that the run never met can test it."""
        assert self.record
        relations = Relations(studies, known, NEWEST.arithmetic, self.record)
        own, inherited, *_ = self.record
        trained = {*relations.seen(studies, both := sides.joined([own, inherited]))}
        judged = {*relations.seen(studies, both.of_validation())}
        return [
            "train" if each.name in trained else "val" if each.name in judged else "test"
            for each in studies
        ]


def record_in(place: Path, hospital: str | None, model: Path) -> tuple[Past, Scans | None]:
    """Returns a hospital's record, with any others' pictures in the folder, and its `[scans]`."""
    folder, config = RunFolder(place), places.hospital_in(place, hospital)
    if json.loads(text_in(model)).get("run") != config.run:
        raise BadInputError(
            f"{model} is not from the run in {place}. Give `--record` the folder of the job that "
            "trained this model, or leave that option out."
        )
    if not (job := config.own_job()).data.is_real:
        raise BadInputError(f"{place} was trained on synthetic studies. Leave `--record` out.")
    records.require_record(job, credentials := Path(config.credentials))
    own, inherited, *_ = records.past_at(folder, config, job)
    inherited = sides.joined([inherited, records.pictures_behind(folder, job)])
    secret = Credentials(credentials).secret()
    return Past(own.keyed(secret), inherited.keyed(secret), secret), job.scans
