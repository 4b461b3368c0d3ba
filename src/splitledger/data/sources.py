"""Where a hospital's own studies come from: a table that names files or a PACS's, and a `Dataset`.

A mask is as large as a scan, so it is decoded and cached with its scan, as one more channel. Each
view of a study is decoded and cached by itself, and they are packed only when a batch is read.
"""

import contextlib
import functools
import logging
from collections import defaultdict
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np
from msgspec.structs import replace

from splitledger.config.scans import Scans, Split, line_for
from splitledger.config.versions import NEWEST
from splitledger.data import channels, dicom, identifiers, images, patients, pictures, variables
from splitledger.data.decoders import raise_if_passing, why
from splitledger.data.doubts import Doubts
from splitledger.data.images import Source
from splitledger.data.names import Names
from splitledger.data.own_datasets import datasets, field_of
from splitledger.data.pacs import Located, Pacs
from splitledger.data.pacs_images import Archived
from splitledger.data.scan_folder import Found, ScanFolder
from splitledger.data.selection import ItemKey, Selection
from splitledger.data.sheets import Row
from splitledger.data.sides import Past
from splitledger.data.spreadsheets import restored
from splitledger.data.study import Study
from splitledger.data.tables import Table
from splitledger.data.wanted import Wanted
from splitledger.errors import BadInputError
from splitledger.learning.studies import Floats, Shape
from splitledger.learning.tasks.classes import Classes
from splitledger.protocol.steps import digest

log = logging.getLogger(__name__)

_NO_LABELS = np.empty(0, np.float32)  # of a study that is not read, or whose mask is in the cache
_WAY_OF_READING = {1: 6, 2: 7, 3: 9, 4: 10, 5: 11}  # by arithmetic, so no run takes another's
_ITEMS_READ_TWICE = 8
_FEW_FILES = 10  # if more are missing and none is there, the folder is at fault
IS_RANDOM = (
    "it differs each time that it is read. Move the random transforms to the network's `augment`, "
    "where they can be replayed."
)
_OTHER_FOLDER = (
    "Make `scans.folder` the folder at which those paths begin, and name the table in "
    "`scans.labels` if it lies elsewhere."
)
_OTHER_PACS = "Check that column, any `scans.dicomweb_only`, and which studies the login may see."
_WHOSE_STUDY = (
    "it has no patient, and other patients' studies may have the same number. Give the row its "
    "patient, name that column in `scans.patient_column`, or give each study an ID of its own, "
    "such as its accession number."
)


class Listing(NamedTuple):
    origin: str
    studies: list[Study]
    problems: list[str]
    names: Names
    unchosen_rows: int = 0  # which `scans.only` has left out
    doubts: Sequence[str] = ()  # the problems of a protected job's labels: see `doubts.py`
    doubtful_marks: Sequence[str] = ()  # in each column of `Wanted.by`: see `cells.doubtful_marks`
    skipped: Sequence[Study] = ()  # of `Wanted.skipped`, without their labels and scans
    left_out: Sequence[Study] = ()  # likewise, the rows that are unchosen or missing, with a split
    rows: Mapping[str, Sequence[str]] = {}  # by study, the file that each of its rows names
    unread_rows: Sequence[str] = ()  # the same for the rows of no study
    lengths: tuple[int, ...] = ()  # of the `Dataset`s that a job reads
    late: int = 0  # rows or items, which were added after the job fixed its list


def list_studies(
    scans: Scans, hospital: str, wanted: Wanted, selection: Selection | None = None
) -> Listing:
    if scans.folder:
        return list_folder(scans, wanted, selection)
    return list_dataset(scans, hospital, wanted, selection)


