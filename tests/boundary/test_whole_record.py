"""The egress record covers every job of a kit, and a hospital's files are its own."""

import asyncio
import contextlib
import os
import shutil
import stat
from pathlib import Path

import pytest

from splitledger.audit.egress import Summary, Total, summarise_all
from splitledger.hospital.egress import EgressFile, End, Line, anchor_path, read_record
from splitledger.hospital.gauges import write_metrics
from splitledger.hospital.history_file import HistoryFile
from splitledger.jobs.folders import folder_of, lay_out
from splitledger.protocol.ports import PART, Departure
from splitledger.system.concurrency import Waits
from tests.boundary.test_gate import SAFE, SITE, real, site  # noqa: F401
from tests.clusters import splitledger

# ruff: noqa: F811

SECRET = bytes(32)


def sent(number: int) -> Departure:
    return Departure("trunk-0", "Activations", f"{SITE}/1/{number}", 8, bytes(16))


@pytest.mark.parametrize("harm", ["folder", "record", "anchor", "replaced"])
def test_a_record_that_is_deleted_while_in_use_is_put_back_whole(tmp_path: Path, harm) -> None:
    path = tmp_path / "egress" / "site.log"

    async def story() -> None:
        with contextlib.closing(EgressFile(path, SECRET, Waits())) as record:
            await record.note(sent(0))
            if harm == "folder":
                shutil.rmtree(path.parent)
            else:
                (anchor_path(path) if harm == "anchor" else path).unlink()
            if harm == "replaced":
                path.write_text("another file")
            for number in 1, 2:
                await record.note(sent(number))
                found = [each.departure for each in read_record(path, SECRET)]
                assert found == [*map(sent, range(number + 1))]

    asyncio.run(story())
    kept = [each.read_text() for each in path.parent.glob("*.displaced-*")]
    assert kept == ["another file"] * (harm == "replaced")


def test_a_history_that_is_deleted_while_in_use_is_put_back_whole(tmp_path: Path) -> None:
    with contextlib.closing(HistoryFile(path := tmp_path / "history" / "site.jsonl")) as history:
        history.resume()
        history.append(b"first\n", b"")
        shutil.rmtree(path.parent)
        history.append(b"second\n", b"open")
    with contextlib.closing(HistoryFile(path)) as history:
        assert (history.resume(), path.read_text()) == (b"open", "first\nsecond\n")


def send(site, config, *numbers: int) -> None:
    secret = site.copy.credentials.secret()
    for number in numbers:
        with contextlib.closing(EgressFile(config.egress_path, secret, Waits())) as record:
            asyncio.run(record.note(sent(number)))


@pytest.mark.parametrize(("sizes", "is_sound"), [((2, 4), True), ((4, 2), False), ((2, 8), False)])
def test_the_parts_of_activations_count_once_and_must_grow(sizes, is_sound) -> None:
    summary, torn = Summary(), sent(1)._replace(kind=PART, size_bytes=3)
    parts = [sent(0)._replace(kind=PART, size_bytes=size) for size in sizes]
    for departure in parts[0], torn, parts[1], sent(0):
        summary.add_up(Line(0.0, departure, End()))
    assert (not summary.problems) == is_sound
    assert summary.by_type == {"Activations": Total(2, 11)} and summary.by_peer["trunk-0"] == Total(
        2, 11
    )


@pytest.mark.parametrize("lost", ["egress", "."])
def test_egress_speaks_for_the_later_jobs_too(site, lost) -> None:
    send(site, site.copy.config, 0)
    send(site, later := lay_out(site.copy, job := site.approves(SAFE)), 0, 1)
    lay_out(site.copy, site.approves(SAFE))  # which has not begun
    summary = summarise_all(site.kit.root, None)[SITE]
    assert summary.by_type["Activations"].messages == 3

    send(site, later, 2)
    again = summarise_all(site.kit.root, summary.seal)[SITE]
    assert not again.problems + again.unchecked
    shutil.rmtree(folder_of(site.copy, job).root / lost)
    assert summarise_all(site.kit.root, summary.seal)[SITE].problems


def test_an_old_copy_of_the_record_is_noticed_without_a_seal(site) -> None:
    send(site, config := site.copy.config, 0)
    config.history_path.parent.mkdir()
    line = f'{{"time": 1, "step_id": "{config.run}/{SITE}/1/1", "event": "saved"}}\n'
    config.history_path.write_text(line)
    assert "lacks 1 saved step" in summarise_all(site.kit.root, None)[SITE].problems[0]
    send(site, config, 1)
    assert not summarise_all(site.kit.root, None)[SITE].problems


@contextlib.contextmanager
def umask(mask: int):
    before = os.umask(mask)
    try:
        yield
    finally:
        os.umask(before)


def test_what_a_command_writes_is_closed_to_other_users(site, tmp_path: Path) -> None:
    with umask(0o022):
        splitledger("certificate", "request", site.kit.root, "--used-kit", "--out", tmp_path / "f")
    assert stat.S_IMODE((tmp_path / "f").stat().st_mode) == 0o600


def test_the_proxys_password_is_not_copied_into_a_later_job(site) -> None:
    path, proxy = site.kit.node_file(SITE), "http://site:made-up@proxy.example:3128"
    path.write_text(f'proxy = "{proxy}"\n{path.read_text()}')
    config = lay_out(site.copy, site.approves(SAFE))
    assert config.proxy == proxy and "made-up" not in Path(config.read_from).read_text()


def test_another_user_can_read_the_metrics_file(tmp_path: Path) -> None:
    with umask(0o077):
        write_metrics(path := tmp_path / "site.prom", b"")
    assert stat.S_IMODE(path.stat().st_mode) == 0o644
