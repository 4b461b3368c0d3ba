"""`verify` and `replay` on separate machines, where each party checks what it alone can."""

import asyncio
from collections.abc import Callable

from splitledger.audit.kits.hospital import Site
from splitledger.audit.kits.operator import Core
from splitledger.audit.log import Log
from splitledger.audit.replay.folder import Replayed
from splitledger.audit.verify.findings import Findings
from splitledger.config.folder import OPERATOR, RunFolder, load_kit
from splitledger.config.node import role_of
from splitledger.errors import BadInputError


def verify_kit(kit: RunFolder, is_history_lost: bool) -> tuple[Log, Findings]:
    async def check() -> tuple[Log, Findings]:
        with _checker(kit) as checker:
            if isinstance(checker, Site):
                return await checker.verify(is_history_lost)
            return await checker.verify()

    return asyncio.run(check())


def replay_kit(kit: RunFolder, on_progress: Callable[[int, int], None]) -> Replayed:
    async def check() -> Replayed:
        with _checker(kit) as checker:
            return await checker.replay(on_progress)

    return asyncio.run(check())


def read_log(kit: RunFolder) -> Log:
    """Only an operator may."""

    async def fetch() -> Log:
        with Core(kit.job(), kit.node(OPERATOR)) as core:
            return await core.read(Findings())

    return asyncio.run(fetch())


def _checker(kit: RunFolder) -> Site | Core:
    config = load_kit(kit.root)
    if role_of(config.name) == "hospital":
        return Site(kit, config)
    if role_of(config.name) == "operator":
        return Core(kit.job(), config)
    raise BadInputError(f"{kit.root} is {config.name}'s kit. Name a hospital's or an operator's.")
