"""The `[scans]` table: where a hospital's own studies lie.

A hospital reads it from its node file alone, so nobody else can point it at other files or code.
A job file may have one too, for the commands that play every hospital on one machine.
"""

import json
import re
from collections.abc import Callable
from pathlib import Path
from typing import Annotated, Literal

from msgspec import Meta
from msgspec.structs import force_setattr, replace

from splitledger.config.files import Section, read_toml
from splitledger.config.names import plain
from splitledger.errors import BadInputError

PATHS = ("folder", "labels", "path", "cache")
PLACES = (*PATHS, "dicomweb")  # which may change under a run, as long as the studies do not

_ADDRESS = re.compile(
    r"https?://(\[[0-9a-fA-F:.]+\]|[\w.{}-]+)(:\d{1,5})?(/[\w.~%{}=:+/-]*)?", re.A
)
_IN_A_PATH = re.compile(r"(^|/)https?:/", re.IGNORECASE)  # where one slash of two may be lost
NO_FOLDER = (
    "A PACS is not a folder. Put its address in `scans.dicomweb`, and the table in `scans.labels`: "
    "see docs/how-to/scans.md#read-from-a-pacs."
)

# `val` chooses the best epoch, and is what a job reports. Only `--split test` reads `test`.
Split = Literal["train", "val", "test"]
SPLITS: tuple[Split, ...] = "train", "val", "test"
HELD_OUT_SHARE = 0.1

Meaning = Literal["unknown", "absent", "present"]
Choice = str | bool | int | float
Window = tuple[float, float] | Literal["stretch", "own"] | None
MOST_TIMES = 1000
Times = Annotated[int, Meta(ge=1, le=MOST_TIMES)]
# msgspec 0.23 crashes on a union of a bounded int and `tuple[Times, Times]`.
TimesByAnswer = Annotated[tuple[Times, ...], Meta(min_length=2, max_length=2)]
Choices = Choice | Annotated[tuple[Choice, ...], Meta(min_length=1)]


