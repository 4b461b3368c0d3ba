"""The log and the blobs of a live run, as an operator fetches them from the trunk servers."""

import asyncio
import collections
import contextlib
import dataclasses
from pathlib import Path

import msgspec

from splitledger.audit.findings import BrokenError, Findings
from splitledger.audit.log import Log, decide
from splitledger.config.node import NodeConfig
from splitledger.config.timing import LOOK_S
from splitledger.errors import FatalError
from splitledger.hospital.home import PrunedError
from splitledger.identity.credentials import Credentials
from splitledger.protocol import messages
from splitledger.protocol.chunks import receive_chunks
from splitledger.protocol.messages import Content, Fetch, FetchLog, Inspect, Inventory, Status
from splitledger.protocol.ports import DeclinedError, LinkError, M
from splitledger.protocol.retries import doubt_about_survey
from splitledger.protocol.rounds import KeptHistory, checkpoint_of
from splitledger.protocol.snapshots import Standing
from splitledger.protocol.steps import Blob, digest, first_chain_hash, next_chain_hash
from splitledger.storage.memory import available_bytes
from splitledger.system.buffers import aligned_buffer
from splitledger.system.concurrency import now_s
from splitledger.transport.network import TlsNetwork
from splitledger.trunk.log.archive import Logged

_ROW_BYTES = 200  # of memory, beside its entry
_CATCHING_UP_S = 10.0  # for servers that have just started, and know that they lack some of the log


class _NotFoundError(FatalError):
    """Every server that was asked has said that it lacks a blob."""


