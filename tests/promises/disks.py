"""Reads what the nodes have left on their disks.

Only this module knows a format, and it imports nothing of splitledger.
"""

import contextlib
import datetime
import itertools
import json
import mmap
import shutil
import sqlite3
import struct
import tempfile
from pathlib import Path

import msgspec
import numpy
from blake3 import blake3
from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization


def digest(data, secret=None):
    """A hospital's digests are keyed by its secret."""
    key = secret and blake3(secret, derive_key_context="splitledger private digest").digest()
    return blake3(data, key=key).digest(16).hex()


def digests(paths):
    return [f"{path.name} {digest(path.read_bytes())}" for path in sorted(paths) if path.is_file()]


def records(run):
    """Lists a run's records, without the index and empty journal that SQLite's readers make."""
    paths = [path for part in ("nodes", "history", "egress") for path in (run / part).rglob("*")]
    return [path for path in paths if path.stat().st_size and not path.name.endswith("-shm")]


def tensors(data):
    size = struct.unpack("<Q", data[:8])[0]
    header = json.loads(data[8 : 8 + size])
    header.pop("__metadata__", None)
    return {name: data[8 + size :][slice(*about["data_offsets"])] for name, about in header.items()}


def weights(path):
    """A file's weights, as flat arrays. A trunk is served and exported with its look-ahead."""
    found = {
        name: numpy.frombuffer(data, "<f4") for name, data in tensors(path.read_bytes()).items()
    }
    return {name: each + found.get(f"optimiser.lead.{name}", 0) for name, each in found.items()}


def one_model(path):
    """Returns the bytes of the trunk and the head of the one model that a snapshot holds."""
    parts = "trunk.trunk.", "trunk.head."
    return {name: each.tobytes() for name, each in weights(path).items() if name.startswith(parts)}


def snapshots(state, secret=None):
    found = {}
    for path in state.glob("snapshots/*.safetensors"):
        with contextlib.suppress(FileNotFoundError):
            data = path.read_bytes()
            try:
                updates = struct.unpack("<q", tensors(data)["optimiser.updates"])[0]
            except Exception:
                updates = None
            found[path.stem] = {"digest": digest(data, secret), "updates": updates}
    return found


def settlements(state, secret):
    """The digest of a hospital's settlement of each snapshot."""
    return {
        path.name.removeprefix("settlement-"): digest(path.read_bytes(), secret)
        for path in state.glob("snapshots/settlement-*")
        if not path.suffix
    }


def blobs(state):
    """The names, as KIND.LABEL.DIGEST, of those that have the digest in their name."""
    paths = state.glob("blobs/*.safetensors")
    return [path.stem for path in paths if path.stem.endswith(digest(path.read_bytes()))]


def rows(state, kind):
    """From a copy, so that reading repairs nothing."""
    with (
        tempfile.TemporaryDirectory() as place,
        contextlib.suppress(sqlite3.Error, UnicodeDecodeError),
    ):
        for name in "records.sqlite", "records.sqlite-wal":
            if (state / name).exists():
                shutil.copy(state / name, place)
        with contextlib.closing(sqlite3.connect(Path(place, "records.sqlite"))) as records:
            query = "SELECT key, value FROM records WHERE kind = ? ORDER BY key"
            return records.execute(query, (kind,)).fetchall()
    return []


def log_copy(state, run):
    """A server's chain hash at each position, and its entries, as far as the chain is whole."""
    chain, chains, entries = blake3(run.encode()).digest(16), [], []
    for position, value in rows(state, "log"):
        try:
            stored, entry = msgspec.msgpack.decode(value)
            chain = blake3(chain + entry).digest(16)
        except Exception:
            break
        if (position, stored) != (len(chains) + 1, chain):
            break
        chains.append(chain.hex())
        with contextlib.suppress(msgspec.DecodeError):
            entries += (
                {"at": position, **each} for each in _plain(msgspec.msgpack.decode(entry), run)
            )
    return chains, [*_sealed_step_by_step(entries)]


def _sealed_step_by_step(entries):
    """Turns a group's seal into a `Seal` for each step, which says where its `Save` is."""
    groups = {}
    for entry in entries:
        if entry["kind"] == "Save" and entry["group"]:
            groups[entry["group"][0], entry["at"]] = entry["group"]
        if entry["kind"] == "SealGroup":
            steps = groups.get((entry["step"], entry["prepared_at"]), ())
            yield from (entry | {"kind": "Seal", "step": step} for step in steps)
        else:
            yield entry