def list_folder(
    scans: Scans, wanted: Wanted, selection: Selection | None = None, asks_pacs: bool = True
) -> Listing:
    """In the order of the files' names, so that sorting the rows changes nothing."""
    arithmetic, most = wanted.arithmetic_of_labels, wanted.packing.views
    is_of_a_job, selection = bool(selection), selection or Selection(Past(), arithmetic)
    masks = ScanFolder(Path(str(scans.folder)), arithmetic)
    folder = Pacs(scans, selection, is_of_a_job, asks_pacs) if scans.dicomweb else masks
    table = _selected_table(scans, wanted, selection, folder)
    files: dict[str, tuple[Source | None, list[Row]]] = {}
    lines: dict[str, int] = {}  # of each file's last row
    studies, problems, skipped = [], list[tuple[int, str]](), 0
    found: list[tuple[int, Row, Found | Located | None, object]] = []
    spellings: dict[object, str] = {}  # the first of each file's, in the alphabet
    for line, row in table.rows:
        if selection.was_unread(row[table.file_column]) and not _is_a_test(row, table, selection):
            continue
        try:
            file = folder.find(name := row[table.file_column])
        except ValueError as error:
            problems.append((line, f"{name}: {error}"))
            continue
        key, name = (_identity(file, masks), file.name) if file else (name, name)
        spellings[key] = min(name, spellings.get(key, name))
        found.append((line, row, file, key))
    for line, row, file, key in found:
        name, path = spellings[key], file.path if file else None
        if scans.skip_missing_files and not path:
            skipped += 1
        else:
            files.setdefault(name, (path, []))[1].append(row)
            lines[name] = line
    if len(files) > _FEW_FILES and not (problems or any(path for path, _ in files.values())):
        raise BadInputError(
            f"{table.path}: None of its {len(files):,} files, such as {min(files)}, is in "
            f"{folder.root}. {_OTHER_PACS if scans.dicomweb else _OTHER_FOLDER}"
        )
    kept, unread = [row for _, rows in files.values() for row in rows], list[Study]()
    left_out = [*_left_out(table, folder, kept)]
    if arithmetic >= 3 and most > 1:
        _keep_cells_of_views_left_out(table, folder, kept, most)
    table.require_names_mean_presence([rows for _, rows in files.values()])
    by_study: dict[_Key, dict[str, Row]] = {}
    for name in sorted(files):
        (path, rows), table.doubts.study = files[name], f"line {lines[name]}, {name}"
        try:
            row = table.merged(rows)
            study = _key_of(name, path, row, table) if most > 1 else _Key(name)
            by_study.setdefault(study, {})[name] = row
        except ValueError as error:
            problems.append((lines[name], f"{name}: {error}"))
    for study in _of_nobody(by_study, table, most) if arithmetic >= 3 and most > 1 else ():
        problems += [(lines[name], f"{name}: {_WHOSE_STUDY}") for name in by_study.pop(study)]
    rows_of: dict[str, list[str]] = {}
    for own in by_study.values():
        name, views = min(own), []
        rows_of[name] = [row[table.file_column] for each in own for row in files[each][1]]
        if not (selection.is_in_sides(name) or _is_marked_test(own[name], table)):
            del rows_of[name]
            continue
        table.doubts.study = f"line {lines[name]}, {name}"
        try:
            row = table.merged([*own.values()], "study")
            if (split := table.split(row)) in wanted.skipped:
                first, *further = (_unread(n, files[n][0], row, split, table) for n in own)
                unread.append(first._replace(further=tuple(further)))
                continue
            for name in own:
                labels = _NO_LABELS if wanted.has_masks else table.labels(row)
                if not (path := files[name][0]):
                    raise ValueError(folder.absence)
                views.append(_study_in(name, path, labels, row, table, masks, scans, wanted))
            repeats = max(table.repeats(files[each][1]) for each in own)
            studies.append(views[0]._replace(further=tuple(views[1:most]), repeats=repeats))
        except ValueError as error:
            problems.append((lines[name], f"{name}: {error}"))
    if fuller := [min(own) for own in by_study.values() if len(own) > most]:
        log.warning(
            "%s: %d studies, such as that of %s, have more views than `network.views`. Only the "
            "first %d by name are used. To choose others, set `scans.only`.",
            *(table.path, len(fuller), fuller[0], most),
        )
    again = sum(table.names_again(rows) for _, rows in files.values())
    if again and scans.repeated_rows != "once":
        log.warning(
            "%s: %d rows name a finding that another row of their file names too. Their other "
            "cells differ, so they count as further readings, and not as further studies. If that "
            "is right, put `%s` under `[scans]`.",
            *(table.path, again, line_for("repeated_rows", "once")),
        )
    if skipped:
        log.info("%s: skipped %d rows, whose files are missing", table.path, skipped)
    by_line = [f"line {line}, {problem}" for line, problem in sorted(problems)]
    every = [*table.problems, *by_line]
    doubts = [*dict.fromkeys(table.doubts.noted)]
    marks = [*map(table.doubtful_marks, table.subgroup_columns)]
    listing = Listing(str(table.path), studies, every, table.names, table.unchosen_rows, doubts)
    listing = listing._replace(doubtful_marks=marks, skipped=unread, left_out=left_out)
    unread_rows = sorted({*table.files}.difference(*rows_of.values()))
    return listing._replace(rows=rows_of, unread_rows=unread_rows, late=table.late_rows)


