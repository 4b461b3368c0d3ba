"""The console names the nodes that are down and no others, during a job and between jobs."""

import asyncio
import re
import socket
import subprocess
from pathlib import Path

import pytest
from msgspec.structs import replace
from playwright.sync_api import Page, expect

from splitledger.config.job import Job
from splitledger.console.web.metrics import exposition
from splitledger.console.web.overview import Overview
from splitledger.protocol.entries import Mark, Pause, Retire, Score, Stop
from splitledger.protocol.messages import Surroundings
from splitledger.protocol.ports import LinkError
from splitledger.protocol.sightings import Sightings
from splitledger.transport.routes import Routes
from tests.console.made_up import MadeUp
from tests.console.test_overview import healths
from tests.repository import ROOT

JOB = Job(studies=(320, 320), epochs=300, trunk_servers=3, lease_s=10)
ALL_UP = dict.fromkeys(JOB.servers, True)
TWO_MEMBERS = Surroundings({"ledger-0": "leaderless", "ledger-1": "leaderless"})


def zeros(overview: Overview, gauge: str) -> list[str]:
    return re.findall(rf'{gauge}{{\S*"(\w+-\d)"\S* 0', exposition(overview).decode())


def test_nodes_that_die_between_jobs_are_named(tmp_path: Path, page: Page) -> None:
    run, idle = MadeUp(JOB, tmp_path), {"vitals": {}, "has_ended": True}
    run.save("hospital-0")
    well = run.look(serving=ALL_UP, **idle)
    assert not well.notices and not zeros(well, "trunk_ready")
    serving = ALL_UP | {"trunk-1": False, "trunk-7": False}
    overview = run.look(serving=serving, surroundings=TWO_MEMBERS, **idle)
    assert zeros(overview, "trunk_ready") == ["trunk-1", "trunk-7"]
    assert zeros(overview, "ledger_member_failing") == ["ledger-0", "ledger-1"]
    page.goto(run.write_page(tmp_path / "page.html"))
    expect(page.locator("#verdict.bad")).to_contain_text(re.compile("ledger-2.*ledger-3 are not"))
    expect(page.locator("#verdict")).not_to_contain_text("ledger-0")
    expect(page.locator("#servers .tile", has_text="no answer")).to_have_count(2)


def test_a_job_that_was_cancelled_does_not_train(tmp_path: Path, page: Page) -> None:
    run = MadeUp(JOB, tmp_path)
    run.save("hospital-0")
    run.write(Mark(0))
    run.look()
    overview = run.look(after_s=600, has_ended=True)
    assert zeros(overview, "hospital_not_saving") == JOB.hospitals
    assert re.search(
        r'phase="training"\S* 0.*pending_snapshots{\S* 0', exposition(overview).decode(), re.S
    )
    page.goto(run.write_page(tmp_path / "page.html"))
    expect(page.locator("#verdict")).to_contain_text("has no final snapshot")


@pytest.mark.parametrize("is_paused", [True, False], ids=["paused", "after its last step"])
def test_a_hospital_that_a_snapshot_needs_is_missed(tmp_path: Path, is_paused: bool) -> None:
    run = MadeUp(replace(JOB, studies=(64 if is_paused else 32, 320), epochs=1), tmp_path)
    run.save("hospital-0")
    run.write(*[Pause(0)] * is_paused)
    run.look()
    run.connected.remove("hospital-0")
    assert healths(run.look(after_s=20))[0] == "absent"


def test_a_job_that_is_opening_is_told_from_dead_servers(tmp_path: Path) -> None:
    run = MadeUp(JOB, tmp_path)
    [opening] = run.look(vitals={}, serving=ALL_UP).notices
    [dead] = run.look(vitals={}, serving=dict.fromkeys(JOB.servers, False)).notices
    assert "opening" in opening.words and not opening.is_urgent
    assert dead.words == "No trunk server answers" and dead.is_urgent


def test_the_epoch_is_one_that_the_remaining_hospitals_have_reached(tmp_path: Path) -> None:
    run = MadeUp(JOB, tmp_path)
    for hospital in JOB.hospitals * 55:
        run.save(hospital)
    run.write(Retire("hospital-0"))
    assert run.look().learning.epoch == 6


def test_a_step_has_its_epoch_its_batch_and_its_first_snapshot(tmp_path: Path, page: Page) -> None:
    run = MadeUp(JOB, tmp_path)
    for number in range(80):
        run.save("hospital-0")
        run.write(Mark(number))
    run.look()
    page.goto(run.write_page(tmp_path / "page.html"))
    page.fill("#step", "hospital-0/1/23")
    page.press("#step", "Enter")
    story = page.locator("#life-story li").first.locator("..").inner_text()
    assert "batch 3 of its hospital's epoch 3" in story and "It is in snapshot 23," in story


