"""Finds a supported etcd program, and runs it as a child process that dies with its parent."""

import asyncio
import contextlib
import errno
import logging
import os
import re
import shutil
import socket
import subprocess
from collections.abc import AsyncIterator, Iterable, Mapping
from pathlib import Path
from typing import NamedTuple

from splitledger.config.job import MEMBERS
from splitledger.config.node import NodeConfig, split_address
from splitledger.config.timing import MEMBER_PATIENCE_S
from splitledger.errors import BadInputError
from splitledger.identity.credentials import Credentials
from splitledger.identity.revocations import Revocations
from splitledger.ledger.gateway import Gateway, MemberError
from splitledger.ledger.member.pace import Pace
from splitledger.node.process import dying_with_us
from splitledger.system.concurrency import stop
from splitledger.system.memory_files import memory_file

log = logging.getLogger(__name__)

# What etcd says, whatever its log level, of each hedged write and each peer in another cluster.
_ROUTINE = re.compile(r"\[core\] (\[Server #\d+\] )?grpc:|cluster ID mismatch")
_SHORTAGE = re.compile("memory|thread|failed to map")  # in the words of Go, and of the loader
_FIX = "Install Debian's etcd-server, or put the newest etcd 3.5 first on PATH."
# The oldest patch release that has been tested, of each line. A member reads etcd's files itself,
# and patch releases keep their format. 3.6 cuts Raft's log whatever `snapshot-count` says, so a
# member that joined late would lack the log's beginning: see journal/upgrades.md.
_OLDEST_PATCHES = {"3.4": 23, "3.5": 16}

_TUNING = {
    "heartbeat-interval": 100,
    "pre-vote": "true",  # a member that was cut off does not unseat the leader on its return
    "strict-reconfig-check": "false",  # it would keep a returning member out for 5 s
    # Never. etcd would then discard its write-ahead log, and catch a member up by sending it a copy
    # of its database, which has no checksums. process.py renews the cluster instead.
    "snapshot-count": 1 << 60,
    # By default etcd syncs its database ten times a second, but nothing rests on that file
    # (disk.py). The write-ahead log is still synced for every write.
    "backend-batch-interval": "2s",
    "quota-backend-bytes": -1,  # trimming bounds the database. An alarm would stop refusals too.
    "max-request-bytes": 1 << 30,  # a bootstrap carries all that is not trimmed
    "logger": "zap",
    "log-level": "error",
}


class Cluster(NamedTuple):
    """The cluster that a fresh etcd is to be part of."""

    urls: dict[str, str]  # of all its etcds, by a name
    token: str | None  # None if it exists already
    pace: Pace = Pace()


def find_etcd() -> Path:
    found = shutil.which("etcd")
    if found is None:
        raise BadInputError(f"There is no `etcd` on PATH. {_FIX}")
    try:
        done = subprocess.run([found, "--version"], capture_output=True, text=True)
        if done.returncode < 0 or (done.returncode and _SHORTAGE.search(done.stderr)):
            raise OSError(errno.ENOMEM, "it ran out of memory")
    except OSError as error:
        raise BadInputError(f"{found} cannot be run: {error}. {_FIX}") from None
    match = re.search(r"etcd Version: (\S+)", done.stdout)
    if match is None:
        raise BadInputError(f"{found} does not report its version. {_FIX}")
    line, _, patch = match[1].rpartition(".")
    if not (line in _OLDEST_PATCHES and patch.isdecimal() and int(patch) >= _OLDEST_PATCHES[line]):
        oldest = " or ".join(f"{line}.{patch}" for line, patch in _OLDEST_PATCHES.items())
        raise BadInputError(
            f"{found} is etcd {match[1]}, but the ledger needs etcd {oldest}, or a later patch "
            f"release of either. {_FIX}"
        )
    return Path(found)


async def require_to_fit(program: Path, others: Iterable[Gateway]) -> None:
    """Raises if the others' cluster has settled on a later line, which this etcd can never join."""
    command = [str(program), "--version"]
    said = await asyncio.to_thread(lambda: subprocess.run(command, capture_output=True))
    if not (found := re.search(rb"etcd Version: (\d+)\.(\d+)", said.stdout)):
        return
    own = tuple(map(int, found.groups()))
    for other in others:
        with contextlib.suppress(MemberError, TimeoutError):  # it asks again after its next try
            async with asyncio.timeout(MEMBER_PATIENCE_S):
                theirs = await other.cluster_line()
            if theirs > own:
                raise BadInputError(
                    f"{program} is etcd {own[0]}.{own[1]}, and cannot join the other members, "
                    f"which run {theirs[0]}.{theirs[1]}. Put that version first on PATH."
                )


