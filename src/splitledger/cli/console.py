"""The command that shows a run in a browser."""

import asyncio
import contextlib
import logging
from pathlib import Path
from typing import Annotated

import typer

from splitledger.cli.operate import Root
from splitledger.concurrency import race
from splitledger.config.folder import OPERATOR, RunFolder

app = typer.Typer()


@app.command(rich_help_panel="Operate a live run")
def console(
    root: Root,
    listen: Annotated[
        str, typer.Option(help="Beyond this machine, it needs TLS.", metavar="HOST:PORT")
    ] = "127.0.0.1:7480",
    tls: Annotated[
        tuple[Path, Path] | None, typer.Option(help="Serve HTTPS.", metavar="CERTIFICATE KEY")
    ] = None,
    html: Annotated[
        Path | None, typer.Option(help="Write the page as one file, and end.", metavar="FILE")
    ] = None,
) -> None:
    """Serve a web page that shows how the run stands, and metrics for Prometheus."""
    from splitledger.console.web.page import write_page
    from splitledger.console.web.server import serve
    from splitledger.console.web.watch import keep_watch
    from splitledger.identity.credentials import Credentials

    folder = RunFolder(root)
    config = folder.node(OPERATOR)
    logging.basicConfig(level=logging.INFO, format="%(asctime)s %(message)s")
    if html:
        asyncio.run(write_page(folder, html))
        print(f"Wrote {html}.")
        return
    Credentials(Path(config.credentials)).require_valid(config.name)
    with contextlib.suppress(KeyboardInterrupt):
        asyncio.run(race(serve(folder, listen, tls), keep_watch(folder)))
