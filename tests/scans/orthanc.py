"""A real PACS for the tests, and a relay that stands before it and can misbehave."""

import contextlib
import io
import json
import os
import ssl
import subprocess
import threading
from collections.abc import Callable, Iterable
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import NamedTuple, Self

import numpy as np
import pydicom
import requests

from splitledger.cluster.machine import free_addresses
from tests.clusters import wait_until

PROGRAM, PLUGIN = "/usr/sbin/Orthanc", "/usr/share/orthanc/plugins/libOrthancDicomWeb.so"
USER, PASSWORD = "researcher", "Sésame-4711"
ROOT_UID = "2.25.71"

# This Orthanc has no setting for the address on which it listens, and would take every one.
_ONLY_LOOPBACK = """
#include <netinet/in.h>
#include <sys/syscall.h>
#include <unistd.h>
int bind(int socket, const struct sockaddr *given, socklen_t length) {
    if (given->sa_family != AF_INET) return syscall(SYS_bind, socket, given, length);
    struct sockaddr_in own = *(const struct sockaddr_in *)given;
    own.sin_addr.s_addr = htonl(INADDR_LOOPBACK);
    return syscall(SYS_bind, socket, &own, sizeof own);
}
"""


def image(study: int, series: int = 1, number: int = 1, side: int = 8, **tags: object):
    """An X-ray of the patient P`study`, unless the tags say otherwise."""
    made = pydicom.Dataset()
    made.SOPClassUID, made.Modality = pydicom.uid.ComputedRadiographyImageStorage, "CR"
    made.PatientID, made.AccessionNumber, made.ViewPosition = f"P{study}", f"A{study:06}", "PA"
    made.StudyInstanceUID = f"{ROOT_UID}.{1000000 + study}"
    made.SeriesInstanceUID = f"{made.StudyInstanceUID}.{series}"
    made.SOPInstanceUID, made.InstanceNumber = f"{made.SeriesInstanceUID}.{number}", number
    pixels = np.random.default_rng([study, series, number]).integers(0, 4096, (side, side))
    made.set_pixel_data(pixels.astype(np.uint16), "MONOCHROME2", 12, generate_instance_uid=False)
    made.update(tags)
    return made


def as_file(made: pydicom.Dataset) -> bytes:
    made.save_as(file := io.BytesIO(), enforce_file_format=True)
    return file.getvalue()


def write_table(path: Path, keyword: str, images: Iterable[pydicom.Dataset]) -> None:
    """A study has a mass if its UID is odd."""
    rows = (f"{each.get(keyword)},{int(each.StudyInstanceUID[-1]) % 2}\n" for each in images)
    path.write_text("".join([f"{keyword},mass\n", *rows]))


def list_pacs(
    home: Path, *addresses: str, login: str = f'user = "{USER}"\npassword = "{PASSWORD}"'
) -> Path:
    """Writes the site's own list."""
    path = home / "pacs.toml"
    path.write_text("".join(f'[[pacs]]\naddress = "{each}"\n{login}\n' for each in addresses))
    path.chmod(0o600)
    return path


