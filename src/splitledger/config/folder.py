"""The folder of a run, or a node's kit: where each thing lies in it.

    job.toml                  the job, as it was last started
    network/                  the code of its network, and the files that the code reads
    network.digest            the digest of the code for which `provision` made the folder
    config/NAME.toml          each node's file, and the operator's
    credentials/NAME/         certificates and secrets, which outlast a lost disk
    nodes/NAME/               each node's state folder
    history/HOSPITAL.jsonl    what a hospital submitted and was told
    egress/HOSPITAL.log       all that left it
    mirror/                   the hospitals' mirrors, if the job asks `run` for them
    scans/HOSPITAL/           its scans and labels, unless its node file names another place
    cache/HOSPITAL/           the same scans decoded, which may be removed at any time
    logs/NAME.log             what each node printed
    authorities/              what signs certificates, and all that it has signed
    kits/NAME/                what `provision` has made for each node
    launcher/                 what `run` itself remembers: its clock, the events it fired
    jobs/NAME/                each later job, laid out like the kit itself; jobs/.queue/ lists them
    console/                  what the console has seen, and its token
    replayed/progress         how far `replay` has come in a kit
    evaluation/               each hospital's page and held-out predictions, from `evaluate`
    report.json, curves.png   the results, and console.html: the console's page as the run ended

The node files name these by relative paths, so a copy of the folder works where it lands.
A *kit* is such a folder with one node's things in it, so kits copied over each other make a run's.
"""

import contextlib
import os
from dataclasses import dataclass
from pathlib import Path
from typing import Annotated

import msgspec

from splitledger.config.job import Job, load_job
from splitledger.config.node import Address, NodeConfig, load_node, role_of
from splitledger.config.versions import LOGBOOK, require_known_format
from splitledger.errors import BadInputError
from splitledger.system.whole_files import files_in

OPERATOR = "operator"
STARTING_WEIGHTS = "start.safetensors"  # with the credentials of a node whose job has `[start]`


@dataclass(frozen=True)
class RunFolder:
    root: Path

    @property
    def job_file(self) -> Path:
        return self.root / "job.toml"

    @property
    def code(self) -> Path:
        return self.root / "network"

    @property
    def code_digest(self) -> Path:
        return self.root / "network.digest"

    @property
    def launcher(self) -> Path:
        return self.root / LOGBOOK.parent

    @property
    def added_servers(self) -> Path:
        """`add-server` names each here before the log does, which `run` may not live to read."""
        return self.launcher / "added"

    @property
    def is_on_one_machine(self) -> bool:
        """Made by `run`, which starts every node, and not by `provision`."""
        return self.launcher.exists()

    @property
    def report(self) -> Path:
        return self.root / "report.json"

    @property
    def curves(self) -> Path:
        return self.root / "curves.png"

    @property
    def evaluation(self) -> Path:
        return self.root / "evaluation"

    @property
    def replayed(self) -> Path:
        return self.root / "replayed" / "progress"

    @property
    def console(self) -> Path:
        return self.root / "console"

    @property
    def page(self) -> Path:
        return self.root / "console.html"

    @property
    def mirror(self) -> Path:
        return self.root / "mirror"

    @property
    def authorities(self) -> Path:
        """A later job's are those of the folder that it lies in."""
        require_known_format(self.job_file)
        root = self.root.resolve()
        is_later_job = root.parent.name == "jobs" and RunFolder(root.parent.parent).queue.exists()
        return (root.parent.parent if is_later_job else self.root) / "authorities"

    @property
    def queue(self) -> Path:
        return self.root / "jobs" / ".queue"

    @property
    def known_servers(self) -> Path:
        """Their addresses, as a site's `serve` has them from the queue."""
        return self.queue / "servers.json"

    def later_job(self, name: str) -> "RunFolder":
        return RunFolder(self.root / "jobs" / name)

    def kit(self, name: str) -> "RunFolder":
        return RunFolder(self.root / "kits" / name)

    def kits(self) -> list["RunFolder"]:
        return [RunFolder(path) for path in files_in(self.root / "kits", "*")]

    def node_file(self, name: str) -> Path:
        """A folder has one operator at most, whatever that one's name."""
        return self.root / "config" / f"{OPERATOR if role_of(name) == OPERATOR else name}.toml"

    def node_files(self) -> list[Path]:
        require_known_format(self.job_file)
        try:
            return files_in(self.root / "config", "*.toml")
        except NotADirectoryError:  # it is a user's own project, or no folder at all
            return []

    def credentials(self, name: str) -> Path:
        return self.root / "credentials" / name

    def state(self, name: str) -> Path:
        return self.root / "nodes" / name

    def history(self, hospital: str) -> Path:
        return self.root / "history" / f"{hospital}.jsonl"

    def egress(self, hospital: str) -> Path:
        return self.root / "egress" / f"{hospital}.log"

    def scans(self, hospital: str) -> Path:
        return self.root / "scans" / hospital

    def cache(self, hospital: str) -> Path:
        return self.root / "cache" / hospital

    def log(self, name: str) -> Path:
        return self.root / "logs" / f"{name}.log"

    def job(self) -> Job:
        self._require_run()
        return load_job(self.job_file)

    def node(self, name: str) -> NodeConfig:
        """A node's file, with its paths made absolute."""
        self._require_run()
        return load_node(self.node_file(name))

    def lone_node(self) -> NodeConfig | None:
        """Whose kit this is, unless it holds the things of several nodes."""
        files = self.node_files()
        return load_kit(files[0]) if len(files) == 1 else None

    def as_placed(self) -> "RunFolder":
        """A hospital may keep its things outside its kit, where its node file says."""
        owner = self.lone_node()
        return _Placed(self.root, owner) if owner and role_of(owner.name) == "hospital" else self

    def run_id(self) -> str:
        return self.node(OPERATOR).run

    def _require_run(self) -> None:
        require_known_format(self.job_file)
        if not self.job_file.is_file():
            raise BadInputError(
                f"{self.root} is not the folder of a run, because it has no job.toml. Name a kit, "
                "or the folder that was given to `run` or `provision` as `--dir`."
            )


