"""`splitledger serve` and `start` at a hospital or a trunk server. A member knows no jobs."""

from pathlib import Path

from splitledger.config.node import role_of
from splitledger.jobs.contacts import Contacts
from splitledger.jobs.queue_replica import QueueReplica
from splitledger.jobs.site import Site
from splitledger.jobs.start import SiteForOneJob
from splitledger.jobs.switching.machine import Machine, open_jobs_of
from splitledger.jobs.switching.switcher import keep_ready
from splitledger.storage.files import exclusive
from splitledger.transport.door import Door
from splitledger.transport.resting import may_rest


async def serve(
    node_file: Path, log_format: str, metrics_file: Path | None, is_for_one_job: bool = False
) -> None:
    copy = QueueReplica(node_file)
    config, role = copy.config, role_of(copy.config.name)
    with exclusive(copy.kit.queue), may_rest():
        door = Door(copy.credentials, config.servers, config.listen) if role == "trunk" else None
        with Contacts(copy, config.queue_egress_path, door) as contacts:
            machine = Machine(config.name, copy.node_file, lambda: open_jobs_of(copy))
            switching = keep_ready(machine, contacts.network.trust)
            if door:
                from splitledger.jobs.server import Server, ServerForOneJob  # with etcd's client

                server = ServerForOneJob if is_for_one_job else Server
                await server(copy, contacts, log_format, door).run(switching)
            else:
                site = SiteForOneJob if is_for_one_job else Site
                await site(copy, contacts, log_format, metrics_file).run(switching)