def _selected_table(
    scans: Scans, wanted: Wanted, selection: Selection, folder: ScanFolder | Pacs
) -> Table:
    """Returns the table without its late rows, and without those of the dropped patients."""
    late = set[str]()

    def digest_of(file: str) -> bytes | None:
        with contextlib.suppress(ValueError, PermissionError):
            return _digest_file(found.path) if (found := folder.find(file)) else None
        return None

    def late_among(files: list[str]) -> tuple[set[str], bool]:
        found, is_whole = selection.late_among(files, lambda file: digest_of(restored(file)))
        late.update(found, map(restored, found))
        return (set(), False) if selection.reads_the_test else (found, is_whole)

    def is_unwanted(row: Row) -> bool:
        file = row[table.file_column]
        if selection.has_dropped_row(file) or (file in late and not _is_marked_test(row, table)):
            return True
        with contextlib.suppress(ValueError):  # which is raised again if the row is read
            marks = selection.marks_of(table.patient(row, file))
            return selection.leaves_out(marks, "test" if _is_marked_test(row, table) else None)
        return False

    named = replace(scans, file_column=folder.column) if isinstance(folder, Pacs) else scans
    table = Table(named, wanted, late_among)
    if selection.patients or selection.gone or selection.reads_the_test:
        table.forget(is_unwanted)
    if isinstance(folder, Pacs):
        _look_up(table, wanted, selection, folder)
    return table


def _look_up(table: Table, wanted: Wanted, selection: Selection, pacs: Pacs) -> None:
    """A search already names the patient, so no image of a dropped one need be fetched."""

    def is_dropped(row: Row) -> bool:
        with contextlib.suppress(ValueError):
            found = pacs.find(row[table.file_column]) if row[table.file_column] in asked else None
            marks = selection.marks_of([found.path.patient] if found else [])
            return selection.leaves_out(marks, "test" if _is_marked_test(row, table) else None)
        return False

    # An unchosen row may show that a patient is in two splits, or may have its study's labels.
    needs_all = table.splits.headings or wanted.packing.views > 1
    asked: dict[str, list[str]] = {name: [] for name in table.files if needs_all}
    for _, row in table.rows:
        ids = asked.setdefault(row[table.file_column], [])
        with contextlib.suppress(ValueError):  # which is raised again if the row is read
            ids.append(table.patient(row, "")[0])
    pacs.look_up(asked)
    if selection.patients:
        table.forget(is_dropped)


def _identity(found: Found | Located, folder: ScanFolder) -> object:
    return folder.identity(found) if isinstance(found, Found) else found.path.images


def _is_marked_test(row: Row, table: Table) -> bool:
    return table.splits.as_far_as_said(row, may_be_empty=False) == "test"


def _is_a_test(row: Row, table: Table, selection: Selection) -> bool:
    return selection.reads_the_test and _is_marked_test(row, table)


def _left_out(table: Table, folder: ScanFolder | Pacs, kept: list[Row]) -> Iterator[Study]:
    for row in table.rows_left_out(kept):
        if split := table.splits.as_far_as_said(row, may_be_empty=False):
            name: str = row[table.file_column]
            path: Source | None = None
            with contextlib.suppress(ValueError):  # which is no matter in a row that is not read
                name, path = folder.find(name) or (name, None)
            with contextlib.suppress(ValueError):
                yield _unread(name, path, row, split, table)


def _unread(name: str, path: Source | None, row: Row, split: Split | None, table: Table) -> Study:
    study = Study(name, _NO_LABELS, split, _not_to_be_read, None, *table.patient(row, name))
    if not path:
        return study
    read_patient = functools.partial(_patient_in, path)
    return study._replace(read_patient=read_patient, digest_file=lambda: _digest_file(path))


def _not_to_be_read() -> Floats:
    raise AssertionError("a study of a split that is skipped was decoded")


class _Key(NamedTuple):
    """What the views of one study share. Each patient's studies may be numbered from 1."""

    study: bytes | str
    patient: bytes | None = None