class Scans(Section, frozen=True, kw_only=True):
    folder: str | None = None
    """The folder of scans. `provision` sets it to `scans/NAME` in the kit."""

    labels: str | None = None
    """The table of labels. The default is `labels.csv` in `folder`."""

    dicomweb: str | None = None
    """The address of the PACS that has the scans. See docs/how-to/scans.md#read-from-a-pacs."""

    dicomweb_only: dict[str, Choices] | None = None
    """The images to read of a study in the PACS, such as `{ ViewPosition = ["AP", "PA"] }`."""

    dataset: Annotated[str, Meta(pattern=r"^\w+(\.\w+)*:\w+$")] | None = None
    """Instead of `folder`: a function that returns a `Dataset`, as `module:function`."""

    path: str | None = None
    """The folder from which to import that function, if it is not installed."""

    split: str | None = None
    """The column that says train, val or test. The default is any column with those words."""

    held_out_share: Annotated[float, Meta(gt=0, lt=1)] = HELD_OUT_SHARE
    """The share of the patients that is drawn for validation, unless some studies are marked
    `val`."""

    test_share: Annotated[float, Meta(gt=0, lt=1)] | None = None
    """The share of the patients that is drawn for testing, if no study is marked `val` or
    `test`."""

    folds: Annotated[int, Meta(ge=2, le=100)] | None = None
    """Divides the patients outside the test into this many folds."""

    fold: Annotated[int, Meta(ge=0)] | None = None
    """The fold, from 0, that is used for validation."""

    # Trains more often on a rare answer. The gain was not measured. It is off because the model's
    # probabilities then follow the new shares, and not the hospital's own. Set it if most batches
    # would lack a finding. See journal/tuning.md.
    oversample: dict[str, Times | TimesByAnswer | Literal["balanced"]] | None = None
    """How often an epoch trains on a study with a finding, as in `{ mass = 5 }`. `[2, 1]` means
    twice if absent, and once if present. `"balanced"` repeats the rarer answer until both are about
    as frequent. This shifts the model's probabilities."""

    repeated_rows: Literal["once", "each"] | None = None
    """Whether a study whose row is repeated is trained on `"once"` in an epoch, or for `"each"`
    row. Without this key, such a table is refused."""

    cache: str | None = None
    """The folder for decoded scans, which are patient data."""

    file_column: str | None = None
    """The column of paths. The default is `file`, `Path`, `Image Index`, `image`, `filename`,
    `image_id` or `dicom_id`."""

    findings_column: str | None = None
    """The column that lists a study's findings. The default is `Finding Labels`, `findings`,
    `class`, `label`, `labels`, `class_name` or `finding`."""

    other_findings: tuple[str, ...] = ()
    """Further names that this column may have, which are none of the job's findings."""

    unread: tuple[str, ...] = ()
    """What a label says if nobody has read its study, such as `["Report pending"]`. Such a label is
    unknown."""

    other_columns: tuple[str, ...] = ()
    """Columns that splitledger must ignore. No job may use one as a finding."""

    measurements: tuple[str, ...] = ()
    """Findings that are measurements, although their numbers look like identifiers."""

    mask_column: str | None = None
    """The column of masks. The default is `mask` or `label`."""

    study_column: str | None = None
    """The column that the views of one study share. The default is `study`, `study_id`,
    `StudyInstanceUID` or `accession`."""

    patient_column: str | None = None
    """The column of patients, or the key in a `Dataset`'s items. The default is `patient`, `Patient
    ID` or `subject_id`."""

    # Accepts studies that name no patient. It is off because nothing then keeps two studies of one
    # patient on the same side, which makes the score too good. Turn it on only if each such study
    # is of another patient. See journal/reading-tables.md.
    one_study_per_patient: bool = False
    """Says that each study without a patient's ID belongs to a different patient."""

    only: dict[str, Choices] | None = None
    """The rows to read, such as `{ view = ["AP", "PA"], age = ">= 18" }`. A number in quotation
    marks is matched as text."""

    uncertain: Meaning | dict[str, Meaning] = "unknown"
    """What the label -1 means: `"unknown"`, `"absent"` or `"present"`, or a table of these by
    finding."""

    blank: Meaning | dict[str, Meaning] = "unknown"
    """What a cell with no value means, written as for `uncertain`."""

    one_answer: tuple[str, ...] = ()
    """Findings that truly have only one of their two answers here. Such a finding may otherwise be
    refused, as its other answer was probably read as unknown."""

    # Leaves out the rows whose files are missing, so that the table needs no editing. The gain was
    # not measured. It is off because a wrong path would then drop studies instead of being an
    # error. Turn it on if the folder is meant to hold only a part of the table. See
    # journal/bugs/passing-error-dropped-studies.md.
    skip_missing_files: bool = False
    """Ignores rows whose files are not in the folder."""

    window: Window = None
    """The values that become black and white, such as `[-1000, 400]`, or `"stretch"` or `"own"`.
    See docs/how-to/scans.md#shades."""

    # Lets the site train a job with one model although the job has another window. It is off
    # because the exported model reads every scan with the job's. Turn it on if this site's window
    # only makes its scans look as the job's makes others' look. See journal/bugs/one-window.md.
    allow_other_window: bool = False
    """Lets the hospital train a job with `one_model` although its `window` differs from the
    job's."""

    def __post_init__(self) -> None:
        self._check_pacs()
        if (self.folder is None) == (self.dataset is None):
            raise ValueError("give either `folder` or `dataset`.")
        if self.dataset and self.only:
            raise ValueError("`only` chooses rows of a table. Let the `Dataset` choose its items.")
        if self.dataset and self.split:
            raise ValueError("`split` names a column. Return three `Dataset`s, one for each split.")
        if (self.fold is not None or self.folds) and self.fold not in range(self.folds or 0):
            raise ValueError("give both `folds` and `fold`, which counts from 0 to `folds` - 1.")
        if self.folds and self.held_out_share != HELD_OUT_SHARE:
            raise ValueError("`fold` chooses the held-out patients. Remove `held_out_share`.")
        if self.test_share and self.test_share + self.held_out_share >= 1:
            raise ValueError(
                "`test_share` and `held_out_share` leave nothing to train. Lower them."
            )
        check_window(self.window)

    def _check_pacs(self) -> None:
        """No message repeats the address, which may have a password in it."""
        if self.folder and is_an_address(self.folder):
            raise ValueError(f"`folder` is a web address. {NO_FOLDER}")
        if self.dicomweb is None:
            if self.dicomweb_only:
                raise ValueError("`dicomweb_only` is for a PACS. Remove it, or set `dicomweb`.")
            return
        if not _ADDRESS.fullmatch(self.dicomweb):
            raise ValueError(
                "`dicomweb` must be an address such as https://pacs.example.org/dicom-web, with no "
                "password, token or query: see docs/how-to/scans.md#read-from-a-pacs."
            )
        if self.dataset or not (self.folder or self.labels):
            raise ValueError("`dicomweb` needs a table in `labels`, and no `dataset`.")
        if not self.folder:  # which then has the table and any masks, and no scan
            force_setattr(self, "folder", str(Path(str(self.labels)).parent))

    @property
    def table(self) -> str:
        return self.labels or str(Path(str(self.folder), "labels.csv"))

    def without_pacs(self) -> "Scans":
        return replace(self, dicomweb=None, dicomweb_only=None)

    def uncertain_of(self, finding: str) -> Meaning:
        """Returns what a label of -1 means for this finding."""
        return _meaning_of(finding, self.uncertain)

    def blank_of(self, finding: str) -> Meaning:
        """Returns what an empty cell means for this finding."""
        return _meaning_of(finding, self.blank)

    def within(self, folder: Path) -> "Scans":
        """With its paths taken as relative to `folder`."""
        return self.with_paths(lambda path: str((folder / path).resolve()))

    def of(self, hospital: str) -> "Scans":
        own = replace(
            self, dicomweb=self.dicomweb and self.dicomweb.replace("{hospital}", hospital)
        )
        return own.with_paths(lambda path: path.replace("{hospital}", hospital))

    def cached_in(self, folder: Path) -> "Scans":
        """Unless it names a cache itself."""
        return replace(self, cache=self.cache or str(folder))

    def with_paths(self, change: Callable[[str], str]) -> "Scans":
        given = {field: getattr(self, field) for field in PATHS}
        return replace(self, **{field: change(path) for field, path in given.items() if path})