def test_quick_hospitals_that_have_all_stopped_are_not_called_saving(tmp_path: Path) -> None:
    run = MadeUp(JOB, tmp_path)
    for hospital in JOB.hospitals * 10:
        run.save(hospital)
        run.look(after_s=0.5)
    assert "saving" not in healths(run.look(after_s=4))


def test_no_hospital_is_blamed_while_too_few_servers_work(tmp_path: Path) -> None:
    run = MadeUp(JOB, tmp_path)
    run.save("hospital-0")
    lone = {"trunk-0": run.look().servers[0].vitals}
    for hospital in JOB.hospitals * 10:
        run.refuse(hospital, "not-durable")
        overview = run.look(vitals=lone)
    [notice] = overview.notices
    assert notice.is_urgent and notice.words == "trunk-1, trunk-2 are not answering"
    assert "retire" not in notice.fix and zeros(overview, "hospital_not_saving") == JOB.hospitals
    assert not run.look().notices
    assert healths(run.look(after_s=20)) == ["refused", "refused"]


def test_servers_that_only_the_console_cannot_reach_are_not_too_few(tmp_path: Path) -> None:
    run = MadeUp(JOB, tmp_path)
    lone = {"trunk-0": run.look().servers[0].vitals}
    run.save("hospital-0")
    overview = run.look(vitals=lone)
    assert healths(overview)[0] == "saving" and not any(n.is_urgent for n in overview.notices)


def test_a_job_of_rare_steps_is_not_idle_between_them(tmp_path: Path) -> None:
    run = MadeUp(JOB, tmp_path)
    lone = {"trunk-0": run.look().servers[0].vitals}
    for _ in range(10):
        run.save("hospital-0")
        run.refuse("hospital-1", "lease-expired")
        looks = [run.look(vitals=lone) for _ in range(4)]
    assert all(healths(each) == ["saving", "refused"] and not each.lacks_servers for each in looks)


def test_a_member_without_a_quorum_is_told_from_one_that_is_down() -> None:
    sightings = Sightings()
    for name, at_s in {"ledger-0": 99, "ledger-1": 99, "ledger-2": 80, "trunk-1": 99}.items():
        sightings.note(name, (0, 4), at_s)
    seen = sightings.surroundings({"ledger-1": "learner"}, 100)
    assert seen.members == {"ledger-0": "leaderless", "ledger-1": "learner"}


@pytest.mark.parametrize("others", ["follower", "leaderless"])
def test_a_member_that_was_just_killed_is_not_called_leaderless(others: str) -> None:
    sightings, answering = Sightings(), dict.fromkeys(["ledger-0", "ledger-1"], others)
    for name in JOB.members:
        sightings.note(name, (0, 4), 99)
    assert sightings.surroundings(answering, 100).members == answering


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="They may only have stopped etcd.")
def test_nor_are_four_that_were_killed_at_once() -> None:
    sightings = Sightings()
    for name in JOB.members:
        sightings.note(name, (0, 4), 95)
    assert not sightings.surroundings({}, 100).members


def test_no_firewall_is_blamed_for_a_node_of_this_machine_that_is_starting() -> None:
    with socket.socket() as unopened:
        unopened.bind(("127.0.0.1", 0))
        with pytest.raises(LinkError, match="refuses") as refusal:
            asyncio.run(Routes(None).connect(f"127.0.0.1:{unopened.getsockname()[1]}"))
    assert "firewall" not in str(refusal.value)


def test_the_page_makes_up_no_figure(tmp_path: Path, page: Page) -> None:
    run = MadeUp(JOB, tmp_path)
    for after_s in 2, 2, 30, 2:
        run.save("hospital-0")
        run.look(after_s)
    run.write(*(Score("hospital-0", epoch, 500) for epoch in range(1, 211)), Stop())
    run.look()
    page.goto(run.write_page(tmp_path / "page.html"))
    expect(page.locator("#figures")).to_contain_text("4when it was stopped")
    assert page.locator("#chart .unwatched").count() == 1
    assert "from epoch 11 on" in page.inner_text("#whose")


def test_the_alerts_pass_their_own_examples() -> None:
    subprocess.run(["promtool", "test", "rules", ROOT / "deploy/alerts.test.yml"], check=True)
