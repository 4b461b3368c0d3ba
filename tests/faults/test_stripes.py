"""Real nodes keep the promises while their payloads travel in stripes, and nodes and lanes fail.

Run as a program, this file is a node that takes its own machine for the end of a long path.
"""

import asyncio
import collections
import itertools
import re
import signal
import sys
from pathlib import Path

from splitledger import cli
from splitledger.config.node import load_node, role_of
from splitledger.hospital import link
from splitledger.hospital.egress import anchor_path
from splitledger.protocol.messages import Activations, Ask, Stripe
from splitledger.protocol.steps import digest
from splitledger.transport.channel import TlsChannel
from splitledger.transport.routes import Routes

BREAK_EVERY = 101  # stripes that a node sends


def test_stripes_carry_the_same_bits_whatever_fails(tmp_path: Path) -> None:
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
        assert " Listen " in run.folder.egress(hospital).read_text()
    said = [run.said_by(node) for node in run.folder.job().hospitals + run.folder.job().servers]
    assert not any("Traceback" in words for words in said)
    for nodes in said[:2], said[2:]:
        assert any("breaks a lane" in words for words in nodes)
    assert all("its stripes match their line" in words for words in said[:2])


def hold_stripes_to_the_egress_record(record: Path) -> None:
    """Fails a hospital if a stripe leaves before its line is synced, or is no part of that line."""
    send, tickets, steps, parts = TlsChannel.send, {}, {}, collections.defaultdict(dict)

    def check(stripe: Stripe, payload: memoryview, peer: str) -> None:
        synced = record.read_text()[: int(anchor_path(record).read_text().split()[0])]
        line = rf" {peer} Activations {steps[stripe.ticket]} (\d+) (\w+) "
        [(size_bytes, due)] = re.findall(line, synced)
        left = parts[stripe.ticket]
        assert stripe.index not in left
        left[stripe.index] = bytes(payload)
        if sum(map(len, left.values())) >= int(size_bytes):
            assert digest(b"".join(left[index] for index in sorted(left))).hex() == due
            print("its stripes match their line", file=sys.stderr, flush=True)
            del parts[stripe.ticket], steps[stripe.ticket]

    async def check_and_send(channel: TlsChannel, message, payload=b"") -> None:
        if isinstance(message, Ask):
            tickets[channel] = message.ticket
        elif isinstance(message, Activations) and message.submission and not payload:
            steps[tickets.pop(channel)] = message.submission.step.id.local_text
        elif isinstance(message, Stripe):
            check(message, payload, channel.peer)
        await send(channel, message, payload)

    TlsChannel.send = check_and_send


def take_the_path_for_long_and_faulty() -> None:
    send, counter = TlsChannel.send, itertools.count(1)

    async def send_or_break(channel: TlsChannel, message, payload=b"") -> None:
        if isinstance(message, Stripe) and not next(counter) % BREAK_EVERY:
            print("breaks a lane", file=sys.stderr, flush=True)
            asyncio.get_running_loop().call_later(0.001, channel.hang_up)
        await send(channel, message, payload)

    TlsChannel.send = send_or_break
    Routes.ends_here = lambda *_: False
    link.STRIPE_WINDOW_BYTES = 1


if __name__ == "__main__":
    take_the_path_for_long_and_faulty()
    if sys.argv[1] == "hospital":
        hold_stripes_to_the_egress_record(load_node(Path(sys.argv[2])).egress_path)
    cli.main()
