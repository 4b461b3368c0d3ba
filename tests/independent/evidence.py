"""Reads a run's folder into plain lists and dictionaries, with no reader of the system's own.

Entries and messages stay as they are on the wire, a name followed by fields, with bytes as hex.
"""

import contextlib
import csv
import json
import socket
import sqlite3
import subprocess
import sys
import tomllib
from dataclasses import dataclass
from pathlib import Path

import msgspec
from blake3 import blake3

from splitledger.config.job import Job, load_job
from tests.independent.tap import fields_of

_OPENINGS = {
    *(
        "Ask",
        "Recompute",
        "Follow",
        "Propose",
        "AskRevoked",
        "Inspect",
        "CheckIn",
    ),
    *("AskSnapshots", "Examine", "LookAround", "AskQueue", "FetchCode", "SiteNotice"),
    *("Attach", "PreVote", "Store", "Fetch", "Version", "FetchVersion", "FetchLog", "AddUp"),
    *("CheckRound", "RepeatPass", "RepeatSum", "RepeatPart", "AskClock"),
    *("AskHoldings", "OfferTunnel"),
}


def digest(data) -> str:
    return blake3(data).hexdigest(16)


def keyed(secret: bytes, data: bytes) -> str:
    key = blake3(secret, derive_key_context="splitledger private digest").digest()
    return blake3(data, key=key).hexdigest(16)


def role_of(node: str) -> str:
    """A hospital may have any name but these."""
    return role if (role := node.partition("-")[0]) in ("trunk", "ledger") else "hospital"


def plain(entry: bytes) -> list:
    return json.loads(json.dumps(fields_of(entry), default=bytes.hex))


class Note(str):
    """Something that a check saw and that a promise allows, but that a reader should know."""


@dataclass
class Life:
    """What one process did, in the order in which it did it."""

    node: str
    lines: list[dict]

    @property
    def clock(self) -> str | None:
        """The same for all processes of one machine, until it boots again."""
        return self.lines[0].get("boot") if self.lines else None

    def of(self, *whats: str) -> list[dict]:
        return [line for line in self.lines if line["what"] in whats]

    def frames(self, what: str, name: str) -> list[dict]:
        return [line for line in self.of(what) if line["message"][0] == name]

    def conversations(self) -> list["Conversation"]:
        peers, current, found = {}, {}, []
        for line in self.of("opened", "sent", "got", "closed"):
            number = line["line"]
            if line["what"] == "opened":
                peers[number] = line["peer"], line["serial"]
            elif line["what"] == "closed":
                if number in current:
                    current.pop(number).closed_s = line["at_s"]
            elif number not in current or line["message"][0] in _OPENINGS:
                current[number] = Conversation(*peers[number], line["message"], [line])
                found.append(current[number])
            else:
                current[number].frames.append(line)
        return found


@dataclass
class Conversation:
    peer: str
    serial: int  # of its certificate
    opening: list
    frames: list[dict]
    closed_s: float | None = None

    @property
    def step(self) -> list | None:
        """The step that took the grant of this `Ask`, if one did. Its activations name it."""
        activations = self.frame("Activations")
        submission = activations and activations["message"][2]
        return submission[0] if self.opening[0] == "Ask" and submission else None

    def frame(self, name: str) -> dict | None:
        return next((frame for frame in self.frames if frame["message"][0] == name), None)


