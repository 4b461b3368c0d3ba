"""Which trunk servers an installation has now, by the copy of its queue in a folder.

A closed log can neither let a server go nor name a new one. Only a signed notice is believed, so a
disk that is merely missing never passes for that of a server that has left.
"""

from pathlib import Path
from typing import NamedTuple

from msgspec.structs import replace

from splitledger.config.folder import OPERATOR, RunFolder
from splitledger.config.node import NodeConfig
from splitledger.config.zones import NO_ZONES, Zones
from splitledger.identity.certificates import Certificate
from splitledger.identity.credentials import Credentials
from splitledger.protocol.alliance import Alliance
from splitledger.storage.queue_log import QueueLog, has_a_queue, loose_notices


class Installation(NamedTuple):
    addresses: dict[str, str]  # of every server that there has ever been
    gone: set[str]
    zones: Zones = NO_ZONES  # the latest that a server has told of


def read_installation(folder: RunFolder) -> Installation:
    """Empty in the folder of a `run`, whose one log says who has left."""
    kit = RunFolder(folder.authorities.parent)  # a later job's folder lies in it
    if not (has_a_queue(kit.queue) and kit.node_file(OPERATOR).exists()):
        return Installation({}, set())
    queue = _queue_in(kit, config := kit.node(OPERATOR))
    return Installation(queue.enrolled | queue.planned | config.servers, queue.gone, queue.zones)


def removed_runs(node: NodeConfig) -> set[str]:
    """Returns the jobs that the operator has removed, as far as this node's kit has heard."""
    if not has_a_queue((kit := RunFolder(Path(node.job).parent)).queue):
        return set()
    return {job.run for job in _queue_in(kit, replace(node, scans=None)).jobs if job.is_removed}


def _queue_in(kit: RunFolder, config: NodeConfig) -> Alliance:
    own = Credentials(Path(config.credentials))
    core, edge = map(Certificate.read, (own.core_authority, own.edge_authority))
    queue = QueueLog(kit.queue, Alliance(config.run, config.own_job(), (core.der, edge.der))).queue
    if not queue.is_founded:  # so release 0.2.0 was the last to use the folder
        queue.take_up(loose_notices(kit.queue))
    return queue
