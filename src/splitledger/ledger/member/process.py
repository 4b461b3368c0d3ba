"""A ledger member: it waits for a way in, runs one etcd for as long as that is of use, and again.

An etcd is given up when it exits, or when it has failed to commit for a while and could be replaced
by one that would: another member is waiting, is running to no effect, or commits without it. Giving
one up is always safe. It is also how we are rid of a stray write (strays.py), and how we end the
connections of a node that has been revoked, which etcd checks for only when one is made.
"""

import asyncio
import contextlib
import logging
import ssl
from collections.abc import Awaitable, Callable
from pathlib import Path
from typing import TypeVar

import aiohttp

from splitledger.concurrency import Waits, race, stop
from splitledger.config.node import NodeConfig
from splitledger.config.timing import (
    ETCDS_APART_S,
    LONGEST_MEMBER_PATIENCE_S,
    LOOK_S,
    MEMBER_PATIENCE_S,
    MEMBER_RETRY_S,
    REVOKING_APART_S,
)
from splitledger.identity.credentials import Credentials
from splitledger.ledger import layout
from splitledger.ledger.gateway import Gateway, MemberError, open_session
from splitledger.ledger.member import etcd
from splitledger.ledger.member.disk import Disk
from splitledger.ledger.member.recovery_endpoint import Invitation, RecoveryEndpoint
from splitledger.ledger.member.rules import Copy
from splitledger.ledger.member.strays import Strays
from splitledger.ledger.member.supervisor import Admission, Supervisor
from splitledger.ledger.member.whereabouts import Whereabouts
from splitledger.process import ThreadWorkers, say_waiting, waiting_path
from splitledger.protocol.ports import DamagedError
from splitledger.storage.files import exclusive
from splitledger.transport.network import TlsNetwork
from splitledger.transport.upkeep import keep_up

log = logging.getLogger(__name__)
T = TypeVar("T")

_CATCH_UP_TURNS = 4  # a member that only lags behind its own cluster gets this many times as long


async def run_member(config: NodeConfig) -> None:
    credentials = Credentials(Path(config.credentials))
    network = TlsNetwork(credentials, config.servers)
    others_tls = network.trust.revocations.guard(credentials.client_context())
    own_tls = credentials.client_context()
    own_tls.check_hostname = False  # we dial our own etcd where it listens, not as others know it
    with exclusive(Path(config.state)), contextlib.closing(network):
        async with open_session(others_tls) as to_others, open_session(own_tls) as to_own:
            await race(_Member(config, network, to_others, to_own).run(), keep_up(network, Waits()))


