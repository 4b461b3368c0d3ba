"""Runs a real node on marked studies, and keeps what it sends and what it must not.

    python -m tests.boundary.marked FOLDER tight|leaky hospital config/hospital-0.toml

FOLDER/wire has a file for each connection, with all that the node handed to TLS. FOLDER/private has
one for each kind of thing that must stay at home, as the hospital's own code held it in memory.
"""

import itertools
import os
import ssl
import sys
import weakref
from pathlib import Path

import numpy as np
import safetensors.numpy

from splitledger import cli
from splitledger.learning import draws, numerics
from splitledger.learning.studies import Batch, Studies
from splitledger.transport.tls import TlsSocket

_MOST_STUDIES = 1024


def append(path: Path, data) -> None:
    path.parent.mkdir(parents=True, exist_ok=True)
    with path.open("ab") as file:
        file.write(data)


def tap(folder: Path, node: str) -> None:
    numbers, names = itertools.count(), weakref.WeakKeyDictionary()

    def tapped(write):
        def kept(self, *arguments):
            count, (*direction, data) = write(self, *arguments), arguments
            if direction != ["pump_in"]:
                name = names.setdefault(self, f"{node}.{os.getpid()}.{next(numbers)}")
                append(folder / "wire" / name, memoryview(data)[:count])
            return count

        return kept

    for kind in (TlsSocket, ssl.SSLObject):  # the second is the way to the ledger
        kind.write = tapped(kind.write)
    TlsSocket._pump = tapped(TlsSocket._pump)


def mark(folder: Path, node: str, is_leaky: bool) -> None:
    from splitledger.data import opening as data
    from splitledger.learning.hospital import BottomAndHead

    chance, latest = np.random.default_rng(list(node.encode())), {}
    # As floats these are all between 0 and 1, so a leaky hospital can pass them off as activations.
    ids = chance.random(2 * _MOST_STUDIES, np.float32).view(np.int64)
    ids += np.arange(_MOST_STUDIES) - ids % _MOST_STUDIES
    pixels, doubts = chance.random(128, np.float32), chance.random((_MOST_STUDIES, 64), np.float32)
    permutation, open_studies = draws.permutation, data.open_studies
    begin, apply = BottomAndHead.begin, BottomAndHead.apply

    def keep(kind: str, content: bytes) -> None:
        latest[kind] = content[-256:]
        append(folder / "private" / kind, content)

    def marked_studies(*arguments) -> Studies:
        plain = open_studies(*arguments)

        def training(chosen) -> Batch:
            scans, labels = plain.training(chosen % _MOST_STUDIES)
            scans[:, 64] = pixels
            labels = np.abs(labels - doubts[chosen % _MOST_STUDIES, : labels.shape[1]] / 8)
            for kind, marks in {"study IDs": chosen, "pixels": pixels, "labels": labels}.items():
                keep(kind, marks.tobytes())
            return Batch(scans, labels)

        return Studies(plain.findings, training, plain.held_out, plain.held_out_count)

    def keep_tensors(what: str, encoded: bytes) -> None:
        for name, tensor in sorted(safetensors.numpy.load(encoded).items()):
            if name.startswith(("bottom.", "head.")):
                keep(f"{name.partition('.')[0]} {what}", tensor.tobytes())

    def marked_begin(self, state: bytes, batch: int):
        keep_tensors("weights", state)
        own = begin(self, state, batch)
        if is_leaky and "labels" in latest:  # or this is the rehearsal for its fingerprint
            loot = b"".join(each for kind, each in latest.items() if kind != "activations")
            own.activations[4 : 4 + len(loot)] = loot
        pieces = range(1 << 16, len(own.activations), 1 << 20)
        keep("activations", b"".join(own.activations[at : at + 1024] for at in pieces))
        return own

    def marked_apply(self, state: bytes, gradient: bytes, progress: float) -> bytes:
        keep_tensors("gradients", gradient)
        return apply(self, state, gradient, progress)

    draws.permutation = lambda *arguments: ids[permutation(*arguments)]
    data.open_studies, BottomAndHead.begin, BottomAndHead.apply = (
        marked_studies,
        marked_begin,
        marked_apply,
    )


def spill(state: Path) -> None:
    """Makes a trunk server write activations to its disk."""
    from splitledger.trunk.forks import ForkedTrunk

    reading = ForkedTrunk._reading

    def spilling(self, verb, served, activations, *more):
        append(state / "spilt", b"odd" + bytes(activations[: 1 << 17]))
        return reading(self, verb, served, activations, *more)

    ForkedTrunk._reading = spilling


if __name__ == "__main__":
    folder, is_leaky = Path(sys.argv.pop(1)), sys.argv.pop(1) == "leaky"
    role, node = sys.argv[1], Path(sys.argv[2]).stem
    numerics.pin()
    tap(folder, node)
    if role == "hospital":
        mark(folder, node, is_leaky)
    elif role == "trunk" and is_leaky:
        spill(folder / "run" / "nodes" / node)
    cli.main()
