"""What `splitledger trunk` runs: a trunk server on real sockets, disks and etcd."""

import asyncio
import contextlib
import functools
import logging
from collections.abc import Callable, Coroutine
from pathlib import Path
from typing import Any, TypeVar

from msgspec.structs import replace

from splitledger.config.folder import RunFolder
from splitledger.config.job import Job, load_job
from splitledger.config.node import NodeConfig
from splitledger.config.timing import CLOSED_BUILD_S, LOOK_S
from splitledger.errors import BadInputError, DrainedError, FatalError
from splitledger.identity.certificates import Certificate
from splitledger.identity.credentials import Credentials
from splitledger.learning.network.approval import require_code
from splitledger.ledger.client import EtcdLedger, members_nearest_first
from splitledger.ledger.succession import until_replaced
from splitledger.monitoring.cores import Cores
from splitledger.node.process import ThreadWorkers, live_in
from splitledger.protocol.budget import holds_a_pass, left_by_rounds
from splitledger.protocol.machines import FEWEST_ZONES, Machines
from splitledger.protocol.models import ModelError, TrunkSizes
from splitledger.protocol.sightings import Sightings
from splitledger.protocol.turns import FIRST_TURN
from splitledger.storage.blobs import BlobFiles, BlobStore
from splitledger.storage.files import (
    PartFiles,
    files_in,
    move_aside,
    part_path,
)
from splitledger.storage.log_end import LogEnd
from splitledger.storage.ownership import own_records, server_of
from splitledger.storage.queue_log import BookmarkFile
from splitledger.storage.records import record_files
from splitledger.storage.roll import read_roll
from splitledger.storage.room import Gauge
from splitledger.storage.stamps import WatchedRecords, stamp_of
from splitledger.storage.stored_note import StoredNote
from splitledger.system.concurrency import Waits, first_cause, now_s, race
from splitledger.system.outcomes import Flag, is_raised, tell_parent
from splitledger.transport.network import TlsNetwork
from splitledger.transport.routes import is_inbox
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
from splitledger.trunk.keeper import Keeper, ServerPorts
from splitledger.trunk.log.comparing import BlankedLogError
from splitledger.trunk.log.reader import TRIM_ENTRIES
from splitledger.trunk.log.salvage import Found, keep_taking_back, start_again_for, take_back_if_due
from splitledger.trunk.log.window import Window
from splitledger.trunk.reserved_room import is_reserved, keep_reserving
from splitledger.trunk.server import TrunkServer
from splitledger.trunk.share import Closing, Share, reserve_path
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


async def run_server(config: NodeConfig, share: Share | None = None) -> None:
    """Without a `share` from `serve`, it runs the first job and has the ledger to itself."""
    if share:
        config = replace(config, listen=share.listen, zones=share.zones)
    closing = share.closing if share else None
    job, credentials = load_job(Path(config.job)), Credentials(Path(config.credentials))

    is_measured = bool(share and share.generation.is_ending)  # by `recover`
    known = closing or Closing(0, 0, (), is_whole=False)

    def run_closed(server: Keeper) -> Work:
        nonlocal known
        work = server.run_closed(known)
        known = replace(known, is_whole=False)  # if it starts over, it may have lost its disk
        return work

    async def only_keep(wanted: asyncio.Event | None = None) -> None:
        def make(ports: ServerPorts) -> Keeper:
            keeper = Keeper(config.name, config.run, job, None, ports)
            keeper.wanted = wanted
            return keeper

        await _live(config, job, make, run_closed, is_open=False, share=share)

    async def is_needed(model: ForkedTrunk) -> bool:
        """Keeps the job for as long as its code takes. Returns False if nobody needs the code."""
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(CLOSED_BUILD_S):
                await model.until_built()
                return True
        wanted = asyncio.Event()

        async def until_needed() -> bool:
            await wanted.wait()
            await model.until_built()
            return True

        log.warning("only keeps this job's log and replicas, until its code has built the network")
        return bool(await race(only_keep(wanted), until_needed()))

    async def store_the_log(share: Share) -> None:
        await _until_others_write(share)
        make = functools.partial(Keeper, config.name, config.run, job, None)
        await _live(config, job, make, Keeper.run_while_starting, is_open=False, share=share)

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
            work = run_closed(server) if closing else server.run()
            sharing = []
            if share and not closing:
                sizes = model.sizes.weights_bytes, model.sizes.frozen_bytes
                note = reserve_path(Path(share.queue), config.run)
                sharing = [_keep_sharing(server, model, share), keep_reserving(note, *sizes)]
            return race(work, model.end_with_the_fork_server(), *sharing)

        rounds_bytes = beside_the_rounds(model.sizes)
        await _live(config, job, make, run, not closing, share, rounds_bytes)

    try:
        if config.policy:
            require_code(job, config.policy)
        start = credentials.starting_weights()
        with contextlib.closing(ForkedTrunk(job, start, Path(config.state))) as model:
            del start  # which the fork server has now
            if share and not (closing or is_measured):
                await race(model.until_built(), store_the_log(share))
            if not (closing or is_measured) or await is_needed(model):
                await compute(model)
    except (BadInputError, FatalError, ModelError, MemoryError) as error:
        if not (closing or is_measured):
            raise
        log.warning("only keeps this job's log and replicas, as it cannot compute: %s", error)
        await only_keep()


