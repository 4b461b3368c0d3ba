"""Names the files that a network's build needs, and that its job does not list.

`own_files.py` sees only what Python opens, and a library may open a file from C or Rust, as
`from_pretrained` does with `model.safetensors`. Nodes would then fail, or start from other weights.
So the network is built from a copy of just what a node would get. If that build differs, the
folder's other files are put back by halves, until only those that it needs are left.
"""

import contextlib
import itertools
import sys
import tempfile
from collections.abc import Callable, Iterator
from pathlib import Path
from types import ModuleType

import torch
from blake3 import blake3
from msgspec.structs import replace

from splitledger.config.job import Job
from splitledger.config.network import STAND_IN, NetworkChoice
from splitledger.errors import BadInputError, is_passing
from splitledger.learning.network.building import as_defined, fault, network_of
from splitledger.learning.network.check import check_optimiser
from splitledger.learning.network.check_task import check_task, try_evaluation
from splitledger.learning.network.definition import Setting
from splitledger.learning.network.joined import layers_of
from splitledger.learning.network.own_files import how_to_list, watched, with_files
from splitledger.learning.network.user_code import (
    PIP_FOLDERS,
    copy_code,
    folder_of,
    is_copied,
    sources,
)
from splitledger.learning.studies import SYNTHETIC_FINDINGS
from splitledger.learning.tensors import encode

_MOST_BUILDS = 40  # after which the message names folders, or more files than are needed


def listing_files(job: Job) -> Job:
    """Returns the job with every file in `network.files` that building or training opens."""
    with watched(job.network):
        network = network_of(job)
        with contextlib.suppress(Exception):  # `check_network` says what is wrong
            values = network.made_up_scans(2)
            for part in network.parts:
                skips = network.made_up_skips(part, 2)
                values = part.train(part.initial, values, skips=skips).output
            network.loss(values, torch.zeros(2, *network.label_shape))
            check_task(job, network, values)  # which calls its task, `augment` and `schedule`
        for part in network.in_rounds if job.network.one_model else network.parts:
            with contextlib.suppress(Exception):
                check_optimiser(network, part)
        with contextlib.suppress(Exception):
            try_evaluation(job, network)
    return replace(job, network=with_files(job.network))


def require_what_it_builds_from(job: Job) -> Job:
    """Raises `BadInputError` if this machine may lack a library or a file that the network needs.

    Otherwise a network that cannot be built here could not be built by any node.
    """
    findings = len(job.data.findings) or SYNTHETIC_FINDINGS
    as_defined(job.network, Setting(findings, (job.seed,), job.versions.arithmetic))
    try:
        network_of(job)
    except BadInputError as error:
        if is_passing(error) or _is_for_a_lack(error):
            raise
    return job


def _is_for_a_lack(error: BaseException | None) -> bool:
    is_a_lack = isinstance(error, ImportError | OSError)
    return is_a_lack or (error is not None and _is_for_a_lack(error.__context__))


def require_files_listed(job: Job) -> Job:
    """Raises `BadInputError` if a new job lacks a file. It spoils imports, so use `in_child`."""
    choice = job.network
    if choice.build == STAND_IN or job.versions.arithmetic < 2 or not is_copied(choice):
        return job
    folder, setting = folder_of(choice), network_of(job).setting
    wanted = _digest_of_build(choice, setting)
    with tempfile.TemporaryDirectory(prefix="splitledger-") as scratch:

        def problem_with(others: list[Path]) -> str | None:
            try:
                with _in_a_copy(choice, folder, others, Path(scratch)) as copy:
                    is_same = _digest_of_build(copy, setting) == wanted
            except BadInputError as error:
                if is_passing(error):
                    raise
                return str(error.__cause__ or error)
            return None if is_same else "its first weights differ"

        if problem_with([]) is None:
            return job
        code = (path.parent.resolve() / path.name for _, path in sources(choice))
        others = list(_unlisted(folder, {*code, *(folder / name for name in choice.files)}))
        if (problem := problem_with(others)) is None:
            needed = _fewest(others, lambda some: problem_with(some) is None)
            names = [path.relative_to(folder).as_posix() for path in needed]
            raise fault(choice, how_to_list(choice, names))
        if scratch in problem:
            raise fault(
                choice,
                f"it needs a file outside {folder}, and so fails in a node's copy of that folder "
                f"({problem}). Move the file into the code's folder.",
            )
    # No file is to blame. The code cannot be imported twice in one process, which no node does, or
    # its weights differ at each call, which `check_network` reports.
    return job


def _digest_of_build(choice: NetworkChoice, setting: Setting) -> bytes:
    found = blake3()
    for layer in layers_of(as_defined(choice, setting)).values():
        for name, tensor in (*layer.named_parameters(), *layer.named_buffers()):
            found.update(encode({name: tensor.detach().to_dense().real.float().contiguous()}))
    return found.digest()


@contextlib.contextmanager
def _in_a_copy(
    choice: NetworkChoice, folder: Path, others: list[Path], scratch: Path
) -> Iterator[NetworkChoice]:
    """Meanwhile the code is imported afresh from a copy, which also has links to `others`."""
    with tempfile.TemporaryDirectory(dir=scratch) as place:
        copy_code(choice, copy := Path(place).resolve() / "network")
        for path in others:
            (link := copy / path.relative_to(folder)).parent.mkdir(parents=True, exist_ok=True)
            link.symlink_to(path)
        search_path, originals = [*sys.path], _forget_modules_in(folder)
        sys.path[:] = [str(copy) if Path(each).resolve() == folder else each for each in sys.path]
        try:
            with contextlib.chdir(copy if Path.cwd() == folder else "."):
                yield replace(choice, path=str(copy))
        finally:
            _forget_modules_in(copy)
            sys.path[:] = search_path
            sys.modules.update(originals)


def _forget_modules_in(folder: Path) -> dict[str, ModuleType]:
    """Takes the folder's modules out of `sys.modules`, but none of a virtual environment in it."""

    def is_own(name: str) -> bool:
        path = Path(getattr(sys.modules[name], "__dict__", {}).get("__file__") or "/")
        is_ours = name.partition(".")[0] in ("__main__", "splitledger", *sys.stdlib_module_names)
        return path.is_relative_to(folder) and not (is_ours or {*path.parts} & {*PIP_FOLDERS})

    return {name: sys.modules.pop(name) for name in [*filter(is_own, [*sys.modules])]}


def _unlisted(folder: Path, listed: set[Path]) -> Iterator[Path]:
    """Yields each file that is not listed, and each whole folder in which none is."""
    for path in sorted(folder.iterdir()):
        if any(path in each.parents for each in listed):
            yield from _unlisted(path, listed)
        elif path not in listed and path.name != "__pycache__":
            yield path


def _fewest(paths: list[Path], suffice: Callable[[list[Path]], bool]) -> list[Path]:
    """Returns the files among and below `paths` without which the rest do not suffice."""
    needed, groups = list[Path](), [paths]
    for _ in range(_MOST_BUILDS):
        if not groups:
            break
        group = groups.pop()
        if suffice([*needed, *itertools.chain(*groups)]):
            continue
        if len(group) == 1 and group[0].is_dir():
            group = sorted(group[0].iterdir()) or group
        elif len(group) == 1:
            needed += group
            continue
        groups += filter(None, (group[: len(group) // 2], group[len(group) // 2 :]))
    return sorted([*needed, *itertools.chain(*groups)])
