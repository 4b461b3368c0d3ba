"""What a hospital has yet to learn of a job in which it has stopped training.

The job's process was killed, perhaps with its machine. So the history may lack its last lines, and
the outcomes of its last steps. And only the log can say whether an empty state folder has lost a
snapshot. The feed tells both, and reading it needs neither the job's code nor a study.
"""

import asyncio
import random
from contextlib import closing, suppress
from pathlib import Path

from splitledger.config.node import NodeConfig
from splitledger.config.timing import ANSWER_S, QUEUE_PATIENCE_S
from splitledger.errors import FatalError, LostPartError
from splitledger.hospital.boundary import Outlet
from splitledger.hospital.egress import EgressFile
from splitledger.hospital.gate import has_declined
from splitledger.hospital.history import History, caught_up
from splitledger.hospital.history_file import HistoryFile, HistoryWriter, progress_path
from splitledger.hospital.home import differs_at
from splitledger.hospital.remade import remade_part
from splitledger.identity.credentials import Credentials
from splitledger.protocol.entries import Filed, Part, Saved, SettledPart
from splitledger.protocol.messages import Follow, Item, News
from splitledger.protocol.ports import LinkError
from splitledger.protocol.signatures import Signer
from splitledger.protocol.steps import StepId, first_chain_hash, private_digest
from splitledger.storage.files import part_path, read_from_disk, settlement_path
from splitledger.system.concurrency import Waits, now_s, race
from splitledger.transport.network import TlsNetwork


def mend_history(config: NodeConfig) -> None:
    """It makes none where there was none, as a history shows that the job has run here."""
    if _has_history(config):
        with closing(HistoryFile(config.history_path, caught_up)) as history:
            history.resume()


async def ask_the_log(config: NodeConfig) -> list[Part]:
    """Completes the history, and returns the hospital's filed parts that are whole on its disk.

    Raises `LostPartError` if the disk lacks one.
    """
    read = _tell_outcomes if _has_history(config) else _read_feed
    filed = (item.fact.part for item in await read(config) if isinstance(item.fact, Filed))
    own = [part for part in filed if part.party == config.name]
    whole = [part for part in own if _is_on_disk(config, part)]
    if not has_declined(config) and (lost := [each.snapshot for each in own if each not in whole]):
        raise LostPartError(
            f"This hospital lacks its part of these snapshots: {', '.join(map(str, lost))}. It "
            "will compute them again."
        )
    return whole


def _has_history(config: NodeConfig) -> bool:
    return config.history_path.exists() or progress_path(config.history_path).exists()


async def _tell_outcomes(config: NodeConfig) -> list[Item]:
    """Returns the feed."""
    with closing(HistoryWriter(config.history_path, Waits())) as store:
        history = History(config.run, store)
        await history.resume(StepId(config.name, 0, 0))
        items = await _read_feed(config, history)
        if not history.open:
            return items
        for item in items:
            history.note_place(item)
            history.hear(item.fact)
        await race(history.keep_writing(), history.sync())
        return items


def _is_on_disk(config: NodeConfig, part: Part) -> bool:
    state, secret = Path(config.state), Credentials(Path(config.credentials)).secret()
    files = {part_path(state, part.snapshot): part.digest}
    if isinstance(part, SettledPart):
        files[settlement_path(state, part.snapshot)] = part.settlement
    settlement = files.get(settlement_path(state, part.snapshot))
    if remade := remade_part(state, secret, part.snapshot, part.digest, settlement):
        files = dict(zip(files, remade, strict=False))
    return files == {at: private_digest(secret, read_from_disk(at)) for at in files if at.exists()}


async def _read_feed(config: NodeConfig, history: History | None = None) -> list[Item]:
    """Returns all of it, from the first server that can tell it and has the history's log.

    It compares the two itself, as a server cannot tell a hospital that has left where the log ends.
    """
    credentials, until_s = Credentials(Path(config.credentials)), now_s() + QUEUE_PATIENCE_S
    signer = Signer(secret := credentials.secret(), config.run)

    async def told_by(server: str) -> list[Item]:
        items, follow, more = list[Item](), Follow(0, 0, first_chain_hash(config.run)), True
        while more:
            async with network.dial(server) as channel:
                await Outlet(config.name, channel, egress, {}).send(follow)
                news = await channel.receive(News)
            saves = (item.fact.save for item in news.items if isinstance(item.fact, Saved))
            if ((more := news.more) and not news.items) or not all(map(signer.has_signed, saves)):
                raise LinkError(f"{server} violates the protocol")
            for item in news.items:
                items.append(item)
                follow = Follow(len(items), item.position, item.chain_hash)
        return items

    with (
        closing(TlsNetwork.of(config, credentials)) as network,
        closing(EgressFile(config.egress_path, secret, Waits())) as egress,
    ):
        differing = ""
        while now_s() < until_s:
            for server in random.sample([*config.servers], len(config.servers)):
                with suppress(LinkError):
                    items = await told_by(server)
                    if not history or history.is_of(items):
                        return items
                    differing = server  # which may only be behind, or lying
            await asyncio.sleep(ANSWER_S)
    if differing:
        raise differs_at(differing)
    raise FatalError("No trunk server tells this hospital what the job's log says of it.")
