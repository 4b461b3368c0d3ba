"""Looks for marked studies and private weights in all that nodes send, and on the others' disks."""

import asyncio
import contextlib
import json
import struct
import sys
from collections.abc import Iterable, Iterator
from pathlib import Path

import numpy as np
import psutil
import pytest

from splitledger.cluster.launcher import Cluster, launch
from splitledger.config.folder import RunFolder
from splitledger.config.node import role_of
from splitledger.protocol.steps import digest
from splitledger.system.concurrency import race
from tests.clusters import event, splitledger, write_job

PRIVATE = {"study IDs", "pixels", "labels"} | {
    f"{part} {what}" for part in ("bottom", "head") for what in ("weights", "gradients")
}
_SIEVE_BITS = 26


class Marks:
    """Finds any 23 bytes in a row of what is private, wherever in a file they lie.

    Bytes with many zeros could be anything, yet most activations are zero. So each file is
    searched a second time, with the zeros left out of it and of what is private.
    """

    def __init__(self, private: dict[str, bytes]) -> None:
        self._words = {kind: _telling_words(content) for kind, content in private.items()}
        self._sieve = np.zeros(1 << _SIEVE_BITS, bool)
        for words in self._words.values():
            self._sieve[_mesh(words)] = True

    def found_in(self, paths: Iterable[Path]) -> set[str]:
        found = set()
        for content in map(Path.read_bytes, paths):
            found |= self._kinds_in(content) | self._kinds_in(_without_zeros(content))
        return found

    def _kinds_in(self, content: bytes) -> set[str]:
        words = np.frombuffer(content, np.uint64, len(content) // 8)
        passed = self._sieve[_mesh(words)]
        pairs = np.flatnonzero(passed[:-1] & passed[1:])
        return {
            kind
            for kind, own in self._words.items()
            if (_are_in(words[pairs], own) & _are_in(words[pairs + 1], own)).any()
        }


def _telling_words(content: bytes) -> np.ndarray:
    """The eight bytes from every offset, but for those so plain that they could be anything."""
    whole, packed = _windows(content), _windows(_without_zeros(content))
    has_few_zeros = (whole == 0).sum(axis=1) < 3
    # Without its zeros, a row of ones is two bytes over and over, in anybody's weights.
    is_varied = np.count_nonzero(np.diff(np.sort(packed)), axis=1) >= 6
    return np.unique(np.concatenate([whole[has_few_zeros], packed[is_varied]]).view(np.uint64))


def _windows(content: bytes) -> np.ndarray:
    return np.lib.stride_tricks.sliding_window_view(np.frombuffer(content, np.uint8), 8)


def _without_zeros(content: bytes) -> bytes:
    return content.translate(None, b"\0")


def _mesh(words: np.ndarray) -> np.ndarray:
    return (words * np.uint64(0x9E3779B97F4A7C15) >> np.uint64(64 - _SIEVE_BITS)).view(np.int64)


def _are_in(words: np.ndarray, ordered: np.ndarray) -> np.ndarray:
    return ordered[np.searchsorted(ordered, words) % len(ordered)] == words


async def watch(cluster: Cluster, kept: Path, listeners: set[str]) -> None:
    """Keeps every file of trunk and ledger, also those that go again, and sees who listens."""
    while True:
        look(cluster, kept, listeners)
        await asyncio.sleep(0.05)


def look(cluster: Cluster, kept: Path, listeners: set[str]) -> None:
    kept.mkdir(exist_ok=True)
    for name, node in cluster.nodes.items():
        with contextlib.suppress(OSError, psutil.Error):
            if role_of(name) != "hospital":
                for path in filter(Path.is_file, cluster.folder.state(name).rglob("*")):
                    if not (link := kept / str(path.stat().st_ino)).exists():
                        link.hardlink_to(path)
            if node.pid and role_of(name) != "ledger" and name not in listeners:
                sockets = psutil.Process(node.pid).net_connections("inet")
                if any(each.status in (psutil.CONN_LISTEN, psutil.CONN_NONE) for each in sockets):
                    listeners.add(name)


def train(home: Path, how: str, *lines: str) -> tuple[set[str], set[str], set[str]]:
    """Returns what was found on the wire, what on the disks, and the nodes that listened."""
    listeners: set[str] = set()

    def command(name: str, node_file: Path) -> list[str]:
        marked = [sys.executable, "-m", "tests.boundary.marked", str(home), how]
        return [*marked, role_of(name), str(node_file)]

    async def finish() -> None:
        job = write_job(home, *lines, "[data]\nheld_out = 8")
        async with launch(job, home / "run", command) as cluster:
            await race(cluster.finish(), watch(cluster, home / "disks", listeners))
        look(cluster, home / "disks", listeners)

    asyncio.run(finish())
    private = {path.name: path.read_bytes() for path in (home / "private").iterdir()}
    assert private.keys() == {*PRIVATE, "activations"}
    marks, logs = Marks(private), (home / "run" / "logs").glob("[tl]*")
    on_disks = marks.found_in([*(home / "disks").iterdir(), *logs])
    return marks.found_in((home / "wire").iterdir()), on_disks, listeners


def whole_frames(stream: bytes) -> Iterator[bytes]:
    """The payload of each, or its message if it has none."""
    at = 0
    while (at := stream.find(b"\1", at)) >= 0 and at + 9 <= len(stream):
        body_bytes, payload_bytes = struct.unpack_from("!II", stream, at + 1)
        at += 9 + body_bytes + payload_bytes
        if at <= len(stream):
            yield stream[at - (payload_bytes or body_bytes) : at]


def test_nothing_private_leaves_a_hospital_through_a_run_with_faults(tmp_path: Path) -> None:
    faults = [
        event(0.2, "kill", "trunk-0", 1),
        event(0.3, "wipe", "hospital-0"),
        event(0.4, "snapshot"),
        event(0.5, "kill", "leader", 1),
        event(0.6, "kill", "hospital-1"),
        event(0.7, "wipe", "trunk-1"),
    ]
    size = "studies = [160, 200]\ntrunk_servers = 2\nin_flight = 2"
    on_wire, on_disks, listeners = train(tmp_path, "tight", size, *faults)
    assert (on_wire, on_disks) == ({"activations"}, set())
    assert listeners == {"trunk-0", "trunk-1"}
    folder = RunFolder(tmp_path / "run")
    summaries = json.loads(splitledger("egress", folder.root, "--json").stdout)
    for name in ("hospital-0", "hospital-1"):
        recorded = {line.split()[5] for line in folder.egress(name).read_text().splitlines()}
        streams = map(Path.read_bytes, (tmp_path / "wire").glob(f"{name}.*"))
        sent = {digest(content).hex() for stream in streams for content in whole_frames(stream)}
        assert len(sent) > 20
        assert sent <= recorded
        assert summaries[name]["by_type"]["Activations"]["size_bytes"] >= 160 << 19
    for path in folder.egress("hospital-0").parent.glob("hospital-0.*"):
        path.unlink()
    assert "lacks 5 saved step(s)" in splitledger("egress", folder.root, status=1).stdout


@pytest.mark.parametrize("offset", range(8))
def test_activations_are_found_when_every_other_channel_is_dead(tmp_path: Path, offset) -> None:
    own, others = np.random.default_rng(0).random((2, 256), np.float32)
    own[::2] = others[::2] = 0
    ones = np.ones(64, np.float32).tobytes()
    marks, file = Marks({"activations": own.tobytes() + ones}), tmp_path / "file"
    for written, found in (own, {"activations"}), (others, set()):
        file.write_bytes(b"x" * offset + written.tobytes() + ones)
        assert marks.found_in([file]) == found


def test_a_planted_leak_is_found(tmp_path: Path) -> None:
    on_wire, on_disks, _ = train(
        tmp_path, "leaky", "studies = [64]\ntrunk_servers = 1\nin_flight = 1"
    )
    assert on_wire == {*PRIVATE, "activations"}
    assert on_disks == {*PRIVATE, "activations"}
