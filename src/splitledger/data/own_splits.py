"""A hospital's splits for one job: as it has marked them or as they are drawn, and checked.

`split.py` has the rules. This module refuses a division whose scores would be too good, and says
what the hospital should know about any other.
"""

import logging
from collections.abc import Iterator

from msgspec.structs import replace

from splitledger.config.scans import HELD_OUT_SHARE, Scans
from splitledger.data.cache import Known
from splitledger.data.marked_splits import MarkedSplits
from splitledger.data.sides import Past, Sides
from splitledger.data.sources import Listing
from splitledger.data.split import Fold, Relations
from splitledger.data.study import Study
from splitledger.errors import BadInputError

log = logging.getLogger(__name__)

_OVERRULE = "If headers or paths do not tell patients apart, add a column `patient` to the labels."
_MOST_PROBLEMS_LISTED = 100


class OwnSplits:
    def __init__(
        self,
        hospital: str,
        scans: Scans,
        listing: Listing,
        known: dict[str, Known],
        arithmetic: int,
        past: Past,
    ) -> None:
        self._hospital, self._scans, self._origin = hospital, scans, listing.origin
        self._listed, self._known, self._arithmetic, self._past = (
            listing.studies,
            known,
            arithmetic,
            past,
        )
        marks = {study.split for study in (*listing.studies, *listing.skipped)}
        test_share = (scans.test_share or 0) if arithmetic >= 4 else 0
        if test_share and marks & {"val", "test"}:
            raise BadInputError(
                f"{self._origin}: `scans.test_share` would have no effect, because {hospital} "
                "marks its splits itself. Remove the key, and mark some studies `test`."
            )
        fold = Fold(scans.fold or 0, scans.folds) if scans.folds and arithmetic >= 4 else None
        if fold and "val" in marks:
            raise BadInputError(
                f"{self._origin}: `scans.folds` would have no effect, because {hospital} marks its "
                "validation studies itself. Mark those `train`, or remove `folds` and `fold`."
            )
        if arithmetic >= 4 and "val" not in marks:  # so some that are marked `train` are drawn
            self._listed = [study._replace(split=None) for study in self._listed]
        is_share_set = arithmetic >= 4 and scans.held_out_share != HELD_OUT_SHARE
        self.has_idle_share = is_share_set and "val" in marks
        self.relations = Relations(self._listed, self._known, arithmetic, past)
        self._division = self.relations.divide(scans.held_out_share, past, test_share, fold)
        self.training, self.held_out = self._division.training, self._division.held_out
        self.drawn_test = self._division.test
        self._check_overlap(is_folder=scans.folder is not None)
        self._check_unseen(self.relations.seen(self.held_out, past.inherited))
        self._parted = self.relations.parted_spellings(self.held_out, self.training)
        if listing.skipped or listing.left_out:
            self._parted += self._check_marks(listing).parted_spellings()
        self._check_sides("test" in marks)

    def unjudged_test(self) -> list[Study]:
        """Returns the drawn test studies, but for those that validated the starting weights."""
        judged = {*self.relations.seen(self.drawn_test, self._past.inherited.of_validation())}
        if judged:
            words = (
                f"{self._origin}: {len(judged):,} of {self._hospital}'s test studies, such as "
                f"{min(judged)}, have patients or pictures that the starting weights were "
                "validated on, so they cannot test this job."
            )
            if len(judged) == len(self.drawn_test):
                raise BadInputError(f"{words} Give the earlier job the same `scans.test_share`.")
            log.warning("Warning: %s They are left out.", words)
        return [study for study in self.drawn_test if study.name not in judged]

    def marked_test(self, listing: Listing) -> tuple[list[Study], Relations]:
        """Returns the test studies of a listing that has read them, and how they are related."""
        marked, own = self._check_marks(listing), self._past.own
        test = [study for study in listing.studies if study.split == "test"]
        for record, use in (
            (own, "was trained on"),
            (own.of_validation(), "was validated on"),
            (self._past.inherited.of_validation(), "or its starting weights were validated on"),
        ):
            if seen := marked.relations.seen(test, record):
                raise BadInputError(
                    f"{self._origin}: {len(seen):,} test studies, such as {seen[0]}, have patients "
                    f"or pictures that this job {use}. Put their rows back as they were, or remove "
                    "them."
                )
        return test, marked.relations

    def sides(self) -> Sides:
        now = self.relations.sides(self._division)
        if self._arithmetic < 4:
            return now
        # A study that has been scored can never be a test, however its row is changed.
        return replace(now, held_out=now.held_out | (self._past.own.held_out - now.trained))

    def require_untrained(self) -> None:
        """The hospital may have moved studies to the other side since it noted them."""
        if seen := self.relations.seen(self.held_out, self._past.own):
            raise BadInputError(
                f"{self._origin}: {len(seen):,} studies that are now held out, such as {seen[0]}, "
                f"have patients or pictures that {self._hospital} trains this job on. Put them "
                "back as they were. For the list of a new job, name that job."
            )

    def warnings(self) -> Iterator[str]:
        if self.has_idle_share:
            yield (
                f"{self._origin}: `scans.held_out_share` has no effect at {self._hospital}, which "
                "marks its validation studies itself."
            )
        if linked := self.relations.linking_most():
            yield (
                f"{self._origin}: {linked[0]:,} of {self._hospital}'s studies are linked by their "
                f"patients and by identical pictures, such as {linked[1].name}. They must all be "
                "on one side, so fewer studies may be held out. Leave out any placeholder pictures."
            )
        if parted := self._parted:
            yield (
                f"{self._origin}: {len(parted):,} of {self._hospital}'s held-out studies, such as "
                f"{parted[0][0]}, have nearly the same patient ID as a study that is trained on, "
                f"such as {parted[0][1]}. If those are one patient, the score will be too good: "
                "spell the IDs alike, and put the patient on one side."
            )
        if kept_in := self._division.kept_in:
            keys = "`scans.fold`" if self._scans.folds else "`scans.held_out_share`"
            keys += " and `test_share`" * bool(self._scans.test_share)
            yield (
                f"{self._origin}: {keys} would hold out {len(kept_in):,} more of "
                f"{self._hospital}'s studies, such as {kept_in[0].name}. They are trained on "
                "instead, because the starting weights were trained on their patients or pictures."
            )
        if left_out := self._division.left_out:
            yield (
                f"{self._origin}: {len(left_out):,} of {self._hospital}'s held-out studies, such "
                f"as {left_out[0].name}, now have the patient or the picture of a study that is "
                "trained on. They are no longer scored, and they are not trained on."
            )

    def _check_marks(self, listing: Listing) -> MarkedSplits:
        marked = MarkedSplits(listing, self._known, self._arithmetic, self._past)
        marked.require_apart()
        self._check_unseen(marked.seen(self._past.inherited))
        return marked

    def _check_overlap(self, is_folder: bool) -> None:
        pairs = self.relations.overlaps(self.held_out, self.training)
        if overlaps := [
            f"{a} is held out, and has the same {same} as {b}." for a, same, b in pairs
        ]:
            fix = (
                "Give all of a patient's studies, and all copies of a scan, the same `held_out` "
                f"or split, or remove that column to have them divided by patient. {_OVERRULE}"
                if is_folder
                else "Put all of a patient's studies, and all copies of a scan, in the same "
                "`Dataset`, or return one to be divided."
            )
            heading = (
                f"{self._origin}: {len(overlaps):,} of {self._hospital}'s held-out studies overlap "
                f"with those to train on, so its score would be too good. {fix}"
            )
            raise BadInputError("\n  ".join([heading, *overlaps]))

    def _check_unseen(self, seen: list[str]) -> None:
        if seen:
            heading = (
                f"{self._origin}: the starting weights were trained on the patients or pictures of "
                f"{len(seen):,} of {self._hospital}'s held-out studies, so its score would be too "
                "good. Train on these studies or leave them out, or start from other weights."
            )
            raise BadInputError("\n  ".join([heading, *seen[:_MOST_PROBLEMS_LISTED]]))

    def _check_sides(self, has_test: bool) -> None:
        if not self.training:
            fix = "List some studies that are not held out, and check that their files are there."
            if not self._listed and has_test:
                fix = "All are marked `test`. If not, name the column of splits in `scans.split`."
            if any(study.is_held_out is None for study in self._listed):
                keys = "`scans.held_out_share`" + " or `test_share`" * bool(self._scans.test_share)
                fix = f"Lower {keys} to leave a whole patient. {_OVERRULE}"
                fix = (
                    f"Add patients, or remove `scans.folds`. {_OVERRULE}"
                    if self._scans.folds
                    else fix
                )
            raise BadInputError(f"{self._origin}: {self._hospital} has no study to train on. {fix}")
        if not self.held_out:
            fix = "Hold out some studies for scoring."
            if any(study.is_held_out is None for study in self._listed):
                fix = f"Add a patient that the weights have not been trained on. {_OVERRULE}"
                fix = f"Lower `scans.folds`. {fix}" if self._scans.folds else fix
            raise BadInputError(f"{self._origin}: no study is held out. {fix}")
