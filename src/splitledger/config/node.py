"""The node file: who one node is, where its things are, and how it reaches the others."""

import functools
import os
import re
from pathlib import Path
from typing import Annotated

import msgspec
from msgspec import Meta

from splitledger.config.chosen import Machine
from splitledger.config.files import Section, read_toml
from splitledger.config.job import Job, check_members, load_job
from splitledger.config.limits import Limits
from splitledger.config.names import Sites, check_names, is_hospital, name_problem
from splitledger.config.own_settings import require_own
from splitledger.config.policy import Policy
from splitledger.config.scans import Scans
from splitledger.config.versions import require_known_format
from splitledger.config.zones import NO_ZONES, Zones
from splitledger.errors import BadInputError, is_passing

Address = Annotated[str, Meta(pattern=r"^[!-~]+:[0-9]{1,5}\Z", max_length=300)]
_NOT_A_HOSPITAL = re.compile(r"(trunk|ledger)-(0|[1-9][0-9]*)|operator(-[a-z0-9]{1,32})?")
_PROXY = re.compile(r"http://([^][@/#?]+@)?[\w.-]+(:([1-5]?[0-9]{1,4}|6[0-4][0-9]{3}))?/?")


class Member(Section, frozen=True, kw_only=True):
    """Where a ledger member is dialled: by etcd's clients, and by the other members."""

    client: Address
    peer: Address


class NodeConfig(Section, frozen=True, kw_only=True):
    name: str
    """The node's name, which must match its certificate."""

    run: str
    """The ID of the run."""

    job: str
    """The path of the job file."""

    credentials: str
    """The folder for the node's key, certificate and secret. It must survive the loss of
    `state`."""

    state: str
    """The folder for the node's working data, on a local disk. To move this folder, `history` or
    `egress`, stop the node and move it as a whole."""

    servers: dict[str, Address]
    """Each trunk server's `HOST:PORT`. A node needs one working address, and learns the others."""

    members: dict[str, Member] = {}
    """Each ledger member's `client` and `peer` address. A hospital has none."""

    zones: Zones = NO_ZONES
    """`provision` writes this table. Change the zones only in the alliance file."""

    listen: Address | None = None
    """The address on which a server or a member listens."""

    listen_peer: Address | None = None
    """The address on which a member listens for the other members."""

    history: str | None = None
    """A hospital's file of its steps and their outcomes, outside `state`. Keep the `.progress` file
    beside it."""

    egress: str | None = None
    """A hospital's file of all the messages that it sends."""

    # Hospitals only: a folder on another disk, for its checkpoints. It spares a hospital the
    # rebuild after a lost disk (`Disks.mirror` has the figures), and lets the servers prune. It is
    # off because only the site can name such a disk. Set it if the site has one. See
    # journal/disks.md.
    mirror: str | None = None
    """An existing folder on another disk, to which a hospital copies its weights."""

    admitted: Sites = ()
    """A copy of the alliance file's `admitted`."""

    proxy: str | None = None
    """An HTTP proxy, as `http://NAME:PASSWORD@HOST:PORT`. Percent-encode punctuation in the
    password."""

    threads: Annotated[int, Meta(ge=1)] = 2
    """The number of cores that the node computes on."""

    credits: Annotated[int, Meta(ge=1)] | None = None
    """How many steps a server runs at once. Raise it if the hospitals are far away and a step needs
    little computing."""

    server_machine: Machine | None = None  # operators only: for which `submit` sizes a job
    # Servers only: a run that this one begins may shrink to one machine, so that a test needs no
    # second machine. The gain was not measured. It is off because the run is lost with that
    # machine. `run` and `provision --trial` turn it on. See journal/machines.md.
    trial: bool = False
    """Allows all servers to be on one machine. `run` and `provision --trial` set this key."""

    policy: Policy | None = None  # a hospital's, or the code of a later job at a server
    """Which jobs a hospital accepts, and what it shares. See
    docs/how-to/hospital.md#set-your-scans-and-your-policy."""

    limits: Limits | None = None  # a running hospital goes by `own_limits.py`
    """How fast and in which hours a hospital works. See
    docs/how-to/hospital.md#limit-the-speed-and-the-hours."""

    policy_from: str | None = None  # in a later job's folder: the node file of the hospital's kit
    scans: Scans | None = None
    """Where a hospital's studies are. See docs/how-to/scans.md."""

    own_mark: str | None = None  # hospitals only: see `own_settings.py`
    """A random text which shows that this file is the hospital's own. `certificate request` writes
    it."""

    read_from: str | None = None  # set by `load_node`, so that the policy can be read again

    def __post_init__(self) -> None:
        check_names("admitted", self.admitted)
        check_members("members", self.members)
        if self.limits and role_of(self.name) != "hospital":
            raise ValueError("`[limits]` is only for a hospital. Remove it.")
        if self.proxy is not None and not _PROXY.fullmatch(self.proxy):
            raise ValueError(
                "`proxy` must be http://HOST:PORT or http://NAME:PASSWORD@HOST:PORT. "
                "Percent-encode punctuation in the password: write # as %23, for example."
            )

    def own_job(self) -> Job:
        """The job file's job, with `[scans]` taken from this node file and from nowhere else."""
        job = load_job(Path(self.job)).grown(self.admitted)
        if self.scans and not job.data.findings:
            raise BadInputError(
                f"{self.name}'s node file has `[scans]`, but {self.job} has no `data.findings`, so "
                "the job would not train on those scans. Ask for a job with `data.findings`, or "
                "remove `[scans]`."
            )
        moved = functools.partial(job.followed, Path(self.job).parent)
        return msgspec.structs.replace(job, scans=self.scans and self.scans.with_paths(moved))

    @property
    def history_path(self) -> Path:
        """By default with the credentials, as it too must outlast the state folder."""
        return Path(self.history or Path(self.credentials, "history.jsonl"))

    @property
    def egress_path(self) -> Path:
        """Likewise."""
        return Path(self.egress or Path(self.credentials, "egress.log"))

    @property
    def checks_egress_path(self) -> Path:
        """Commands like `verify` keep a record of their own, as the hospital may be running."""
        return self.egress_path.with_suffix(".checks.log")

    @property
    def queue_egress_path(self) -> Path:
        """So does `serve`."""
        return self.egress_path.with_suffix(".queue.log")

    @property
    def answers_egress_path(self) -> Path:
        """And so do `approve` and its like, which must not wait for a long `replay`."""
        return self.egress_path.with_suffix(".answers.log")