def _key_of(name: str, path: Source | None, row: Row, table: Table) -> _Key:
    if not (study := table.study(row, name)):
        return _Key(name)
    cell, in_path = table.patient(row, name)
    return _Key(study, table.whose(cell or in_path or (_patient_in(path) if path else "")))


def _keep_cells_of_views_left_out(
    table: Table, folder: ScanFolder | Pacs, kept: list[Row], most: int
) -> None:
    """The one view whose row has the study's labels or side may be unchosen, or missing.

    A missing file has no header to name its patient. Then only the ID can say whose view it was.
    """
    if not any(left_out := table.views_left_out(kept)):
        return
    own, others, drafts = (_by_study(table, folder, rows) for rows in (kept, *left_out))
    keys = defaultdict[bytes | str, list[_Key]](list)
    for key in own | others | drafts:
        keys[key.study].append(key)
    is_shared = any(sum(bool(key.patient) for key in each) > 1 for each in keys.values())
    for study, alike in keys.items():
        rows = [row for key in alike for side in (own, others) for row in side.get(key, ())]
        is_large = len({row[table.file_column] for row in rows}) > most
        is_counted = any(map(table.counts_studies, rows)) and (table.patient_column or is_large)
        is_one = not (is_shared or is_counted) and sum(key in own for key in alike) == 1
        for key in filter(own.__contains__, alike):
            sure = alike if is_one else [key] if key.patient else []
            lent = ([row for k in sure for row in side.get(k, ())] for side in (others, drafts))
            table.lend(own[key], *lent)
        if not is_one and (nobody := _Key(study)) in alike:
            named = [own[key] for key in alike if key.patient and key in own]
            table.require_no_need(named, others.get(nobody, []) + drafts.get(nobody, []))
            strays = [row for key in alike for s in (others, drafts) for row in s.get(key, ())]
            table.require_no_need([own[nobody]] if nobody in own else [], strays)


def _by_study(table: Table, folder: ScanFolder | Pacs, rows: list[Row]) -> dict[_Key, list[Row]]:
    found: dict[_Key, list[Row]] = {}
    for row in rows:
        with contextlib.suppress(ValueError):  # which is raised again for a chosen row
            name, path = folder.find(row[table.file_column]) or (row[table.file_column], None)
            found.setdefault(_key_of(name, path, row, table), []).append(row)
    return found


def _of_nobody(by_study: dict[_Key, dict[str, Row]], table: Table, most: int) -> list[_Key]:
    """Returns the studies without a patient whose views may be those of several patients."""
    joined = [key for key, own in by_study.items() if not key.patient and len(own) > 1]
    of_patients = [key.study for key in by_study if key.patient]
    if len(set(of_patients)) < len(of_patients):  # so an ID alone does not tell studies apart
        return joined
    counted = [key for key in joined if any(map(table.counts_studies, by_study[key].values()))]
    # A table that has no patients at all may count its studies through.
    is_in_doubt = table.patient_column or any(len(by_study[key]) > most for key in counted)
    return counted if is_in_doubt else []


def _study_in(
    name: str,
    path: Source,
    labels: Floats,
    row: Row,
    table: Table,
    folder: ScanFolder,
    scans: Scans,
    wanted: Wanted,
) -> Study:
    paths, reading = [path], (wanted.shape, scans.window)
    rules = wanted.arithmetic, wanted.is_for_a_test
    decode = functools.partial(images.read_scan, path, *reading, *rules)
    if wanted.has_masks:
        if not (mask := folder.find(row[table.mask_column])):
            raise ValueError(
                f"its mask {row[table.mask_column]!r} is not a file in {folder.root}. Put the file "
                "there, readable by this user, or remove the row."
            )
        paths.append(mask.path)
        decode = functools.partial(
            images.read_with_mask, path, mask.path, *reading, wanted.label, *rules
        )
    # Whether a mask's values are allowed depends on the findings.
    asked = wanted.shape, scans.window, (wanted.findings, wanted.code) if wanted.has_masks else ()
    return Study(
        name,
        labels,
        table.split(row),
        decode,
        functools.partial(_stamp, paths, asked, wanted.arithmetic),
        *table.patient(row, name),
        functools.partial(_patient_in, path),
        functools.partial(_digest_file, path),
        has_separate_channels=functools.partial(images.has_separate_channels, path),
        bare_range=functools.partial(images.bare_range, path),
        subgroups=tuple(row[column] for column in table.subgroup_columns),
        variables=table.variables(row),
        images=path.marks if isinstance(path, Archived) else b"",
        doubt=path.doubt if isinstance(path, Archived) else "",
    )


