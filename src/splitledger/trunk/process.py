"""What `splitledger trunk` runs: a trunk server on real sockets, disks and etcd."""

import contextlib
import functools
import logging
import random
from collections.abc import Callable, Coroutine
from pathlib import Path
from typing import Any, TypeVar

from msgspec.structs import replace

from splitledger.concurrency import Waits, race
from splitledger.config.job import Job, load_job
from splitledger.config.node import NodeConfig, host_of
from splitledger.errors import BadInputError, DrainedError, FatalError
from splitledger.identity.certificates import Certificate
from splitledger.identity.credentials import Credentials
from splitledger.learning.network.approval import require_code
from splitledger.ledger.client import EtcdLedger
from splitledger.process import ThreadWorkers, live_in
from splitledger.protocol.budget import holds_a_pass, left_by_rounds
from splitledger.protocol.machines import FEWEST_ZONES, Machines
from splitledger.protocol.models import ModelError, TrunkSizes
from splitledger.storage.blobs import BlobFiles, BlobStore
from splitledger.storage.files import PartFiles
from splitledger.storage.log_end import LogEnd
from splitledger.storage.ownership import own_records, server_of
from splitledger.storage.room import Gauge
from splitledger.storage.stored_note import StoredNote
from splitledger.transport.network import TlsNetwork
from splitledger.transport.routes import is_inbox
from splitledger.transport.session import CHUNK_BYTES
from splitledger.transport.upkeep import keep_up, watch
from splitledger.trunk.calls import AwaitedWorkers
from splitledger.trunk.capacity import (
    FEWEST_PASSES,
    budget_mib_for,
    computing_at_once,
    credits_for,
    own_budget_mib,
)
from splitledger.trunk.forks import ForkedTrunk, beside_a_pass, beside_the_rounds
from splitledger.trunk.keeper import Closing, Keeper, ServerPorts
from splitledger.trunk.log.salvage import start_again_for, take_back_if_due
from splitledger.trunk.server import TrunkServer
from splitledger.trunk.shared_memory import allocate_aside

log = logging.getLogger(__name__)

K = TypeVar("K", bound=Keeper)
Work = Coroutine[Any, Any, None]

# Three may wait for the optimiser: for the latest state, and for two old ones. Two add and hash.
_ROUNDS_THREADS = 5


def check_budget(job: Job, path: Path, sizes: TrunkSizes) -> None:
    """A pass counts as a full batch, however small the sites are: a larger one may be admitted.

    No site may hold more than half of the budget, but it may always hold one pass. With less than
    two passes, slow sites get half of the servers, so a job of several sites then needs two.
    """
    pass_bytes, weights_bytes = sizes.pass_bytes, sizes.weights_bytes
    whole_bytes = pass_bytes + beside_a_pass(weights_bytes)
    rounds = weights_bytes, beside_the_rounds(sizes)
    advised_mib = budget_mib_for(FEWEST_PASSES, sizes)
    setting = f"{path}: `trunk_memory_mib` is {job.trunk_memory_mib}"
    fix = f"Raise it to {advised_mib} or more, which is enough for two steps."
    if pass_bytes > (budget_bytes := job.trunk_memory_mib << 20):
        raise BadInputError(f"{setting}, too small for one step. {fix}")
    if not holds_a_pass(budget_bytes, min(whole_bytes, budget_bytes), *rounds):
        raise BadInputError(
            f"{setting}, too small for one step beside the updates of a trunk that has "
            f"{(weights_bytes + sizes.frozen_bytes) / 2**20:,.1f} MiB of weights. {fix}"
        )
    if len(job.hospitals) == 1 or left_by_rounds(budget_bytes, *rounds) >= 2 * whole_bytes:
        return
    if job.trunk_servers == 1:
        raise BadInputError(
            f"{setting}, so the only trunk server would hold one step at a time, and the hospitals "
            f"would wait for each other. {fix}"
        )
    log.warning(
        "%s, so a trunk server holds only one step at a time. Slow hospitals then get only half of "
        "the servers, and wait for the quick ones while only one server is running. %s",
        setting,
        fix,
    )