@dataclass
class Evidence:
    job: Job
    run: str
    studies: dict[str, int]  # that each hospital really has to train on
    hosts: dict[str, str]  # of the trunk servers, as the operator's node file has them
    secrets: dict[str, bytes]
    sharing: set[str]  # the hospitals whose policy lets their scores out
    starts: dict[str, bytes]  # each node's first weights, if the run began from a snapshot
    addresses: dict[str, set[str]]  # of the trunk servers, by hospital; empty after a resume
    logs: dict[str, list[tuple[bytes, bytes]]]  # each server's chain hashes and entries
    printed: list[dict]  # by `splitledger log --json`
    histories: dict[str, list[dict]]
    abandoned: set[str]  # the steps that a twin had open when it was killed, never to return
    files: dict[str, dict[str, Path]]  # of each state folder, by their paths within it
    said: dict[str, str]  # what each node printed
    fired: list[dict]  # the events, with the launcher's times
    obeyed: list[dict]  # the operator's commands that reported success
    revoked: list[dict]  # what each `certificate revoke` shut out, and when it returned
    egress: dict[str, bytes]  # the records, by the names of their files
    lives: list[Life]

    def lives_of(self, role: str) -> list[Life]:
        return [life for life in self.lives if role in (life.node, role_of(life.node))]

    @property
    def is_sparse(self) -> bool:
        return self.job.network.cut == "sparse"

    def place(self, hospital: str, batch: int) -> tuple[int, int, int]:
        """A batch's epoch, its number within that epoch, and how many studies it has."""
        studies, size = self.studies[hospital], self.job.batch_size
        epoch, batch = divmod(batch, -(-studies // size))
        return epoch, batch, min(size, studies - size * batch)

    def part(self, node: str, snapshot: int) -> bytes | None:
        path = self.files[node].get(f"snapshots/{snapshot}.safetensors")
        return path and path.read_bytes()


def gather(root: Path) -> Evidence:
    """`root` is a run's folder, or a later job's within that."""
    job = load_job(root / "job.toml")
    kits = root.parents[1] if root.parent.name == "jobs" else root
    operator = tomllib.loads((root / "config/operator.toml").read_text())
    admitted = operator.get("admitted", [])
    job = job.grown(admitted, max(0, len([*root.glob("config/trunk-*.toml")]) - job.trunk_servers))
    configs = {n: tomllib.loads((kits / f"config/{n}.toml").read_text()) for n in job.hospitals}
    command = [sys.executable, "-m", "splitledger", "log", str(root), "--json"]
    printed = subprocess.run(command, capture_output=True, text=True).stdout
    memory = root / "launcher/memory.json"
    launcher = json.loads(memory.read_text()) if memory.exists() else {}
    has_moved = len(launcher.get("stretches", [])) > 1
    return Evidence(
        job=job,
        run=operator["run"],
        studies={name: _studies(job, name) for name in job.hospitals},
        hosts={name: address.rpartition(":")[0] for name, address in operator["servers"].items()},
        secrets={n: bytes.fromhex((kits / f"credentials/{n}/secret").read_text()) for n in configs},
        sharing={n for n, c in configs.items() if c.get("policy", {}).get("share_scores")},
        starts={p.parent.name: p.read_bytes() for p in root.glob("credentials/*/start.*")},
        addresses={} if has_moved else {n: _numeric(c["servers"]) for n, c in configs.items()},
        logs={name: _log(root / "nodes" / name / "records.sqlite") for name in job.servers},
        printed=[json.loads(line) for line in printed.splitlines()],
        histories={name: _history(root, name) for name in job.hospitals},
        abandoned=_open_steps(lines_in(root / "twin-history/hospital-0.jsonl")),
        files={name: _files(root / "nodes" / name) for name in job.hospitals + job.servers},
        said={path.stem: path.read_text(errors="replace") for path in root.glob("logs/*.log")},
        fired=launcher.get("fired", []),
        obeyed=lines_in(root / "obeyed.jsonl"),
        revoked=lines_in(root / "revoked.jsonl"),
        egress={path.name: path.read_bytes() for path in root.glob("egress/*.log")},
        lives=lives_in(root / "taps"),
    )


def _studies(job: Job, hospital: str) -> int:
    """With a hospital's own scans, the job's number is only an estimate."""
    if not job.scans:
        return job.planned_of(hospital)
    with Path(job.scans.of(hospital).folder, "labels.csv").open() as table:
        return sum(row["held_out"] == "0" for row in csv.DictReader(table))


def lives_in(taps: Path) -> list[Life]:
    """A node begins by running itself again, and until then it does nothing."""
    lives = (Life(p.name.split(".")[0], lines_in(p)) for p in sorted(taps.glob("*.jsonl")))
    return [life for life in lives if len(life.of("started", "found")) < len(life.lines)]


def _numeric(servers: dict[str, str]) -> set[str]:
    """A tap sees what is dialled after its name has been looked up."""
    addresses = (address.rpartition(":") for address in servers.values())
    return {f"{socket.gethostbyname(host)}:{port}" for host, _, port in addresses}


def lines_in(path: Path) -> list[dict]:
    """A last line that was cut short is left out."""
    whole = path.read_text().split("\n")[:-1] if path.exists() else []
    return [json.loads(line) for line in whole]


def _history(root: Path, hospital: str) -> list[dict]:
    """With its twin's, which has incarnations of its own."""
    own, twin = (lines_in(root / f"{each}history/{hospital}.jsonl") for each in ("", "twin-"))
    return sorted(own + twin, key=lambda line: int(line["step_id"].split("/")[2])) if twin else own


def _open_steps(history: list[dict]) -> set[str]:
    last_events = {line["step_id"]: line["event"] for line in history}
    return {step for step, event in last_events.items() if event == "submitted"}


def _files(state: Path) -> dict[str, Path]:
    return {str(path.relative_to(state)): path for path in state.rglob("*") if path.is_file()}


def _log(path: Path) -> list[tuple[bytes, bytes]]:
    """Empty if it cannot be read, as when a server was damaged and then vanished."""
    query = "SELECT value FROM records WHERE kind = 'log' ORDER BY key"
    with contextlib.suppress(sqlite3.Error, msgspec.DecodeError, ValueError, TypeError):
        records = sqlite3.connect(f"{path.absolute().as_uri()}?mode=ro", uri=True)
        with contextlib.closing(records):
            return [tuple(msgspec.msgpack.decode(value)) for (value,) in records.execute(query)]
    return []