@dataclass(frozen=True)
class _Placed(RunFolder):
    owner: NodeConfig

    def credentials(self, name: str) -> Path:
        own = name == self.owner.name
        return Path(self.owner.credentials) if own else super().credentials(name)

    def state(self, name: str) -> Path:
        return Path(self.owner.state) if name == self.owner.name else super().state(name)

    def history(self, hospital: str) -> Path:
        return self.owner.history_path if hospital == self.owner.name else super().history(hospital)


class OfJob(msgspec.Struct):
    """The file `job.json`, which leads from a later job's credentials to those of the node."""

    job: Annotated[str, msgspec.Meta(min_length=1)]  # in a file, as the first job has none
    enrolment: str  # relative to the job's own folder of credentials


def job_of(credentials: Path) -> OfJob:
    try:
        return msgspec.json.decode((credentials / "job.json").read_bytes(), type=OfJob)
    except (FileNotFoundError, NotADirectoryError):
        return OfJob("", ".")
    except msgspec.DecodeError:
        raise BadInputError(
            f"{credentials / 'job.json'} is damaged. Start `splitledger serve` again, or run "
            "`splitledger jobs`, to recreate the file."
        ) from None


def enrolment_of(credentials: Path) -> Path:
    """Returns the folder of the credentials that all jobs share."""
    return Path(os.path.normpath(credentials / job_of(credentials).enrolment))


def load_kit(path: Path) -> NodeConfig:
    """Reads the node file of a kit, or the node file itself that `path` names.

    The first job's node file is the site's own, so `serve` notes the later servers beside it.
    """
    config = load_node(node_file_in(path))
    with contextlib.suppress(OSError, ValueError, msgspec.DecodeError):
        noted = RunFolder(Path(config.job).parent).known_servers.read_bytes()
        known, own = msgspec.json.decode(noted, type=dict[str, Address]), config.servers
        return msgspec.structs.replace(config, servers=own | known | own)
    return config


def node_file_in(path: Path) -> Path:
    if not path.is_dir():
        return path
    match RunFolder(path).node_files():
        case [only]:
            return only
        case []:
            raise BadInputError(f"{path} is not a kit: it has nothing in config/. Check the path.")
        case several:
            raise BadInputError(
                f"{path} contains several nodes. Name one node's file, such as {several[0]}."
            )
