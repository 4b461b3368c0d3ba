"""A hospital that has heard a log which the servers have lost proposes nothing into theirs."""

from unittest import mock

import pytest

from splitledger.protocol.entries import NO_OP, Waive
from splitledger.protocol.messages import Propose
from splitledger.protocol.ports import DeclinedError
from splitledger.trunk.server import TrunkServer
from tests.protocol.scripts import A
from tests.trunk.lone import OPENING, Lone, alone, chain_hash_of, encoded

RESTORED = encoded(*OPENING)


@pytest.mark.parametrize(
    ("heard", "answer"),
    [(RESTORED[:2], None), ([*RESTORED, NO_OP], "not-ready"), ([*RESTORED[:2], NO_OP], "forked")],
)
@alone
async def test_only_the_log_that_a_hospital_has_heard_takes_its_waiver(server: Lone, heard, answer):
    server.archive.extend(RESTORED)
    await server.writes_the_log()
    trunk, reader = object.__new__(TrunkServer), mock.AsyncMock()
    vars(trunk).update(archive=server.archive, _state=server.state, _reader=reader, _name="trunk-0")
    trunk._ports, trunk._screen = mock.Mock(), mock.AsyncMock()
    request = Propose(mock.Mock(Waive, hospital=A), (len(heard), chain_hash_of(heard)))
    try:
        said = await trunk._propose_for(mock.AsyncMock(peer=A), request)
    except DeclinedError as declined:
        said = declined.reason
    assert (said, reader.propose.called) == (answer, answer is None)
