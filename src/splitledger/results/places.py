"""From the folder that a user names, a kit or a run's, to a hospital's part of a snapshot.

A kit has one node's file, and reaches the trunk through the servers. A folder with several is a
run's, or kits copied over each other: there the user names a hospital, and the disks are at hand.
"""

import contextlib
from collections.abc import Iterator
from pathlib import Path

from splitledger.audit.findings import Findings
from splitledger.audit.log import Log
from splitledger.audit.sources.servers import TrunkServers
from splitledger.config.folder import RunFolder, load_kit
from splitledger.config.names import in_order
from splitledger.config.node import NodeConfig, role_of
from splitledger.errors import BadInputError
from splitledger.hospital.dropping import gather_lists
from splitledger.learning import own_statistics
from splitledger.protocol.entries import TRUNK
from splitledger.results.trunks import Chosen, choose_in
from splitledger.storage.files import exclusive


def hospital_in(place: Path, name: str | None) -> NodeConfig:
    """Returns a hospital's node file, once its credentials have all the drops that it has made.

    The name can be left out where there is only one.
    """
    gather_lists(config := _node_file_in(place, name))
    return config


def _node_file_in(place: Path, name: str | None) -> NodeConfig:
    folder = RunFolder(place)
    if has_several_nodes(folder):
        names = [path.stem for path in folder.node_files() if role_of(path.stem) == "hospital"]
        if name is None and len(names) == 1:
            name = names[0]
        if name is None or name not in names:
            example = in_order(names)[0] if names else "NAME"
            raise BadInputError(
                f"Each hospital in {place} has a model of its own. Name one of those hospitals, as "
                f"in `--hospital {example}`."
            )
        return folder.node(name)
    config = load_kit(place)
    if role_of(config.name) != "hospital" or name not in (None, config.name):
        wanted = name or "a hospital"
        raise BadInputError(f"{place} is the kit of {config.name}. Name the kit of {wanted}.")
    return config


def has_several_nodes(folder: RunFolder) -> bool:
    return len(folder.node_files()) > 1


def has_stopped(folder: RunFolder) -> bool:
    """Whether all the disks are here, and no launcher is at work on them."""
    if not folder.is_on_one_machine:
        return has_several_nodes(folder)
    try:
        with exclusive(folder.launcher):
            return True
    except BadInputError:
        return False
    except OSError:  # a folder that cannot be written to has no launcher
        return True


@contextlib.contextmanager
def snapshot_at_servers(
    operator: NodeConfig, number: int | None, party: str = TRUNK
) -> Iterator[tuple[TrunkServers, Log, Chosen]]:
    """Reads the log from the servers, and chooses a snapshot whose parts they can be asked for."""
    with TrunkServers(operator) as servers:
        log = servers.read_log(Findings())
        yield servers, log, choose_in(log, number, party)


def fetch_trunk_part(
    operator: NodeConfig, number: int | None, hospital: str | None
) -> tuple[Chosen, bytes]:
    """The trunk's part of a snapshot, which only an operator may ask for.

    Beside it are the running statistics of the hospital that it is for, and no other's.
    """
    with snapshot_at_servers(operator, number, hospital or TRUNK) as (servers, _, chosen):
        if hospital and hospital not in chosen.snapshot.parts:
            raise BadInputError(
                f"Snapshot {chosen.number} does not include {hospital}. Check `--hospital`, or "
                "choose another with `--snapshot`."
            )
        assert chosen.snapshot.trunk_blob is not None
        part = servers.fetch(chosen.snapshot.trunk_blob)
        own = chosen.snapshot.statistics_of(hospital or "")
        told = chosen.snapshot.as_told_to(hospital or "")
        origin = own_statistics.Origin(operator.run, chosen.number, told)
        return chosen, own_statistics.side_by_side(part, servers.fetch(own) if own else b"", origin)
