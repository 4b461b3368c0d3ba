"""Real nodes keep the promises while their payloads travel in pieces, and nodes and lanes fail.

Run as a program, this file is a node that takes its own machine for the end of a long path.
"""

import asyncio
import itertools
import re
import signal
import sys
import threading
from pathlib import Path

from splitledger import cli
from splitledger.config.node import load_node, role_of
from splitledger.hospital.egress import anchor_path
from splitledger.protocol.messages import Activations, Grant
from splitledger.protocol.steps import digest
from splitledger.transport import tuning
from splitledger.transport.channel import TlsChannel
from splitledger.transport.outgoing import Outgoing
from splitledger.transport.routes import Routes

BREAK_EVERY = 101  # eighths of a payload that a node sends
EIGHTH_BYTES = 2 << 20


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
        assert " Lane " in run.folder.egress(hospital).read_text()
    said = [run.said_by(node) for node in run.folder.job().hospitals + run.folder.job().servers]
    assert not any("Traceback" in words for words in said)
    for nodes in said[:2], said[2:]:
        assert any("breaks a lane" in words for words in nodes)
    assert all("its pieces match their line" in words for words in said[:2])


def hold_pieces_to_the_egress_record(record: Path) -> None:
    """Fails a hospital if a piece leaves before a line covers it, or is no part of that line."""
    receive, send, write = TlsChannel.receive_any, TlsChannel.send, Outgoing._write
    tickets, steps, left = {}, {}, {}

    async def note_the_ticket(channel: TlsChannel):
        if isinstance(message := await receive(channel), Grant):
            tickets[channel] = message.ticket
        return message

    async def note_the_step(channel: TlsChannel, message, payload=b"") -> None:
        if isinstance(message, Activations) and not payload:
            step = message.submission.step.id.local_text if message.submission else "-"
            steps[key := (channel.peer, tickets.pop(channel))], left[key] = step, bytearray()
        await send(channel, message, payload)

    def check(pool: Outgoing, payload, piece) -> None:
        peer, _ = key = pool._channels[0].peer, piece.ticket
        synced = record.read_text()[: int(anchor_path(record).read_text().split()[0])]
        lines = re.findall(rf" {peer} Activations(Part)? {steps[key]} (\d+) (\w+) ", synced)
        assert piece.start == len(left[key]) and any(int(size) >= piece.end for _, size, _ in lines)
        left[key] += payload.data[piece.start : piece.end]
        if piece.end == len(payload.data):
            whole = left.pop(key)
            fits = [digest(whole[: int(size)]).hex() == due for _, size, due in lines]
            assert any(fits) if steps[key] == "-" else all(fits) and not lines[-1][0]
            print("its pieces match their line", file=sys.stderr, flush=True)

    def check_and_write(pool: Outgoing, payload, volley) -> None:
        for _, piece in volley:
            check(pool, payload, piece)
        write(pool, payload, volley)

    TlsChannel.receive_any, TlsChannel.send = note_the_ticket, note_the_step
    Outgoing._write = check_and_write


def take_the_path_for_long_and_faulty() -> None:
    write, counter = Outgoing._write, itertools.count(1)

    def write_or_break(pool: Outgoing, payload, volley) -> None:
        for connection, (_, start, end) in volley:
            begins_an_eighth = (start - 1) // EIGHTH_BYTES < (end - 1) // EIGHTH_BYTES
            if begins_an_eighth and not next(counter) % BREAK_EVERY:
                print("breaks a lane", file=sys.stderr, flush=True)
                threading.Timer(0.001, connection.hang_up).start()
        write(pool, payload, volley)

    Outgoing._write = write_or_break
    Routes.ends_here = lambda *_: False
    tuning.is_local = lambda _: False


if __name__ == "__main__":
    take_the_path_for_long_and_faulty()
    if sys.argv[1] == "hospital":
        hold_pieces_to_the_egress_record(load_node(Path(sys.argv[2])).egress_path)
    cli.main()
