"""Tells a hospital's own node file from one that somebody else has sent.

`certificate request` writes a random *mark* into the file, which every edit keeps. A hospital that
starts with such a file notes the mark and its own settings among its credentials. From then on,
only a file with that mark can change those settings.
"""

import contextlib
import hashlib
import secrets
from pathlib import Path
from typing import TYPE_CHECKING

import msgspec

from splitledger.config.policy import Policy
from splitledger.errors import BadInputError
from splitledger.whole_files import write_whole

if TYPE_CHECKING:  # as it imports this module
    from splitledger.config.node import NodeConfig

_PATHS = ("job", "state", "history", "egress", "mirror", "policy_from")


class _Note(msgspec.Struct):
    mark: str
    settings: dict[str, str]  # by key, without those that have their defaults


def add_mark(path: Path, node: "NodeConfig") -> None:
    if node.own_mark is None:
        mark = secrets.token_hex(8)
        with contextlib.suppress(FileNotFoundError, msgspec.DecodeError, UnicodeDecodeError):
            mark = msgspec.json.decode(_note_path(path, node).read_bytes(), type=_Note).mark
        line = f'own_mark = "{mark}"  # shows that this file is ours: tell nobody\n'
        write_whole(path, (line + path.read_bytes().decode("utf-8-sig")).encode())


def begin_noting(path: Path, node: "NodeConfig") -> None:
    """A site whose scripts write the file anew has no mark in it, and so gets no note."""
    if node.own_mark and not _note_path(path, node).exists():
        _write_note(path, node, node.own_mark)


def require_own(path: Path, node: "NodeConfig", credentials: Path | None = None) -> None:
    """Raises if a file without the hospital's mark would change the hospital's own settings.

    A reader that has its `credentials` already names them, as the file could lead away from those.
    """
    if credentials:
        node = msgspec.structs.replace(node, credentials=str(credentials))
    try:
        note = msgspec.json.decode(_note_path(path, node).read_bytes(), type=_Note)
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
    _write_note(path, node, note.mark)


def _write_note(path: Path, node: "NodeConfig", mark: str) -> None:
    with contextlib.suppress(OSError):  # it is tried again when the file is next read
        write_whole(_note_path(path, node), msgspec.json.encode(_Note(mark, _settings_of(node))))


def _note_path(path: Path, node: "NodeConfig") -> Path:
    return path.parent / node.credentials / "own-settings"


def _settings_of(node: "NodeConfig") -> dict[str, str]:
    settings = {key: value for key in _PATHS if (value := getattr(node, key))}
    if node.proxy:  # which may have a password
        settings["proxy"] = hashlib.sha256(node.proxy.encode()).hexdigest()
    tables = {"policy": node.policy or Policy(), "scans": node.scans, "limits": node.limits}
    for name, table in tables.items():
        for field in msgspec.structs.fields(table) if table else ():
            if (value := getattr(table, field.name)) != field.default and value != {}:
                settings[f"{name}.{field.name}"] = value
    return {key: msgspec.json.encode(of, order="sorted").decode() for key, of in settings.items()}
