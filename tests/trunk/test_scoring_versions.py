"""The old versions that a server keeps for hospitals which settle and score."""

from unittest import mock

from splitledger.protocol.rounds import CHECKPOINT_ROUNDS
from splitledger.trunk.aggregation.versions import Served
from tests.trunk.lone import OPENING, Lone, alone
from tests.trunk.test_aggregation_guards import INITIAL, MODEL, another_closes, versions_of


@alone
async def test_a_hospital_that_settles_while_it_scores_has_each_version_made_once(server: Lone):
    server.reads(*OPENING)
    states, versions = [INITIAL], versions_of(server)
    for _ in range(CHECKPOINT_ROUNDS - 1):
        states.append(another_closes(server, states[-1]))
    with mock.patch.object(versions._states, "_remake", wraps=versions._states._remake) as remake:
        for version in [3, 8, 14] * 10:
            served = await versions.to_score_on("hospital-0", version)
            assert served == Served(version, version, MODEL.served(states[version]))
    assert remake.call_count == 14
