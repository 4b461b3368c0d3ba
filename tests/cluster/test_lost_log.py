"""`run` stops with an error once no server can bring the log back, and not before."""

from unittest import mock

import pytest

from splitledger.cluster import launcher
from splitledger.errors import FatalError
from splitledger.protocol.generations import AWAITED_LOG
from tests.trunk.lone import JOB, T0, alone, started


@pytest.mark.parametrize("last", ["lacks it too", "is gone", "is down", "has it"])
@alone
async def test_a_run_stops_if_every_server_has_lost_the_log(_, last: str) -> None:
    nodes = {name: mock.Mock(is_paused=False, is_gone=False) for name in JOB.servers}
    nodes[T0].is_gone, nodes[T0].pid = last == "is gone", not last.startswith("is")
    said = dict.fromkeys(nodes, AWAITED_LOG) | ({T0: ""} if last == "has it" else {})
    cluster = mock.Mock(job=JOB, nodes=nodes, folder=mock.Mock(state=str))
    with mock.patch.object(launcher, "waiting_for", said.get):
        watching = await started(launcher.Cluster._stop_if_beyond_repair(cluster), after_s=600)
    has_stopped = watching.done() and isinstance(watching.exception(), FatalError)
    assert has_stopped == (last in ("lacks it too", "is gone"))