def _meaning_of(finding: str, given: Meaning | dict[str, Meaning]) -> Meaning:
    if isinstance(given, str):
        return given
    return {plain(name): meaning for name, meaning in given.items()}.get(plain(finding), "unknown")


def is_an_address(path: str) -> bool:
    return bool(_IN_A_PATH.search(path))


def line_for(key: str, value: str | list[str]) -> str:
    """Returns a line of `[scans]` that a message can give ready to paste."""
    return f"{key} = {json.dumps(value, ensure_ascii=False)}"


def check_window(window: Window) -> None:
    if isinstance(window, tuple) and not -1e30 < window[0] < window[1] < 1e30:
        raise ValueError(
            "`window` is the pixel value of black and then that of white. Put the lower value "
            "first."
        )


class _OnlyScans(Section, frozen=True, kw_only=True):
    scans: Scans


def refuse_address(place: str) -> None:
    if is_an_address(place):
        raise BadInputError(f"As SCANS, name a TOML file with a table `[scans]`. {NO_FOLDER}")


def scans_named(place: str, labels: Path | None, like: Scans | None = None) -> Scans:
    """Returns what a command's SCANS names: a folder, a `Dataset`, or a file with `[scans]`.

    A folder or a `Dataset` takes its other settings from `like`.
    """
    if place.endswith(".toml") and not Path(place).is_dir():
        scans = read_toml(Path(place), _OnlyScans).scans.within(Path(place).parent)
        return replace(scans, labels=str(labels.resolve()) if labels else scans.labels)
    refuse_address(place)
    like = like.without_pacs() if like else Scans(folder=place)
    like = replace(like, cache=None, test_share=None, folds=None, fold=None)
    if re.fullmatch(r"\w+(\.\w+)*:\w+", place):
        return replace(
            like, folder=None, only=None, split=None, dataset=place, path=str(Path.cwd())
        )
    given = replace(like, folder=place, labels=labels and str(labels), dataset=None)
    return given.within(Path.cwd())