def digest_picture(channels: Floats) -> bytes:
    """A grey picture is the same in one channel as in three."""
    return digest((channels[:1] if (channels == channels[:1]).all() else channels).tobytes())


def _patient_in(path: Source) -> str:
    return path.patient if isinstance(path, Archived) else dicom.patient_id(path)


def _digest_file(path: Source) -> bytes:
    if isinstance(path, Archived):
        return path.digest
    files = dicom.files_in(path) if path.is_dir() else [path]
    return digest(b"".join(sorted(digest(file.read_bytes()) for file in files)))


def _stamp(paths: Sequence[Source], asked: object, arithmetic: int) -> bytes:
    """A program can set a file's time of modification back, but not its time of change."""
    if isinstance(first := paths[0], Archived):
        asked = asked, first.address, first.digest, first.patient
    try:
        files = (file for path in paths if isinstance(path, Path) for file in _files_at(path))
        statuses = [(str(file), file.stat()) for file in files]
    except PermissionError:  # its decoder will say so, among the other studies' problems
        return b""
    # Files that were written together may have the same times, and keep them if their folder moves.
    stamps = [(name, s.st_ino, s.st_size, s.st_mtime_ns, s.st_ctime_ns) for name, s in statuses]
    return repr((_WAY_OF_READING[arithmetic], stamps, asked)).encode()


def _files_at(path: Path) -> list[Path]:
    """Returns the file itself, or the files of a series."""
    if path.is_file():
        return [path]
    return sorted(filter(Path.is_file, path.iterdir())) if path.is_dir() else []


def list_dataset(
    scans: Scans, hospital: str, wanted: Wanted, selection: Selection | None = None
) -> Listing:
    selection = selection or Selection(Past(), wanted.arithmetic)
    origin = f"`scans.dataset` ({scans.dataset})"
    identifiers.require_none(origin, wanted.findings, scans)
    names = Names(scans, wanted)
    studies, problems, doubts = [], [], Doubts(wanted.is_protected)
    made, unread = datasets(scans, hospital, origin), list[Study]()
    fixed = [each for each in made if each[1] != "test" or wanted.arithmetic < 4]
    lengths = tuple(len(dataset) for *_, dataset in fixed)
    chosen = selection.items_among(
        lengths, lambda of_test: _items_in(made[len(fixed) :] if of_test else fixed, scans, wanted)
    )
    for number, (kind, marked, dataset) in enumerate(made):
        for index in range(len(dataset)):
            name = doubts.study = f"{kind} {index}"
            in_job = chosen.get(name) if chosen and all(lengths) else None  # or they are drawn
            split = _side_of(marked, in_job, is_fixed=number < len(fixed))
            if split in wanted.skipped:
                unread.append(Study(name, _NO_LABELS, split, _not_to_be_read, None))
                continue
            is_listed = selection.is_in_sides(name) if chosen is None else name in chosen
            if number < len(fixed) and not is_listed:
                continue
            try:
                item = dataset[index]
                patient = _patient_of(item, scans.patient_column, wanted.arithmetic_of_labels)
                if selection.leaves_out(selection.marks_of([patient]), split):
                    continue
                labels, is_by_place = _labels_of(item, wanted, names, doubts)
                study, *further = _views_in(name, dataset, index, item, wanted)
                given = (np.asarray(field_of(item, key)).item() for key in wanted.by)
                cells = tuple("" if each is None or each != each else str(each) for each in given)
                study = study._replace(labels=labels, is_by_place=is_by_place, subgroups=cells)
                study = study._replace(
                    further=tuple(further), variables=_variables(item, wanted, doubts)
                )
                studies.append(study._replace(split=split, patient=patient))
            except BadInputError as error:
                problems.append(f"{name}: {error}")
            except Exception as error:
                raise_if_passing(error)
                problems.append(f"{name}: {why(error)}. Fix it, or leave it out.")
    if chosen:
        ranks = {name: rank for rank, name in enumerate(chosen)}
        studies.sort(key=lambda study: ranks.get(study.name, len(ranks)))
    made = [each for each in made if each[1] not in wanted.skipped]
    are_numbered = wanted.task.label_kind == "yes or no" and any(s.is_by_place for s in studies)
    for _, _, dataset in made if are_numbered and wanted.arithmetic_of_labels >= 3 else ():
        names.require_same_numbers(origin, dataset.class_numbers(isinstance(wanted.task, Classes)))
    for place, finding in enumerate(wanted.findings if wanted.may_reveal_numbers else ()):
        whole = (each for each in studies if each.labels.shape == (len(wanted.findings),))
        said = ((str(float(each.labels[place])), each.patient or each.name) for each in whole)
        identifiers.require_no_serial_numbers(origin, finding, said, scans)
    listing = Listing(origin, studies, problems, names, doubts=doubts.noted, skipped=unread)
    rows = {each.name: [each.name] for each in studies}
    late = 0 if chosen is None or selection.patients else sum(lengths) - len(chosen)
    return listing._replace(rows=rows, lengths=lengths, late=late)


