"""No reader takes the beginning of a run for its result."""

import asyncio
import contextlib
import sqlite3

import pytest
from msgspec.structs import replace

from splitledger.audit.log import decide, read_facts
from splitledger.audit.replay import command as replaying
from splitledger.audit.sources import servers as wire
from splitledger.audit.verify.command import verify
from splitledger.cluster.from_snapshot import inherited_files
from splitledger.config.folder import OPERATOR, RunFolder
from splitledger.config.job import Start
from splitledger.console.report.figures import write_report
from splitledger.errors import BadInputError, FatalError
from splitledger.protocol import messages
from splitledger.protocol.entries import NO_OP, Saved, encode
from splitledger.protocol.generations import FIRST_GENERATION
from splitledger.protocol.snapshots import Snapshot
from splitledger.protocol.steps import first_chain_hash, next_chain_hash
from splitledger.results.model import open_model
from splitledger.results.places import snapshot_at_servers
from splitledger.storage.blobs import blob_at
from splitledger.storage.records import _checksum, records_path
from splitledger.trunk.log.archive import Logged
from tests.alliance.test_stale_servers import answered_by


def execute(folder: RunFolder, server: str, statement: str, *rows: tuple) -> None:
    path = records_path(folder.state(server))
    with contextlib.closing(sqlite3.connect(path)) as records, records:
        records.executemany(statement, rows)


def garble(folder: RunFolder, server: str, position: int) -> None:
    change = "UPDATE records SET value = x'00' WHERE kind = 'log' AND key = ?"
    execute(folder, server, change, (position,))


def cut(folder: RunFolder, server: str, position: int) -> None:
    execute(folder, server, "DELETE FROM records WHERE kind = 'log' AND key >= ?", (position,))


def last_step(log) -> int:
    """The position at which it is saved. The early snapshot is complete by then."""
    return max(item.position for item in log.items if isinstance(item.fact, Saved))


def opened(folder: RunFolder, number: int | None) -> int:
    async def open_it() -> int:
        async with open_model(folder, folder.node("hospital-1"), number, True) as model:
            return model.chosen.number

    return asyncio.run(open_it())


@pytest.mark.parametrize("harm", [garble, cut])
def test_no_default_snapshot_is_taken_from_a_log_that_every_disk_has_lost(folder, harm) -> None:
    log = read_facts(folder)
    for server in log.job.servers:
        harm(folder, server, last_step(log))
    with pytest.raises(FatalError, match="later or better"):
        opened(folder, None)
    with pytest.raises(BadInputError, match="later or better"):
        inherited_files(
            replace(folder.job(), start=Start(run=str(folder.root))), folder.root, folder
        )
    with pytest.raises(FatalError, match="lost the end"):
        write_report(folder)


def test_an_interrupted_run_has_no_default_snapshot(folder) -> None:
    log = read_facts(folder)
    end = next(at for at in range(len(log.rows), 0, -1) if not finishes(log, at))
    for server in log.job.servers:
        cut(folder, server, end + 1)
    for witness in [*folder.root.glob("credentials/*/stored-*"), *folder.launcher.glob("*.json")]:
        witness.unlink()
    with pytest.raises(FatalError, match=r"stopped before it finished.*`--snapshot 0`"):
        opened(folder, None)
    with pytest.raises(BadInputError, match=r"`start\.snapshot = 0`"):
        inherited_files(
            replace(folder.job(), start=Start(run=str(folder.root))), folder.root, folder
        )


def finishes(log, position: int) -> bool:
    return decide(log.job, log.run, log.rows[:position]).state.finished


def test_copies_that_are_each_damaged_elsewhere_make_the_whole_log(folder) -> None:
    log = read_facts(folder)
    for number, server in enumerate(log.job.servers):
        garble(folder, server, 10 - number)
    assert read_facts(folder).rows == log.rows


