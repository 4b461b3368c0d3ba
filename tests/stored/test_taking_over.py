"""The queue and the ledgers of release 0.2.0 come into the one ledger, with every saved step."""

import asyncio
import shutil
import signal
from pathlib import Path
from unittest import mock

import msgspec
import pytest
from msgspec.structs import replace

from splitledger.audit.disks import read_records
from splitledger.config.folder import RunFolder
from splitledger.jobs import upgrade
from splitledger.jobs.commands import open_copy
from splitledger.jobs.upgrade import adoption, holdings
from splitledger.jobs.upgrade.old_queue import OldQueue, notice_files
from splitledger.ledger.member.backup import Backup
from splitledger.ledger.member.disk import Disk
from splitledger.ledger.member.rules import FIRST_EPOCH, BootstrapFrom, Copy, Found, decide
from splitledger.operations.operator import Operator
from splitledger.protocol.alliance import Record
from splitledger.protocol.entries import encode
from splitledger.protocol.generations import FIRST_GENERATION
from splitledger.protocol.notices import Adopted, Imported
from splitledger.protocol.roster import Place, Roster
from splitledger.protocol.steps import digest
from splitledger.protocol.turns import Turn
from splitledger.storage.files import make_folder
from splitledger.storage.records import record_files
from tests.clusters import wait_until
from tests.stored import projects
from tests.stored.alliances import MEMBERS, SERVERS, Alliance
from tests.stored.folders import SITES, Asker, unpack
from tests.stored.test_upgrading import ENDLESS, earlier

__all__ = ["earlier"]  # a fixture


def unfinished_at(home: Path, name: str) -> RunFolder:
    return RunFolder(home / "machines" / name / "jobs" / "unfinished")


def adopted(home: Path, servers: tuple[str, ...], members: tuple[str, ...]) -> Adopted | str:
    """Returns what trunk-0 makes of the job `unfinished` if these nodes answer, or its wait."""
    copy, contacts = open_copy(home / "machines" / SERVERS[0]), mock.MagicMock()
    contacts.with_each, run = mock.AsyncMock(), unfinished_at(home, SERVERS[0]).node(SERVERS[0]).run

    async def carry(_: str, after: int, entries: list[bytes]) -> Turn:
        rows = read_records(unfinished_at(home, SERVERS[0]).state(SERVERS[0])).items()
        log = [msgspec.msgpack.decode(row)[1] for (table, _), row in rows if table == "log"]
        assert log[after:] and entries[: len(log) - after] == log[after:]
        return Turn(0, after, after + len(entries), is_tail=True)

    async def take_over() -> Imported | str:
        gathered = await holdings._gathered_at(copy)
        for name in servers:
            gathered.holdings[name] = holdings._own_holdings(open_copy(home / "machines" / name))
        disks = {name: Disk(unfinished_at(home, name).node(name), 0).read() for name in members}
        gathered.disks[run, 0] = disks
        for name in members:
            gathered.members_notices[name] = notice_files(RunFolder(home / "machines" / name).queue)
        await upgrade.imported(copy, contacts, carry)
        for other in (each for each in gathered.disks.values() if each is not disks):
            other |= dict.fromkeys(MEMBERS, holdings.Found())  # the job `broken` has no log
        return await upgrade.imported(copy, contacts, carry)

    found = asyncio.run(take_over())
    return found if isinstance(found, str) else next(job for job in found.jobs if job.run == run)


