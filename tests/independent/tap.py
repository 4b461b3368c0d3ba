"""Runs a real node, and writes down what it does to its sockets, its disk and the ledger.

    python tap.py TAPS hospital config/hospital-0.toml

Each process writes one file in the folder TAPS, one JSON object a line, on its own monotonic clock.
The tap sits below the transport: it sees each byte that goes into or comes out of TLS, and finds
the frames for itself. It changes nothing that the node does.

It also runs `serve`, and a site's commands, with a kit in place of the node file. Each process that
`serve` starts is tapped in turn, in the folder `taps` of its job, beside TAPS or in `jobs/NAME`.
"""

import itertools
import json
import os
import re
import socket
import ssl
import struct
import subprocess
import sys
import time
from pathlib import Path

import msgspec
from blake3 import blake3

_LENGTHS = struct.Struct("!II")
_WRITING = os.O_WRONLY | os.O_RDWR
# Before each entry of a later job, or of a ledger that has been recovered.
_GENERATION = re.compile(rb"\A(generation \d+:)?(\xc1[0-9a-f]{12}:)?")
_OF_NO_JOB = b"\xc1"  # with which any other label begins


class Notebook:
    def __init__(self, path: Path) -> None:
        path.parent.mkdir(parents=True, exist_ok=True)
        self._file = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_APPEND, 0o644)

    def note(self, what: str, **details) -> None:
        line = json.dumps({"what": what, "at_s": time.monotonic(), **details}, default=bytes.hex)
        os.write(self._file, f"{line}\n".encode())


class Stream:
    """One direction of a connection. A frame is noted when its last byte has passed."""

    def __init__(self, notebook: Notebook, what: str, line: int) -> None:
        self._notebook, self._what, self._line = notebook, what, line
        self._head = bytearray()
        self._payload_left = 0

    def feed(self, data: memoryview, began_s: float) -> None:
        """`began_s` is from before the call that moved it, after which a process often waits."""
        while data:
            if self._payload_left:
                taken, data = data[: self._payload_left], data[self._payload_left :]
                self._payload.update(taken)
                self._payload_left -= len(taken)
                self._note_if_whole()
            elif self._head or data[0] == 1:
                wanted = self._head_bytes() - len(self._head)
                self._head += data[:wanted]
                data = data[wanted:]
                if len(self._head) == self._head_bytes():
                    self._payload_left, self._payload = self._lengths()[1], blake3()
                    self._began_s = began_s
                    if self._payload_left and self._what == "sent":  # it may never be whole
                        self._note("began")
                    self._note_if_whole()
            else:
                if data[0]:  # a zero is a keepalive
                    self._notebook.note("stray", line=self._line, byte=data[0])
                data = data[1:]

    def _lengths(self) -> tuple[int, int]:
        return _LENGTHS.unpack_from(self._head, 1)

    def _head_bytes(self) -> int:
        fixed = 1 + _LENGTHS.size
        return fixed if len(self._head) < fixed else fixed + self._lengths()[0]

    def _note_if_whole(self) -> None:
        if not self._payload_left:
            self._note(self._what, digest=self._payload.digest(16), began_s=self._began_s)
            self._head.clear()

    def _note(self, what: str, **details) -> None:
        body = self._head[1 + _LENGTHS.size :]
        message, size = msgspec.msgpack.decode(body), self._lengths()[1]
        details |= {"body": [len(body), blake3(body).digest(16)]}
        self._notebook.note(what, line=self._line, message=message, size=size, **details)
        if message[0] == "Grant":
            self._notebook.note("memory", **resident_mib())


def resident_mib() -> dict[str, int]:
    fields = dict(line.split(":", 1) for line in Path("/proc/self/status").read_text().splitlines())
    return {key: int(fields[key].split()[0]) >> 10 for key in ("VmRSS", "VmHWM")}


def tap_tls(notebook: Notebook) -> None:
    from splitledger.transport import session, tls

    lines = itertools.count()

    class Tapped(tls.TlsSocket):
        _line = None

        def shake_hands(self):
            if certificate := super().shake_hands():
                self._line = line = next(lines)
                self._out, self._in = Stream(notebook, "sent", line), Stream(notebook, "got", line)
                notebook.note("opened", line=line, peer=certificate.name, serial=certificate.serial)
            return certificate

        def write(self, data):
            began_s, count = time.monotonic(), super().write(data)
            self._out.feed(memoryview(data)[:count], began_s)
            return count

        def read_into(self, buffer):
            began_s, count = time.monotonic(), super().read_into(buffer)
            self._in.feed(buffer[:count], began_s)
            return count

        def _pump(self, direction, buffer):
            began_s, count = time.monotonic(), super()._pump(direction, buffer)
            (self._in if direction == "pump_in" else self._out).feed(buffer[:count], began_s)
            return count

        def close(self):
            if self._line is not None:
                notebook.note("closed", line=self._line)
            super().close()

    def untapped(send):
        def noted(self, *arguments):
            # Of what `write` took. The compiled session does not send through Python at all.
            is_records = sys._getframe(1).f_code is session.SslSession.flush.__code__
            # The event loop wakes itself through a pair of Unix sockets.
            if self.family != socket.AF_UNIX and not is_records:
                notebook.note("stray", call=send.__name__)
            return send(self, *arguments)

        return noted

    tls.TlsSocket = Tapped
    if sys.argv[1] != "trunk":
        for kind, name in itertools.product((ssl.SSLSocket, socket.socket), ("send", "sendall")):
            setattr(kind, name, untapped(getattr(kind, name)))
        ssl.SSLSocket.write = untapped(ssl.SSLSocket.write)