def listen_addresses(config: NodeConfig) -> tuple[str, str]:
    """For clients and for peers, as numbers: etcd will not listen on a name."""
    if missing := [name for name in MEMBERS if name not in config.members]:
        raise BadInputError(f"The node file's `members` lacks {missing[0]}. Add it.")
    me = config.members[config.name]
    numeric = []
    for address in (config.listen or me.client, config.listen_peer or me.peer):
        host, port = split_address(address)
        try:
            numeric.append(f"{socket.gethostbyname(host)}:{port}")
        except OSError as error:
            raise BadInputError(
                f"Cannot listen on {address}: {error}. Set `listen` and `listen_peer` in the node "
                "file to free addresses."
            ) from None
    return numeric[0], numeric[1]


def flags(config: NodeConfig, folder: Path, cluster: Cluster) -> dict[str, object]:
    credentials = Credentials(Path(config.credentials))
    listen_client, listen_peer = listen_addresses(config)
    tls = {
        "cert-file": credentials.certificate,
        "key-file": credentials.key,
        "trusted-ca-file": credentials.core_authority,
        "client-cert-auth": "true",
    }
    return {
        "name": config.name,
        "data-dir": folder,
        "listen-client-urls": f"https://{listen_client}",
        "listen-peer-urls": f"https://{listen_peer}",
        "advertise-client-urls": f"https://{config.members[config.name].client}",
        "initial-advertise-peer-urls": cluster.urls[config.name],
        "initial-cluster": ",".join(f"{name}={url}" for name, url in cluster.urls.items()),
        "initial-cluster-state": "new" if cluster.token else "existing",
        "initial-cluster-token": cluster.token or "joining",
        **tls,
        **{f"peer-{flag}": value for flag, value in tls.items()},
        # Behind a relay or NAT a peer's address is not the one in its certificate.
        "experimental-peer-skip-client-san-verification": "true",
        "election-timeout": round(1000 * cluster.pace.election_s),
        **_TUNING,
    }


@contextlib.asynccontextmanager
async def running(
    program: Path, settings: Mapping[str, object], revocations: Revocations
) -> AsyncIterator[asyncio.subprocess.Process]:
    """etcd reads the revocation list at every handshake: from memory, as a disk may refuse it."""

    def write_list() -> bytes:
        os.pwrite(revoked.fileno(), content := revocations.core.content, 0)  # a list only grows
        return content

    async def keep_writing(written: bytes) -> None:
        while True:
            await revocations.until_core_differs_from(written)
            written = write_list()

    with os.fdopen(memory_file("revoked"), "wb") as revoked:
        path = f"/proc/self/fd/{revoked.fileno()}"
        settings = {**settings, "client-crl-file": path, "peer-crl-file": path}
        writing = asyncio.create_task(keep_writing(write_list()))
        try:
            async with _child(program, settings, revoked.fileno()) as process:
                yield process
        finally:
            await stop(writing)


@contextlib.asynccontextmanager
async def _child(
    program: Path, settings: Mapping[str, object], descriptor: int
) -> AsyncIterator[asyncio.subprocess.Process]:
    """etcd stays in our process group, so that a signal to the group reaches both."""
    process = await asyncio.create_subprocess_exec(
        program,
        *(f"--{flag}={value}" for flag, value in settings.items()),
        stdin=subprocess.DEVNULL,
        stderr=subprocess.PIPE,
        env={"GOMAXPROCS": "2"},  # and none of the ETCD_* or proxy settings of whoever started us
        pass_fds=[descriptor],
        preexec_fn=dying_with_us(),
    )
    assert process.stderr is not None
    passing_on = asyncio.create_task(_pass_on(process.stderr))
    try:
        yield process
    finally:
        with contextlib.suppress(ProcessLookupError):
            process.kill()
        await process.wait()
        await passing_on


async def _pass_on(complaints: asyncio.StreamReader) -> None:
    while not complaints.at_eof():
        with contextlib.suppress(ValueError):  # a line too long to be worth reading
            line = (await complaints.readline()).decode(errors="replace").strip()
            if line and not _ROUTINE.search(line):
                log.warning("etcd: %s", line)