def test_a_server_takes_over_only_what_enough_disks_show(tmp_path: Path) -> None:
    unpack("kits", tmp_path)
    whole = adopted(tmp_path, SERVERS, MEMBERS)
    assert whole.tail and whole.tail.end == whole.end > 0 and not whole.ended
    assert adopted(tmp_path, SERVERS[:2], MEMBERS[1:]).tail
    assert adopted(tmp_path, SERVERS[:1], MEMBERS).startswith("trunk-1, trunk-2,")
    assert adopted(tmp_path, SERVERS, MEMBERS[:2]).startswith("ledger-2, ledger-3,")

    backups = make_folder(unfinished_at(tmp_path, SERVERS[1]).root / "ledger-backups")
    for name in MEMBERS:  # which were replaced in turn while the job had stopped
        config = unfinished_at(tmp_path, name).node(name)
        content = encode(Backup(0, Disk(config, 0).read()))
        (backups / name).write_bytes(digest(content) + content)
        shutil.rmtree(config.state)
    assert adopted(tmp_path, SERVERS, MEMBERS) == whole

    shutil.rmtree(backups)
    assert adopted(tmp_path, SERVERS, MEMBERS[:3]).startswith("ledger-3,")
    assert adopted(tmp_path, SERVERS[:2], MEMBERS).startswith("trunk-2,")
    lost = adopted(tmp_path, SERVERS, MEMBERS)
    assert lost.ended.failure == adoption.LEDGER_LOST and 0 < lost.end <= whole.end


def test_the_members_make_up_for_an_absent_server_and_an_old_disk(tmp_path: Path) -> None:
    unpack("kits", tmp_path)
    run = unfinished_at(tmp_path, SERVERS[0]).node(SERVERS[0]).run.encode()
    for path in tmp_path.glob("machines/trunk-[01]/jobs/.queue/*.notice"):
        if run in path.read_bytes():
            path.unlink()
    assert adopted(tmp_path, SERVERS[:2], MEMBERS[:2]).startswith("trunk-2 or the ledger members")
    assert adopted(tmp_path, SERVERS[:2], MEMBERS[:3]).tail


@pytest.mark.parametrize("have_left", [False, True])
def test_servers_that_left_under_start_are_not_awaited(tmp_path: Path, have_left: bool) -> None:
    unpack("kits", tmp_path)
    for path in tmp_path.glob("machines/*/jobs"):  # which `start` never made
        shutil.rmtree(path)
    copy, contacts = open_copy(tmp_path / "machines" / SERVERS[0]), mock.MagicMock()
    contacts.with_each = mock.AsyncMock()
    stages = ["serving", "drained", "retired"] if have_left else ["serving"] * 3
    status = mock.Mock(roster=Roster(dict(zip(SERVERS, map(Place, stages), strict=True)), 3))

    async def take_over() -> Imported | str:
        (await holdings._gathered_at(copy)).members_notices |= {name: [] for name in MEMBERS}
        return await upgrade.imported(copy, contacts, mock.AsyncMock())

    with mock.patch.object(Operator, "inspect", return_value=status):
        found = asyncio.run(take_over())
    assert isinstance(found, Imported) if have_left else found.startswith("trunk-1, trunk-2,")


@pytest.mark.parametrize("others", [Found(), Found(Copy(FIRST_EPOCH, 1, 9, []), FIRST_EPOCH, True)])
def test_a_member_that_missed_the_first_jobs_removal_holds_nobody_up(others: Found) -> None:
    late = Found(Copy(1, 1, 500, []), epoch=1, remembers=True, reached=500)
    disks = dict.fromkeys(MEMBERS, others) | {MEMBERS[-1]: late}
    assert not isinstance(decide(disks, FIRST_GENERATION), BootstrapFrom)  # as after real losses
    disks |= dict.fromkeys(MEMBERS[:-1], replace(others, saw_removal=True))
    bootstrap, _ = decide(disks, FIRST_GENERATION)
    assert bootstrap.epoch >= FIRST_EPOCH and bootstrap.position == (9 if others.copy else 0)


def test_an_old_ledger_that_has_gone_on_after_the_removal_is_kept() -> None:
    late = Found(Copy(2, 1, 500, []), epoch=2, remembers=True, reached=500)
    emptied, absent = Found(reached=490, saw_removal=True), Found(saw_removal=True)
    disks = dict(zip(MEMBERS, [late, late, emptied, absent], strict=True))
    assert decide(disks, FIRST_GENERATION).bootstrap.position == 500


