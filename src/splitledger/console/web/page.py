"""The page, with its style and script inside it. As a file it has the run's records inside too."""

import base64
import gzip
import hashlib
import sqlite3
from collections.abc import Iterator
from importlib import resources
from pathlib import Path

import msgspec

from splitledger.config.folder import RunFolder
from splitledger.console.web.following import Following
from splitledger.console.web.overview import Overview
from splitledger.console.web.store import Store
from splitledger.console.web.watch import look_once
from splitledger.errors import BadInputError, FatalError
from splitledger.system.whole_files import replacing


def page(store: Store | None = None) -> Iterator[str]:
    """Its policy lets no other script or style run, and lets it reach nobody but its console."""
    frame, style, script = (
        resources.files(__package__).joinpath(f"page.{kind}").read_text(encoding="utf-8")
        for kind in ("html", "css", "js")
    )
    policy = (
        f"default-src 'none'; script-src {_allow(script)}; style-src {_allow(style)}; "
        "img-src data:; connect-src 'self'; base-uri 'none'; form-action 'none'"
    )
    yield frame.replace("{policy}", policy).replace("{style}", style)
    if store:
        overview = store.overview_json()
        if overview is None or not msgspec.json.decode(overview, type=Overview).position:
            raise FatalError(
                "The console has not read this run's log yet. Check that the trunk servers run, "
                "and try again."
            )
        yield _record("overview", overview)
        for hospital, incarnation, number in store.sheets():
            sheet = store.sheet_json(hospital, incarnation, number)
            yield _record(f"steps/{hospital}/{incarnation}/{number}", sheet)
    yield f"<script>{script}</script>\n"


async def write_page(folder: RunFolder, path: Path) -> None:
    """Writes the page of the job that a console would show."""
    await (following := Following(folder)).ask_once()
    folder = following.folder
    try:
        await look_once(following)
        with replacing(path, "w") as file:
            file.writelines(page(Store(folder.console)))
    except sqlite3.Error as error:
        raise FatalError(
            f"{folder.console}: {error}. Free some disk space, or remove that folder."
        ) from None
    except OSError as error:
        raise BadInputError(
            f"{error.filename or path}: {error.strerror}. Check the path."
        ) from None


def _record(name: str, content: bytes) -> str:
    """In base 64, so that no node's words can end the element."""
    packed = base64.b64encode(gzip.compress(content, 6, mtime=0)).decode()
    return f'<script type="text/plain" id="record/{name}">{packed}</script>\n'


def _allow(source: str) -> str:
    return f"'sha256-{base64.b64encode(hashlib.sha256(source.encode()).digest()).decode()}'"
