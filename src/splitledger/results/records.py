"""Tells a record of studies that is lost from one that was never written.

A hospital notes which studies it trains on when it joins a job (`data/sides.py`). A command that
took a lost record for an empty one would list or score trained studies as held out. So wherever a
record is missing, these functions look for evidence that the hospital has trained.
"""

import asyncio
import contextlib
import logging
from pathlib import Path

from splitledger.audit.log import Log, read_facts
from splitledger.config.folder import OPERATOR, RunFolder
from splitledger.config.job import Job
from splitledger.config.node import NodeConfig, role_of
from splitledger.config.policy import Policy
from splitledger.data import drops, sides
from splitledger.data.opening import inherited_sides, past_of, pictures_in, sides_in
from splitledger.data.sides import Past, Sides
from splitledger.errors import BadInputError
from splitledger.hospital.boundary import Boundary
from splitledger.hospital.egress import EgressFile
from splitledger.identity.credentials import Credentials
from splitledger.protocol.entries import Joined
from splitledger.protocol.messages import Follow
from splitledger.protocol.models import Cut
from splitledger.protocol.ports import LinkError
from splitledger.protocol.steps import first_chain_hash
from splitledger.storage.files import files_in, part_path
from splitledger.storage.mirror import folder_in
from splitledger.system.concurrency import every
from splitledger.transport.network import TlsNetwork

_WITNESSES = 2  # servers, as the facts that one tells a hospital are not signed
_PATIENCE_S = 10.0


def heirs_path(folder: RunFolder) -> Path:
    """Returns the file that names the hospitals which were given a record with their weights."""
    return folder.credentials(OPERATOR) / "start.heirs"


def require_record(job: Job, credentials: Path) -> None:
    """Raises `BadInputError` if a hospital that has joined this job lacks its records."""
    if job.data.is_real and past_of(job, credentials).own == Sides():
        raise sides.lost(sides.own_path(credentials))


def require_records(folder: RunFolder, log: Log) -> None:
    """Raises `BadInputError` unless a run on one machine says all that has trained its weights.

    A hospital counts even if it is retired, as its studies may come back under another name.
    """
    for name in _have_trained(log) if log.rows else log.job.hospitals:  # or any of them may have
        require_record(log.job, folder.credentials(name))
    if log.job.start and log.job.data.is_real:
        if not (heirs := heirs_path(folder)).exists():
            raise sides.lost(heirs)
        for name in heirs.read_text().split():  # of which some may have sat this run out
            if not (path := sides.inherited_path(folder.credentials(name))).exists():
                raise sides.lost(path)


def inherited_by(job: Job) -> dict[str, Sides]:
    """Returns each hospital's record from the run that a job on one machine starts from."""
    if job.start and job.data.is_real:
        earlier = RunFolder(Path(job.start.run))
        if not earlier.is_on_one_machine:
            raise BadInputError(
                f"`start.run` names {earlier.root}, which is not the folder of a `run`, so nothing "
                "says which studies trained the starting weights. Correct `start.run`. For a job "
                "of an alliance, name the job's folder in the hospital's kit instead."
            )
        require_records(earlier, read_facts(earlier))
    return inherited_sides(job)


def with_secret(past: Past, credentials: Path) -> Past:
    """Returns the records with the secret in that folder, if they cannot be read without it."""
    is_fixed = past.fixed.manifest or past.fixed.patients
    is_needed = past.own.needs_secret or past.inherited.needs_secret or is_fixed
    return past._replace(secret=Credentials(credentials).secret()) if is_needed else past


def first_past(job: Job, name: str, inherited: dict[str, Sides]) -> Past:
    """Returns a hospital's past in a job on one machine that has not begun."""
    past = Past(inherited=inherited.get(name, Sides()))
    earlier = job.start and RunFolder(Path(job.start.run))
    if not earlier:
        return past
    dropped = drops.known_in(credentials := earlier.credentials(name))
    return with_secret(past._replace(fixed=dropped), credentials)


def past_at(folder: RunFolder, config: NodeConfig, job: Job) -> Past:
    """Returns a hospital's records, or raises if its own is lost although it has trained."""
    credentials = Path(config.credentials)
    if (past := past_of(job, credentials)).own == Sides() and _has_trained(folder, config):
        require_record(job, credentials)
    return past


def pictures_behind(folder: RunFolder, job: Job) -> Sides:
    """Returns the pictures that trained or validated a job's trunk, as far as the folder knows.

    Patients' IDs and files' names are left out, since each hospital has its own.
    """
    if folder.is_on_one_machine:
        require_records(folder, read_facts(folder))
        return pictures_in(sides_in(folder).values())
    names = [path.stem for path in folder.node_files() if role_of(path.stem) == "hospital"]
    pasts = [past_at(folder, folder.node(name), job) for name in names]
    if not names and job.start and RunFolder(Path(job.start.run)).is_on_one_machine:
        return pictures_in(inherited_by(job).values())
    return pictures_in(record for past in pasts for record in (past.own, past.inherited))


def _have_trained(log: Log) -> list[str]:
    return [name for name, account in log.state.accounts.items() if account.batches.saved]


def _has_trained(folder: RunFolder, config: NodeConfig) -> bool:
    history, snapshots = config.history_path, part_path(Path(config.state), 0).parent
    if files_in(snapshots, "*") or (history.exists() and history.stat().st_size):
        return True
    mirror = config.mirror and folder_in(Path(config.mirror), config.run, config.name)
    if mirror and sides.own_path(mirror).exists():
        return True
    return folder.is_on_one_machine and config.name in _have_trained(read_facts(folder))


def is_in_the_log(config: NodeConfig) -> bool | None:
    """Returns whether this hospital has joined the job, or None if its servers do not say."""
    try:
        answers = asyncio.run(_ask_for_joins(config))
    except BadInputError as error:
        logging.getLogger(__name__).warning("Warning: the trunk servers cannot be asked. %s", error)
        return None
    is_known = any(answers) or len(answers) >= min(_WITNESSES, len(config.servers))
    return any(answers) if is_known else None


async def _ask_for_joins(config: NodeConfig) -> list[bool]:
    credentials, policy = Credentials(Path(config.credentials)), config.policy or Policy()
    with (
        contextlib.closing(TlsNetwork.of(config, credentials)) as network,
        contextlib.closing(
            EgressFile.in_turn(config.checks_egress_path, credentials.secret())
        ) as egress,
    ):
        boundary = Boundary(config.name, network, egress, Cut(0, 0), _PATIENCE_S, policy)
        answers: list[bool] = []

        async def ask(server: str) -> None:
            with contextlib.suppress(LinkError, TimeoutError):  # so this server is no witness
                async with asyncio.timeout(_PATIENCE_S):
                    answers.append(await _tells_of_a_join(boundary, server, config.run))

        await every(map(ask, network.servers))
    return answers


async def _tells_of_a_join(boundary: Boundary, server: str, run: str) -> bool:
    follow = Follow(0, 0, first_chain_hash(run))
    while True:
        news = await boundary.follow(server, follow)
        if any(isinstance(item.fact, Joined) for item in news.items):
            return True
        if not news.more and server in news.ready:
            return False
        if not (news.more and news.items):
            raise LinkError(f"{server} has not caught up with the log")
        last = news.items[-1]
        follow = Follow(follow.heard + len(news.items), last.position, last.chain_hash)
