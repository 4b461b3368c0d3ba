"""Real nodes keep the promises while their payloads travel in pieces, and nodes and lanes fail.

Run as a program, this file is a node that takes its own machine for the end of a long path.
"""

import asyncio
import itertools
import signal
import sys
import threading
from pathlib import Path

from splitledger import cli
from splitledger.config.node import load_node, role_of
from splitledger.hospital.egress import anchor_path
from splitledger.protocol.messages import Activations, Grant
from splitledger.protocol.steps import digest
from splitledger.transport.channel import TlsChannel
from splitledger.transport.outgoing import Outgoing
from splitledger.transport.routes import Routes

BREAK_EVERY = 13  # payloads that a node sends


def test_pieces_carry_the_same_bits_whatever_fails(tmp_path: Path) -> None:
    from splitledger.cluster.launcher import launch
    from tests.clusters import Run, write_job

    def command(name: str, node_file: Path) -> list[str]:
        return [sys.executable, "-P", __file__, role_of(name), str(node_file)]

    async def strike() -> Run:
        job = write_job(tmp_path, "studies = [1920, 1290]\ntrunk_servers = 3")
        async with launch(job, tmp_path / "run", command) as cluster:
            await cluster.until_saved(20)
            cluster.nodes["trunk-1"].signal(signal.SIGKILL)
            await cluster.until_saved(40)
            cluster.nodes["hospital-0"].signal(signal.SIGSTOP)
            await asyncio.sleep(3)
            cluster.nodes["hospital-0"].signal(signal.SIGCONT)
            await cluster.until_saved(60)
            cluster.nodes["hospital-0"].signal(signal.SIGKILL)
            await cluster.finish()
        return Run(cluster.folder)

    run = asyncio.run(strike())
    run.assert_promises_kept()
    assert run.report["activation_bytes"] == run.report["gradient_bytes"] == 3210 << 19
    for hospital in run.folder.job().hospitals:
        record = run.folder.egress(hospital).read_text()
        assert " Lane " in record and " ActivationsPart " in record
    said = [run.said_by(node) for node in run.folder.job().hospitals + run.folder.job().servers]
    assert not any("Traceback" in words for words in said)
    for nodes in said[:2], said[2:]:
        assert any("breaks a lane" in words for words in nodes)
    assert all("its pieces match their line" in words for words in said[:2])


def hold_pieces_to_the_egress_record(record: Path) -> None:
    """Fails a hospital if a byte may leave before a line covers it, or changes afterwards."""
    receive, send, send_pieces = TlsChannel.receive_any, TlsChannel.send, Outgoing.send
    tickets, steps = {}, {}

    async def note_the_ticket(channel: TlsChannel):
        if isinstance(message := await receive(channel), Grant):
            tickets[channel] = message.ticket
        return message

    async def note_the_step(channel: TlsChannel, message, payload=b"") -> None:
        if isinstance(message, Activations) and not payload:
            step = message.submission.step.id.local_text if message.submission else "-"
            steps[channel.peer, tickets.pop(channel)] = step
        await send(channel, message, payload)

    async def check_and_send(pool: Outgoing, ticket, data, rank=0.0, cleared=None) -> None:
        peer, _ = key = pool._channels[0].peer, ticket

        def require_a_line_for(size_bytes: int) -> None:
            synced = record.read_text()[: int(anchor_path(record).read_text().split()[0])]
            kind = "Activations" if size_bytes == len(data) else "ActivationsPart"
            content = digest(data[:size_bytes]).hex()
            assert f" {peer} {kind} {steps[key]} {size_bytes} {content} " in synced

        async def checked():
            async for size_bytes in cleared:
                require_a_line_for(size_bytes)
                yield size_bytes

        await send_pieces(pool, ticket, data, rank, checked())
        require_a_line_for(len(data))
        print("its pieces match their line", file=sys.stderr, flush=True)

    TlsChannel.receive_any, TlsChannel.send = note_the_ticket, note_the_step
    Outgoing.send = check_and_send


def take_the_path_for_long_and_faulty() -> None:
    send, counter = Outgoing.send, itertools.count(1)

    async def send_or_break(pool: Outgoing, *given, **more) -> None:
        if not (number := next(counter)) % BREAK_EVERY:
            print("breaks a lane", file=sys.stderr, flush=True)
            lane = pool._channels[number % len(pool._channels)]
            threading.Timer(0.001 * (number % 8), lane.hang_up).start()
        await send(pool, *given, **more)

    Outgoing.send = send_or_break
    Routes.ends_here = lambda *_: False


if __name__ == "__main__":
    take_the_path_for_long_and_faulty()
    if sys.argv[1] == "hospital":
        hold_pieces_to_the_egress_record(load_node(Path(sys.argv[2])).egress_path)
    cli.main()
