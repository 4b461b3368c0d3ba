"""Runs each command as the owner of the kit can."""

import asyncio
import contextlib
from collections.abc import Callable

from splitledger.audit.kits import operator
from splitledger.audit.kits.hospital import HospitalKit
from splitledger.audit.kits.servers import TrunkServers
from splitledger.audit.log import Log
from splitledger.audit.replay.folder import Replayed
from splitledger.audit.verify.findings import Findings
from splitledger.config.folder import OPERATOR, RunFolder, load_kit
from splitledger.config.node import NodeConfig, role_of
from splitledger.errors import BadInputError


def verify_kit(kit: RunFolder, is_history_lost: bool) -> tuple[Log, Findings]:
    async def check(config: NodeConfig) -> tuple[Log, Findings]:
        if role_of(config.name) == "hospital":
            with HospitalKit(kit, config) as hospital:
                return await hospital.verify(is_history_lost)
        with contextlib.closing(TrunkServers(kit.job(), config)) as servers:
            return await operator.verify(servers)

    return asyncio.run(check(_owner(kit)))


def replay_kit(kit: RunFolder, on_progress: Callable[[int, int], None]) -> Replayed:
    async def check(config: NodeConfig) -> Replayed:
        if role_of(config.name) == "hospital":
            with HospitalKit(kit, config) as hospital:
                return await hospital.replay(on_progress)
        with contextlib.closing(TrunkServers(kit.job(), config)) as servers:
            return await operator.replay(servers, on_progress)

    return asyncio.run(check(_owner(kit)))


def read_log(kit: RunFolder) -> Log:
    """Only an operator may."""

    async def fetch() -> Log:
        with contextlib.closing(TrunkServers(kit.job(), kit.node(OPERATOR))) as servers:
            return await servers.read_log()

    return asyncio.run(fetch())


def _owner(kit: RunFolder) -> NodeConfig:
    config = load_kit(kit.root)
    if role_of(config.name) in ("hospital", "operator"):
        return config
    raise BadInputError(f"{kit.root} is {config.name}'s kit. Name a hospital's or an operator's.")
