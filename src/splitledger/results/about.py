"""What an exported model says about itself, so that it can be used without its run.

Every form of export holds the same `about.json`. It names the findings and the task, and says how a
file must be read to give the scan that the model was trained on. This module imports PyTorch only
when it is used.
"""

from __future__ import annotations

import os
import zipfile
from collections.abc import Iterable
from pathlib import Path
from typing import TYPE_CHECKING, Any, Literal

import msgspec

from splitledger.config.versions import NEWEST
from splitledger.errors import BadInputError, is_passing

if TYPE_CHECKING:
    from splitledger.learning.studies import Floats

ABOUT = "about.json"
PROGRAM, ONNX, WEIGHTS = ".pt2", ".onnx", ".safetensors"
ONLY_GREY = (
    "it is one grey picture, and every scan that trained this model had channels that differ. Give "
    "every channel, in the same way as for training."
)

Window = tuple[float, float] | Literal["stretch"] | None  # as in `[scans]`


class Reading(msgspec.Struct, frozen=True):
    """How the scans that trained a model were read."""

    version: int = NEWEST.arithmetic  # of the rules for pictures
    window: Window = None
    from_dataset: bool = False  # whose own code has scaled them


class About(msgspec.Struct, frozen=True):
    """The keys that splitledger reads back. People read the others."""

    findings: tuple[str, ...]
    input_shape: tuple[int, ...]
    reading: Reading
    task: str | None  # the name of a built-in task, or None for a user's own
    task_options: dict[str, Any]
    takes_grey: bool
    untrained: tuple[str, ...] = ()


def read_scans(model: str | os.PathLike[str], files: Iterable[str | os.PathLike[str]]) -> Floats:
    """Reads scans exactly as `splitledger predict` does for an exported model.

    Args:
        model: A `.pt2`, `.onnx` or `.safetensors` file that `splitledger export` wrote.
        files: DICOM, NIfTI, PNG or JPEG files, or folders that each hold one DICOM series.

    Returns:
        A float32 array with one scan for each file, which is the model's input.

    Raises:
        BadInputError: If the model or a scan cannot be read. The message names the file.
    """
    import numpy as np

    from splitledger.data.decoders import decoded
    from splitledger.data.images import read_scan

    about = about_of(Path(model))
    shape, reading, scans = about.input_shape, about.reading, []
    for file in map(Path, [files] if isinstance(files, str | os.PathLike) else files):
        how = file, shape, reading.window, reading.version
        [scan] = decoded([lambda: read_scan(*how)], in_parallel=False)  # noqa: B023
        if isinstance(scan, str):
            raise BadInputError(f"{file}: {scan}")
        scans.append(scan := np.broadcast_to(scan, shape))
        if not about.takes_grey and (scan == scan[:1]).all():
            raise BadInputError(f"{file}: {ONLY_GREY}")
    return np.array(scans, np.float32).reshape(-1, *shape)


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
