"""What `splitledger trunk` runs: a trunk server on real sockets, disks and etcd."""

import contextlib
import math
import random
from pathlib import Path

from msgspec.structs import replace

from splitledger.concurrency import Waits
from splitledger.config.job import BATCH_STUDIES, Job, load_job
from splitledger.config.node import NodeConfig
from splitledger.errors import BadInputError
from splitledger.learning import numerics
from splitledger.learning.terms import own_terms
from splitledger.learning.trunk import Trunk
from splitledger.ledger.client import EtcdLedger
from splitledger.process import PASS_NICENESS, ThreadWorkers, live_in
from splitledger.protocol.steps import digest
from splitledger.storage.blobs import BlobFiles
from splitledger.storage.files import PartFiles
from splitledger.storage.records import SqliteRecords
from splitledger.transport.identity import Credentials
from splitledger.transport.network import TlsNetwork
from splitledger.trunk.server import ServerPorts, TrunkServer

ROUNDS_MIB = 64  # what closing rounds takes beside the passes: gradients on their way, and states


def _one_step_mib(job: Job) -> int:
    return math.ceil(Trunk(job).held_bytes(min(BATCH_STUDIES, max(job.studies))) / 2**20)


def check_budget(job: Job, path: Path) -> None:
    if (needed_mib := _one_step_mib(job)) > job.trunk_memory_mib:
        raise BadInputError(
            f"{path}: `trunk_memory_mib` is {job.trunk_memory_mib}, too small for one step. "
            f"Raise it to {needed_mib} or more."
        )


def _leaving_room_for_rounds(job: Job) -> Job:
    """A server may use a quarter more than its budget. A small budget must make up the rest."""
    one_step_mib = _one_step_mib(job)
    for_passes_mib = max(one_step_mib, job.trunk_memory_mib * 5 // 4 - ROUNDS_MIB)
    return replace(job, trunk_memory_mib=min(job.trunk_memory_mib, for_passes_mib))


async def run_server(config: NodeConfig) -> None:
    numerics.return_large_buffers()
    job = load_job(Path(config.job))
    check_budget(job, Path(config.job))
    job = _leaving_room_for_rounds(job)
    state, credentials = Path(config.state), Credentials(Path(config.credentials))
    model = Trunk(job, credentials.starting_weights())
    terms = own_terms(job, digest(model.initial_state()))
    members = [member.client for member in config.members.values()]
    random.shuffle(members)  # so that the servers spread over them
    passes = ThreadWorkers(config.threads, "passes", PASS_NICENESS)
    rounds = ThreadWorkers(2, "rounds")

    async def serve(waits: Waits) -> None:
        async with contextlib.AsyncExitStack() as stack:
            records = stack.enter_context(contextlib.closing(SqliteRecords(state, waits)))
            network = TlsNetwork(credentials, config.servers, config.listen)
            stack.callback(network.close)
            ledger = EtcdLedger(members, credentials.client_context())
            stack.push_async_callback(ledger.close)
            blobs, parts = BlobFiles(state), PartFiles(state, waits)
            ports = ServerPorts(network, ledger, records, blobs, parts, passes, rounds, waits)
            slots = 2 * config.threads
            await TrunkServer(config.name, config.run, job, terms, model, slots, ports).run()

    await live_in(state, serve)
