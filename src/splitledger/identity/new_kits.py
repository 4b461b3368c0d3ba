"""Holds a hospital's new kit to the files that `provision` writes.

The kit comes from the operator. Any other file in it could be a secret or weights that the operator
knows, or code that takes the place of what the hospital reviews. No file can show that the hospital
itself has used a kit, as the operator could have put that file there too. A person must say so.
"""

import tomllib
from collections.abc import Iterator
from pathlib import Path

from msgspec.structs import fields

from splitledger.config.files import read_toml
from splitledger.config.folder import RunFolder
from splitledger.config.node import NodeConfig
from splitledger.config.scans import Scans
from splitledger.errors import BadInputError
from splitledger.identity.credentials import Credentials
from splitledger.storage.records import records_path

_MOST_NAMED = 8
# These keys of `[scans]` turn a check off, which only the hospital may do. Each has its default.
RISKS_IN_SCANS = {
    each.name: each.default
    for each in fields(Scans)
    if each.default is False or each.name == "measurements"
}


def require_as_provisioned(kit: RunFolder, name: str) -> None:
    own = Credentials(kit.credentials(name))
    public = own.core_authority, own.edge_authority, own.core_revoked, own.edge_revoked
    written = {kit.job_file, kit.node_file(name), own.generation}
    written.add(kit.state(name) / "lock")  # which `preflight` leaves, and which nothing reads
    written |= {own.folder / path.name for path in public}
    folders = kit.code, kit.scans(name).parent, kit.state(name)
    written |= set(filter(Path.is_dir, folders))
    if others := sorted(path for path in _files_in(kit.root) if not _is_one_of(path, written)):
        named = ", ".join(repr(str(path.relative_to(kit.root))) for path in others[:_MOST_NAMED])
        more = f" and {len(others) - _MOST_NAMED:,} more" if others[_MOST_NAMED:] else ""
        raise BadInputError(
            f"{kit.root} has files or links that a hospital's new kit does not have: "
            f"{named}{more}. If they came with the kit, do not use the kit, and ask the operator "
            "for another. If this hospital has used the kit before, as for a renewal, add "
            "`--used-kit`."
        )
    _require_no_detour(kit, name)


def require_no_lost_secret(kit: RunFolder, config: NodeConfig) -> None:
    """A request makes a secret if there is none, and no other secret can stand in for the first."""
    own = Credentials(Path(config.credentials))
    traces = config.history_path, records_path(Path(config.state)), *kit.root.glob("jobs/*/run")
    if not own.secret_file.exists() and (trace := next(filter(Path.exists, traces), None)):
        raise BadInputError(
            f"{own.secret_file} is missing, but {trace} shows that this hospital has had a secret, "
            "without which it cannot continue a job or rebuild a model. Restore that folder from "
            "its backup. If the secret is lost for good, keep this kit, and ask the operator for "
            "a kit under a new name."
        )


def _require_no_detour(kit: RunFolder, name: str) -> None:
    """Any of those files, or a folder beside the kit, could hide terms, a secret or code."""
    config = read_toml(node_file := kit.node_file(name), NodeConfig)

    def leads_to(path: str, usual: Path) -> bool:
        return (node_file.parent / path).resolve() == usual.resolve()

    detours = {
        "job": not leads_to(config.job, kit.job_file),
        "credentials": not leads_to(config.credentials, kit.credentials(name)),
        "state": not leads_to(config.state, kit.state(name)),
        "history": config.history and not leads_to(config.history, kit.history(name)),
        "egress": config.egress and not leads_to(config.egress, kit.egress(name)),
        "mirror": config.mirror,  # on whose word the servers prune
        "policy_from": config.policy_from,
        "scans.dataset": config.scans and config.scans.dataset,
        "scans.dicomweb": config.scans and config.scans.dicomweb,
    }
    if key := next(filter(detours.get, detours), None):
        raise BadInputError(
            f"{node_file}: `{key}` leads to a file that a hospital's new kit does not use. If the "
            "kit came so, do not use it, and ask the operator for another. If this hospital has "
            "set that key, add `--used-kit`."
        )
    table = tomllib.loads(node_file.read_text("utf-8")).get("policy", {})
    given = [f"`policy.{key}`" for key in table] + ["`own_mark`"] * (config.own_mark is not None)
    given += [f"`scans.{key}`" for key in RISKS_IN_SCANS if getattr(config.scans, key, False)]
    if given:
        raise BadInputError(
            f"{node_file}: a new kit must not have {', '.join(given)}, because only the hospital "
            "may set its terms and accept a risk. Remove those keys. If the hospital wants them, "
            "set them after this command."
        )


def _is_one_of(path: Path, written: set[Path]) -> bool:
    return path in written and not path.is_symlink()


def _files_in(folder: Path) -> Iterator[Path]:
    """And the empty folders. A link is not followed, and an unreadable folder is an error."""
    for path in folder.iterdir():
        if path.is_dir() and not path.is_symlink() and any(path.iterdir()):
            yield from _files_in(path)
        else:
            yield path