class Orthanc:
    """It listens only on this machine, and asks for the password."""

    def __init__(self, home: Path, **settings: object) -> None:
        self._claims = contextlib.ExitStack()  # so its port stays its own while it is down
        [address] = self._claims.enter_context(free_addresses(1))
        self.home, self.root = home, f"http://{address}"
        self.address = f"{self.root}/dicom-web"
        self.settings = {
            "HttpPort": int(address.partition(":")[2]),
            "RemoteAccessAllowed": False,
            "DicomServerEnabled": False,
            "AuthenticationEnabled": True,
            "RegisteredUsers": {USER: PASSWORD},
            "StorageDirectory": str(home / "storage"),
            "SyncStorageArea": False,
            "OverwriteInstances": True,
            "Plugins": [PLUGIN],
            **settings,
        }

    def __enter__(self) -> Self:
        self.start()
        return self

    def __exit__(self, *_: object) -> None:
        with self._claims:
            self.kill()

    def start(self) -> None:
        self.home.mkdir(parents=True, exist_ok=True)
        (path := self.home / "orthanc.json").write_text(json.dumps(self.settings))
        if not (library := self.home / "loopback.so").exists():
            command = ["gcc", "-shared", "-fPIC", "-xc", "-", "-o", library]
            subprocess.run(command, input=_ONLY_LOOPBACK, text=True, check=True)
        with (self.home / "log").open("ab") as log:
            variables = os.environ | {"LD_PRELOAD": str(library)}
            self._process = subprocess.Popen([PROGRAM, path], stdout=log, stderr=log, env=variables)
        wait_until(self._answers, 60)

    def kill(self) -> None:
        self._process.kill()
        self._process.wait()

    def ask(self, method: str, path: str, **options) -> requests.Response:
        """On a new connection, as Orthanc could hang up on an idle one just as it is used."""
        with requests.Session() as session:
            session.auth, session.trust_env = (USER.encode(), PASSWORD.encode()), False
            return session.request(method, self.root + path, **options)

    def _answers(self) -> bool:
        assert self._process.poll() is None, (self.home / "log").read_text()
        with contextlib.suppress(requests.ConnectionError):
            return self.ask("GET", "/system").ok
        return False

    def store(self, files: Iterable[pydicom.Dataset | bytes]) -> None:
        for each in files:
            content = each if isinstance(each, bytes) else as_file(each)
            self.ask("POST", "/instances", data=content).raise_for_status()

    def delete(self, uid: str) -> None:
        for found in self.ask("POST", "/tools/lookup", data=uid).json():
            self.ask("DELETE", found["Path"]).raise_for_status()


class Reply(NamedTuple):
    status: int
    body: bytes = b""
    headers: dict[str, str] = {}
    cut_at: int | None = None  # the connection ends after so many bytes of the body


class Relay(ThreadingHTTPServer):
    """Notes each request, and answers with what `change` makes of it."""

    def __init__(self, orthanc: Orthanc, certificate: tuple[Path, Path] | None = None) -> None:
        super().__init__(("127.0.0.1", 0), _Handler)
        self.orthanc, self.address = orthanc, f"http://127.0.0.1:{self.server_port}/dicom-web"
        if certificate:
            (context := ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)).load_cert_chain(*certificate)
            self.socket = context.wrap_socket(self.socket, server_side=True)
            self.address = self.address.replace("http", "https")
        self.asked: list[str] = []
        self.logins: set[str | None] = set()
        self.change: Callable[[str], Reply] = self.forward

    def __enter__(self) -> Self:
        threading.Thread(target=self.serve_forever, args=[0.02], daemon=True).start()
        return self

    def __exit__(self, *_: object) -> None:
        self.shutdown()
        self.server_close()

    def forward(self, path: str) -> Reply:
        kind = 'multipart/related; type="application/dicom"; transfer-syntax=*'
        accept = kind if is_a_fetch(path) else "application/dicom+json"
        reply = self.orthanc.ask("GET", path, headers={"Accept": accept})
        kind = reply.headers.get("Content-Type", "text/plain")
        return Reply(reply.status_code, reply.content, {"Content-Type": kind})

    @property
    def fetches(self) -> list[str]:
        return [*filter(is_a_fetch, self.asked)]


def is_a_fetch(path: str) -> bool:
    return "/instances/" in path and not path.endswith("/metadata")


class _Handler(BaseHTTPRequestHandler):
    server: Relay

    def do_GET(self) -> None:
        self.server.asked.append(self.path)
        self.server.logins.add(self.headers.get("Authorization"))
        reply = self.server.change(self.path)
        self.send_response(reply.status)
        for header in {**reply.headers, "Content-Length": str(len(reply.body))}.items():
            self.send_header(*header)
        self.end_headers()
        self.wfile.write(reply.body[: reply.cut_at])

    def log_message(self, *_: object) -> None:
        pass