def tap_interpreter(notebook: Notebook) -> None:
    def hear(event: str, arguments: tuple) -> None:
        if event in ("socket.connect", "socket.bind", "socket.sendto", "socket.sendmsg"):
            notebook.note(event, address=arguments[1])
        elif event == "open" and arguments[2] & _WRITING and not isinstance(arguments[0], int):
            notebook.note("wrote", path=os.fspath(arguments[0]))
        elif event == "os.rename":
            notebook.note("renamed", path=os.fspath(arguments[0]), to=os.fspath(arguments[1]))
        elif event == "os.remove":
            notebook.note("removed", path=os.fspath(arguments[0]))

    def tapped_listen(self, *arguments, listen=socket.socket.listen) -> None:
        notebook.note("socket.listen", address=self.getsockname())
        listen(self, *arguments)

    sys.addaudithook(hear)
    socket.socket.listen = tapped_listen


def _content_of(descriptor: int) -> bytes:
    return Path(f"/proc/self/fd/{descriptor}").read_bytes()


def tap_disk(notebook: Notebook) -> None:
    from splitledger.storage.records import SqliteRecords

    fsync, fdatasync, write = os.fsync, os.fdatasync, SqliteRecords.write

    def tapped_fsync(descriptor: int) -> None:
        path, began_s = Path(f"/proc/self/fd/{descriptor}").readlink(), time.monotonic()
        held = blake3(_content_of(descriptor)).digest(16) if path.parent.name == "blobs" else None
        fsync(descriptor)
        notebook.note("synced", path=str(path), began_s=began_s, held=held)
        if path.name.startswith("checkpoint-"):  # in a mirror, behind a seal of 16 bytes
            weights = msgspec.msgpack.decode(_content_of(descriptor)[16:])["states"][-1]
            notebook.note("mirrored", path=str(path), digest=blake3(weights).digest(16))

    def tapped_fdatasync(descriptor: int) -> None:
        path, size = Path(f"/proc/self/fd/{descriptor}").readlink(), os.fstat(descriptor).st_size
        began_s = time.monotonic()
        fdatasync(descriptor)
        notebook.note("flushed", file=path.name, size=size, began_s=began_s)

    async def tapped_write(self, rows, *arguments, **options) -> None:
        await write(self, rows, *arguments, **options)
        positions = [key for table, key, _ in rows if table == "log"]
        for table, _, value in rows:
            if table == "gradients":
                notebook.note("recorded", digest=blake3(value).digest(16))
            elif table == "checkpoint" and sys.argv[1] == "trunk":
                positions.append(msgspec.msgpack.decode(value)["state"]["position"])
        if positions:
            notebook.note("archived", position=max(positions))

    os.fsync, os.fdatasync, SqliteRecords.write = tapped_fsync, tapped_fdatasync, tapped_write


def fields_of(entry: bytes) -> list:
    return msgspec.msgpack.decode(entry) if entry else ["Nothing"]


def tap_ledger(notebook: Notebook) -> None:
    """A proposal is *posted* to one member after another, until one of them answers."""
    from splitledger.ledger.gateway import Gateway
    from splitledger.trunk.log.window import Window

    def tapped(append, what: str, checksum_bytes: int):
        async def noted(self, value: bytes, *arguments, **options):
            entry = _GENERATION.sub(b"", value[: len(value) - checksum_bytes])
            if entry and not entry.startswith(_OF_NO_JOB):
                notebook.note(what, entry=msgspec.msgpack.decode(entry))
            return await append(self, value, *arguments, **options)

        return noted

    async def tapped_follow(self, after: int, follow=Window.follow):
        async for entries in follow(self, after):
            for entry in entries:
                fields, after = fields_of(entry), after + 1
                notebook.note("read", entry=fields, position=after, digest=blake3(entry).digest(16))
            yield entries

    async def tapped_trim(self, through: int, trim=Window.trim) -> None:
        notebook.note("trimmed", through=through)
        await trim(self, through)

    Window.follow, Window.trim = tapped_follow, tapped_trim
    Window.append = tapped(Window.append, "proposed", 0)
    Gateway.append = tapped(Gateway.append, "posted", 8)


def tap_children(root: Path) -> None:
    begin = subprocess.Popen.__init__

    def tapped(self, line, *arguments, **options) -> None:
        if line[2:4] == ["-m", "splitledger"] and line[4] in ("hospital", "trunk"):
            job = Path(line[5]).parents[1]
            own = root / "jobs" / job.name if job.parent.name == "jobs" else root
            line = [*line[:2], __file__, str(own / "taps"), *line[4:]]
        begin(self, line, *arguments, **options)

    subprocess.Popen.__init__ = tapped


if __name__ == "__main__":
    from splitledger import cli

    taps = Path(sys.argv.pop(1))
    node = Path(sys.argv[2]).stem
    is_in_a_job = sys.argv[1] in ("hospital", "trunk")
    if sys.argv[1] == "serve":
        tap_children(taps.parent)
    if is_in_a_job or not node.startswith(("ledger", "trunk")):
        sys.dont_write_bytecode = True
        own = Notebook(taps / f"{node}.{time.time_ns()}.jsonl")
        boot = Path("/proc/sys/kernel/random/boot_id").read_text().strip()
        is_closed = "--share" in sys.argv and json.loads(sys.argv[-1])["closing"] is not None
        own.note("started", boot=boot, is_closed=is_closed)
        of_a_job = (tap_ledger,) if is_in_a_job else ()
        for tap in (tap_tls, tap_disk, *of_a_job, tap_interpreter):
            tap(own)
    cli.main()
