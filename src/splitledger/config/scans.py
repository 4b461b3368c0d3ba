"""The `[scans]` table: where a hospital's own studies lie.

A hospital reads it from its node file alone, so nobody else can point it at other files or code.
A job file may have one too, for the commands that play every hospital on one machine.
"""

from collections.abc import Callable
from pathlib import Path
from typing import Annotated

from msgspec import Meta
from msgspec.structs import replace

from splitledger.config.files import Section

_PATHS = ("folder", "labels", "path", "cache")


class Scans(Section, frozen=True, kw_only=True):
    folder: str | None = None
    labels: str | None = None  # by default labels.csv in `folder`
    dataset: Annotated[str, Meta(pattern=r"^\w+(\.\w+)*:\w+$")] | None = None  # module:function
    path: str | None = None  # a folder to import `dataset` from, if it is not installed
    held_out_share: Annotated[float, Meta(gt=0, lt=1)] = 0.1  # unless the studies say which
    cache: str | None = None  # for decoded scans

    def __post_init__(self) -> None:
        if (self.folder is None) == (self.dataset is None):
            raise ValueError("give either `folder` or `dataset`.")

    def within(self, folder: Path) -> "Scans":
        """With its paths taken as relative to `folder`."""
        return self.with_paths(lambda path: str((folder / path).resolve()))

    def of(self, hospital: str) -> "Scans":
        return self.with_paths(lambda path: path.replace("{hospital}", hospital))

    def cached_in(self, folder: Path) -> "Scans":
        """Unless it names a cache itself."""
        return replace(self, cache=self.cache or str(folder))

    def with_paths(self, change: Callable[[str], str]) -> "Scans":
        given = {field: getattr(self, field) for field in _PATHS}
        return replace(self, **{field: change(path) for field, path in given.items() if path})
