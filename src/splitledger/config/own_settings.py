"""Tells a hospital's own node file from one that somebody else has sent.

`certificate request` writes a random *mark* into the file, which every edit keeps. A hospital that
starts with such a file notes the mark and its own settings among its credentials. From then on,
only a file with that mark can change those settings.
"""

import contextlib
import hashlib
import secrets
from pathlib import Path
from typing import Protocol

import msgspec

from splitledger.config.policy import Policy
from splitledger.errors import BadInputError
from splitledger.system.whole_files import write_whole

_PATHS = ("job", "state", "history", "egress", "mirror", "policy_from")
_TABLES = ("policy", "scans", "limits")


class NodeFile(Protocol):
    """A `NodeConfig`, whose reader needs this module. It also has `_PATHS` and `_TABLES`."""

    @property
    def credentials(self) -> str: ...
    @property
    def own_mark(self) -> str | None: ...
    @property
    def proxy(self) -> str | None: ...


class _Note(msgspec.Struct):
    mark: str
    settings: dict[str, str]  # by key, without those that have their defaults


def add_mark(path: Path, node: NodeFile) -> None:
    if node.own_mark is None:
        mark = secrets.token_hex(8)
        with contextlib.suppress(FileNotFoundError, msgspec.DecodeError, UnicodeDecodeError):
            noted = _note_path(path, node.credentials).read_bytes()
            mark = msgspec.json.decode(noted, type=_Note).mark
        line = f'own_mark = "{mark}"  # shows that this file is ours: tell nobody\n'
        write_whole(path, (line + path.read_bytes().decode("utf-8-sig")).encode())


def begin_noting(path: Path, node: NodeFile) -> None:
    """A site whose scripts write the file anew has no mark in it, and so gets no note."""
    if node.own_mark and not (note_path := _note_path(path, node.credentials)).exists():
        _write_note(note_path, node, node.own_mark)


def require_own(path: Path, node: NodeFile, credentials: Path | None = None) -> None:
    """Raises if a file without the hospital's mark would change the hospital's own settings.

    A reader that has its `credentials` already names them, as the file could lead away from those.
    """
    note_path = _note_path(path, credentials or node.credentials)
    try:
        note = msgspec.json.decode(note_path.read_bytes(), type=_Note)
    except (FileNotFoundError, NotADirectoryError, PermissionError):  # then it cannot send either
        return
    except (msgspec.DecodeError, UnicodeDecodeError):  # so it begins again, as at the first start
        note = _Note(node.own_mark or "", {})
    settings = _settings_of(node)
    if not (changed := sorted({key for key, _ in settings.items() ^ note.settings.items()})):
        return
    if (node.own_mark or "") != note.mark:
        raise BadInputError(
            f"{path} lacks this hospital's `own_mark`, as a file from someone else does, and it "
            f"changes {', '.join(f'`{key}`' for key in changed)}. Put the hospital's own file "
            "back, and copy only `[servers]` and `[zones]` into it. If the hospital itself wants "
            f'these changes, make `own_mark = "{note.mark}"` the first line of the file.'
        )
    _write_note(note_path, node, note.mark)


def _write_note(note_path: Path, node: NodeFile, mark: str) -> None:
    with contextlib.suppress(OSError):  # it is tried again when the file is next read
        write_whole(note_path, msgspec.json.encode(_Note(mark, _settings_of(node))))


def _note_path(path: Path, credentials: Path | str) -> Path:
    return path.parent / credentials / "own-settings"


def _settings_of(node: NodeFile) -> dict[str, str]:
    settings = {key: value for key in _PATHS if (value := getattr(node, key))}
    if node.proxy:  # which may have a password
        settings["proxy"] = hashlib.sha256(node.proxy.encode()).hexdigest()
    for name in _TABLES:
        table = getattr(node, name) or (Policy() if name == "policy" else None)
        for field in msgspec.structs.fields(table) if table else ():
            if (value := getattr(table, field.name)) != field.default and value != {}:
                settings[f"{name}.{field.name}"] = value
    return {key: msgspec.json.encode(of, order="sorted").decode() for key, of in settings.items()}
