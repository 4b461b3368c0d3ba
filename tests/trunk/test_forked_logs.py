"""Servers whose logs differ: a blanked log is replaced, and any other is kept."""

import asyncio
import contextlib
import itertools
from unittest import mock

import pytest

from splitledger.config.versions import NEWEST, SECOND
from splitledger.errors import FatalError
from splitledger.protocol.entries import NO_OP, Mark, Pause
from splitledger.protocol.messages import Attach, Health, Heartbeat
from splitledger.protocol.ports import DeclinedError
from splitledger.system.concurrency import stop
from splitledger.trunk.coordination.attachment import Attachment
from splitledger.trunk.coordination.attendance import Attendance
from splitledger.trunk.log.comparing import BlankedLogError, judge
from tests.trunk.lone import OPENING, T0, T1, Lone, alone, chain_hash_of, encoded, started

TRUE = [*encoded(*OPENING), NO_OP, *encoded(Mark(0), Mark(1))]
BLANKED = {
    "wholly": [NO_OP] * len(TRUE),
    "and short": [NO_OP] * 2,
    "and long": [NO_OP] * 9,
    "at its end": [*TRUE[:2], *[NO_OP] * 4],
    "in the middle": [*TRUE[:2], NO_OP, NO_OP, NO_OP, TRUE[-1]],
}
FORKED = {
    "in one entry": [*TRUE[:-1], *encoded(Pause(0))],
    "after an empty entry": [*TRUE[:4], NO_OP, *encoded(Pause(0))],
    "beyond the end": [*TRUE[:4], NO_OP, NO_OP, *encoded(Pause(0))],
}


async def pair(one: Lone, own: list[bytes], others: list[bytes], rules: int = SECOND.rules):
    """Returns two servers that fetch each other's logs, and their tasks that compare those."""
    servers = {T0: one, T1: Lone(one.process, T1)}

    def dial(caller: str, peer: str):
        async def send(request) -> None:
            await asyncio.sleep(0.01)
            await servers[peer].reader.send_log(back := mock.AsyncMock(peer=caller), request)
            channel.receive.return_value = back.send.call_args.args[0]

        channel = mock.AsyncMock(send=send)
        return contextlib.nullcontext(channel if peer in servers else one.others[peer])

    for (name, server), log in zip(servers.items(), (own, others), strict=True):
        server.network.dial = lambda peer, name=name: dial(name, peer)
        server.state.rules = rules
        server.archive.extend(log)
        await server.writes_the_log()
    comparing = [await started(each.reader.comparisons.run()) for each in servers.values()]
    return [*servers.values()], comparing


@pytest.mark.parametrize("asker", [0, 1])
@pytest.mark.parametrize("how", BLANKED)
@alone
async def test_a_closed_jobs_blanked_log_is_replaced(server: Lone, how: str, asker: int) -> None:
    servers, (false, true) = await pair(server, BLANKED[how], TRUE)
    if len(BLANKED[how]) != len(TRUE):  # only the longer log can check the shorter one's hash
        asker = len(BLANKED[how]) > len(TRUE)
    asking = await started(servers[asker].reader.run_closed(0), after_s=30)
    assert isinstance(false.exception(), BlankedLogError) and false.exception().true_log == TRUE
    assert not (true.done() or asking.done())


@pytest.mark.parametrize("how", FORKED)
@alone
async def test_logs_that_each_have_something_of_their_own_are_kept(server: Lone, how: str) -> None:
    (_, other), comparing = await pair(server, FORKED[how], TRUE)
    asking = await started(other.reader.run_closed(0), after_s=200)
    assert not any(task.done() for task in (asking, *comparing))
    assert f"{T0}, whose log differs" in other.waits.describe()
    await stop(asking, *comparing)


@pytest.mark.parametrize(
    ("own", "coordinators", "end"),
    [
        (BLANKED["in the middle"], TRUE, BlankedLogError),
        (TRUE, BLANKED["in the middle"], None),
        (TRUE, FORKED["after an empty entry"], FatalError),
    ],
)
@alone
async def test_a_heartbeat_of_another_log_ends_only_a_server_that_may_be_wrong(
    server: Lone, own, coordinators, end
) -> None:
    _, (comparing, theirs) = await pair(server, own, coordinators)
    parts = server.archive, server.reader, server.peers, Attendance(server.state)
    beat = Heartbeat(True, {T0: Health(0, True)}, len(own), chain_hash_of(coordinators), {})
    channel = mock.Mock(peer=T1, receive_any=mock.AsyncMock(return_value=beat))
    with pytest.raises(DeclinedError, match="forked"):
        await Attachment(*parts).answer(channel, Attach(1))
    assert server.reader.comparisons.may_be_fatal
    await asyncio.sleep(30)
    if end:
        assert isinstance(comparing.exception(), end) and not theirs.done()
    else:
        assert isinstance(theirs.exception(), BlankedLogError) and not comparing.done()
        assert not server.reader.comparisons.may_be_fatal


def test_no_log_is_judged_blanked_if_it_has_an_entry_that_the_other_lacks() -> None:
    logs = list(itertools.product([NO_OP, b"a", b"b"], repeat=3))
    for own, other in itertools.product(logs, logs):
        here, there = ({pair for pair in enumerate(log) if pair[1]} for log in (own, other))
        assert (judge(own, other) == "own") == (here < there)
        assert (judge(own, other) == "other") == (there < here)


@pytest.mark.parametrize(
    ("known", "words"),
    [({}, ""), ({"saved": 80}, "80 saved steps"), ({"reached": 9}, "position 9")],
)
@alone
async def test_a_server_says_that_the_queue_knows_of_more_than_its_log(server: Lone, known, words):
    server.archive.extend(BLANKED["wholly"])
    await server.reader.run_closed(0, **known)
    assert words in server.reader.lacks and bool(words) == bool(server.reader.lacks)


@pytest.mark.parametrize("job", ["new", "finished"])
@alone
async def test_a_liar_cannot_fill_an_empty_entry_of_a_true_log(server: Lone, job: str) -> None:
    forged = [entry or encoded(Pause(0))[0] for entry in TRUE]
    rules = NEWEST.rules if job == "new" else SECOND.rules
    _, (comparing, _) = await pair(server, TRUE, forged, rules)
    with mock.patch.object(type(server.state), "finished", job == "finished"):
        server.reader.comparisons.doubt(T1)
        await asyncio.sleep(30)
    assert not (comparing.done() or server.reader.comparisons.are_due)