class _Member:
    def __init__(
        self,
        config: NodeConfig,
        network: TlsNetwork,
        to_others: aiohttp.ClientSession,
        to_own: aiohttp.ClientSession,
    ) -> None:
        self._whereabouts = Whereabouts(config, network)
        self._network = network
        self._program = etcd.find_etcd()
        listen_client, self._listen_peer = etcd.listen_addresses(config)
        self._own = Gateway(to_own, listen_client.replace("0.0.0.0:", "127.0.0.1:"))
        self._disk = Disk(Path(config.state), config.members[config.name].peer)
        self._at_disk = ThreadWorkers(1, "disk")  # so no clearing overlaps the next etcd's start
        self._supervisor = Supervisor(self._whereabouts, to_others, network, self._say_waiting)
        self._strays = Strays(self._own, self._supervisor, self._whereabouts, network)
        self._waiting_on: str | None = None
        self._patience_s = MEMBER_PATIENCE_S
        self._failed_to_start = False  # its last etcd failed by itself, before it could vote

    @property
    def _config(self) -> NodeConfig:
        return self._whereabouts.config

    async def run(self) -> None:
        await race(self._live(), self._whereabouts.run())

    async def _live(self) -> None:
        credentials = Credentials(Path(self._config.credentials))
        tls = self._network.trust.revocations.guard(credentials.server_context())
        while True:
            way_in = await self._wait_at_supervisor(tls)
            self._failed_to_start = False
            try:
                why = await self._serve(way_in)
            except OSError as error:
                self._failed_to_start = True
                why = f"it cannot be run: is the disk full or failing? ({error})"
            log.warning("giving up this etcd: %s", why)
            if self._patience_s > MEMBER_PATIENCE_S:  # it never came to vote
                await asyncio.sleep(LOOK_S)
            # On a very slow disk or link, impatience would start it over and over for ever.
            self._patience_s = min(self._patience_s * 1.5, LONGEST_MEMBER_PATIENCE_S)

    async def _wait_at_supervisor(self, tls: ssl.SSLContext) -> Invitation | Admission:
        """A disk that cannot be read just now is not lost, so no bootstrap goes without it."""
        while True:
            try:
                copies = await self._at_disk.run(self._disk.read_copies)
                wary_s = 2 * self._patience_s if self._failed_to_start else 0
                endpoint = RecoveryEndpoint(
                    self._config.name, copies, self._whereabouts.progress.reached, wary_s
                )
                async with endpoint.open(self._listen_peer, tls):
                    return await self._supervisor.way_in(endpoint)
            except OSError as error:
                self._say_waiting(f"an error to pass ({error})")
            await asyncio.sleep(MEMBER_RETRY_S)
            if admission := await self._supervisor.try_to_join(within_s=MEMBER_PATIENCE_S):
                return admission

    async def _serve(self, way_in: Invitation | Admission) -> str:
        """Runs one etcd, and returns why it was given up."""
        if isinstance(way_in, Invitation):
            cluster = etcd.Cluster(sorted(way_in.nonces), way_in.bootstrap.lineage[-1])
            position, members = way_in.bootstrap.position, ", ".join(cluster.members)
            log.info("bootstrapping the ledger at position %d with %s", position, members)
            self._say_waiting("the new cluster to elect its leader")
            # A new etcd listens, asks the others if they know it, and only then answers. Any two
            # that start together wait for each other until they time out, a second later.
            await asyncio.sleep(ETCDS_APART_S * cluster.members.index(self._config.name))
        else:
            cluster = etcd.Cluster(way_in.members, token=None)
            log.info("joining the ledger as a learner")
            self._say_waiting("its etcd to catch up with the others")
        folder = await self._at_disk.run(self._disk.fresh_folder)
        async with etcd.running(self._program, etcd.flags(self._config, folder, cluster)) as child:

            async def exited() -> str:
                status = await child.wait()
                self._failed_to_start = not settling.done()
                return f"it exited with status {status}"

            settling = asyncio.create_task(self._settle(way_in, folder))
            try:
                troubles = self._until_useless(way_in, settling), self._strays.until_spoilt()
                return await race(exited(), *troubles, self._until_revoking())
            finally:
                await stop(settling)

    async def _settle(self, way_in: Invitation | Admission, folder: Path) -> None:
        """Makes the new etcd a voter that holds the log, and only then clears the old ones."""
        if isinstance(way_in, Invitation):
            values = layout.bootstrap_values(way_in.bootstrap, way_in.carried)
            await self._insist(lambda: self._own.bootstrap(values))
        else:
            await race(*(self._be_promoted(other, way_in) for other in self._supervisor.others))
        # etcd may answer a write just before it is in the local log, but not the write after it.
        await self._insist(self._own.probe)
        await self._insist(self._own.probe)
        with contextlib.suppress(OSError, DamagedError):  # they stay until the next etcd settles
            bootstrapped = await self._insist(self._as_bootstrapped)
            await self._at_disk.run(self._disk.clear_for, folder, bootstrapped)
        log.info("voting")
        self._patience_s = MEMBER_PATIENCE_S
        self._say_waiting(None)

    async def _as_bootstrapped(self) -> Copy:
        bootstrap = layout.read_bootstrap(await self._own.read_constant(layout.BOOTSTRAP_KEY))
        carried = layout.read_carried(await self._own.read_constant(layout.CARRIED_KEY))
        return Copy(bootstrap.lineage, 0, bootstrap.trimmed, carried)

    async def _be_promoted(self, through: Gateway, admission: Admission) -> None:
        async def promote() -> None:
            await self._own.status()  # etcd would promote a learner that has yet to start
            peers = await through.peers()
            if not any(peer.id == admission.peer_id and not peer.learner for peer in peers):
                await through.promote(admission.peer_id)

        await self._insist(promote)

    async def _until_useless(
        self, way_in: Invitation | Admission, settling: asyncio.Task[None]
    ) -> str:
        """Probes our etcd until one of the reasons to give it up holds, and returns that."""
        turns_behind = 0  # in a row, in which another member committed and ours did not
        turns_apart = 0  # in a row, in which nobody committed although another member was running
        while True:
            # Thrice, because a write that went to a leader as it died is never answered.
            for _ in range(3):
                if committed := await self._briefly(self._own.probe):
                    break
            if settling.done():
                self._say_waiting(None if committed else "a second ledger member")
            if committed and await self._has_wrong_members():
                return (
                    "its cluster has a member that has been replaced, or a stray change of members"
                )
            if committed:
                turns_behind = turns_apart = 0
                await asyncio.sleep(LOOK_S)
                continue
            own, theirs, nonces = await asyncio.gather(
                self._briefly(self._own.status),
                self._others_cluster(),
                self._supervisor.endpoints.nonces(),
            )
            turns_behind = turns_behind + 1 if theirs else 0
            if theirs and own and theirs != own.header.cluster_id:
                return "the others have bootstrapped a new cluster"
            if turns_behind >= _CATCH_UP_TURNS:
                return "it cannot keep up with the others"
            if nonces and not theirs:
                return f"it cannot commit, and {min(nonces)} is waiting"
            # Two that are there could found a new cluster. Only two voters of one may yet agree.
            running = set() if theirs else await self._clusters_running()
            turns_apart = turns_apart + 1 if running else 0
            is_learner = isinstance(way_in, Admission) and not settling.done()
            may_agree = not is_learner and (not own or own.header.cluster_id in running)
            if turns_apart >= (_CATCH_UP_TURNS if may_agree else 1):
                return "it cannot commit, although another member is running"

    async def _until_revoking(self) -> str:
        """Waits until a server or a member is revoked, and then for this member's turn."""
        trust = self._network.trust
        known = len(trust.revocations.core.serials)
        while len(trust.revocations.core.serials) == known:
            if trust.is_revoked:  # the others would go on dialling it, and counting its vote
                return "its own certificate has been revoked"
            await asyncio.sleep(LOOK_S)
        await asyncio.sleep(
            1 + REVOKING_APART_S * sorted(self._config.members).index(self._config.name)
        )
        return "a certificate has been revoked, whose holder may be connected to it"

    async def _has_wrong_members(self) -> bool:
        """Then we give our etcd up, and the ledger is bootstrapped anew.

        A stranger may only be asleep, so striking it off could leave one member to commit alone.
        """
        if not (peers := await self._briefly(self._own.peers)):
            return False
        return (
            bool(self._supervisor.strangers(peers)) or sum(not peer.learner for peer in peers) < 2
        )

    async def _clusters_running(self) -> set[int]:
        """Those in which another member runs an etcd, whether or not that commits."""
        statuses = await asyncio.gather(
            *(self._briefly(other.status) for other in self._supervisor.others)
        )
        return {status.header.cluster_id for status in statuses if status}

    async def _others_cluster(self) -> int | None:
        """The cluster in which another member commits, if any does."""
        headers = await asyncio.gather(
            *(self._briefly(other.probe) for other in self._supervisor.others)
        )
        return next((header.cluster_id for header in headers if header), None)

    async def _insist(self, call: Callable[[], Awaitable[T]]) -> T:
        """Tries until it succeeds."""
        while True:
            with contextlib.suppress(MemberError, TimeoutError):
                async with asyncio.timeout(self._patience_s):
                    return await call()
            await asyncio.sleep(MEMBER_RETRY_S)

    async def _briefly(self, call: Callable[[], Awaitable[T]]) -> T | None:
        """Tries for a third of our patience. None means that it did not succeed."""
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(self._patience_s / 3):
                while True:
                    with contextlib.suppress(MemberError):
                        return await call()
                    await asyncio.sleep(MEMBER_RETRY_S)
        return None

    def _say_waiting(self, on: str | None) -> None:
        if on and (obstacle := self._network.trust.certificate_obstacle):
            on = obstacle
        if on == self._waiting_on:
            return
        self._waiting_on = on
        log.info(f"waiting for {on}" if on else "no longer waiting")
        say_waiting(waiting_path(Path(self._config.state)), on or "")
