"""What a later release does to show that it could take a node over. It changes nothing in the kit.

The running release asks with `splitledger upgrade NODE_FILE --rehearse`, and adds `--job` for the
node file of a job that is open. It expects status 0, and the same last line as it would print
itself: the version of PyTorch, or the job's fingerprints. No release may change any of that.
"""

import contextlib
import importlib
import itertools
import os
from importlib import metadata
from importlib.util import find_spec
from pathlib import Path

from splitledger.config.node import NodeConfig, load_node, role_of
from splitledger.config.scans import Scans
from splitledger.errors import BadInputError
from splitledger.identity.credentials import Credentials
from splitledger.system import extras

_MOST_FILES = 10_000  # of a folder of scans, at whose names it looks
_MODULES = {
    "hospital": ("jobs.serving", "hospital.process"),
    "trunk": ("jobs.serving", "jobs.server", "trunk.process"),
    "ledger": ("ledger.member.process",),
    "operator": ("jobs.commands",),
}


def pytorch_for(role: str) -> str:
    """A member computes nothing, so its PyTorch is of no account."""
    with contextlib.suppress(metadata.PackageNotFoundError):
        if role != "ledger":
            return f"PyTorch {metadata.version('torch').partition('+')[0]}"
    return "no PyTorch"


def rehearse(node_file: Path, with_job: bool) -> str:
    """Raises what the node would raise as it starts. The numerics must have been pinned."""
    config = load_node(node_file)
    extras.require(role := role_of(config.name))
    job = config.own_job()
    Credentials(Path(config.credentials)).client_context()
    for module in _MODULES[role]:
        importlib.import_module(f"splitledger.{module}")
    if role == "ledger":
        from splitledger.ledger.member.etcd import find_etcd

        find_etcd()
    if role == "hospital" and job.scans:
        _try_the_reader(job.scans.of(config.name), config.name)
    return _bits_of(config) if with_job else pytorch_for(role)


def _try_the_reader(scans: Scans, hospital: str) -> None:
    """Raises if the hospital's scans need a package that is missing here. It writes no cache."""
    if scans.dataset:
        from splitledger.data.own_datasets import datasets

        for _, _, dataset in datasets(scans, hospital, f"`scans.dataset` ({scans.dataset})"):
            try:
                dataset[0]
            except ImportError as error:
                raise BadInputError(f"`scans.dataset` fails: {error}. Install that.") from None
            except Exception:  # one bad item must not keep a hospital from switching
                continue
    elif scans.dicomweb:
        _require("dicomweb_client", "dicomweb")
    elif scans.folder:
        names = (name for _, _, files in os.walk(scans.folder) for name in files)
        if any(".nii" in name.lower() for name in itertools.islice(names, _MOST_FILES)):
            _require("nibabel", "nifti")


def _require(module: str, extra: str) -> None:
    if not find_spec(module):
        raise BadInputError(f"The scans need {module}. Install `splitledger[{extra}]` too.")


def _bits_of(config: NodeConfig) -> str:
    """The job's network may need a package that is missing here, or of another version."""
    from splitledger.learning.network.approval import require_code
    from splitledger.operations.preflight import terms_of

    job = config.own_job()
    if config.policy or role_of(config.name) == "hospital":
        require_code(job, config.policy)
    terms = terms_of(config.name, job)
    return f"{terms.code} {terms.numerics} {terms.trunk_numerics}"
