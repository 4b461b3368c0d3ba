"""Real nodes keep the promises while their payloads travel in stripes, and nodes and lanes fail.

Run as a program, this file is a node that takes its own machine for the end of a long path.
"""

import asyncio
import itertools
import signal
import sys
from pathlib import Path

from splitledger import cli
from splitledger.config.node import role_of
from splitledger.hospital import link
from splitledger.protocol.messages import Stripe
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
    cli.main()
