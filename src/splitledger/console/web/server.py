"""Serves the page, what the store holds, and the metrics. Nothing here changes the run.

All but the empty page needs the token, in a header. There is no cookie, so a browser never shows
the token by itself, and another site gains nothing by making it call here. In the link the token
follows `#`, which is sent to no server or proxy. Without TLS, only this machine is served, and
only under its own names: a stranger's name that has been pointed at it is turned away.
"""

import asyncio
import concurrent.futures
import contextlib
import hmac
import ipaddress
import math
import re
import secrets
import sqlite3
import ssl
from collections.abc import AsyncIterator, Iterator
from pathlib import Path

import msgspec
from aiohttp import web
from aiohttp.typedefs import Handler

from splitledger.config.node import split_address
from splitledger.console import certificates
from splitledger.console.web.following import Following
from splitledger.console.web.metrics import exposition
from splitledger.console.web.overview import Overview
from splitledger.console.web.page import page
from splitledger.console.web.store import Store
from splitledger.console.web.watch import LOOK_EVERY_S
from splitledger.errors import BadInputError
from splitledger.identity.credentials import write_private
from splitledger.system.concurrency import now_s

_HEADERS = {
    "Cache-Control": "no-store",
    "Content-Security-Policy": "frame-ancestors 'none'",  # the page states the rest itself
    "Referrer-Policy": "no-referrer",
    "X-Content-Type-Options": "nosniff",
}
_SHORTEST_TOKEN = 16


async def serve(following: Following, listen: str, tls: tuple[Path, Path] | None = None) -> None:
    """Until it is cancelled."""
    async with _listening(following, listen, tls):
        await asyncio.sleep(math.inf)


@contextlib.contextmanager
def served_beside(following: Following, listen: str) -> Iterator[None]:
    """Serves from a thread, so it can outlast a run's nodes and the writing of its report.

    If the block ends well, the pages that are open get the last overview before the console goes.
    """
    started, ended_well = concurrent.futures.Future[None](), concurrent.futures.Future[bool]()

    async def serve_until_the_end() -> None:
        async with _listening(following, listen, None) as routes:
            started.set_result(None)
            if await asyncio.wrap_future(ended_well) and routes.has_an_open_page:
                await asyncio.sleep(2 * LOOK_EVERY_S)

    with concurrent.futures.ThreadPoolExecutor(1, "console") as thread:
        serving, has_ended_well = thread.submit(asyncio.run, serve_until_the_end()), False
        try:
            concurrent.futures.wait([started, serving], return_when="FIRST_COMPLETED")
            if serving.done():
                serving.result()
            yield
            has_ended_well = True
        finally:
            ended_well.set_result(has_ended_well)


@contextlib.asynccontextmanager
async def _listening(
    following: Following, listen: str, tls: tuple[Path, Path] | None
) -> AsyncIterator["_Routes"]:
    if not (match := re.fullmatch(r"[^:]+:([0-9]{1,5})", listen)) or int(match[1]) > 65535:
        raise BadInputError(f"The console cannot listen on {listen!r}. Give it HOST:PORT.")
    host, port = split_address(listen)
    if not tls and not _is_loopback(host):
        raise BadInputError(
            f"On {listen} the console's token would cross the network unencrypted. Use "
            "`splitledger console --tls CERTIFICATE KEY`, or 127.0.0.1 and an SSH tunnel."
        )
    token, context = _token(following.home.console / "token"), _context(*tls) if tls else None
    routes = _Routes(following, token, is_local=not tls)
    runner = web.AppRunner(routes.application(), access_log=None, shutdown_timeout=0.2)
    await runner.setup()
    try:
        try:
            await web.TCPSite(runner, host, port, ssl_context=context).start()
        except OSError as error:
            raise BadInputError(f"The console cannot listen on {listen}: {error}.") from None
        link = f"{'https' if tls else 'http'}://{host}:{runner.addresses[0][1]}/#token={token}"
        print(f"The console is at {link}", flush=True)
        yield routes
    finally:
        await runner.cleanup()


