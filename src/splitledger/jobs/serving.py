"""`splitledger serve` at a hospital or a trunk server. A ledger member knows nothing of jobs.

`splitledger start` is the same, but begins no later job, and ends with the first job's process.
"""

from pathlib import Path

from splitledger.config.node import role_of
from splitledger.jobs.contacts import Contacts
from splitledger.jobs.duties import Node
from splitledger.jobs.queue_replica import QueueReplica
from splitledger.jobs.site import Site
from splitledger.storage.files import exclusive
from splitledger.transport.door import Door


async def serve(
    node_file: Path, log_format: str, metrics_file: Path | None, is_for_one_job: bool = False
) -> None:
    copy = QueueReplica(node_file)
    config, role = copy.config, role_of(copy.config.name)
    with exclusive(copy.queue_folder):
        door = Door(copy.credentials, config.servers, config.listen) if role == "trunk" else None
        with Contacts(copy, config.queue_egress_path, door) as contacts:
            node: Node
            if door:
                from splitledger.jobs.server import Server  # with the client for etcd

                node = Server(copy, contacts, log_format, door)
            else:
                node = Site(copy, contacts, log_format, metrics_file)
            node.is_for_one_job = is_for_one_job
            await node.run()
