"""What a trunk server tells an operator of the hospitals that it has seen."""

import asyncio

from splitledger.concurrency import stop
from splitledger.protocol.entries import Admit
from splitledger.protocol.messages import Memo
from splitledger.protocol.state import State
from splitledger.trunk.attendance import Attendance
from tests.protocol.scripts import A, land


def test_a_hospital_that_only_the_log_has_shown_is_not_among_those_seen(state: State) -> None:
    async def look() -> dict[str, Memo]:
        attendance, has_watched = Attendance(state), asyncio.Event()

        def is_watching() -> bool:
            land(state, Admit("hospital-2", 64))
            attendance.came(A, Memo())
            has_watched.set()
            return True

        watch = asyncio.create_task(attendance.watch(60, is_watching, asyncio.sleep))
        await has_watched.wait()
        await stop(watch)
        return attendance.lately_seen()

    assert asyncio.run(look()) == {A: Memo()}
