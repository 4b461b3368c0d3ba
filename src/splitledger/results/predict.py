"""Scores new scans: they are prepared, and protected, as the hospital's held-out ones are."""

import contextlib
import functools
import itertools
import os
import re
import tempfile
from collections.abc import AsyncIterator, Callable, Iterator
from pathlib import Path

import numpy as np
import torch
from msgspec.structs import replace

from splitledger.config.scans import Scans, refuse_address, scans_named
from splitledger.config.versions import NEWEST
from splitledger.data import images, own_datasets, pacs, sources
from splitledger.data.decoders import Decode, decoded
from splitledger.data.headings import USUAL
from splitledger.data.sheets import Sheet
from splitledger.data.wanted import Wanted
from splitledger.errors import BadInputError
from splitledger.learning import privacy, settling, untrained
from splitledger.learning.studies import Floats, Shape
from splitledger.learning.tasks.findings import Findings
from splitledger.learning.tensors import decode, from_wire
from splitledger.protocol.models import NonFiniteError
from splitledger.protocol.steps import digest
from splitledger.results.about import ONLY_GREY
from splitledger.results.evaluation.cohort import Cohort
from splitledger.results.exported import EXTERNAL, NOT_FINITE, ExportedModel, finite_rows
from splitledger.results.model import TrainedModel
from splitledger.results.secret_order import Results, in_secret_order
from splitledger.system.whole_files import DRAFT, copy_whole, make_folder

NewScans = dict[str, Decode]  # by name
Model = TrainedModel | ExportedModel

_TABLES = ".csv", ".tsv"


def in_files(paths: list[Path], model: Model) -> NewScans:
    """A folder stands for all the scans in it and below it."""
    refuse_address(str(paths[0]))
    if are_listed(paths) or not model.network.packing.is_plain:
        return _in_table(paths, model)
    shape = model.network.input_shape
    reading = shape, model.reading.window, model.reading.version

    def files() -> Iterator[Path]:
        for path in paths:
            found = list(images.scans_in(path, shape)) if path.is_dir() else [path]
            if not (found and path.exists()):
                raise BadInputError(
                    f"{path}: no DICOM, NIfTI, PNG or JPEG file there. Check the path."
                )
            yield from found

    return {
        str(path): functools.partial(images.read_scan, path, *reading, is_new=True)
        for path in files()
    }


def are_listed(paths: list[Path]) -> bool:
    """Returns whether SCANS is a table, or a file whose `[scans]` names one."""
    suffix = paths[0].suffix
    return (
        len(paths) == 1 and paths[0].is_file() and (suffix.lower() in _TABLES or suffix == ".toml")
    )


def _in_table(paths: list[Path], model: Model) -> NewScans:
    """Only a table says which files are the views of one study, and what its variables are."""
    place, is_table = paths[0], paths[0].suffix.lower() in _TABLES
    if len(paths) > 1 or not (
        is_table or place.suffix == ".toml" or (place / "labels.csv").exists()
    ):
        raise BadInputError(
            "This model takes several views or clinical variables. Name a CSV file with the same "
            "columns as in training, which needs no labels: see docs/how-to/views.md."
        )
    scans = scans_named(str(place.parent), place) if is_table else scans_named(str(place), None)
    Cohort().refuse_idle_keys(scans)
    if is_table and not isinstance(model, ExportedModel) and model.config.scans:
        scans = _with_columns_of(model.config.scans, scans, place)
        scans = scans.of(model.config.name) if scans.dicomweb else scans
    scans = replace(scans, window=scans.window or model.reading.window)
    return _listed(functools.partial(sources.list_folder, scans), model)


def _with_columns_of(own: Scans, scans: Scans, table: Path) -> Scans:
    """Reads the table by the headings that the hospital has trained with, where it has those.

    A table that names no files names studies in the hospital's PACS.
    """
    sheet = Sheet(table, NEWEST.arithmetic)
    if own.dicomweb and pacs.column_in(sheet) and not sheet.find(USUAL["file_column"]):
        scans = replace(scans, dicomweb=own.dicomweb, dicomweb_only=own.dicomweb_only)
    given = {key: getattr(own, key) for key in ("file_column", "patient_column", "study_column")}
    return replace(
        scans, **{key: each for key, each in given.items() if each and sheet.find([each])}
    )


def _listed(listing_of: Callable[[Wanted], sources.Listing], model: Model) -> NewScans:
    packing = model.network.packing
    wanted = Wanted((), Findings(), packing.view_shape(model.network.input_shape))._replace(
        arithmetic=model.reading.version, is_for_a_test=True, needs_splits=False, packing=packing
    )
    origin, studies, problems, *_ = listing_of(wanted)
    if not (studies or problems):
        raise BadInputError(f"{origin} lists no study. Add a row for each scan.")
    unusable = (problem.partition(": ") for problem in problems)
    refused: NewScans = {name: functools.partial(_refuse, why) for name, _, why in unusable}
    return refused | {study.name: study.decode_whole(wanted) for study in studies}


def _refuse(problem: str) -> Floats:
    raise BadInputError(problem)


