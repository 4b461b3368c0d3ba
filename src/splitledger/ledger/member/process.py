"""A ledger member's loop: join or bootstrap a cluster, run one etcd while it works, and repeat.

An etcd is given up when it exits, or when it has failed to commit for a while. Giving one up is
always safe. It is also how we end the connections of a node that has been revoked, which etcd
checks for only when one is made. And since etcd keeps all of Raft's log (etcd.py), all the members
give theirs up when that has grown long, and bootstrap a new cluster that begins without it.

A member takes no part in the run's log, and asks the trunk servers nothing about it. It hears from
them only what the operator has signed: the revoked certificates, and the ledger's generation. It
keeps one ledger for all the alliance's jobs.
"""

import asyncio
import collections
import contextlib
import errno
import itertools
import logging
import math
from collections.abc import Awaitable, Callable, Coroutine, Sequence
from pathlib import Path
from typing import Any, TypeVar

import aiohttp
from msgspec.structs import replace

from splitledger.config.node import NodeConfig
from splitledger.config.timing import (
    CHECK_OWN_LOG_AT_REST_S,
    CHECK_OWN_LOG_EVERY_S,
    CORE_REVOCATIONS_EVERY_S,
    ETCDS_APART_S,
    LONGEST_MEMBER_PATIENCE_S,
    LOOK_S,
    MEMBER_PATIENCE_S,
    MEMBER_RETRY_S,
    NOTE_REACHED_EVERY_S,
    REVOKING_APART_S,
    timing,
)
from splitledger.identity.credentials import Credentials
from splitledger.ledger import layout
from splitledger.ledger.gateway import Gateway, MemberError, Status, open_session
from splitledger.ledger.member import etcd, member_ids
from splitledger.ledger.member.calls import Calls
from splitledger.ledger.member.checking_in import CheckingIn
from splitledger.ledger.member.disk import Disk
from splitledger.ledger.member.member_ids import Admission
from splitledger.ledger.member.pace import Pace
from splitledger.ledger.member.recovery_endpoint import (
    Invitation,
    RecoveryEndpoint,
    RecoveryEndpoints,
)
from splitledger.ledger.member.rules import QUORUM, Found
from splitledger.ledger.member.slow_leader import keep_relieving, until_out_of_reach
from splitledger.ledger.member.startup import Startup
from splitledger.ledger.patience import Patience
from splitledger.ledger.succession import keep_entering, until_replaced
from splitledger.node.process import ThreadWorkers, say_waiting, waiting_path
from splitledger.protocol.messages import MAX_WAITING_CHARACTERS, Addresses, CheckIn
from splitledger.protocol.ports import Network
from splitledger.storage.files import exclusive
from splitledger.system.concurrency import now_s, race, stop
from splitledger.transport.resting import doze, may_rest, stir, until_stirred
from splitledger.transport.trust import Trust

log = logging.getLogger(__name__)
T = TypeVar("T")

LONGEST_RAFT_LOG = 100_000  # entries, which take 7 minutes or more under the main job
_SLOWEST_BYTES_PER_S = 1 << 20  # at which etcd takes the entries that a bootstrap carries
_UNREADABLE_CHECKS = 3
_QUICK_AGAIN_S = 60.0
_OF_THE_MEDIUM = (errno.EIO, errno.EBADMSG, errno.EUCLEAN, errno.ENODATA)


async def run_member(
    config: NodeConfig, *beside: Callable[[Trust], Coroutine[Any, Any, None]]
) -> None:
    credentials = Credentials(Path(config.credentials))
    calls = Calls(config)
    revocations = calls.trust.revocations
    others_tls = revocations.guard(credentials.client_context())
    own_tls = credentials.client_context()
    own_tls.check_hostname = False  # we dial our own etcd where it listens, not as others know it
    addresses = [member.client for member in config.members.values()]
    with exclusive(Path(config.state)), contextlib.closing(calls), may_rest():
        async with (
            open_session(others_tls, dials_afresh=True) as by_address,
            open_session(others_tls) as kept_open,
            open_session(own_tls) as to_own,
        ):
            while True:
                member, number = (
                    _Member(config, calls.trust, by_address, kept_open, to_own),
                    revocations.generation.number,
                )
                await race(
                    member.run(),
                    until_replaced((number, True), revocations, credentials, addresses),
                    keep_entering(revocations, member.is_awaited_in),
                    calls.run(number, member.keep_checking_in),
                    *(work(calls.trust) for work in beside),
                )
                log.warning(
                    "starts with a new ledger, because the operator has recovered the ledger"
                )