@pytest.mark.parametrize("server", [0, -1])
def test_a_blanked_copy_is_passed_over_though_it_is_the_longest(folder, server: int) -> None:
    log, rows = read_facts(folder), []
    chain_hash = first_chain_hash(log.run)
    for position in range(1, len(log.rows) + 9):
        value = encode(Logged(chain_hash := next_chain_hash(chain_hash, NO_OP), NO_OP))
        rows.append((position, _checksum("log", position, value), value))
    execute(folder, log.job.servers[server], "REPLACE INTO records VALUES ('log', ?, ?, ?)", *rows)
    assert read_facts(folder).state.saved == log.state.saved


def serve(folder: RunFolder, monkeypatch, has_gradients: bool = True, **said: object) -> None:
    """Has every server answer the operator from a log in which a step waits for its round."""
    whole = read_facts(folder)
    ends = range(last_step(whole), 0, -1)
    logs = (decide(whole.job, whole.run, whole.rows[:end]) for end in ends)
    state = (log := next(each for each in logs if each.state.unapplied)).state
    held = [*filter(None, map(blob_at, folder.root.glob("nodes/*/blobs/s*")))]
    gradients = [each.save.blob for each in state.unapplied if has_gradients]
    own = {"position": state.position, "durable": state.position, "chain_hash": state.chain_hash}
    own |= {"generation": FIRST_GENERATION, "roster": state.roster, "waiting": {}, "ready": True}

    async def ask(_, server: str, question, answer):
        if isinstance(question, messages.FetchLog):
            return messages.Log([row.entry for row in log.rows[question.after :]], b""), b""
        if isinstance(question, messages.Inventory):
            return None, encode(held + gradients * question.with_gradients)
        return messages.Status(**own | {"keepers": log.job.servers} | said), b""

    monkeypatch.setattr(wire.TrunkServers, "_ask", ask)
    monkeypatch.setattr(wire, "_CATCHING_UP_S", 0, raising=False)
    monkeypatch.setattr(RunFolder, "lone_node", lambda it: it.node(OPERATOR))


@pytest.mark.parametrize("has_gradients", [False, True])
def test_the_operator_finds_that_a_saved_steps_gradient_is_lost(folder, monkeypatch, has_gradients):
    serve(folder, monkeypatch, has_gradients)
    _, findings = verify(folder)
    assert ("the trunk gradient of step" in str(findings.problems)) != has_gradients
    assert not findings.unchecked and bool(findings.problems) != has_gradients
    monkeypatch.setattr(replaying, "_recompute", lambda *_: (0, {}, True))
    assert bool(replaying.replay(folder, 1, print).differences) != has_gradients


@pytest.mark.parametrize("is_closed", [False, True])
def test_the_operator_is_told_that_the_servers_know_of_more(folder, monkeypatch, is_closed) -> None:
    serve(folder, monkeypatch, ready=is_closed, closed=is_closed, lacks="it had come further")
    _, findings = verify(folder)
    assert "come further" in str(findings.problems if is_closed else findings.unchecked)
    refused = pytest.raises(FatalError, match="come further")
    with refused, snapshot_at_servers(folder.node(OPERATOR), None):
        pass


EARLY, PENDING = Snapshot(9, False, 1, []), Snapshot(99, True, 9, ["someone"])


@pytest.mark.parametrize(
    ("snapshots", "said", "words"),
    [
        ([EARLY, PENDING], {"is_current": True}, "final snapshot is pending"),
        ([EARLY], {"is_short": True}, "lack the end"),
        ([replace(EARLY, epochs=1, is_best=True)], {}, "stopped before it finished"),
    ],
)
def test_a_hospital_takes_no_early_snapshot_for_the_result(tmp_path, snapshots, said, words):
    trunk = answered_by(tmp_path, 1, {0: messages.Snapshots(None, snapshots, **said)})
    with pytest.raises(FatalError, match=words):
        asyncio.run(trunk.read_log())
    assert asyncio.run(trunk.read_log(0))[1] == snapshots
