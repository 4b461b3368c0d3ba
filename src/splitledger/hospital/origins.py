"""Where a hospital's bottom really comes from: the job's code, and the jobs that it starts from.

The chain of starts is read from the hospital's own approvals, each of which has its job's plan.
Only building a network shows whether its code loads the bottom. That is done in a process of its
own, as two jobs' modules may have one name, and the outcome is noted with the credentials.
"""

import contextlib
import subprocess
import sys
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from splitledger.config.folder import RunFolder
from splitledger.config.job import Job, Privacy, load_job
from splitledger.config.network import STAND_IN
from splitledger.config.node import NodeConfig
from splitledger.config.policy import Policy
from splitledger.errors import BadInputError
from splitledger.identity.credentials import Credentials, write_private
from splitledger.protocol.notices import Answer, Plan
from splitledger.protocol.queue import FIRST
from splitledger.protocol.steps import digest
from splitledger.storage.files import read_line, with_checksum

StoredAnswer = tuple[Answer, Plan | None]  # every kit has the first job's plan

_KNOWN, _SECRET = "known", "secret"


class Origin(NamedTuple):
    """A job, with `network.path` leading to its code in the kit."""

    name: str
    run: str
    job: Job
    codes: tuple[str, ...]  # the digests that the hospital has approved for it


def answer_path(queue: Path, run: str, says: str) -> Path:
    return queue / "answers" / f"{run}.{says}.answer"


def origin_of(kit: NodeConfig, plan: Plan) -> Origin:
    """Of a job that was submitted. `kit` is the node file of the hospital's kit."""
    root = RunFolder(Path(kit.job).parent)
    spare = root.later_job(f"{plan.name}.{plan.run}")  # if another job had its name
    code = (spare if spare.root.exists() else root.later_job(plan.name)).code
    network = replace(plan.job.network, path=str(code) if plan.files else None)
    return Origin(plan.name, plan.run, replace(plan.job, network=network), (plan.code,))


def first_job(kit: NodeConfig) -> Origin:
    return Origin(FIRST, kit.run, load_job(Path(kit.job)), (kit.policy or Policy()).model_code)


def earlier_jobs(kit: NodeConfig, plan: Plan, plan_of: Callable[[str], Plan]) -> Iterator[Origin]:
    """Yields the jobs whose weights this hospital inherits in that job, the latest first."""
    while plan.start and kit.name in plan.start.parts:
        if plan.start.run == kit.run:
            yield first_job(kit)
            return
        yield origin_of(kit, plan := plan_of(plan.start.run))


def approved_plan(kit: NodeConfig, run: str) -> Plan:
    path = answer_path(RunFolder(Path(kit.job).parent).queue, run, "approved")
    with contextlib.suppress(FileNotFoundError, msgspec.DecodeError):
        _, plan = msgspec.msgpack.decode(path.read_bytes(), type=StoredAnswer)
        if isinstance(plan, Plan) and plan.run == run:  # which is its digest
            return plan
    raise BadInputError(
        f"{path} is missing or damaged, so this hospital cannot tell which weights the job starts "
        "from. Run `splitledger jobs KIT`, which fetches its approval again."
    )


def loads_its_bottom(
    origin: Origin, own: Credentials, is_over: bool, patience_s: float | None
) -> bool:
    """Returns whether the job's code gives a bottom that the servers know. It may run that code.

    What was found of a job that `is_over` holds even if its code is no longer approved.
    """
    if origin.job.network.build == STAND_IN:
        return False
    note = own.enrolment / f"{origin.run}.bottom"
    choice = digest(msgspec.json.encode(replace(origin.job.network, path=None))).hex()
    match (read_line(note) or b"").decode().split():
        case [said, code, of] if of == choice and (is_over or code in origin.codes):
            return said == _KNOWN
    said, code = _build_apart(origin, patience_s)
    if own.secret_file.exists():  # as a new kit must stay as it came
        with contextlib.suppress(OSError):  # which only costs the time again
            write_private(note, with_checksum(f"{said} {code} {choice}".encode()))
    return said == _KNOWN


def _build_apart(origin: Origin, patience_s: float | None) -> list[str]:
    from splitledger.node.process import dying_with_us

    try:
        done = subprocess.run(
            [sys.executable, "-P", "-m", __name__],
            input=msgspec.msgpack.encode(origin),
            stdout=subprocess.PIPE,
            timeout=patience_s,
            check=False,
            preexec_fn=dying_with_us(),
        )
    except subprocess.TimeoutExpired:
        raise BadInputError(f"The network of job {origin.name} is slow to build.") from None
    said = done.stdout.decode(errors="replace").rpartition("\0")[2]
    if done.returncode:
        said = f"The process that built the network ended with status {done.returncode}."
    if said.partition(" ")[0] not in (_KNOWN, _SECRET):
        raise BadInputError(said)
    return said.split()


def _main() -> None:
    from splitledger.learning import numerics

    numerics.pin()
    from splitledger.learning.network.approval import require_code
    from splitledger.learning.network.building import network_of
    from splitledger.learning.network.origin import is_bottom_known
    from splitledger.node.crashes import in_child

    def as_it_is(job: Job) -> Job:
        return replace(job, privacy=Privacy(common_start=is_bottom_known(network_of(job))))

    origin = msgspec.msgpack.decode(sys.stdin.buffer.read(), type=Origin)
    try:
        code = require_code(origin.job, Policy(model_code=origin.codes))
        said = _KNOWN if in_child(as_it_is, origin.job).has_known_bottom else _SECRET
        said += f" {code}"
    except BadInputError as error:
        said = str(error)
    print(f"\0{said}", end="")  # after whatever the code has printed


if __name__ == "__main__":
    _main()
