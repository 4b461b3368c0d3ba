"""The `[network]` table of a job: which network to train."""

import re
from typing import Annotated, Any, Literal

from msgspec import Meta
from msgspec.structs import replace

from splitledger.config.files import Section
from splitledger.config.names import plain

STAND_IN = "splitledger.learning.stand_in:build"
FEWEST_WITHOUT_ZEROS = 4  # studies. The size of a smaller batch tells too much of each.

CutFormat = Literal["float32", "bfloat16", "int8", "sparse", "sparse-bfloat16", "sparse-int8"]
OutputKind = Literal["logits", "probabilities", "log-probabilities"]
Variable = tuple[float | str, ...]  # a number's lowest and highest value, or a list of categories


class NetworkChoice(Section, frozen=True, kw_only=True):
    build: Annotated[str, Meta(pattern=r"^\w+(\.\w+)*:\w+$")] = STAND_IN
    """The function that builds your network, as `module:function`. The default is the built-in
    network."""

    path: str | None = None
    """The folder from which to import that function, if it is not installed."""

    options: dict[str, Any] = {}
    """Keyword arguments for the function."""

    cut_after: tuple[str, str] | None = None
    """For a whole model: the names of the bottom's last layer and the trunk's last layer."""

    weights: str | None = None
    """For a whole model: a file of first weights, in the code's folder."""

    files: dict[str, str] = {}
    """The files that the code reads, each with its digest or `""`. splitledger adds those that it
    finds."""

    views: Annotated[int, Meta(ge=1, le=64)] = 1
    """The largest number of pictures in one study, at most 64."""

    variables: dict[str, Variable] | None = None
    """Clinical variables, each with its range or its categories, such as `{ age = [0, 120], sex =
    ["F", "M"] }`."""

    # How activations and their gradient travel. If it is not set, `BuiltNetwork` chooses a format
    # that rounds nothing. At 20 Mbit/s, float32 gave 0.14 steps a second, bfloat16 0.26 and int8
    # 0.54. Those two are off because they round: that cost at most 0.003 of AUROC in short jobs,
    # and may cost more in long ones. Choose one if the hospitals' links limit the speed. See
    # journal/compression.md. A sparse format leaves out the zeros only of full training batches of
    # four or more studies, as a message's size would otherwise tell a watcher about one scan.
    cut: CutFormat | None = None
    """The format of the activations: `"float32"`, `"bfloat16"`, `"int8"`, `"sparse"`,
    `"sparse-bfloat16"` or `"sparse-int8"`. The default rounds nothing."""

    # Gives the stand-in 16 times fewer bytes at 32. It is off because it changes the network, adds
    # to the arithmetic on both sides, and may cost accuracy. Set it if the hospitals' links limit
    # the speed. See journal/narrow-cut.md.
    cut_kib: Annotated[int, Meta(ge=1)] | None = None
    """The most KiB that one study may send in a step, and receive. splitledger adds learned
    projections around the cut, unless the activations fit as they are or in bfloat16."""

    # Ends the job with one model for every site: the bottom is public and frozen, and the head is
    # trained with the trunk. No gradient comes back, which halves the bytes. It is off because a
    # server can then reconstruct the scans exactly. Turn it on if the model must serve a site
    # outside the run, and the hospitals trust the servers with their scans. See
    # journal/one-model.md.
    one_model: bool = False
    """Trains one model for every site. The servers can then reconstruct scans exactly."""

    outputs: OutputKind | None = None
    """What the model gives: `"logits"`, `"probabilities"` or `"log-probabilities"`. Set this key if
    a message asks for it."""

    def __post_init__(self) -> None:
        _check_variables(self.variables or {})
        if self.one_model and self.variables:
            raise ValueError(
                "`one_model` moves the head to the trunk servers, where `variables` must never go. "
                "Remove one of the two keys."
            )
        for key, names in {"files": [*self.files], "weights": [self.weights or ""]}.items():
            for name in names:
                if name.startswith("/") or ".." in name.split("/") or "\0" in name:
                    raise ValueError(f"`{key}` has {name}. Give a path within the code's folder.")


class ScoredAsWritten(NetworkChoice, frozen=True, kw_only=True):
    """A stored job's choice, for its results alone: see `results/as_written.py`."""


def left_wide(choice: NetworkChoice) -> NetworkChoice:
    """Returns the choice of the network as its user wrote it, without projections at its cuts."""
    return replace(choice, cut_kib=None)


def range_of(variable: Variable) -> tuple[float, float] | None:
    """Returns the lowest and highest value of a number, or None for any other variable."""
    match variable:
        case (int() | float() as lowest, int() | float() as highest):
            return lowest, highest
    return None


def _check_variables(variables: dict[str, Variable]) -> None:
    if len({re.sub(r"\W", "_", plain(name)) for name in variables} - {""}) < len(variables):
        raise ValueError("`variables` repeats a name, or has an empty one. Rename that variable.")
    for name, each in variables.items():
        limits, words = range_of(each), {plain(word) for word in each if isinstance(word, str)}
        is_range = limits and -1e30 < limits[0] < limits[1] < 1e30
        if not (is_range or len(words - {""}) == len(each) >= 2):
            raise ValueError(
                f"`variables.{name}` must be a number's lowest and highest value, such as "
                '[0, 120], or different categories in quotation marks, such as ["F", "M"].'
            )
