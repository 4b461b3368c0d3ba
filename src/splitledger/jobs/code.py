"""A job's code: the files that go with an offer, in a job's `network/`.

A site reviews the files, or its policy names their digest. So an offer may have no file that the
digest leaves out, and the folder is held to the offer before every start. Nothing here imports
them, or even puts their folder on Python's path.
"""

import asyncio
import logging
import shutil
import tempfile
from pathlib import Path, PurePosixPath

from blake3 import blake3
from msgspec.structs import replace

from splitledger.config.network import NetworkChoice
from splitledger.errors import BadInputError
from splitledger.learning.network.user_code import code_digest, digest_of, package_of
from splitledger.protocol.messages import Content
from splitledger.protocol.notices import CodeFile, Plan
from splitledger.protocol.ports import Channel, LinkError
from splitledger.storage.files import drop_from_cache, make_folder, move_aside, sync_folder
from splitledger.system.whole_files import files_under

log = logging.getLogger(__name__)

MOST_CODE_BYTES = 4 << 30
# Only a peer that stalls on purpose is slower. A fetch shares a hospital's limit with its steps.
_ANSWER_S, _SLOWEST_BYTES_S = 60, 1000
_PIECE_BYTES = 1 << 20


class FalseDigestError(BadInputError):
    """An offer's files do not have the digest that it claims."""


def listed(folder: Path) -> dict[str, CodeFile]:
    """Every file but what Python has compiled from them."""
    files = filter(Path.is_file, files_under(folder, "*"))
    own = [path for path in files if path.parent.name != "__pycache__"]
    for path in own:
        drop_from_cache(path)
    return {path.relative_to(folder).as_posix(): described(path) for path in own}


def described(path: Path) -> CodeFile:
    whole = blake3()
    with path.open("rb") as file:
        while piece := file.read(_PIECE_BYTES):
            whole.update(piece)
        return CodeFile(file.tell(), whole.digest())


def is_here(plan: Plan, folder: Path) -> bool:
    return not plan.files or folder.is_dir()


def require_well_formed(plan: Plan) -> None:
    """Before a file is written."""
    for name in plan.files:
        path, network = PurePosixPath(name), plan.job.network
        is_within = name == path.as_posix() and not path.is_absolute() and name.isprintable()
        is_covered = name in network.files or _source_name(network, name)
        if not (is_within and is_covered) or {"..", "__pycache__"} & {*path.parts}:
            raise BadInputError(
                f"Job {plan.name} has the file {name!r}, which is not part of its network's code. "
                "Decline the job, and tell the operator."
            )
    if sum(file.size_bytes for file in plan.files.values()) > MOST_CODE_BYTES:
        raise BadInputError(
            f"The code of job {plan.name} is over {MOST_CODE_BYTES >> 30} GiB. Install it at each "
            "node with pip instead, and remove `network.path`."
        )


def require_as_offered(plan: Plan, folder: Path) -> None:
    """The folder has the offer's files and no others, and they have the digest that it claims."""
    if not plan.files:
        return  # the job's own process holds installed code to the digest
    found, network = listed(folder), plan.job.network
    for name in sorted(found.keys() | plan.files.keys()):
        if found.get(name) != plan.files.get(name):
            how = "changed" if name in found and name in plan.files else "added or removed"
            raise BadInputError(
                f"{folder / name} has been {how} since job {plan.name} was offered, so the job is "
                f"refused here. Remove {folder}, and the code that was offered is fetched again. "
                "To run other code, submit it as a new job."
            )
    sources = ((_source_name(network, name), folder / name) for name in found)
    code = sorted((name, path.read_bytes()) for name, path in sources if name)
    files = [(name, found[name].digest[:16].hex()) for name in sorted(network.files.keys() & found)]
    if (actual := digest_of(network, code, files)) != plan.code:
        raise FalseDigestError(
            f"Job {plan.name} claims the code digest {plan.code}, but its files have the digest "
            f"{actual}. Decline the job, and tell the operator."
        )


def require_as_claimed(plan: Plan, folder: Path) -> None:
    """Before a site approves a digest. The code may have come with the job, or be installed."""
    require_as_offered(plan, folder)
    if (
        not plan.files
        and (actual := code_digest(replace(plan.job.network, path=None))) != plan.code
    ):
        raise BadInputError(
            f"Job {plan.name} claims the code digest {plan.code}, but {plan.job.network.build} has "
            f"the digest {actual} on this machine. Install the code that the job names, or decline "
            "the job."
        )


def discard_if_damaged(plan: Plan, folder: Path) -> None:
    """Makes way for the code to be fetched again. Only trunk servers do that without being told."""
    if not (plan.files and folder.is_dir()) or (found := listed(folder)) == plan.files:
        return
    if plan.files.items() <= found.items():  # the code itself may have left a file beside it
        for name in found.keys() - plan.files.keys():
            (folder / name).unlink()
        return
    aside = move_aside([folder], folder.parent, "damaged")
    log.warning("%s differs from the code that was offered, and is moved to %s", folder, aside)


def _source_name(network: NetworkChoice, name: str) -> str | None:
    """What `user_code.sources` calls this file, if it is Python of the network's package."""
    package = package_of(network)
    if name == f"{package}.py":
        return package
    is_source = name.startswith(f"{package}/") and name.endswith(".py")
    return name.removeprefix(f"{package}/") if is_source else None


async def send(channel: Channel, plan: Plan, folder: Path) -> None:
    for name, expected in plan.files.items():
        with (folder / name).open("rb") as file:
            for size_bytes in _pieces(expected):
                await channel.send(Content(), await asyncio.to_thread(file.read, size_bytes))


async def receive(channel: Channel, plan: Plan, folder: Path, checks: bool = False) -> None:
    """`folder` appears whole and durable, or not at all. It `checks` the digest that is claimed."""
    require_well_formed(plan)
    with tempfile.TemporaryDirectory(dir=make_folder(folder.parent), prefix=".fetching-") as place:
        draft = make_folder(Path(place, folder.name))
        for name, expected in plan.files.items():
            whole = blake3()
            with (make_folder((draft / name).parent) / Path(name).name).open("wb") as file:
                for size_bytes in _pieces(expected):
                    async with asyncio.timeout(_ANSWER_S + size_bytes / _SLOWEST_BYTES_S):
                        await channel.receive(Content)
                        whole.update(piece := await channel.receive_payload(size_bytes))
                    await asyncio.to_thread(file.write, piece)
            if whole.digest() != expected.digest:
                raise LinkError(
                    f"{channel.peer} has sent a {name} that differs from the offered file"
                )
        if checks:
            await asyncio.to_thread(require_as_offered, plan, draft)
        await asyncio.to_thread(put_in_place, draft, folder)


def put_in_place(draft: Path, folder: Path) -> None:
    """Unless another process has been quicker."""
    for path in [*files_under(draft, "*"), draft]:
        sync_folder(path)
    try:
        draft.rename(folder)
    except OSError:
        if not folder.is_dir():
            raise
        shutil.rmtree(draft)
    sync_folder(folder.parent)


def _pieces(file: CodeFile) -> list[int]:
    starts = range(0, file.size_bytes, _PIECE_BYTES)
    return [min(_PIECE_BYTES, file.size_bytes - start) for start in starts]