class _Member:
    """A ledger member during one generation of the ledger."""

    def __init__(
        self,
        config: NodeConfig,
        trust: Trust,
        by_address: aiohttp.ClientSession,
        kept_open: aiohttp.ClientSession,
        to_own: aiohttp.ClientSession,
    ) -> None:
        self._trust = trust
        generation = trust.revocations.generation
        self._program = etcd.find_etcd()
        listen_client, self._listen_peer = etcd.listen_addresses(config)
        # As numbers, so that no later start of etcd rests on a name that is looked up again.
        self._config = replace(config, listen=listen_client, listen_peer=self._listen_peer)
        self._own = Gateway(to_own, listen_client.replace("0.0.0.0:", "127.0.0.1:"))
        self._own_by_address = Gateway(by_address, config.members[config.name].client)
        self._others = {
            name: Gateway(by_address, member.client)
            for name, member in config.members.items()
            if name != config.name
        }
        # By these it only decides to give its etcd up, which is always safe. A handshake would
        # count as slowness, and would add to the load just when commits are late.
        self._watched = {
            name: Gateway(kept_open, each.address) for name, each in self._others.items()
        }
        self._timed = self._watched | {config.name: self._own}
        self._waiting = RecoveryEndpoints(config.members, generation.number, kept_open)
        self._commits_s = collections.deque([0.0], maxlen=2)  # how long its last probes took
        self._endpoints = RecoveryEndpoints(config.members, generation.number, by_address)
        self._disk = Disk(config, generation.number)
        self._at_disk = ThreadWorkers(1, "disk")  # so no clearing overlaps the next etcd's start
        self._startup = Startup(
            config, generation, self._others, self._endpoints, self._read_disk, self._say_waiting
        )
        self.waiting_on: str | None = None
        self.zones = config.zones
        self._patience_s = MEMBER_PATIENCE_S
        self._pace = Pace()  # of its last etcd
        self._failed_to_start = False  # its last etcd failed by itself, before it could vote
        self._standing_back_s = MEMBER_PATIENCE_S  # grows with each such etcd, until one votes
        self._has_voted = self._is_invited = False  # its last etcd
        self._has_ever_voted = False  # any etcd of this process
        self._has_run_no_etcd = True
        self._is_founder = trust.revocations.succession.seen_to_begin == generation.number
        self._others_wait = False  # any of them, when it last looked

    async def run(self) -> None:
        while True:
            way_in = await self._wait_for_a_way_in()
            self._failed_to_start = self._has_voted = self._has_run_no_etcd = False
            self._is_invited = isinstance(way_in, Invitation)
            self._commits_s.extend([0.0, 0.0])
            try:
                why = await self._serve(way_in)
            except OSError as error:
                self._failed_to_start = True
                why = f"it cannot be run: is the disk full or failing? ({error})"
            log.warning("giving up this etcd: %s", why)
            if self._failed_to_start:
                self._standing_back_s = min(self._standing_back_s * 1.5, LONGEST_MEMBER_PATIENCE_S)
                await self._outlast_errors(self._try_the_disk)
            if self._failed_to_start and not self._is_invited:
                with contextlib.suppress(OSError):
                    await etcd.require_to_fit(self._program, self._others.values())
            if self._patience_s > MEMBER_PATIENCE_S:  # two in a row never came to vote
                await asyncio.sleep(LOOK_S)
            # On a very slow disk or link, impatience would start it over and over for ever.
            if not self._has_voted:
                self._patience_s = min(self._patience_s * 1.5, LONGEST_MEMBER_PATIENCE_S)

    async def is_awaited_in(self, generation: int) -> bool:
        """Whether this member has nothing to lose, and two others wait in that later generation.

        Their ledger cannot commit before it joins them, as when a zone with two members is new.
        """
        if not (self._startup.found and self._startup.found.is_blank):
            return False
        theirs = self._endpoints.of_generation(generation)
        return len(await theirs.nonces(list(self._others))) > len(self._config.members) - QUORUM

    async def keep_checking_in(
        self, network: Network, generation: int, heed: Callable[[Addresses], None]
    ) -> None:
        def check_in() -> CheckIn:
            waiting = (self.waiting_on or "")[:MAX_WAITING_CHARACTERS]
            return CheckIn(generation, waiting, self.zones.named_s)

        def commit_s() -> float:
            return 0.0 if self.waiting_on else self._commits_s[-1]

        def is_answering(server: str) -> bool:
            swapped_s = self._trust.revocations.told_by.get(server, -math.inf)
            return now_s() < swapped_s + 2 * (CORE_REVOCATIONS_EVERY_S + timing().silence_s)

        others = [self._timed[name] for name in self._others]
        await CheckingIn(network, others, check_in, commit_s, heed, is_answering).run()

    async def _try_the_disk(self) -> None:
        """If the disk is why our etcd failed, we need not stand back once it works again."""
        try:
            await self._at_disk.run(self._disk.try_a_write)
        except OSError:
            self._failed_to_start = False
            raise

    async def _wait_for_a_way_in(self) -> Invitation | Admission:
        async def wait() -> Invitation | Admission:
            credentials = Credentials(Path(self._config.credentials))
            tls = self._trust.revocations.guard(credentials.server_context())
            endpoint = RecoveryEndpoint(self._config.name, self._endpoints)
            async with endpoint.open(self._listen_peer, tls):
                return await self._startup.way_in(endpoint)

        return await self._outlast_errors(wait)

    async def _read_disk(self) -> Found:
        """A disk that cannot be read just now is not lost, so it must not pass for an empty one.

        No bootstrap counts on us before this returns. If our etcd keeps failing to start, we would
        otherwise draw the other three into failing clusters by turns, and never leave them free.
        """
        if self._failed_to_start:
            self._say_waiting("the other members to go ahead, as its own etcd failed to start")
            await asyncio.sleep(self._standing_back_s - MEMBER_PATIENCE_S)
        self._say_waiting("its disk to be read")
        found = await self._outlast_errors(lambda: self._at_disk.run(self._disk.read))
        sync_s = await self._at_disk.run(self._disk.time_a_sync)
        return replace(
            found,
            has_voted=self._has_ever_voted,
            zones=self.zones,
            sync_s=sync_s,
            is_founder=self._is_founder,
            has_run_no_etcd=self._has_run_no_etcd,
        )

    async def _outlast_errors(self, call: Callable[[], Awaitable[T]]) -> T:
        while True:
            try:
                return await call()
            except OSError as error:
                self._say_waiting(f"a temporary error to pass ({error})")
            await asyncio.sleep(MEMBER_RETRY_S)

    async def _serve(self, way_in: Invitation | Admission) -> str:
        """Runs one etcd, and returns why it was given up."""
        if isinstance(way_in, Invitation):
            urls = {
                name: member_ids.url_of(member) for name, member in self._config.members.items()
            }
            cluster, hosts = etcd.Cluster(urls, way_in.token, way_in.pace), sorted(way_in.nonces)
            position = way_in.bootstrap.position
            log.info("bootstrapping the ledger at position %d with %s", position, ", ".join(hosts))
            self._say_waiting("the new cluster to elect its leader")
            await self._at_disk.run(self._disk.note_epoch, way_in.bootstrap.epoch)
            # A new etcd listens, asks the others if they know it, and only then answers. Any two
            # that start together wait for each other until they time out, a second later.
            await asyncio.sleep(ETCDS_APART_S * hosts[::-1].index(self._config.name))
        else:
            cluster = etcd.Cluster(way_in.urls, token=None)
            log.info("joining the ledger as a learner")
            self._say_waiting("its etcd to catch up with the others")
        self._pace, folder = cluster.pace, await self._at_disk.run(self._disk.fresh_folder)
        flags = etcd.flags(self._config, folder, cluster)
        async with etcd.running(self._program, flags, self._trust.revocations) as child:

            async def exited() -> str:
                status = await child.wait()
                self._failed_to_start = not settling.done()
                return f"it exited with status {status}"

            settling = asyncio.create_task(self._settle(way_in, folder))
            noting = asyncio.create_task(self._keep_noting())
            try:
                return await race(
                    exited(),
                    self._until_useless(way_in, settling),
                    self._until_long(),
                    self._until_damaged(folder),
                    self._until_revoking(),
                    self._until_quick_again(),
                    until_out_of_reach(self._config.name, self._timed),
                    keep_relieving(self._config.name, self._timed, lambda: max(self._commits_s)),
                )
            finally:
                await stop(settling, noting)

    async def _settle(self, way_in: Invitation | Admission, folder: Path) -> None:
        """Makes the new etcd a voter that holds the log, and only then clears the old ones."""
        if isinstance(way_in, Invitation):
            values = layout.bootstrap_values(way_in.bootstrap, way_in.carried)
            writing_s = len(values[layout.CARRIED_KEY]) / _SLOWEST_BYTES_PER_S
            await self._insist(lambda: self._own.bootstrap(values), writing_s)
        else:
            await self._insist(lambda: member_ids.require_taken(way_in, self._own_by_address))
            others = itertools.cycle(self._others.values())
            await self._insist(
                lambda: member_ids.be_promoted(self._config.name, way_in, next(others))
            )
        # etcd may answer a write just before it is in the local log, but not the write after it.
        await self._insist(self._own.probe)
        await self._insist(self._own.probe)
        with contextlib.suppress(OSError):  # they stay until the next etcd settles
            await self._at_disk.run(self._disk.clear_for, folder)
        log.info("voting")
        self._has_voted = self._has_ever_voted = True
        self._patience_s, self._standing_back_s = self._pace.patience_s, MEMBER_PATIENCE_S
        self._say_waiting(None)

    async def _until_damaged(self, folder: Path) -> str:
        """etcd never reads its own log back, and one bad record would void all that follow it."""
        failures = 0  # in a row. A bad sector, or a file system with checksums, fails every read.
        while failures < _UNREADABLE_CHECKS:
            if not failures:
                await until_stirred(CHECK_OWN_LOG_AT_REST_S)
            committed = (await self._insist(self._own.status)).raft_index
            await asyncio.sleep(CHECK_OWN_LOG_EVERY_S)
            try:
                if not await self._at_disk.run(self._disk.is_sound, folder, committed):
                    return "its log is damaged on the disk, or corrupted by a stray write"
                failures = 0
            except OSError as error:
                failures += error.errno in _OF_THE_MEDIUM
        return "its log cannot be read back from the disk"

    async def _keep_noting(self) -> None:
        """How far the log has come, so that the loss of every state folder at once is noticed."""
        while True:
            header = await self._insist(self._own.probe)
            with contextlib.suppress(MemberError):
                bootstrap = await self._own.bootstrap_of(header.cluster_id)
                position = bootstrap.position_at(header.revision)
                await self._at_disk.run(self._disk.note_reached, position)
            await asyncio.sleep(NOTE_REACHED_EVERY_S)
            await until_stirred()  # as the log has stood still

    async def _until_useless(
        self, way_in: Invitation | Admission, settling: asyncio.Task[None]
    ) -> str:
        """Probes our etcd until one of the reasons to give it up holds, and returns that."""
        while True:
            asked_s = now_s()
            if why := await race(self._outlast_any_stall(), self._until_outnumbered(way_in)):
                return why
            if settling.done():
                self._commits_s.append(now_s() - asked_s)
                self._say_waiting(None)
            peers = await self._briefly(self._own.peers)
            if peers and not member_ids.are_in_order(peers, self._config.members):
                return "its cluster's members differ from those in the node file"
            await doze(LOOK_S)

    async def _until_long(self) -> str:
        """This asks for no commit, which the first member to give its etcd up may prevent.

        A log that grows also shows a job, to a member that no server can tell of it.
        """
        revision = 0
        while (status := await self._insist(self._own.status)).raft_index <= LONGEST_RAFT_LOG:
            if revision != (revision := status.header.revision):
                stir()
            await doze(LOOK_S)
        return "its Raft log is long, so the cluster is due to be renewed"

    async def _until_outnumbered(self, way_in: Invitation | Admission) -> str:
        """One that still waits with the nonce that was invited may only be slow to get the log."""
        invited = way_in.nonces if isinstance(way_in, Invitation) else {}
        while True:
            await asyncio.sleep(LOOK_S)
            nonces = await self._waiting.nonces(list(self._others))
            self._others_wait = bool(nonces)
            missing = {member for member, nonce in nonces.items() if nonce != invited.get(member)}
            if invited and not self._has_voted:  # one that was not invited joins only after that
                missing |= self._others.keys() - invited.keys()
            if len(missing) > len(self._config.members) - QUORUM:
                return f"it cannot commit without {' and '.join(sorted(missing))}"

    async def _outlast_any_stall(self) -> str | None:
        """Returns None once our etcd commits, or else why it is not worth waiting for."""
        return await race(self._until_committed(), self._until_stalled())

    async def _until_committed(self) -> None:
        """An election can drop a probe, and a slow disk can delay one. So the probes overlap."""

        async def probe() -> None:
            while True:
                with contextlib.suppress(MemberError):
                    await self._own.probe()
                    return
                await asyncio.sleep(MEMBER_RETRY_S)

        async def probe_anew() -> None:
            await asyncio.sleep(self._patience_s / 3)
            while not await self._briefly(self._own.probe):
                pass

        await race(probe(), probe_anew())

    async def _until_stalled(self) -> str:
        """Returns once our etcd has long made no progress, which a late answer shows as well."""
        statuses = collections.deque[Status](maxlen=1)

        async def keep_asking() -> str:
            while True:
                statuses.append(await self._insist(self._own.status))
                await asyncio.sleep(self._patience_s / 6)

        await asyncio.sleep(self._patience_s / 3)
        return await race(self._judge_the_stall(statuses), keep_asking())

    async def _judge_the_stall(self, statuses: Sequence[Status]) -> str:
        """It counts its own looks and not time, so that it blames no etcd for its own pause."""
        looks, committed, carried = 1, None, None
        while True:
            theirs, with_us, _ = await asyncio.gather(
                self._others_cluster(),
                self._committed_with_us(),
                asyncio.sleep(self._patience_s / 3),
            )
            looks, own = looks + 1, statuses[-1] if statuses else None
            if own and not theirs:  # a cluster in which every commit is slow is still at work
                looks = looks if committed in (None, own.raft_index) else 0
                committed = own.raft_index
            if with_us is not None:
                looks = looks if carried is None or with_us <= carried else 0
                carried = with_us
            if theirs and own and theirs != own.header.cluster_id:
                return "the others have bootstrapped a new cluster"
            # It may only lag behind the others. If none commits, a new cluster is the quicker way.
            patiences = 4 if theirs else 1 if self._others_wait else 2
            if theirs and not own and self._is_invited and not self._has_voted:
                patiences = 1  # its host may have lost to another, so its cluster never begins
            starting_s = 0.0 if self._has_voted else self._pace.starting_s
            if (
                stalled_s := looks / 3 * self._patience_s
            ) >= patiences * self._patience_s + starting_s:
                return f"it has not committed for {stalled_s:.0f} s"
            self._say_waiting(self.waiting_on or f"{QUORUM} ledger members to agree")

    async def _committed_with_us(self) -> int | None:
        """Returns the commit index of the others, if it can rise only with our new etcd's vote.

        That is so while a member waits. An etcd votes long before it answers its own member.
        """
        if self._has_voted or not self._others_wait:
            return None
        asking = (self._briefly(other.status) for other in self._watched.values())
        statuses = await asyncio.gather(*asking)
        return max((status.raft_index for status in statuses if status), default=None)

    async def _until_revoking(self) -> str:
        """Waits until a server or a member is revoked, and then for this member's turn."""
        known = len(self._trust.revocations.core.serials)
        while len(self._trust.revocations.core.serials) == known:
            if self._trust.is_revoked:  # the others would go on dialling it, and counting its vote
                return "its own certificate has been revoked"
            await doze(LOOK_S)
        await self._until_its_turn()
        return "a certificate has been revoked, whose holder may be connected to it"

    async def _until_quick_again(self) -> str:
        """The long timeouts of slow disks would make every later failover slow."""
        since_s = now_s()
        while now_s() < since_s + _QUICK_AGAIN_S:
            await doze(LOOK_S)
            if self.waiting_on or self._commits_s[-1] >= self._pace.sync_s / 2:
                since_s = now_s()
        while True:
            await self._until_its_turn()
            others = (self._briefly(other.probe) for other in self._watched.values())
            if all(await asyncio.gather(*others)):  # so they can do without this one
                return "its timeouts are for slow disks, and the disks are quick again"

    async def _until_its_turn(self) -> None:
        place = sorted(self._config.members).index(self._config.name)
        await asyncio.sleep(1 + REVOKING_APART_S * place)

    async def _others_cluster(self) -> int | None:
        """The cluster in which another member commits, if any does."""
        headers = await asyncio.gather(
            *(self._briefly(other.probe) for other in self._watched.values())
        )
        return next((header.cluster_id for header in headers if header), None)

    async def _insist(self, call: Callable[[], Awaitable[T]], extra_s: float = 0) -> T:
        """Tries until it succeeds."""
        patience = Patience(self._patience_s, LONGEST_MEMBER_PATIENCE_S)
        while True:
            with contextlib.suppress(MemberError, TimeoutError):
                async with patience.attempt(extra_s):
                    return await call()
            await asyncio.sleep(MEMBER_RETRY_S)

    async def _briefly(self, call: Callable[[], Awaitable[T]]) -> T | None:
        """Tries for a third of our patience. None means that it did not succeed."""
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(self._patience_s / 3):
                return await self._insist(call)
        return None

    def _say_waiting(self, on: str | None) -> None:
        if on or self.waiting_on:
            stir()
        if on and (obstacle := self._trust.certificate_obstacle):
            on = obstacle
        if on == self.waiting_on:
            return
        self.waiting_on = on
        log.info(f"waiting for {on}" if on else "no longer waiting")
        say_waiting(waiting_path(Path(self._config.state)), on or "")
