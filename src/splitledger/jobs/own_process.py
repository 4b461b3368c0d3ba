"""Lets a trunk server's `serve` ask the process that it runs for a job."""

import contextlib

from msgspec.structs import replace

from splitledger.config.node import NodeConfig
from splitledger.jobs.folders import lay_out
from splitledger.jobs.queue_replica import QueueReplica
from splitledger.operations.operator import Operator
from splitledger.protocol.queue import Queued
from splitledger.transport.bypass import Bypass


async def gone_from(copy: QueueReplica, job: Queued) -> list[str]:
    """Returns the servers that have left the job, as far as this server's process for it says."""
    with operator_for(lay_out(copy, job)) as operator:
        status = await operator.inspect(copy.config.name)
    return status.roster.at("drained", "retired") if status else []


def operator_for(config: NodeConfig, bypass: Bypass | None = None) -> contextlib.closing[Operator]:
    """This server's own process is dialled where it listens, and not as the others know it."""
    here = {config.name: (config.listen or "").replace("0.0.0.0:", "127.0.0.1:")}
    operator = Operator(replace(config, servers=config.servers | here))
    operator.network.bypass = bypass
    return contextlib.closing(operator)