class TrunkServers(contextlib.ExitStack):
    def __init__(self, config: NodeConfig, reads: bool = False) -> None:
        """With `reads`, each server reads its files before it lists them."""
        super().__init__()
        self._inventory = Inventory(with_gradients=True, reads=reads)
        self._job, self._run = config.own_job(), config.run
        credentials = Credentials(Path(config.credentials))
        self._loop = self.enter_context(asyncio.Runner())
        self._network = TlsNetwork.of(config, credentials)
        self.callback(self._network.close)
        # `read_log` fills these.
        self.statuses: dict[str, Status] = {}  # of the servers that answer
        self.holders: dict[Blob, list[str]] = collections.defaultdict(list)
        self.silent: list[str] = []  # the other servers that are in the run
        self.pruned = 0  # the oldest version, as of after they listed what they hold
        self.kept = KeptHistory()  # likewise, by the furthest log
        self._kept_at = 0  # that log's position
        self.applied = 0  # the steps that are in a round, likewise
        self._lack = ""  # why the servers know that the log is short
        self._differing: list[str] = []  # the servers whose logs are not the one that was read

    def read_log(self, findings: Findings) -> Log:
        """As far as it is final, with its hash chain made afresh and held to each server's."""
        log = decide(self._job, self._run, self._loop.run(self._read_rows(findings)))
        self.silent = [name for name in self._due(log) if name not in self.statuses]
        answering = (self.statuses[name] for name in self.answering(log))
        is_settled = not self.silent and all(status.settled for status in answering)
        return dataclasses.replace(
            log, is_settled=is_settled, standing=self._standing(log, findings)
        )

    def answering(self, log: Log) -> list[str]:
        """A server that was never added has no share of the job, unless it keeps a closed one."""
        statuses = self.statuses.items()
        return log.remaining(
            [name for name, of in statuses if of.closed or name in log.job.servers]
        )

    def _standing(self, log: Log, findings: Findings) -> Standing:
        state, statuses = log.state, self.statuses.values()
        if state.finished and not state.is_best_open:
            return Standing()
        is_closed = bool(statuses) and all(each.closed for each in statuses)
        if self._lack and is_closed and not self.is_any_keeper_silent:
            findings.problems.append(self._lack)
        differing = (f"{server} has a different log" for server in self._differing)
        doubts = filter(None, [*differing, self._lack, self.why_stale(log)])
        # A job that has failed may be used as of its last snapshot, but it has no best epoch.
        is_interrupted = is_closed and state.keeps_best and not state.finished
        return Standing(", and ".join(doubts), is_interrupted)

    def why_stale(self, log: Log) -> str | None:
        """Why there may be more to the log than this. A ready server of an open job has all."""
        if log.state.finished and not log.state.is_best_open:  # or scores may have followed
            return None
        if any(each.ready for each in self.statuses.values()):
            return doubt_about_survey(dict.fromkeys(self._network.servers) | self.statuses)
        if self.silent:
            return f"no trunk server is ready, and {', '.join(self.silent)} did not answer"
        return None

    @property
    def is_any_keeper_silent(self) -> bool:
        """Also a later server of a closed job, which is not due, but may hold replicas."""
        closed = (status for status in self.statuses.values() if status.closed)
        keepers = {name for status in closed for name in status.keepers}
        return bool(self.silent or keepers - self.statuses.keys())

    def _due(self, log: Log) -> list[str]:
        """Once a server of a closed job has left the installation, later servers stand in."""
        own, statuses = log.remaining(log.job.servers), self.statuses.values()
        keepers = {name for status in statuses for name in status.keepers}
        is_closed = bool(statuses) and all(status.closed for status in statuses)
        return log.remaining(sorted(keepers)) if is_closed and not keepers.issuperset(own) else own

    def fetch(self, blob: Blob) -> bytes:
        """From a server that has listed it, or else from any that answers."""
        unheard = []
        for server in dict.fromkeys([*self.holders[blob], *self.statuses]):
            try:
                _, data = self._loop.run(self._ask(server, Fetch(blob), Content))
                if digest(data) == blob.digest:
                    return data
            except LinkError as error:
                if not (isinstance(error, DeclinedError) and error.reason == "not-found"):
                    unheard.append(server)
        words = f"No trunk server that answers has the {blob.kind} of round {blob.label}."
        if unheard:
            raise FatalError(f"{words} Try again, as {', '.join(unheard)} did not answer.")
        raise _NotFoundError(words)

    def fetch_history(self, blob: Blob) -> bytes:
        """As `fetch`, of what may be pruned at any moment. Tells that from a loss and an outage."""
        try:
            return self.fetch(blob)
        except FatalError as error:
            asked, self.statuses = self.statuses, {}
            for server in asked:
                self._loop.run(self._inspect(server))
            self.pruned = max([self.pruned, *(each.pruned for each in self.statuses.values())])
            follows = int(blob.label) - (blob.kind == "sum")  # the version that it is added to
            if follows < checkpoint_of(self.pruned):
                raise PrunedError(f"Round {blob.label} has been pruned.") from None
            if self.is_any_keeper_silent or not isinstance(error, _NotFoundError):
                raise
            if self.statuses.keys() < asked.keys():  # so it may have been pruned
                raise
            raise BrokenError(str(error)) from None

    async def _read_rows(self, findings: Findings) -> list[Logged]:
        """What the servers hold is asked last, so that in a live run it lacks nothing named."""
        asked: set[str] = set()  # each answer may name servers that were added to the run
        while unasked := [name for name in self._network.servers if name not in asked]:
            asked.update(unasked)
            await asyncio.gather(*map(self._inspect, unasked))
        until_s = now_s() + _CATCHING_UP_S
        while now_s() < until_s and not any(each.ready for each in self.statuses.values()):
            if not _lack_in([*self.statuses.values()]):
                break
            await asyncio.sleep(LOOK_S)
            await asyncio.gather(*map(self._inspect, self.statuses))
        self._lack = _lack_in([*self.statuses.values()])
        final = {name: (of.durable, of.saved, of.chain_hash) for name, of in self.statuses.items()}
        length = max((position for position, *_ in final.values()), default=0)
        rows: list[Logged] = []
        for server in sorted(final, key=final.__getitem__, reverse=True):
            with contextlib.suppress(LinkError):
                await self._copy_log(server, rows, length)
        if not length or len(rows) < length:
            needed = self._network.trust.obstacle or "a trunk server that has the log"
            raise FatalError(f"This check needs {needed}.")
        for server, (position, _, chain_hash) in final.items():
            if position and rows[position - 1].chain_hash != chain_hash:
                self._differing.append(server)
                findings.problems.append(
                    f"{server} has a different log, at or before position {position}"
                )
        await asyncio.gather(*map(self._take_stock, final))
        return rows[:length]

    async def _inspect(self, server: str) -> None:
        with contextlib.suppress(LinkError):
            self.statuses[server], _ = await self._ask(server, Inspect(), Status)
            self._network.learn(self.statuses[server].roster.addresses)

    async def _copy_log(self, server: str, rows: list[Logged], length: int) -> None:
        """Nothing bounds a true log, so one without an end is stopped by the memory it takes."""
        room_bytes = available_bytes() // 2
        while len(rows) < length:
            page, _ = await self._ask(server, FetchLog(len(rows)), messages.Log)
            if not page.entries:
                return
            room_bytes -= sum(_ROW_BYTES + len(entry) for entry in page.entries)
            if room_bytes < 0:
                raise FatalError(f"The log of {server} does not fit in the free memory.")
            for entry in page.entries:
                chain_hash = rows[-1].chain_hash if rows else first_chain_hash(self._run)
                rows.append(Logged(next_chain_hash(chain_hash, entry), entry))

    async def _take_stock(self, server: str) -> None:
        try:
            _, listed = await self._ask(server, self._inventory, Content)
            blobs = msgspec.msgpack.decode(listed, type=list[Blob])
            status, _ = await self._ask(server, Inspect(), Status)
        except (LinkError, msgspec.DecodeError, UnicodeDecodeError, RecursionError):
            del self.statuses[server]  # or it would seem to have said that it holds nothing
            return
        for blob in dict.fromkeys(blobs):
            self.holders[blob].append(server)
        self.pruned = max(self.pruned, status.pruned)
        if status.position > self._kept_at:
            self.kept = KeptHistory(status.pruned, frozenset(status.spared))
            self._kept_at = status.position
        self.applied = max(self.applied, status.applied)

    async def _ask(
        self, server: str, question: messages.Message, answer: type[M]
    ) -> tuple[M, bytes]:
        async with self._network.dial(server) as channel:
            await channel.send(question)
            said, parts = await channel.receive(answer), [await channel.receive_payload()]
            if isinstance(said, Content) and said.more_bytes:
                await channel.receive(Content)
                parts.append(await receive_chunks(channel, aligned_buffer(said.more_bytes)))
            return said, b"".join(parts)


def _lack_in(statuses: list[Status]) -> str:
    """Says how the servers know that even the longest of their logs is short, if they do."""
    if not statuses:
        return ""
    furthest = max(statuses, key=lambda each: (each.position, each.saved))
    others = (of for of in statuses if of is not furthest and of.generation == furthest.generation)
    knowing = (each.lacks for each in others if each.once_stored > furthest.position)
    why = furthest.lacks or next(knowing, "")
    return why and (
        f"{why}, but the trunk servers' log ends at position {furthest.position}, with "
        f"{furthest.saved} saved steps"
    )
