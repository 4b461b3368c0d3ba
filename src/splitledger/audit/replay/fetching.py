"""Does the tasks whose values come from elsewhere: from a disk, or from the trunk servers."""

from collections.abc import Mapping

from splitledger.audit.disks import secret_of
from splitledger.audit.replay.tasks import (
    Fetching,
    Made,
    RemotePass,
    RemoteSettle,
    RemoteStatistics,
)
from splitledger.audit.sources.source import Source
from splitledger.hospital.rebuilding import Recomputed
from splitledger.hospital.state import HospitalState
from splitledger.node.process import ThreadWorkers
from splitledger.protocol.entries import Save, encode
from splitledger.protocol.signatures import Signer
from splitledger.protocol.steps import (
    digest,
    of_the_gradient,
    private_digest,
    step_name,
    vote_digest,
)


class Fetcher:
    def __init__(self, source: Source, starts: Mapping[str, HospitalState]) -> None:
        """`starts` has where each hospital begins that cannot begin at the seed."""
        self._source, self._starts = source, starts
        self._thread = ThreadWorkers(1, "fetching")
        self._has_differed = False
        self._recomputer = source.feed.recomputer(source.log.job) if source.feed else None

    async def fetch(self, task: Fetching, needed: list[bytes]) -> Made:
        if isinstance(task, RemotePass):
            return await self._through_a_server(task.save, *needed)
        if isinstance(task, RemoteStatistics | RemoteSettle):
            return [b"" if self._has_differed else await self._of_a_snapshot(task, *needed)], [b""]
        if task.blob:
            value = await self._thread.run(self._source.fetch, task.blob)
            return [digest(value)], [value]
        secret, states = secret_of(self._source.folder, task.party), self._starts[task.party].states
        return [private_digest(secret, state) for state in states], states

    async def _of_a_snapshot(self, task: RemoteStatistics | RemoteSettle, state: bytes) -> bytes:
        """Returns the digest of the statistics or of the settlement."""
        feed, snapshots = self._source.feed, self._source.log.state.snapshots
        assert feed and self._recomputer
        name, on = feed.config.name, (state, task.version, task.batches)
        if isinstance(task, RemoteStatistics):
            filed = [each.statistics.get(name) for each in snapshots]
            return await self._recomputer.statistics(*on, filed.__contains__)
        filed = [each.settlements.get(name) for each in snapshots]
        settlement = await self._recomputer.settlement(
            *on, task.statistics, lambda again: private_digest(feed.secret, again) in filed
        )
        return private_digest(feed.secret, settlement)

    async def _through_a_server(self, save: Save, state: bytes) -> Made:
        """Once a step differs or is forged, nothing is sent: it might never have left before."""
        feed = self._source.feed
        assert feed and self._recomputer
        self._has_differed |= not Signer(feed.secret, self._source.log.run).has_signed(save)
        if self._has_differed:
            return [b""] * 3, [b""] * 3
        step = step_name(self._source.log.run, save.step)
        logged = _digests(save.private_digest, save.trunk_digest, save.gradient_norm)

        def digests_of(again: Recomputed) -> list[bytes]:
            own = vote_digest(feed.secret, step, again.gradient, save.private_digest)
            return _digests(own, again.said.trunk_digest, again.said.gradient_norm)

        again = await self._recomputer.saved_step(
            save, state, lambda again: digests_of(again) == logged, digests_of
        )
        digests = digests_of(again)
        self._has_differed |= digests[0] != logged[0]
        return digests, [again.gradient, b"", b""]


def _digests(own: bytes, trunks: bytes, norm: float) -> list[bytes]:
    return [of_the_gradient(own), trunks, digest(encode(norm))]
