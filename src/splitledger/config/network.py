"""The `[network]` table of a job: which network to train."""

from typing import Annotated, Any, Literal

from msgspec import Meta

from splitledger.config.files import Section

STAND_IN = "splitledger.learning.stand_in:build"

CutFormat = Literal["float32", "bfloat16", "int8", "sparse", "sparse-bfloat16", "sparse-int8"]


class NetworkChoice(Section, frozen=True, kw_only=True):
    build: Annotated[str, Meta(pattern=r"^\w+(\.\w+)*:\w+$")] = STAND_IN  # package.module:function
    path: str | None = None  # a folder to import it from, if it is not installed
    options: dict[str, Any] = {}  # passed to the function by keyword
    cut_after: tuple[str, str] | None = None  # a whole model's last layers of bottom and trunk
    weights: str | None = None  # a file beside the code, from which a whole model starts
    # Each file beside the code that it reads, with its digest. `run` and `provision` fill this in.
    files: dict[str, str] = {}
    # How activations and their gradient travel. If it is not set, `BuiltNetwork` chooses a format
    # that rounds nothing. At 20 Mbit/s, float32 gave 0.14 steps a second, bfloat16 0.26 and int8
    # 0.54. Those two are off because they round: that cost at most 0.003 of AUROC in short jobs,
    # and may cost more in long ones. Choose one if the hospitals' links limit the speed. See
    # journal/compression.md.
    cut: CutFormat | None = None
    # Ends the job with one model for every site: the bottom is public and frozen, and the head is
    # trained with the trunk. No gradient comes back, which halves the bytes. It is off because a
    # server can then reconstruct the scans exactly. Turn it on if the model must serve a site
    # outside the run, and the hospitals trust the servers with their scans. See
    # journal/one-model.md.
    one_model: bool = False

    def __post_init__(self) -> None:
        for key, names in {"files": [*self.files], "weights": [self.weights or ""]}.items():
            for name in names:
                if name.startswith("/") or ".." in name.split("/") or "\0" in name:
                    raise ValueError(f"`{key}` has {name}. Give a path within the code's folder.")