async def _until_others_write(share: Share) -> None:
    """Returns once other jobs have made this job's turn so long that the ledger should trim it."""
    bookmarks = BookmarkFile(Path(share.queue))
    while True:
        await asyncio.sleep(CLOSED_BUILD_S)
        with contextlib.suppress(OSError):
            mark = bookmarks.read()
            if len(mark.open) > 1 and mark.position > share.turns[-1].opened_at + TRIM_ENTRIES:
                return


async def _keep_sharing(server: TrunkServer, model: ForkedTrunk, share: Share) -> None:
    bookmarks, known = BookmarkFile(Path(share.queue)), 1
    while True:
        with contextlib.suppress(OSError, RuntimeError):  # the latter for want of a thread
            if (count := max(1, len((await asyncio.to_thread(bookmarks.read)).open))) != known:
                log.info("takes 1/%d of its memory and credits, by the number of open jobs", count)
                server.share_with(known := count)
                model.limit_bytes = server.bytes_for_passes
        await asyncio.sleep(LOOK_S)


async def _keep_reading_the_roll(folder: Path, sightings: Sightings) -> None:
    while True:
        with contextlib.suppress(OSError, RuntimeError):  # the latter for want of a thread
            sightings.note_roll(await asyncio.to_thread(read_roll, folder), now_s())
        await asyncio.sleep(LOOK_S)


def _window(
    config: NodeConfig, job: Job, label: str, ledger: EtcdLedger, share: Share | None
) -> Window:
    is_old = job.versions.rules == 1
    if not share:
        return Window(ledger, config.run, label, [FIRST_TURN], is_of_an_old_run=is_old)

    def open_through() -> int:
        mark = BookmarkFile(Path(share.queue)).read()
        return mark.open_through(config.run, share.ledger, share.last_turn)

    return Window(ledger, config.run, label, share.turns, share.last_turn, open_through, is_old)


