"""Writes an evaluation's files, for their owner alone.

The folder `evaluation/` belongs to its run, and has the last evaluation of each split. A folder
that `--out` names may hold the results of any cohort or model, so nothing there is replaced by
other results. The same model gives the same CSV for the same studies, which tells the two apart.
"""

import io
from collections.abc import Iterable, Mapping
from pathlib import Path
from typing import NamedTuple

from splitledger.data.spreadsheets import write_rows
from splitledger.errors import BadInputError
from splitledger.storage.files import write_durably
from splitledger.system.whole_files import make_folder


class Out(NamedTuple):
    folder: Path
    is_named: bool = True  # by `--out`

    def write_tables(self, tables: Mapping[Path, Iterable[Iterable[object]]]) -> None:
        """Writes all of them, or none if one would take the place of other results."""
        texts = {path: _as_csv(rows) for path, rows in tables.items()}
        for path, text in texts.items() if self.is_named else ():
            _require_free(path, text)
        for path, text in texts.items():
            write(path, text.encode())


def with_heading(rows: list[dict[str, object]]) -> list[Iterable[object]]:
    return [rows[0], *(row.values() for row in rows)]


def write(path: Path, content: bytes) -> None:
    try:
        for folder in (path.parent.parent, path.parent):
            if not folder.is_dir():
                make_folder(folder).chmod(0o700)
        write_durably(path, content)
        path.chmod(0o600)
    except OSError as error:
        raise _unusable(path, error) from None


def _require_free(path: Path, text: str) -> None:
    """A page may have been kept without its predictions, which are patient data."""
    try:
        if path.exists() and path.read_bytes() == text.encode():
            return
        taken = next(filter(Path.exists, (path, path.with_suffix(".html"))), None)
    except OSError as error:
        raise _unusable(path, error) from None
    if taken:
        raise BadInputError(
            f"{taken} has the results of other studies or of another model, so nothing was "
            "written. Give `--out` another folder, or delete that file."
        )


def _as_csv(rows: Iterable[Iterable[object]]) -> str:
    write_rows(text := io.StringIO(), rows)
    return text.getvalue()


def _unusable(path: Path, error: OSError) -> BadInputError:
    return BadInputError(f"{path}: {error.strerror}. Give `--out` another folder.")
