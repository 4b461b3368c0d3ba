"""Holds a process to the code that its node's policy has approved.

The code's folder comes from the alliance, and Python would run more of it than the digest covers:
bytecode in `__pycache__`, a compiled module beside a reviewed one, or a file that is named after
a library which PyTorch tries to import. So once the digest is approved, this process imports only
the digest's own files from that folder, and compiles each from its source.
"""

import contextlib
import functools
import logging
import os
import sys
import tomllib
from collections.abc import Iterable
from importlib import machinery
from pathlib import Path
from types import CodeType, ModuleType

from splitledger.config.folder import RunFolder
from splitledger.config.job import Job, load_job
from splitledger.config.network import STAND_IN
from splitledger.config.node import NodeConfig, load_node, role_of
from splitledger.config.policy import Policy
from splitledger.errors import BadInputError
from splitledger.learning.network.user_code import (
    PIP_FOLDERS,
    code_digest,
    lies_in_its_path,
    named_folders,
    sources,
)
from splitledger.system.whole_files import files_under

log = logging.getLogger(__name__)

_MODULE_SUFFIXES = (*machinery.SOURCE_SUFFIXES, *machinery.EXTENSION_SUFFIXES)


def require_approved(job: Job, policy: Policy | None) -> str:
    """Call this before any of the job's code is imported. It returns the code's digest."""
    code = require_code(job, policy)
    (policy or Policy()).require_privacy(job)
    return code


def require_code(job: Job, policy: Policy | None) -> str:
    """The gate itself, for work from which nothing leaves the machine."""
    network = job.network
    code = code_digest(network)
    covered = [] if network.build == STAND_IN else [str(path) for _, path in sources(network)]
    (policy or Policy()).require_code(job, code, [*covered, *network.files])
    if network.path is None:
        return code
    if not _is_installed(folder := _absolute(network.path)):
        _import_only(approved := _approved_in(folder, job), folder)
        if (real := Path(network.path).resolve()) != folder:  # which code may put on the path
            _import_only({real / each.relative_to(folder) for each in approved}, real)
        reviewed = approved & {_absolute(folder / each) for each in (*covered, *network.files)}
        if network.build != STAND_IN and not lies_in_its_path(network):
            return code  # it is installed, perhaps in the project's own `.venv`
        modules = (each for each in reviewed if each.name.endswith(_MODULE_SUFFIXES))
        for name in (each.relative_to(folder) for each in modules):
            if (real / name).resolve() != real / name:  # even one inside shifts its parents
                raise BadInputError(
                    f"{folder / name} is a link out of its place, and may lead to code that the "
                    "digest does not cover. Put a copy of the file in its place."
                )
    elif folder.resolve() != Path(network.path).resolve():  # by `..` after a link
        raise BadInputError(
            f"`network.path` is spelt like {folder}, but leads to {Path(network.path).resolve()}. "
            "Give the code's folder without `..`."
        )
    return code


def require_code_in(folder: RunFolder, job: Job) -> Job:
    """For a command that is given no node. Each hospital in the job's folder has a say.

    Gathered kits also have folders of hospitals that were never asked. Those have a say only if
    no other is there, or a job could escape a kit's policy by leaving that hospital out.
    """
    nodes = map(load_node, filter(_is_node_file, folder.node_files()))
    hospitals = [node for node in nodes if role_of(node.name) == "hospital"]
    asked = [node for node in hospitals if node.name in (*job.hospitals, *node.admitted)]
    hospitals = asked or hospitals
    for policy in {node.policy for node in hospitals}:
        require_code(job, policy)
    if not folder.is_on_one_machine:
        for node in hospitals:
            _require_own_dataset(job, node, folder)
    return job


def _require_own_dataset(job: Job, node: NodeConfig, folder: RunFolder) -> None:
    """A `Dataset` is code that no digest covers, so a kit's job may name only the site's own."""
    if job.scans and job.scans.dataset:
        named, own = job.scans.of(node.name), node.scans
        if not own or (named.dataset, named.path) != (own.dataset, own.path):
            raise BadInputError(
                f"{folder.job_file}: `scans.dataset` names {named.dataset}, which is code that "
                f"{node.name}'s node file does not name. Remove `[scans]` from the job file."
            )


def _is_node_file(path: Path) -> bool:
    """A user's project may have a folder `config` of its own."""
    with contextlib.suppress(tomllib.TOMLDecodeError, UnicodeDecodeError):
        return {"run", "credentials"} <= tomllib.loads(path.read_text("utf-8")).keys()
    return False