async def _live(
    config: NodeConfig,
    job: Job,
    make: Callable[[ServerPorts], K],
    run: Callable[[K], Work],
    is_open: bool,
    share: Share | None = None,
    rounds_bytes: int = 0,
) -> None:
    """Makes a server for each generation of the ledger, and runs it.

    Under `serve` there is only one, as `serve` starts another process for the next.
    """
    state, credentials = Path(config.state), Credentials(Path(config.credentials))
    members = members_nearest_first(config)
    names = {member.client: name for name, member in config.members.items()}
    passes = AwaitedWorkers(computing_at_once(job, config.threads))
    rounds, gauge = ThreadWorkers(_ROUNDS_THREADS, "rounds"), Gauge(state)
    log.info("starting in run %s, on %s", config.run, config.listen)

    # Read only here. The server may start over on an emptied disk, and must remain the same job's.
    owner, label = server_of(config.run), credentials.job
    true_log: list[bytes] = []  # another server's, which is to replace a blanked one

    def is_room_reserved() -> bool:
        return bool(share and share.closing and is_reserved(Path(share.queue), state))

    async def serve_a_generation(network: TlsNetwork, waits: Waits) -> None:
        revocations = network.trust.revocations
        generation = share.generation if share else revocations.generation
        tls = revocations.guard(credentials.client_context())
        async with contextlib.AsyncExitStack() as stack:
            opening = own_records(state, owner, waits, WatchedRecords)
            records = await stack.enter_async_context(opening)
            assert isinstance(records, WatchedRecords)
            ledger = EtcdLedger(members, tls, share.ledger if share else generation.number, names)
            stack.push_async_callback(ledger.close)
            files = stack.enter_context(contextlib.closing(BlobFiles(state)))
            blobs, parts = BlobStore(files), PartFiles(state, waits)
            ports = ServerPorts(
                network,
                _window(config, job, label, ledger, share),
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
                aside=functools.partial(allocate_aside, config.state),
                stamp_of_part=lambda number: stamp_of(part_path(state, number)),
                are_records_as_written=records.are_as_written,
                reread_records=records.reread,
                zoned_s=share.zoned_s if share else 0,
                is_doubted=lambda: not is_raised(Flag.CHECKED),
                vouch=lambda: tell_parent(Flag.CHECKED),
                is_room_reserved=is_room_reserved,
                note_starting=lambda: tell_parent(Flag.STARTING),
                busy_share=Cores().busy_share,
                told_busy_share=Cores().busy_share,
            )
            server = make(ports)
            archive = server.archive
            if true_log and not archive.state.position:
                archive.extend(true_log)
            true_log.clear()
            note = StoredNote(credentials.folder, config.run, generation.number)
            archive.note_stored(note.position)
            reached = share.closing.reached if share and share.closing else 0
            is_due = records.read("checkpoint", 0) is None or archive.state.position < reached
            beyond_a_gap: Found = {}
            left_out = take_back_if_due(archive, state, is_due, beyond_a_gap.update)
            network.trust.has_left = lambda name: name in server.archive.state.retired
            later = (
                []
                if share
                else [until_replaced(generation.rank, revocations, credentials, members)]
            )
            parents = Path(share.queue) if share else RunFolder(Path(config.job).parent).launcher
            if is_open and (share or job.retire_after_s):
                later.append(_keep_reading_the_roll(parents, network.sightings))
            await race(
                run(server),
                keep_up(network, waits) if is_open else watch(network, waits),
                gauge.run(),
                note.keep_noting(lambda: archive.once_stored),
                start_again_for(left_out, archive),
                keep_taking_back(archive, beyond_a_gap),
                records.start_again_if_touched(),
                *later,
            )
            if share:  # the job is closed, and all of it is here
                facts = archive.durable, archive.state.saved, not archive.state.finished
                LogEnd(generation.number, *facts).write(state)

    async def serve(waits: Waits) -> None:
        network = TlsNetwork(credentials, config.servers, config.listen, takes_orders=is_open)
        with contextlib.closing(network):
            while True:
                before = network.trust.revocations.generation
                try:
                    await serve_a_generation(network, waits)
                except Exception as error:
                    if isinstance(blanked := first_cause(error), BlankedLogError):
                        # Also the damaged records, or it would take the blanked log back from them.
                        records = [*files_in(state, "damaged-*"), *record_files(state)]
                        log.warning("moves its log to %s", move_aside(records, state, "blanked"))
                        true_log[:] = blanked.true_log
                    raise
                if share or network.trust.revocations.generation == before:
                    return
                log.warning("restarts, because the operator is recovering the ledger")

    try:
        await live_in(state, serve)
    except DrainedError as drained:
        log.info("%s", drained)