def in_dataset(function: str, model: Model) -> NewScans:
    config = None if isinstance(model, ExportedModel) else model.config
    own, shape = config and config.scans, model.network.input_shape
    hospital = config.name if config else EXTERNAL
    # The working folder comes first, as for an exported model: it may have a new cohort's copy.
    package, here = re.split("[.:]", function)[0], Path.cwd()
    is_here = (here / f"{package}.py").exists() or any((here / package).glob("*.py"))
    scans = Scans(dataset=function, path=(not is_here and own and own.path) or str(here))
    if not model.network.packing.is_plain:
        return _listed(functools.partial(sources.list_dataset, scans, hospital), model)
    return {
        f"{kind} {index}": sources.Item(dataset, index, shape)
        for kind, _, dataset in own_datasets.datasets(scans, hospital, function)
        for index in range(len(dataset))
    }


async def predict(
    model: Model, scans: NewScans, in_parallel: bool, as_logits: bool = False
) -> AsyncIterator[tuple[str, Floats | str]]:
    """Yields each scan's name with its predictions, or with its problem and the fix."""
    assert not as_logits or isinstance(model, ExportedModel)

    def checked(scan: Floats | str) -> Floats | str:
        if isinstance(scan, str) or model.untrained.takes_grey is not False:
            return scan
        return ONLY_GREY if untrained.is_grey(scan, model.network) else scan

    async def score(scans: Floats) -> list[Floats | str]:
        """A server refuses a whole batch that is not finite, whose scans then go one by one."""
        try:
            if isinstance(model, ExportedModel):
                rows = model.score(scans, as_logits)
            else:
                rows = await _through_the_trunk(model, scans)
        except NonFiniteError:
            if len(scans) == 1:
                return [NOT_FINITE]
            return [(await score(scan[None]))[0] for scan in scans]
        return _checked(rows) if isinstance(model, ExportedModel) else [*rows]

    size = model.batch_size if isinstance(model, ExportedModel) else model.job.batch_size
    shape = model.network.input_shape

    async def in_turn(some: NewScans) -> AsyncIterator[tuple[str, Floats | str]]:
        read = decoded([*some.values()], in_parallel, shape)
        results = zip(some, map(checked, read), strict=True)
        with contextlib.closing(read):
            while batch := list(itertools.islice(results, size)):
                readable = [
                    np.broadcast_to(each, shape) for _, each in batch if not isinstance(each, str)
                ]
                scores = iter(await score(np.stack(readable)) if readable else [])
                for name, each in batch:
                    yield name, each if isinstance(each, str) else next(scores)

    if isinstance(model, ExportedModel):
        results = in_turn(scans)
    else:
        logits = in_secret_order(scans, in_turn, model.secret, in_parallel, shape)
        results = _predictions(model, logits, len(scans))
    async for result in results:
        yield result


async def _predictions(model: TrainedModel, logits: Results, count: int) -> Results:
    """Goes by the listed batches, as a sigmoid's last bit depends on its place in a tensor."""
    size = model.job.batch_size
    for start in range(0, count, size):
        batch = [await anext(logits) for _ in range(min(size, count - start))]
        rows = list[Floats | str]()
        if scored := [each for _, each in batch if not isinstance(each, str)]:
            rows = _checked(model.network.task.predict(torch.from_numpy(np.stack(scored))).numpy())
        for name, each in batch:
            yield name, each if isinstance(each, str) else rows.pop(0)
    await anext(logits, None)  # which closes its file


def _checked(rows: Floats) -> list[Floats | str]:
    pairs = zip(rows, finite_rows(rows), strict=True)
    return [row if is_finite else NOT_FINITE for row, is_finite in pairs]


def columns(model: Model) -> list[str]:
    task, logits = model.network.task, torch.zeros(1, *model.network.logit_shape)
    return list(task.row(task.predict(logits)[0].numpy(), model.findings))


def cells(model: Model, prediction: Floats) -> list[str | float | None]:
    """Returns a row's cells in full, since a threshold may lie very near 1."""
    row, empty = model.network.task.row(prediction, model.findings), model.untrained.columns
    return [
        None if name in empty else cell if isinstance(cell, str) else float(cell)
        for name, cell in row.items()
    ]


def write_mask(
    folder: Path, name: str, scan: Decode, chances: Floats, shape: Shape, arithmetic: int
) -> Path:
    """Named after the scan's whole path, since many scans have the same last part."""
    stem = folder / re.sub(r"[^\w-]+", "_", name).strip("_")[-150:]
    stem = stem.with_name(f"{stem.name}-{digest(os.fsencode(name)).hex()[:8]}")
    try:
        with tempfile.TemporaryDirectory(DRAFT, ".", make_folder(folder)) as place:
            source = scan.at_its_own_size() if isinstance(scan, sources.Item) else Path(name)
            draft = images.write_mask(Path(place, stem.name), chances, source, shape, arithmetic)
            copy_whole(draft, path := folder / draft.name)
        return path
    except OSError as error:
        raise BadInputError(f"{folder}: {error.strerror}. Give `--masks` another folder.") from None


async def _through_the_trunk(model: TrainedModel, scans: Floats) -> Floats:
    """Returns the logits."""
    network, weights = model.network, decode(model.own_part)
    noisy = privacy.noisy_scans(scans, model.job.privacy, model.secret, network.packing)
    given = network.images(noisy)
    activations = network.wire.pack(model.bottom.infer(weights, given), with_zeros=True)
    features = from_wire(
        await model.trunk.features(model.chosen, activations), network.feature_shape
    )
    logits = settling.logits_of(network, weights, features, model.bottom.skips(weights, given))
    return logits.double().numpy()  # as for `evaluate`, and its thresholds