def test_the_running_job_keeps_its_turn(tmp_path: Path) -> None:
    unpack("kits", tmp_path)
    copy = open_copy(tmp_path / "machines" / SERVERS[0])
    queue = OldQueue(copy, notice_files(copy.kit.queue)).queue
    [waiting], job = queue.named("waiting"), adopted(tmp_path, SERVERS, MEMBERS)
    waiting.approved |= {*SITES}
    queue.read(Record(1, encode(copy.sign(Imported(copy.config.run, (), (job,))))))
    assert waiting in queue.in_line and queue.in_line[0].name == "unfinished"


def test_steps_that_only_the_old_ledger_has_outlast_kills_on_the_way(tmp_path: Path) -> None:
    unpack("kits", tmp_path)
    with Alliance(asker := Asker(tmp_path)) as alliance:
        told = [line for site in SITES for line in alliance.saved_at(site, "unfinished")]
        for name in SERVERS:
            for path in record_files(unfinished_at(tmp_path, name).state(name)):
                path.unlink()
        shutil.rmtree(unfinished_at(tmp_path, MEMBERS[0]).root)
        alliance.take_free_ports()
        queue = RunFolder(alliance.kit(SERVERS[0])).queue
        for has_come in (
            lambda: "voting" in alliance.said_by(MEMBERS[1]),
            (queue / "bookmark").exists,
            (queue / "00000001.record").exists,
            lambda: any(record_files(unfinished_at(tmp_path, SERVERS[0]).state(SERVERS[0]))),
        ):
            alliance.serve(*SERVERS, *MEMBERS)
            wait_until(has_come)
            alliance.stop()
        alliance.serve()
        alliance.until("unfinished", "finished")
        alliance.assert_log_has("unfinished", told)
        assert asker.verify(f"machines/{SITES[0]}/jobs/unfinished") == 0


@pytest.mark.parametrize("release", ["0.2.0"])
@pytest.mark.parametrize("first", ["removed", "failed"])
def test_a_later_job_goes_on_whatever_became_of_the_first_ledger(
    tmp_path: Path, earlier: list[str], first: str
) -> None:
    projects.write_project(home := tmp_path / "project")
    private = "[privacy]\nlabel_epsilon = 2"
    with Alliance(old := Asker(home, earlier)) as alliance:
        alliance.provision(projects.job(*[ENDLESS] * (first == "failed"), private))
        alliance.serve()
        wait_until(lambda: alliance.shown("first"))
        alliance.submit("second", projects.job(ENDLESS, private))
        if first == "failed":
            for site in SITES:
                alliance.until_more_saved(site)
            alliance.stop()
            for server in SERVERS:
                (alliance.kit(server) / "broken").touch()
            alliance.serve()
        for site in SITES:  # as one with missing labels begins no protected job of that release
            alliance.until_more_saved(site, "second")
        if first == "removed":
            old.run("remove", "alliance", "first", "--yes")
            wait_until(lambda: not any(home.glob("machines/ledger-*/nodes/*/etcd-*")))
        alliance.stop(how=signal.SIGTERM)
        jobs = ["second", "first"] if first == "failed" else ["second"]
        told = {job: [e for site in SITES for e in alliance.saved_at(site, job)] for job in jobs}
        for server in SERVERS:
            (alliance.kit(server) / "broken").unlink(missing_ok=True)

        alliance.asker = new = Asker(home)
        alliance.serve()
        for job, folder in zip(jobs, ["alliance/jobs/second", "alliance"], strict=False):
            if job == "first":
                new.run("retry", "alliance", job)
            alliance.until_more_saved(SITES[0], job)
            new.run("stop", folder)
            alliance.until(job, "finished")
            alliance.assert_log_has(job, told[job])
        assert alliance.shown("first")["removed"] == (first == "removed")