def _side_of(marked: Split | None, in_job: Split | None, is_fixed: bool) -> Split | None:
    """An item stays on the side on which its job has it. A draw keeps the sides by itself."""
    is_right = in_job == "val" and marked == "test" and is_fixed  # before there was a test split
    return in_job if marked and in_job and not is_right else marked


def patients_of_items(scans: Scans, hospital: str) -> Iterator[tuple[str, list[bytes]]]:
    """Yields each item's patient, with the digests that a job may know its scans by.

    Only a network says which axis has the channels, so there is a digest for each reading.
    """
    for _, _, dataset in datasets(scans, hospital, f"`scans.dataset` ({scans.dataset})"):
        for index in range(len(dataset)):
            try:
                patient = _patient_of(
                    item := dataset[index], scans.patient_column, NEWEST.arithmetic
                )
                image = field_of(item, "image")
                is_stacked = image is item and len(item) == 2  # it may have its mask
                views = image if isinstance(image, list | tuple) else [image, *image[:is_stacked]]
                arrays = [np.asarray(each, np.float32) for each in views]
            except Exception as error:  # its file may have been deleted after an earlier drop
                raise_if_passing(error)
                continue
            readings = [e for each in arrays for e in (each, each[None]) if e.ndim > 2]
            yield patient, [*map(digest_picture, readings)]


def _items_in(
    made: list[tuple[str, Split | None, Any]], scans: Scans, wanted: Wanted
) -> dict[str, ItemKey]:
    items: dict[str, ItemKey] = {}
    for kind, _, dataset in made:
        for index in range(len(dataset)):
            try:
                picture = digest_first_view(
                    item := dataset[index], wanted.shape, wanted.packing.views
                )
                patient = _patient_of(item, scans.patient_column, wanted.arithmetic_of_labels)
                items[f"{kind} {index}"] = picture, patient
            except Exception as error:  # which is said if the item turns out to be the job's
                raise_if_passing(error)
                items[f"{kind} {index}"] = None, ""
    return items


def digest_first_view(item: Any, shape: Shape, views: int) -> bytes:
    if views > 1 and isinstance(given := field_of(item, "image"), list | tuple):
        item = {"image": given[0]}
    return digest_picture(_with_four_axes(item, "image", shape))


def _views_in(name: str, dataset: Any, index: int, item: Any, wanted: Wanted) -> list[Study]:
    """Returns an item's views, without labels. It has several if its image is a list."""
    if wanted.packing.views == 1 or not isinstance(given := field_of(item, "image"), list | tuple):
        return [_view_in(name, dataset, index, item, wanted)]
    if not 1 <= len(given) <= wanted.packing.views:
        raise BadInputError(f"it has {len(given)} views. Give 1 to {wanted.packing.views}.")
    names = [name, *(f"{name}, view {place}" for place in range(1, len(given)))]
    return [
        _view_in(names[place], _OneView(dataset, place), index, {"image": view}, wanted)
        for place, view in enumerate(given)
    ]


def _view_in(name: str, dataset: Any, index: int, item: Any, wanted: Wanted) -> Study:
    decode = functools.partial(_decoded, dataset, index, wanted)
    if index < _ITEMS_READ_TWICE and decode().tobytes() != decode().tobytes():
        raise BadInputError(IS_RANDOM)
    given = _with_four_axes(item, "image", wanted.shape)
    if wanted.arithmetic >= 2:
        channels.require_enough(len(given), wanted.shape)
    digest_file = functools.partial(bytes, digest_picture(given))
    view = Study(name, np.empty(0, np.float32), None, decode, None, digest_file=digest_file)
    if wanted.arithmetic >= 3 and not wanted.is_for_a_test:
        view = view._replace(as_listed=digest(_decoded([item], 0, wanted).tobytes()))
    if len(given) == 1 or (given != given[:1]).any():
        return view._replace(has_separate_channels=functools.partial(bool, len(given) > 1))
    return view


