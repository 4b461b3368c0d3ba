"""What a trunk server answers while PyTorch is still being imported.

After a blackout the ledger cannot be bootstrapped until the servers have given their high-water
marks, and that takes no arithmetic. So the ledger comes back during the import, and not after it.
There is nothing to fence yet: this server reads the log only from its own disk.
"""

import asyncio
import contextlib
from collections.abc import AsyncIterator, Callable
from pathlib import Path

from splitledger.concurrency import Waits, race
from splitledger.config.job import load_job
from splitledger.config.node import NodeConfig
from splitledger.identity.credentials import Credentials
from splitledger.process import live_in
from splitledger.protocol.messages import AskHighWaterMark, Message
from splitledger.protocol.ports import Channel, DeclinedError
from splitledger.protocol.rights import may_open
from splitledger.storage.ownership import own_records
from splitledger.storage.records import SqliteRecords
from splitledger.transport.network import TlsNetwork
from splitledger.trunk.log.archive import Archive
from splitledger.trunk.log.high_water_mark import high_water_mark_of


@contextlib.asynccontextmanager
async def opened(
    config: NodeConfig, waits: Waits
) -> AsyncIterator[tuple[SqliteRecords, TlsNetwork]]:
    # Not its name: any server of the run can use another's log and replicas.
    owner, credentials = (
        f"a trunk server of run {config.run}",
        Credentials(Path(config.credentials)),
    )
    async with own_records(Path(config.state), owner, waits) as records:
        with contextlib.closing(TlsNetwork(credentials, config.servers, config.listen)) as network:
            yield records, network


async def answer_members_during(load: Callable[[], object], config: NodeConfig) -> None:
    job = load_job(Path(config.job))

    async def serve(waits: Waits) -> None:
        async with opened(config, waits) as (records, network):
            archive = Archive(job, config.run, records)
            network.trust.has_left = lambda name: name in archive.state.retired

            async def answer(channel: Channel, opening: Message) -> None:
                if not may_open(channel.peer, opening):
                    raise DeclinedError("forbidden")
                if not isinstance(opening, AskHighWaterMark):
                    raise DeclinedError("not-ready")
                await channel.send(high_water_mark_of(archive, opening))

            await network.serve(answer)

    await race(live_in(Path(config.state), serve), asyncio.to_thread(load))