class _Routes:
    def __init__(self, following: Following, token: str, is_local: bool) -> None:
        self._following = following
        self._expected = f"Bearer {token}".encode()
        self._is_local = is_local
        self._page = "".join(page())
        self._page_asked_s = -math.inf

    @property
    def has_an_open_page(self) -> bool:
        return now_s() < self._page_asked_s + 3 * LOOK_EVERY_S

    @property
    def _store(self) -> Store:
        return Store(self._following.folder.console)

    def application(self) -> web.Application:
        application = web.Application(middlewares=[self._guard])
        sheet = r"/steps/{hospital}/{incarnation:[0-9]{1,10}}/{number:[0-9]{1,10}}"
        routes = {"/": self._front, "/overview": self._overview, "/metrics": self._metrics}
        application.add_routes(web.get(*each) for each in (routes | {sheet: self._sheet}).items())
        return application

    @web.middleware
    async def _guard(self, request: web.Request, handler: Handler) -> web.StreamResponse:
        if self._is_local and not _is_loopback(re.sub(r":[0-9]*$", "", request.host)):
            raise web.HTTPMisdirectedRequest(text="Open this console at the address 127.0.0.1.")
        shown = request.headers.get("Authorization", "").encode(errors="replace")
        if request.path != "/" and not hmac.compare_digest(shown, self._expected):
            raise web.HTTPUnauthorized(headers={"WWW-Authenticate": "Bearer"})
        try:
            response = await handler(request)
        except (OSError, sqlite3.Error):
            raise web.HTTPServiceUnavailable(text="The console cannot read its disk.") from None
        response.headers.update(_HEADERS)
        return response

    async def _front(self, _: web.Request) -> web.Response:
        return web.Response(text=self._page, content_type="text/html")

    async def _overview(self, request: web.Request) -> web.Response:
        """A page waits here for the next one, as a browser slows the timers of a hidden tab."""
        if "next" in request.query:
            self._page_asked_s = now_s()
            await asyncio.sleep(LOOK_EVERY_S)
        return web.json_response(body=await self._latest())

    async def _metrics(self, _: web.Request) -> web.Response:
        stored: list[bytes | None] = [await self._latest()]
        for folder in self._following.beside:
            stored.append(await asyncio.to_thread(Store(folder.console).overview_json))
        overviews = [msgspec.json.decode(each, type=Overview) for each in stored if each]
        body = await asyncio.to_thread(exposition, *overviews)
        body += await asyncio.to_thread(certificates.exposition, self._following.home)
        return web.Response(body=body, headers={"Content-Type": "text/plain; version=0.0.4"})

    async def _sheet(self, request: web.Request) -> web.Response:
        which = request.match_info
        sheet = which["hospital"], int(which["incarnation"]), int(which["number"])
        return web.json_response(body=await asyncio.to_thread(self._store.sheet_json, *sheet))

    async def _latest(self) -> bytes:
        if overview := await asyncio.to_thread(self._store.overview_json):
            return overview
        raise web.HTTPServiceUnavailable(text="The console is still reading the log.")


def _token(path: Path) -> str:
    """It is made once, so that a link and Prometheus go on working after a restart."""
    try:
        if not (path.exists() and path.stat().st_size):  # an empty one is of a failed write
            write_private(path, secrets.token_urlsafe(24).encode())
        token = path.read_text(errors="replace").strip()
    except OSError as error:
        raise BadInputError(
            f"{path}: {error.strerror}. The console needs to write to that file."
        ) from None
    if len(token) < _SHORTEST_TOKEN or not re.fullmatch(r"[A-Za-z0-9_-]+", token):
        raise BadInputError(f"{path}: not a valid token. Delete the file to get a new token.")
    return token


def _context(certificate: Path, key: Path) -> ssl.SSLContext:
    context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
    try:
        context.load_cert_chain(certificate, key)
    except OSError as error:
        raise BadInputError(
            f"{certificate}, {key}: {error}. `--tls` takes a certificate and its key, in PEM."
        ) from None
    return context


def _is_loopback(host: str) -> bool:
    try:
        return ipaddress.ip_address(host.strip("[]")).is_loopback
    except ValueError:
        return host == "localhost"
