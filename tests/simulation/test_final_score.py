"""The passes of a hospital's final score are shared among the servers, by how quick those are.

They make way for the passes with which other hospitals still settle.
"""

import asyncio
import collections

import pytest

from splitledger.config.job import Job
from splitledger.hospital.boundary import Boundary
from splitledger.hospital.scoring import Scorer
from splitledger.hospital.settling import Settler
from splitledger.system.concurrency import Waits, now_s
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
    assert 1 <= passes[slow] <= 8  # of 58, as each of the three places uses two servers


@pytest.mark.parametrize(
    ("own_s", "other_s", "scores_after_s"),
    [(2.0, 3.1, 3.1), (2.0, 20.0, 4.0), (12.0, 30.0, 22.0)],
    ids=["until-all-have-filed", "or-as-long-again", "but-ten-seconds-at-most"],
)
def test_it_makes_way_for_a_hospital_that_still_settles(
    own_s, other_s, scores_after_s, monkeypatch
) -> None:
    settle, score_snapshot = Settler.settle, Scorer._score_snapshot
    began_s, scored_s = dict[int, float](), list[float]()  # each machine has its own clock

    async def settling(self: Settler, *given, **named) -> bytes:
        began_s[id(self)] = now_s()
        await asyncio.sleep(own_s if len(began_s) == 1 else other_s)
        return await settle(self, *given, **named)

    async def scoring(self: Scorer, snapshot: int) -> None:
        scored_s.append(now_s() - began_s[id(self._settler)])
        await score_snapshot(self, snapshot)

    monkeypatch.setattr(Settler, "settle", settling)
    monkeypatch.setattr(Scorer, "_score_snapshot", scoring)
    with serving(Job(studies=(64, 64), trunk_servers=3)) as alliance:
        for hospital in alliance.hospitals:
            hospital.start()
        run_for(alliance, other_s + 6)
    assert scored_s == pytest.approx([scores_after_s, other_s], abs=0.25)


@pytest.mark.parametrize(
    ("stage_s", "batches"), [(0.0, BATCHES), (2.0, 1)], ids=["many-passes", "many-stages"]
)
def test_it_says_why_it_has_not_finished_although_each_wait_is_short(
    stage_s, batches, monkeypatch
) -> None:
    def slowed(owner: type, name: str, by_s: float) -> None:
        true = getattr(owner, name)

        async def slowly(*given, **named):
            await asyncio.sleep(by_s)
            return await true(*given, **named)

        monkeypatch.setattr(owner, name, slowly)

    slowed(Settler, "settle", stage_s)
    slowed(Scorer, "_make_way", stage_s)
    slowed(Scorer, "_results", 2.0)
    slowed(Scorer, "_share", stage_s)
    monkeypatch.setattr(HospitalHashes, "held_out_batches", batches)
    with serving(Job(studies=(64,), trunk_servers=3)) as alliance:
        [hospital] = alliance.hospitals
        hospital.start()
        alliance.world.run(lambda: alliance.oracle.replay.is_closing)
        run_for(alliance, Waits.NOTICE_S + 0.5)
        said = set()
        while not hospital.has_finished:
            said.add(hospital.says())
            run_for(alliance, 0.5)
    assert said == {"its final model to be recorded and scored"}
