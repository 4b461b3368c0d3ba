"""What an exported model says about itself, so that it can be used without its run.

Every form of export holds the same `about.json`. It names the findings and the task, and says how a
file must be read to give the scan that the model was trained on. This module imports PyTorch only
when it is used.
"""

from __future__ import annotations

import functools
import os
import zipfile
from collections.abc import Iterable, Mapping, Sequence
from pathlib import Path
from typing import TYPE_CHECKING, Any

import msgspec

from splitledger.config.scans import Window
from splitledger.config.versions import NEWEST
from splitledger.errors import BadInputError, is_passing

if TYPE_CHECKING:
    from splitledger.learning.packing import Packing
    from splitledger.learning.studies import Floats

ABOUT = "about.json"
PROGRAM, ONNX, WEIGHTS = ".pt2", ".onnx", ".safetensors"
ONLY_GREY = (
    "it is one grey picture, and every scan that trained this model had channels that differ. Give "
    "every channel, in the same way as for training."
)

File = str | os.PathLike[str]


class Reading(msgspec.Struct, frozen=True):
    """How the scans that trained a model were read."""

    version: int = NEWEST.arithmetic  # of the rules for pictures
    window: Window = None
    from_dataset: bool | None = False  # whose own code has scaled them. None if it is not known.


class About(msgspec.Struct, frozen=True):
    """The keys that splitledger reads back. People read the others."""

    findings: tuple[str, ...]
    input_shape: tuple[int, ...]
    reading: Reading
    task: str | None  # the name of a built-in task, or None for a user's own
    task_options: dict[str, Any]
    takes_grey: bool | None  # None if it is not known
    untrained: tuple[str, ...] = ()
    packing_keys: dict[str, Any] = msgspec.field(default_factory=dict, name="packing")

    @property
    def packing(self) -> Packing:
        from splitledger.learning.packing import Packing  # which imports NumPy

        return msgspec.convert(self.packing_keys, Packing)


def read_scans(
    model: File,
    files: Iterable[File | Sequence[File]],
    variables: Iterable[Mapping[str, object]] | None = None,
) -> Floats:
    """Reads scans exactly as `splitledger predict` does for an exported model.

    Args:
        model: A `.pt2`, `.onnx` or `.safetensors` file that `splitledger export` wrote.
        files: DICOM, NIfTI, PNG or JPEG files, or folders that each hold one DICOM series. For a
            model with several views, give a list of files for each study.
        variables: For a model with clinical variables, a dictionary for each study, such as
            `{"age": 61, "sex": "F"}`. None means unknown.

    Returns:
        A float32 array with one row for each study, which is the model's input.

    Raises:
        BadInputError: If the model or a scan cannot be read. The message names the file.
    """
    import numpy as np

    from splitledger.data.images import read_scan
    from splitledger.data.study import packed
    from splitledger.data.variables import values_of

    about = about_of(Path(model))
    packing, studies, scans = about.packing, [*map(_listed, _listed(files))], []
    how = packing.view_shape(about.input_shape), about.reading.window, about.reading.version
    given: list[Mapping[str, object]] = [{}] * len(studies) if variables is None else [*variables]
    if len(given) != len(studies) or isinstance(variables, Mapping):
        raise BadInputError(f"Give `variables` a list of {len(studies)}, one for each study.")
    for views, own in zip(studies, given, strict=True):
        try:
            if not 1 <= len(views) <= packing.views:
                raise ValueError(f"it has {len(views)} views. Give 1 to {packing.views}.")
            values = values_of(packing, own, about.reading.version)
        except ValueError as error:
            raise BadInputError(f"{', '.join(map(str, views)) or 'A study'}: {error}") from None
        reading = {
            str(file): functools.partial(read_scan, Path(file), *how, True) for file in views
        }
        scans.append(packed(reading, values, packing, how[0]))
        if about.takes_grey is False and packing.has_grey_view(scans[-1]):
            raise BadInputError(f"{' or '.join(reading)}: {ONLY_GREY}")
    return np.array(scans, np.float32).reshape(-1, *about.input_shape)


def _listed(given: File | Iterable[Any]) -> list[Any]:
    return [given] if isinstance(given, str | os.PathLike) else [*given]


def about_of(path: Path) -> About:
    try:
        text = text_in(path)
    except ModuleNotFoundError:
        raise
    except Exception as error:  # each library has errors of its own for a damaged file
        if is_passing(error):
            raise
        raise BadInputError(
            f"{path} is not a model that `splitledger export` wrote ({error}). Check the path, or "
            "export the model again."
        ) from None
    try:
        about = msgspec.json.decode(text, type=About)
    except msgspec.DecodeError:
        raise BadInputError(
            f"{path} does not say how its scans are read, as no export of release 0.2.0 does. "
            "Export the model again with this release."
        ) from None
    if about.reading.version > NEWEST.arithmetic:
        raise BadInputError(f"{path} was exported by a later release. Upgrade splitledger.")
    return about


def text_in(path: Path) -> str | bytes:
    if path.suffix == WEIGHTS:
        from safetensors import safe_open

        with safe_open(path, "np") as file:
            return str(file.metadata()[ABOUT])
    if path.suffix == ONNX:
        import onnx

        return str({each.key: each.value for each in onnx.load(path).metadata_props}[ABOUT])
    with zipfile.ZipFile(path) as archive:
        folder = archive.namelist()[0].partition("/")[0]
        return archive.read(f"{folder}/extra/{ABOUT}")
