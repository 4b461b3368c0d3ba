"""The two places that a hospital's own studies come from: a folder of files, and a `Dataset`."""

import csv
import functools
import math
import os
import re
from collections.abc import Callable
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np

from splitledger.config.scans import Scans
from splitledger.data import images
from splitledger.data.decoders import Decode, why
from splitledger.errors import BadInputError
from splitledger.learning.network.user_code import imported
from splitledger.learning.studies import Floats, Shape
from splitledger.protocol.steps import digest

_LABELS = {"1": 1.0, "1.0": 1.0, "0": 0.0, "0.0": 0.0, "": math.nan, "na": math.nan}
_IS_HELD_OUT = {"1": True, "true": True, "0": False, "false": False, "": False}
_PATIENT_COLUMN = re.compile(r"patient([ _-]?id)?|subject[ _-]?id", re.IGNORECASE)
_PATIENT_FOLDER = re.compile(r"(?:^|/)(patient[_-]?\d+)/", re.IGNORECASE)  # as in CheXpert


class Study(NamedTuple):
    name: str  # for the hospital's own people. It never leaves.
    labels: Floats
    is_held_out: bool | None  # None leaves it to `held_out_share`
    decode: Decode
    stamp: Callable[[], bytes] | None  # changes if the scan does, and is quicker than decoding
    patient: bytes | None = None  # the digest of an ID, if the listing has one
    read_patient: Callable[[], bytes | None] = lambda: None  # the same, from the file's header


class Listing(NamedTuple):
    origin: str
    studies: list[Study]
    problems: list[str]


def list_folder(scans: Scans, findings: tuple[str, ...], shape: Shape) -> Listing:
    """In the order of the files' names, so that sorting the rows changes nothing."""
    folder = Path(str(scans.folder))
    table = Path(scans.labels or folder / "labels.csv")
    studies: dict[str, Study] = {}
    problems = []
    for line, row in _rows(table, findings):
        name = row["file"]
        path, place = folder / name, f"line {line}, {name}"
        wrong = [finding for finding in findings if row[finding].lower() not in _LABELS]
        wrong += ["held_out"] if row.get("held_out", "").lower() not in _IS_HELD_OUT else []
        if wrong:
            cell = row[wrong[0]]
            problems.append(f"{place}: `{wrong[0]}` cannot be {cell!r}. Write 1, 0 or nothing.")
        elif name in studies:
            problems.append(f"{place}: an earlier row has this file too. Remove one.")
        elif not (os.access(path, os.R_OK) and path.is_file()):
            fix = "Put it there for this user to read, or remove the row."
            problems.append(f"{place}: no such file in {folder}. {fix}")
        else:
            studies[name] = Study(
                name,
                np.array([_LABELS[row[finding].lower()] for finding in findings], np.float32),
                _IS_HELD_OUT[row["held_out"].lower()] if "held_out" in row else None,
                functools.partial(images.read_scan, path, shape),
                functools.partial(_stamp, path, shape),
                _listed_patient(row),
                functools.partial(_patient_in, path),
            )
    return Listing(str(table), [studies[name] for name in sorted(studies)], problems)


def _rows(table: Path, findings: tuple[str, ...]) -> list[tuple[int, dict[str, str]]]:
    try:
        with table.open(encoding="utf-8-sig", newline="") as file:
            delimiter = max(",;\t", key=file.readline().count)
            file.seek(0)
            reader = csv.reader(file, delimiter=delimiter)
            columns = [column.strip() for column in next(reader, [])]
            rows = [(reader.line_num, [cell.strip() for cell in row]) for row in reader]
    except OSError as error:
        raise BadInputError(
            f"{table}: {error.strerror}. Put the scans and their labels there, or say where they "
            "are with `folder` and `labels` in `[scans]`: see docs/scans.md."
        ) from None
    except (UnicodeDecodeError, csv.Error):
        raise BadInputError(f"{table}: not CSV in UTF-8. Save it as that.") from None
    if missing := [column for column in ("file", *findings) if column not in columns]:
        raise BadInputError(
            f"{table}: its first line lacks {', '.join(f'`{each}`' for each in missing)}. Name "
            "`file` and each of the job's `data.findings` there. A finding's column may be empty. "
            f"It has: {', '.join(columns) or 'nothing'}."
        )
    blanks = [""] * len(columns)
    return [(n, dict(zip(columns, row + blanks, strict=False))) for n, row in rows if any(row)]


def _listed_patient(row: dict[str, str]) -> bytes | None:
    cells = [cell for column, cell in row.items() if _PATIENT_COLUMN.fullmatch(column)]
    given = [cell for cell in cells if cell.lower() not in ("", "na")]
    given += _PATIENT_FOLDER.findall(row["file"])
    return digest(given[0].encode()) if given else None


def _patient_in(path: Path) -> bytes | None:
    return digest(given.encode()) if (given := images.patient_id(path)) else None


def _stamp(path: Path, shape: Shape) -> bytes:
    """A program can set a file's time of modification back, but not its time of change."""
    status = path.stat()
    return repr((str(path), status.st_size, status.st_mtime_ns, status.st_ctime_ns, shape)).encode()


def list_dataset(scans: Scans, hospital: str, findings: tuple[str, ...], shape: Shape) -> Listing:
    origin = f"`scans.dataset` ({scans.dataset})"
    studies, problems = [], []
    for kind, is_held_out, dataset in datasets(scans, hospital, origin):
        for index in range(len(dataset)):
            name, decode = f"{kind} {index}", functools.partial(scan_of, dataset, index, shape)
            try:
                labels = np.asarray(dataset[index][1], np.float32).flatten()
                if len(labels) != len(findings) or ((labels < 0) | (labels > 1)).any():
                    raise ValueError(f"it needs {len(findings)} labels, each 1, 0 or NaN")
                if index < 8 and decode().tobytes() != decode().tobytes():
                    raise ValueError("it differs each time: move augmentation into the bottom")
                studies.append(Study(name, labels, is_held_out, decode, None))
            except Exception as error:
                problems.append(f"{name}: {why(error)}. Fix it, or leave it out.")
    return Listing(origin, studies, problems)


def datasets(scans: Scans, hospital: str, origin: str) -> list[tuple[str, bool | None, Any]]:
    """Each comes after what its items are called, and whether they are held out."""
    module, _, function = str(scans.dataset).partition(":")
    try:
        made = getattr(imported(module, scans.path), function)(hospital)
        found: list[tuple[str, bool | None, Any]] = [("item", None, made)]
        if isinstance(made, tuple):
            training, held_out = made
            found = [("item", False, training), ("held-out item", True, held_out)]
        for _, _, dataset in found:
            len(dataset)  # one without a length fails here, where the fix is said
        return found
    except Exception as error:
        raise BadInputError(
            f"{origin}: {why(error)}. Install it, or name its folder in `scans.path`. It takes the "
            "hospital's name, and returns a `Dataset` with a length, or one to train on and one to "
            "hold out."
        ) from error


def scan_of(dataset: Any, index: int, shape: Shape) -> Floats:
    scan = np.asarray(dataset[index][0], np.float32)
    planes = [scan] if scan.ndim == 2 else list(scan)
    if scan.ndim not in (2, 3) or len(planes) not in (1, shape[0]):
        raise ValueError(f"its scan is {scan.shape}, not 1 or {shape[0]} channels × height × width")
    return images.resized(planes, shape)