@dataclass(frozen=True)
class _OneView:
    """A `Dataset` that has only one of the views of each of another's items."""

    dataset: Any
    place: int

    def __getitem__(self, index: int) -> dict[str, Any]:
        return {"image": field_of(self.dataset[index], "image")[self.place]}


def _variables(item: Any, wanted: Wanted, doubts: Doubts) -> tuple[float, ...]:
    given = {name: np.asarray(field_of(item, name)).item() for name in wanted.packing.variables}
    try:
        return variables.values_of(wanted.packing, given, wanted.arithmetic, doubts=doubts)
    except ValueError as error:
        raise BadInputError(str(error)) from None


def scan_of(dataset: Any, index: int, shape: Shape) -> Floats:
    return pictures.resized(_with_four_axes(dataset[index], "image", shape), shape[1:])


@dataclass(frozen=True)
class Item:
    """A new scan in a `Dataset`. Calling it reads that scan at the network's size."""

    dataset: Any
    number: int
    shape: Shape

    def __call__(self) -> Floats:
        return scan_of(self.dataset, self.number, self.shape)

    def at_its_own_size(self) -> Floats:
        return _with_four_axes(self.dataset[self.number], "image", self.shape)


def _decoded(dataset: Any, index: int, wanted: Wanted) -> Floats:
    if not wanted.has_masks:
        return scan_of(dataset, index, wanted.shape)
    item, size = dataset[index], wanted.shape[1:]
    scan = _with_four_axes(item, "image", wanted.shape)
    mask = _with_four_axes(item, "label", (1, *size))
    if mask.shape[1:] != scan.shape[1:]:
        raise BadInputError(
            f"its mask is {pictures.spelt(mask.shape[1:])} pixels, and its scan is "
            f"{pictures.spelt(scan.shape[1:])}. Resample both to the same size."
        )
    return np.concatenate(
        [pictures.resized(scan, size), pictures.sampled(wanted.label(mask), size)]
    )


def _with_four_axes(item: Any, field: str, shape: Shape) -> Floats:
    is_stacked = getattr(item, "ndim", 0) > 2 and len(item) == 2
    if is_stacked and (item.ndim > len(shape) or shape[0] != 2):  # a scan and its mask
        item = tuple(item)
    given = np.asarray(field_of(item, field), np.float32)
    values = given[None] if given.ndim == len(shape) - 1 else given
    if values.ndim != len(shape) or len(values) not in (1, shape[0]):
        channels = "1 channel" if shape[0] == 1 else f"1 or {shape[0]} channels"
        axes = " × ".join([channels, *["slices", "height", "width"][1 - len(shape) :]])
        raise BadInputError(f"its {field} is {given.shape}. Give {axes}.")
    return values if len(shape) == 4 else values[:, None]


def _labels_of(item: Any, wanted: Wanted, names: Names, doubts: Doubts) -> tuple[Floats, bool]:
    """Also whether they are known only by their places."""
    if wanted.has_masks:
        return _NO_LABELS, False
    if isinstance(item, Mapping) and all(finding in item for finding in wanted.findings):
        given, is_by_place = [float(item[finding]) for finding in wanted.findings], False
    elif isinstance(label := field_of(item, "label"), str):
        given, is_by_place = names.labels(label).tolist(), False
    else:
        given, is_by_place = label, True
    numbers = np.asarray(given, np.float32)
    try:
        return doubts.label(wanted.task, numbers, wanted.findings), is_by_place
    except ValueError as error:
        raise BadInputError(str(error)) from None


def _patient_of(item: Any, key: str | None, arithmetic: int) -> str:
    given = field_of(item, key) if key else isinstance(item, Mapping) and item.get("patient")
    value = "" if given is None or given is False else np.asarray(given).item()
    # pandas reads a column of numbers as floats if one of its cells is empty.
    name = str(int(value) if isinstance(value, float) and value.is_integer() else value)
    is_nobody = name.strip().lower() == "<na>" or patients.is_nobody(name.strip(), arithmetic)
    return "" if is_nobody else name
