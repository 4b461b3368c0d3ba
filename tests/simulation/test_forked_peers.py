"""A server of another history says all that servers say in an open job. No stored byte may go."""

import asyncio
import contextlib

import pytest
from msgspec.structs import replace

from splitledger.protocol import messages as m
from splitledger.protocol import rights
from splitledger.protocol.chunks import send_chunks
from splitledger.protocol.entries import Pause, Resume, Retire, Stop, encode
from splitledger.protocol.ports import Channel, LinkError
from splitledger.protocol.steps import Blob, digest
from tests.simulation.network import FakeNetwork
from tests.simulation.test_lost_servers import training_on
from tests.simulation.test_recoveries import run_for, saves_within
from tests.simulation.world import Process

OTHER, OTHER_HASH, FAR = b"other", digest(b"other"), 1_000_000
SITE = "hospital-0"


def openings_of(position: int, version: int, saved) -> list[m.Message]:
    seen = position, OTHER_HASH
    step = replace(saved, save=replace(saved.save, step=replace(saved.save.step, batch=FAR)))
    return [
        m.Attach(FAR),
        *(m.Store(Blob(kind, "1", OTHER_HASH)) for kind in ("sum", "state")),
        *(m.Version(each) for each in (version, version + 1)),
        *(m.Propose(order, seen) for order in (Retire(SITE), Stop())),
        *(m.Fetch(Blob("sum", "1", OTHER_HASH)), m.AddUp([step]), m.FetchVersion()),
        *(m.FetchLog(*seen), m.Inspect(seen), m.AskHoldings(0, True), m.Inventory(True, True)),
        m.CheckRound(version + 1, saved.index + 1, saved.index + 2),
        *(m.RepeatPass(seen, 10**6, version, 1, 64, True), m.RepeatSum(seen, 10**6, (12, 12))),
        m.RepeatPart(seen, 10**6, version, True),
        *(m.PreVote(), m.Examine(), m.AskClock()),
    ]


@pytest.mark.parametrize("is_full", [False, True])
@pytest.mark.parametrize("position", [5, FAR], ids=["shorter", "longer"])
def test_an_open_job_keeps_all_whatever_a_server_of_another_history_says(position, is_full) -> None:
    """By its log everything is pruned and stored everywhere, and the hospital is long gone."""
    with training_on(*"abcd") as alliance:
        (*true, forked), replay = alliance.servers, alliance.oracle.replay
        alliance.world.run(lambda: len(replay.versions) > 4)
        forked.go_down(power=False)
        true[-1].free_bytes = 0 if is_full else 1 << 30
        alliance.log.land(encode(Pause(0)))
        run_for(alliance, 5)

        def stored() -> set:
            blobs = ((each.name, blob) for each in true for blob in each.disk.blobs.visible)
            rows = ((each.name, *row) for each in true for row in each.disk.records.visible.items())
            history = {it for it in blobs if it[1].kind != "gradient"}
            return history | {row for row in rows if row[1][0] == "log"}

        before, away = stored(), {SITE: m.Absence(FAR, FAR)}
        healths = {s.name: m.Health(FAR, True, s.free_bytes > 0) for s in alliance.servers}
        beat = m.Heartbeat(True, healths, position, OTHER_HASH, {}, absences=away, pruned=FAR)
        report = m.Report(healths[forked.name], [], [], away, m.Work(credits=9))
        process = Process(alliance.world, forked.name, forked.host)
        network, heard = FakeNetwork(alliance.wires, process, healths), set[str]()

        async def keep_saying(channel: Channel, *said: m.Message) -> None:
            for message in said * 20:
                await channel.send(message)
                await asyncio.sleep(0.1)

        async def say(server: str, opening: m.Message) -> None:
            with contextlib.suppress(LinkError):
                async with network.dial(server) as channel:
                    has_payload = isinstance(opening, m.Store | m.Version)
                    sending = send_chunks(channel, opening, OTHER) if has_payload else None
                    await (sending or channel.send(opening))
                    heard.add(type(await channel.receive_any()).__name__)
                    if isinstance(opening, m.Attach):
                        await keep_saying(channel, beat)

        async def answer(channel: Channel, opening: m.Message) -> None:
            if isinstance(opening, m.Attach):
                heard.add("Attach")
                await keep_saying(channel, report)

        openings = openings_of(position, len(replay.versions) - 1, replay.steps[0])
        assert {*map(type, openings)} == {*rights._OPENINGS["trunk"]}
        process.create_task(network.serve(answer))
        for server in true:
            for opening in openings:
                process.create_task(say(server.name, opening))
        run_for(alliance, 15)
        process.kill()
        process.unwind()
        until_s = alliance.world.now_s + 15
        alliance.world.run(lambda: alliance.world.now_s > until_s)
        assert heard >= {"Attach", "Report", "Done"}
        assert before <= stored() and not (replay.pruned or replay.retired)
        if position == FAR:
            alliance.log.land(encode(Resume(0)))
            assert saves_within(alliance, 30)
        else:  # neither log is known to be the right one, so a person must choose
            assert "stops with OtherLogError" in alliance.world.failure
