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
        if isinstance(task, RemoteStatistics):
            assert self._recomputer
            if self._has_differed:
                return [b""], [b""]
            return [await self._recomputer.statistics(needed[0], task.version, task.batches)], [b""]
        if isinstance(task, RemoteSettle):
            assert self._recomputer and self._source.feed
            if self._has_differed:
                return [b""], [b""]
            on = task.version, task.batches, task.statistics
            settlement = await self._recomputer.settlement(needed[0], *on)
            return [private_digest(self._source.feed.secret, settlement)], [b""]
        if task.blob:
            value = await self._thread.run(self._source.fetch, task.blob)
            return [digest(value)], [value]
        secret, states = secret_of(self._source.folder, task.party), self._starts[task.party].states
        return [private_digest(secret, state) for state in states], states

    async def _through_a_server(self, save: Save, state: bytes) -> Made:
        """Once a step differs or is forged, nothing is sent: it might never have left before."""
        feed = self._source.feed
        assert feed and self._recomputer
        self._has_differed |= not Signer(feed.secret, self._source.log.run).has_signed(save)
        if self._has_differed:
            return [b""] * 3, [b""] * 3
        gradient, said, *_ = await self._recomputer.saved_step(save, state)
        step = step_name(self._source.log.run, save.step)
        own = of_the_gradient(vote_digest(feed.secret, step, gradient, save.private_digest))
        digests = [own, said.trunk_digest, digest(encode(said.gradient_norm))]
        self._has_differed |= own != of_the_gradient(save.private_digest)
        return digests, [gradient, b"", b""]