def read_node(path: Path, credentials: Path | None = None) -> NodeConfig:
    """Reads a node file as it is written, unless it is a stranger's in a hospital's kit.

    A hospital's bad `[limits]` are left out. `own_limits.py` tells of those, and has the last good.
    """
    try:
        node = read_toml(path, NodeConfig)
    except BadInputError as error:
        node = read_toml(path, NodeConfig, without="limits")
        if role_of(node.name) != "hospital" or is_passing(error):
            raise
    require_own(path, node, credentials)
    return node


def load_node(path: Path) -> NodeConfig:
    """Reads a node file. A path in it is relative to the file."""
    node = read_node(path)
    if not role_of(node.name):
        raise BadInputError(f"{path}: `name`: {name_problem(node.name)}")
    if node.policy_from:
        node = _with_policy_of(path.parent / node.policy_from, node)
    paths = {
        field: str((path.parent / value).resolve())
        for field in ("job", "credentials", "state", "history", "egress")
        if (value := getattr(node, field)) is not None
    }
    if node.mirror is not None:  # without a look at it, as its share may hang
        paths["mirror"] = os.path.normpath(path.parent.resolve() / node.mirror)
    require_known_format(Path(paths["job"]))
    for field, what in ("history", "file"), ("mirror", "folder"):
        if field in paths and Path(paths[field]).is_relative_to(paths["state"]):
            raise BadInputError(
                f"{path}: `{field}` is inside `state`, and would be lost with it. "
                f"Name a {what} outside that folder."
            )
    scans = node.scans and node.scans.cached_in(Path("../cache", node.name)).within(path.parent)
    return msgspec.structs.replace(node, scans=scans, read_from=str(path.absolute()), **paths)


def _with_policy_of(path: Path, node: NodeConfig) -> NodeConfig:
    """The site's terms as they are now. Its answer to the job has settled which code may run."""
    if not path.exists():
        return node
    kits, approved = read_node(path), (node.policy or Policy()).model_code
    policy = msgspec.structs.replace(kits.policy or Policy(), model_code=approved)
    return msgspec.structs.replace(node, policy=policy, proxy=kits.proxy)


def role_of(name: str) -> str:
    """`hospital`, `trunk`, `ledger` or `operator`. What is no node's name has the role ""."""
    if _NOT_A_HOSPITAL.fullmatch(name):
        return name.partition("-")[0]
    return "hospital" if is_hospital(name) else ""


def split_address(address: str) -> tuple[str, int]:
    host, _, port = address.rpartition(":")
    return host, int(port)


def host_of(address: str) -> str:
    """Nodes with the same host share a machine. As in DNS, capitals make no difference."""
    return split_address(address)[0].lower()