def _plain(entry, run):
    def name(step):
        return "/".join(map(str, [run, *step]))

    match entry:
        case ["GroupCommit", inner]:
            return [plain for each in inner for plain in _plain(each, run)]
        case ["Save", [step, _], server, shard, version, _, _, gradient, *_]:
            return [
                {
                    "kind": "Save",
                    "step": name(step),
                    "server": server,
                    "shard": shard,
                    "digest": gradient.hex(),
                    "version": version,
                    "group": [],
                }
            ]
        case ["SaveGroup", saves, total]:  # each of its steps has the sum for its gradient
            saves = [_plain(each, run)[0] for each in saves]
            group = [each["step"] for each in saves]
            return [each | {"group": group, "digest": total.hex()} for each in saves]
        case ["SealGroup", first, prepared_at, left_ms]:
            return [
                {
                    "kind": "SealGroup",
                    "step": name(first),
                    "prepared_at": prepared_at,
                    "left_ms": left_ms,
                }
            ]
        case ["Seal", step, left_ms]:
            return [{"kind": "Seal", "step": name(step), "left_ms": left_ms}]
        case ["Round", version, steps, _, total, *_]:
            return [{"kind": "Round", "version": version, "steps": steps, "digest": total.hex()}]
        case ["Part" | "SpoiltPart", snapshot, party, _, part, *_]:
            return [{"kind": "Part", "snapshot": snapshot, "party": party, "digest": part.hex()}]
        case ["SettledPart", *fields, settlement] | ["DescribedPart", *fields, settlement, _]:
            return [_plain(["Part", *fields], run)[0] | {"settlement": settlement.hex()}]
        case ["Zoned", zones]:
            return [{"kind": "Zoned", "of": zones.get("of", {})}]
        case ["Waive", hospital, steps, _, incarnation, *_]:  # without one, it is a withdrawal
            return [{"kind": "Waive", "about": hospital, "steps": steps if incarnation else 0}]
        case ["PruneAround", version]:
            return [{"kind": "Prune", "snapshot": None, "version": version}] if version else []
        case ["Prune" | "PruneWithConsent", snapshot, version]:
            return [{"kind": "Prune", "snapshot": snapshot, "version": version}]
        case ["Score", hospital, epochs, digits, *_]:
            return [{"kind": "Score", "about": hospital, "epochs": epochs, "digits": digits}]
        case ["Evaluation", hospital, *_]:
            return [{"kind": "Evaluation", "about": hospital}]
        case [("Mark" | "Retire" | "Drain" | "Leave" | "Pause" | "Resume") as kind, about, *_]:
            return [{"kind": kind, "about": about}]
    return [{"kind": entry[0]}]


def hospital(state):
    """The step before which its checkpoint has applied all, and those whose gradients it holds."""
    stored = [msgspec.msgpack.decode(value) for _, value in rows(state, "checkpoint")]
    applied = [stored[0]["incarnation"], stored[0]["sequence"]] if stored else [0, 0]
    return {
        "applied": applied,
        "gradients": [list(divmod(key, 1 << 32)) for key, _ in rows(state, "gradients")],
    }


def sealed_models(kit, mirror, run):
    """Returns the contents of a run's sealed models in a hospital's kit, and in its mirror."""
    places = kit.glob(f"credentials/*/{run}.model-*[0-9]"), mirror.glob(f"{run}.*/model-*[0-9]")
    return [{path.read_bytes() for path in paths} for paths in places]


def lose_models(kit):
    """Deletes a kit's sealed models, and the copies that later jobs have taken of them."""
    for path in *kit.glob("credentials/*/*.model-*"), *kit.glob("jobs/*/credentials/*/start.*"):
        path.unlink()


def egress(data):
    """The time, peer, kind, step and size in each whole line of an egress record."""
    fields = map(str.split, data[: data.rfind(b"\n") + 1].decode().splitlines())
    return [[float(each[0]), *each[1:4], int(each[4])] for each in fields]


def record_from(path, offset=0):
    """A history's or an egress record's bytes from there on, with those in its sealed segments."""
    index = path.with_name(f"{path.name}.index")

    def cuts():
        return [*map(str.split, index.read_text().splitlines())] if index.exists() else []

    while True:
        listed, start, found, is_open_file_listed = cuts(), 0, b"", False
        with path.open("rb") as file:
            if cuts() != listed:  # it has just been sealed
                continue
            for number, end, seal, *_ in listed:
                if offset < int(end):
                    name = f"{path.name}.{int(number):06}-{seal[:16]}"
                    found += (path.parent / "sealed" / name).read_bytes()[max(0, offset - start) :]
                file.seek(int(end) - start - len(seal) - 1)
                start, is_open_file_listed = int(end), file.read(len(seal)) == seal.encode()
            file.seek(max(0, offset - start))
            return found if is_open_file_listed else found + file.read()


def age_certificate(credentials, authorities, ends_at):
    """Signs a node's certificate again, as one of 825 days whose life ends at that time."""
    old = x509.load_pem_x509_certificate((credentials / "certificate.pem").read_bytes())
    kind = "core" if "core" in old.issuer.rfc4514_string() else "edge"
    key = serialization.load_pem_private_key((authorities / f"{kind}-key.pem").read_bytes(), None)
    end = datetime.datetime.fromtimestamp(ends_at, datetime.UTC)
    start = end - (old.not_valid_after_utc - old.not_valid_before_utc)
    draft = x509.CertificateBuilder(
        old.issuer, old.subject, old.public_key(), old.serial_number, start, end, [*old.extensions]
    )
    signed = draft.sign(key, hashes.SHA256()).public_bytes(serialization.Encoding.PEM)
    for path in credentials / "certificate.pem", authorities / f"issued/{credentials.name}.0.pem":
        path.write_bytes(signed)