async def run_server(config: NodeConfig, closing: Closing | None = None) -> None:
    """`closing` is given if the job has given the ledger up."""
    job, credentials = load_job(Path(config.job)), Credentials(Path(config.credentials))

    async def compute(model: ForkedTrunk) -> None:
        terms = replace(
            model.terms(),
            authority=Certificate.read(credentials.edge_authority).der,
            hosts=Machines.at(config.servers).hosts,
            fewest_machines=1 if config.trial else FEWEST_ZONES,
        )
        check_budget(job, Path(config.job), model.sizes)
        credits = config.credits or credits_for(job, config.threads)
        own = replace(job, trunk_memory_mib=own_budget_mib(job, config, model.sizes))
        make = functools.partial(TrunkServer, config.name, config.run, own, terms, model, credits)

        def run(server: TrunkServer) -> Work:
            model.limit_bytes = server.bytes_for_passes
            work = server.run_closed(closing) if closing else server.run()
            return race(work, model.end_with_the_fork_server())

        rounds_bytes = beside_the_rounds(model.sizes)
        await _live(config, job, make, run, not closing, rounds_bytes)

    try:
        if config.policy:
            require_code(job, config.policy)
        start = credentials.starting_weights()
        with contextlib.closing(ForkedTrunk(job, start, Path(config.state))) as model:
            del start  # which the fork server has now
            await compute(model)
    except (BadInputError, FatalError, ModelError, MemoryError) as error:
        if closing is None:
            raise
        log.warning("only keeps this job's log and replicas, as it cannot compute: %s", error)
        make = functools.partial(Keeper, config.name, config.run, job, None)
        await _live(config, job, make, lambda it: it.run_closed(closing), is_open=False)


def _members_nearest_first(config: NodeConfig) -> list[str]:
    """Returns the members' addresses. One on this machine saves two hops in every commit."""
    members = [member.client for member in config.members.values()]
    random.shuffle(members)  # so that the servers spread over them
    own = host_of(config.servers[config.name]) if config.name in config.servers else None
    return sorted(members, key=lambda address: host_of(address) != own)


async def _live(
    config: NodeConfig,
    job: Job,
    make: Callable[[ServerPorts], K],
    run: Callable[[K], Work],
    is_open: bool,
    rounds_bytes: int = 0,
) -> None:
    """Makes a server for each generation of the ledger, and runs it."""
    state, credentials = Path(config.state), Credentials(Path(config.credentials))
    members = _members_nearest_first(config)
    names = {member.client: name for name, member in config.members.items()}
    passes = AwaitedWorkers(computing_at_once(job, config.threads))
    rounds, gauge = ThreadWorkers(_ROUNDS_THREADS, "rounds"), Gauge(state)
    log.info("starting in run %s, on %s", config.run, config.listen)

    owner = server_of(config.run)

    async def serve_a_generation(network: TlsNetwork, waits: Waits) -> None:
        revocations = network.trust.revocations
        generation, tls = revocations.generation, revocations.guard(credentials.client_context())
        async with contextlib.AsyncExitStack() as stack:
            records = await stack.enter_async_context(own_records(state, owner, waits))
            ledger = EtcdLedger(members, tls, generation.number, credentials.job, names)
            stack.push_async_callback(ledger.close)
            files = stack.enter_context(contextlib.closing(BlobFiles(state)))
            blobs, parts = BlobStore(files), PartFiles(state, waits)
            ports = ServerPorts(
                network,
                ledger,
                records,
                blobs,
                parts,
                passes,
                rounds,
                waits,
                generation,
                gauge.read,
                rounds_bytes,
                can_be_dialled=lambda: not network.trust.certificate_obstacle,
                is_under_serve=is_inbox(config.listen or ""),
                zones=config.zones,
                sightings=network.sightings,
                stripe_bytes=CHUNK_BYTES,
                aside=functools.partial(allocate_aside, config.state),
            )
            server = make(ports)
            archive = server.archive
            left_out = take_back_if_due(archive, state, records.read("checkpoint", 0) is None)
            note = StoredNote(credentials.folder, config.run, generation.number)
            archive.note_stored(note.position)
            network.trust.has_left = lambda name: name in server.archive.state.retired
            later = revocations.until_later_than(*generation.rank)
            await race(
                run(server),
                keep_up(network, waits) if is_open else watch(network, waits),
                gauge.run(),
                records.keep_rereading(),
                note.keep_noting(lambda: archive.once_stored),
                start_again_for(left_out, archive),
                later,
            )
            if revocations.generation == generation:  # the job is closed, and all of it is here
                LogEnd(generation.number, archive.durable, archive.state.saved).write(state)

    async def serve(waits: Waits) -> None:
        network = TlsNetwork(credentials, config.servers, config.listen, takes_orders=is_open)
        with contextlib.closing(network):
            while True:
                before = network.trust.revocations.generation
                await serve_a_generation(network, waits)
                if network.trust.revocations.generation == before:
                    return
                log.warning("restarts, because the operator is recovering the ledger")

    try:
        await live_in(state, serve)
    except DrainedError as drained:
        log.info("%s", drained)
