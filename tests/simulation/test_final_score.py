"""The passes of a hospital's final score are shared among the servers, by how quick those are."""

import asyncio
import collections

import pytest

from splitledger.config.job import Job
from splitledger.hospital.boundary import Boundary
from tests.simulation.model import HospitalHashes
from tests.simulation.test_recoveries import run_for
from tests.simulation.test_snapshot_losses import serving

BATCHES = 24


@pytest.mark.parametrize("slow", ["trunk-0", "trunk-1", "trunk-2"])
def test_a_slow_server_gets_few_passes_and_the_results_keep_their_order(slow, monkeypatch) -> None:
    passes, scored = collections.Counter[str](), list[list[bytes]]()
    infer, score = Boundary.infer, HospitalHashes.score

    async def inferring(self: Boundary, server: str, *given) -> bytes:
        passes[server] += 1
        await asyncio.sleep(2 if server == slow else 0)
        return await infer(self, server, *given)

    def scoring(self: HospitalHashes, state: bytes, results: list[bytes]):
        scored.append(results)
        return score(self, state, results)

    monkeypatch.setattr(Boundary, "infer", inferring)
    monkeypatch.setattr(HospitalHashes, "score", scoring)
    monkeypatch.setattr(HospitalHashes, "held_out_batches", BATCHES)
    with serving(Job(studies=(320,), trunk_servers=3, in_flight=3, lease_s=10.0)) as alliance:
        alliance.hospitals[0].start()
        run_for(alliance, 15)
    assert len(scored[0]) == BATCHES  # and the oracle has compared the score with its replay's
    assert 1 <= passes[slow] <= 4  # two to settle and two to score, if it is the home