def end_of_certificate(credentials):
    signed = x509.load_pem_x509_certificate((credentials / "certificate.pem").read_bytes())
    return signed.not_valid_after_utc.timestamp()


def is_a_servers_note(path):
    """Whether it says how much of the log the server has stored, which grows in a pause too."""
    return path.name.startswith("stored-")


def revocation_lists(kit):
    return {path: path.read_bytes() for path in kit.glob("credentials/*/*.crl")}


def search(paths, planted):
    """Which of the planted byte strings are in these files."""
    found = []
    for path in paths:
        if path.is_file() and path.stat().st_size:
            with (
                path.open("rb") as file,
                mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ) as data,
            ):
                found += [
                    f"{what} in {path.name}"
                    for what, text in planted.items()
                    if data.find(text) >= 0
                ]
    return found


def damage(folder, chance):
    """Flips bits in about half of the files, cuts them short or deletes them."""
    for path in sorted(folder.rglob("*")):
        if path.is_file() and (chance.random() < 0.5 or path.name == "records.sqlite"):
            with path.open("r+b") as file:
                used, how = len(file.read(8 << 20).rstrip(b"\0")), chance.random()
                if used and how < 0.2:
                    file.truncate(chance.randrange(used))
                elif used and how < 0.9:
                    for at in [chance.randrange(used) for _ in range(chance.randint(1, 16))]:
                        file.seek(at)
                        byte = file.read(1)[0] ^ 1 << chance.randrange(8)
                        file.seek(at)
                        file.write(bytes([byte]))
            if how >= 0.9:
                path.unlink()


def restore(kit, backup, spared):
    """The kit becomes the backup, but for the files in folders with those names."""
    for path in sorted(kit.rglob("*"), reverse=True):
        if not {*spared} & {*path.relative_to(kit).parts}:
            with contextlib.suppress(OSError):  # a folder may have a spared one in it
                path.rmdir() if path.is_dir() else path.unlink()
    shutil.copytree(backup, kit, dirs_exist_ok=True)


def scratch(state):
    """SQLite's journal is first folded into its database, as it is from time to time.

    A bad journal would only make the disk an old one.
    """
    with contextlib.closing(sqlite3.connect(state / "records.sqlite")) as records:
        records.execute("PRAGMA wal_checkpoint(TRUNCATE)")
    last = max(state.glob("snapshots/*.safetensors"), key=lambda path: int(path.stem))
    weights = tensors(last.read_bytes())["head.weight"]
    for path in last, state / "records.sqlite":
        data = path.read_bytes()
        for piece in weights[:16], weights[64:80]:  # one may straddle two pages
            data = data.replace(piece, bytes([piece[0] ^ 1]) + piece[1:])
        path.write_bytes(data)


def fill(filler):
    """Lets this file take all the room on its disk."""
    if not filler.parent.is_mount():
        raise ValueError(f"{filler.parent} is not a small disk")
    with contextlib.suppress(OSError), filler.open("ab", buffering=0) as file:
        while True:
            file.write(bytes(1 << 16))


def _fields(data):
    """Those of a protocol buffer that has only numbers and strings of bytes."""
    found, rest = {}, iter(data)

    def number():
        value = shift = 0
        for byte in rest:
            value, shift = value | (byte & 127) << shift, shift + 7
            if byte < 128:
                break
        return value

    while key := number():
        found[key >> 3] = bytes(itertools.islice(rest, number())) if key & 7 else number()
    return found


def raft_log(state):
    """The segment to which a member's etcd has written last."""
    return max(state.glob("etcd-*/member/wal/*.wal"), key=lambda path: path.stat().st_mtime)


def checkpoint(state):
    """The file in which a member has noted what that etcd's log leads to, if there is one."""
    return next(raft_log(state).parents[2].glob("*.checkpoint"), None)


def flip_kind(state, chance, is_early=False):
    """Turns a record of Raft's state into an entry, which etcd's checksum does not notice.

    It is a late record, or an early one that has a vote and was written before a commit.
    """
    with raft_log(state).open("r+b") as file, mmap.mmap(file.fileno(), 0) as data:
        at, kinds_at, early_at, index = 0, [], [], 0
        while at + 10 <= len(data) and (word := struct.unpack_from("<Q", data, at)[0]):
            inner = _fields(data[at + 8 : at + 8 + word % 2**56]).get(3, b"")
            if data[at + 9] == 2:
                index = _fields(inner).get(3, index)
            elif data[at + 9] == 3:
                kinds_at.append(at + 9)
                if (raft := _fields(inner)).get(2) and 20 < raft.get(3, 0) < index:
                    early_at.append(at + 9)
            at += 8 + word % 2**56 + (word >> 56 & 7)
        data[chance.choice((is_early and early_at[:8]) or kinds_at[-8:])] ^= 1
