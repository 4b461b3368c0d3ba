"""The arguments and the small steps that several of these commands have in common."""

import contextlib
import re
import sys
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import IO, TYPE_CHECKING, Annotated, Any

import typer

from splitledger.errors import BadInputError
from splitledger.results.about import PROGRAM
from splitledger.system.whole_files import replacing

if TYPE_CHECKING:
    from splitledger.results.baselines import KeptBaseline
    from splitledger.results.exported import ExportedModel
    from splitledger.results.predict import Model

Place = Annotated[
    Path,
    typer.Argument(
        help="A kit, an operator's folder, or that of a `run` or a `baseline`.", metavar="KIT|DIR"
    ),
]
PlaceOrModel = Annotated[
    Path,
    typer.Argument(
        help="A hospital's kit, the folder of a `run`, or an exported model.",
        metavar="KIT|DIR|MODEL",
    ),
]
Number = Annotated[
    int | None,
    typer.Option(min=0, help="The snapshot to use. By default, the best epoch's or else the last."),
]
Whose = Annotated[
    str | None,
    typer.Option(help="In a run's or an operator's folder, the hospital whose model to use."),
]
Labels = Annotated[
    Path | None, typer.Option(help="The CSV file of labels. By default, labels.csv in SCANS.")
]
PANEL = "Use the result"
_OTHER_SCALE = (
    "This model was trained from a Dataset, but files are scaled to the range -2 to 2. Check that "
    "the Dataset used the same scale."
)
_UNKNOWN_SCANS = (
    "An operator exported this model, so it does not say how the hospitals prepared their scans. "
    "Check that they trained from files, and with the same channels as yours."
)


def exported_at(place: Path, snapshot: int | None, hospital: str | None) -> "ExportedModel | None":
    """Returns the exported model, unless `place` is meant to be a folder."""
    from splitledger.results.exported import ExportedModel

    if not place.is_file() and place.suffix != PROGRAM:
        return None
    if snapshot is not None or hospital:
        raise BadInputError(f"{place} is one model. Omit `--snapshot` and `--hospital`.")
    return ExportedModel(place)


def baseline_at(place: Path, snapshot: int | None) -> "KeptBaseline | None":
    from splitledger.results import baselines

    if not baselines.is_kept_in(place):
        return None
    if snapshot is not None:
        raise BadInputError(f"{place} is a baseline, which has no snapshots. Omit `--snapshot`.")
    return baselines.KeptBaseline(place)


def names_a_dataset(scans: Sequence[Path]) -> bool:
    return len(scans) == 1 and bool(re.fullmatch(r"[\w.]+:\w+", str(scans[0])))


def doubt_the_scale(model: "Model") -> None:
    if model.reading.from_dataset is not False:
        say(_OTHER_SCALE if model.reading.from_dataset else _UNKNOWN_SCANS)


@contextlib.contextmanager
def writing(path: Path, mode: str, option: str = "--out") -> Iterator[IO[Any]]:
    try:
        with replacing(path, mode) as file:
            yield file
    except OSError as error:
        raise BadInputError(f"{path}: {error.strerror}. Give `{option}` another path.") from None


def in_words(model: "Model") -> str:
    from splitledger.results.exported import ExportedModel

    if isinstance(model, ExportedModel):
        return str(model.path)
    number, snapshot = model.chosen
    best = ", the best epoch" if snapshot.is_best else ""
    return f"{model.config.name}'s snapshot {number}{best}, after {snapshot.steps:,} steps"


def say(words: str) -> None:
    print(words, file=sys.stderr)