def load_approved_job(path: Path) -> Job:
    """From a job file, which may be that of a hospital's kit."""
    return require_code_in(RunFolder(path.parent), load_job(path))


def _is_installed(folder: Path) -> bool:
    """Whether it holds the site's own libraries. Its name is no proof, as a kit may choose that."""
    return folder.name in PIP_FOLDERS and folder in map(_absolute, sys.path)


def _approved_in(folder: Path, job: Job) -> set[Path]:
    """The files that may be imported, and the folders between them and `folder`."""
    files = set[Path]()
    if job.network.build != STAND_IN:  # whose digest covers no file
        files |= {_absolute(path) for _, path in sources(job.network)}
        files |= {folder / name for name in job.network.files if lies_in_its_path(job.network)}
    both = folder, Path(str(job.network.path)).resolve()
    if (scans := job.scans) and scans.dataset and scans.path and _absolute(scans.path) in both:
        own = scans.dataset.partition(":")[0].partition(".")[0]  # which the site itself has named
        files |= {folder / f"{own}.py", *files_under(folder / own, "*.py")}
    return {place for file in files for place in (file, *file.parents) if folder in place.parents}


def _import_only(approved: set[Path], folder: Path) -> None:
    """The site's own folders inside `folder`, such as a virtual environment, are left alone."""
    before = [*map(_absolute, sys.path)]
    packages = [place for place in approved if place.parent == folder]

    def is_within(place: Path, entries: Iterable[str | Path]) -> bool:
        inside = (each for each in map(_absolute, entries) if folder in each.parents)
        return any(map(place.is_relative_to, inside))

    def is_confined(entry: str) -> bool:
        if (place := _absolute(entry)) == folder or is_within(place, packages):
            return True
        # The code itself may have put a subfolder on the path, or the target of a link to one.
        known = [*before, *map(_absolute, named_folders())]
        if is_within(place, sys.path):
            return not is_within(place, known)
        added = (each for each in map(_absolute, sys.path) if each not in known)
        is_added = any(map(place.is_relative_to, added)) and not is_installed(place)
        return is_added and any(map(place.is_relative_to, linked()))

    def is_installed(place: Path) -> bool:
        return any(place.is_relative_to(each) for each in before if each.name in PIP_FOLDERS)

    @functools.cache
    def linked() -> list[Path]:
        inner = (Path(place, name) for place, names, _ in os.walk(folder) for name in names)
        return [each.resolve() for each in inner if each.is_symlink()]

    def finder_for(entry: str) -> _ApprovedFinder:
        if not is_confined(entry):
            raise ImportError("another hook must take this path")
        return _ApprovedFinder(entry, approved)

    _compiled_from_source().update(approved)
    sys.path_hooks.insert(0, finder_for)
    for entry in [*filter(is_confined, sys.path_importer_cache)]:
        del sys.path_importer_cache[entry]


@functools.cache
def _compiled_from_source() -> set[Path]:
    """Also by a loader that the code has made itself, which would trust `__pycache__`."""
    files, usual_code = set[Path](), machinery.SourceFileLoader.get_code

    def get_code(loader: machinery.SourceFileLoader, fullname: str) -> CodeType | None:
        if _absolute(loader.path) not in files:
            return usual_code(loader, fullname)
        return loader.source_to_code(loader.get_data(loader.path), loader.path)

    machinery.SourceFileLoader.get_code = get_code  # type: ignore[assignment, method-assign]
    return files


class _ApprovedFinder(machinery.FileFinder):
    def __init__(self, entry: str, approved: set[Path]) -> None:
        compiled = machinery.ExtensionFileLoader, machinery.EXTENSION_SUFFIXES
        super().__init__(entry, compiled, (machinery.SourceFileLoader, machinery.SOURCE_SUFFIXES))
        self._approved = approved

    def find_spec(self, name: str, target: ModuleType | None = None) -> machinery.ModuleSpec | None:
        if (spec := super().find_spec(name, target)) is None:
            return None
        place = spec.origin or Path(self.path, name.rpartition(".")[2])  # or a bare folder
        if _absolute(place) in self._approved:
            return spec
        log.warning("%s is not imported, because the code's digest does not cover it.", place)
        return None


def _absolute(path: str | Path) -> Path:
    """Links are not followed, as a file that is a link still lies in its folder."""
    return Path(os.path.normpath(Path(path).absolute()))
