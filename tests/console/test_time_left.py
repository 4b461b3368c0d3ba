"""The page and the terminal tell the time left by the slowest hospital, and leave out pauses."""

import re
from pathlib import Path
from unittest import mock

import pytest
from playwright.sync_api import Page, expect

from splitledger.config.job import Job
from splitledger.console.pace import Pace, outlook
from splitledger.console.terminal import progress
from splitledger.console.web.overview import Overview
from splitledger.protocol.entries import Pause, Resume, Retire
from tests.console.made_up import MadeUp

JOB = Job(studies=(6400,) * 3, epochs=3, trunk_servers=3, lease_s=10)  # 600 steps each


def train(run: MadeUp, looks: int, *steps_a_look: int) -> Overview:
    for _ in range(looks):
        for hospital, steps in zip(run.job.hospitals, steps_a_look, strict=True):
            for _ in range(min(steps, run.chronicle.state.accounts[hospital].batches.left)):
                run.save(hospital)
        overview = run.look()
    return overview


def test_the_slowest_hospital_decides_the_time_left_and_the_epoch(tmp_path: Path, page: Page):
    run = MadeUp(JOB, tmp_path)
    train(run, 12, 40, 40, 2)
    page.goto(run.write_page(tmp_path / "page.html"))
    for words in "Time left10 min", "pace of hospital-2", "Epoch1of 3; some are in epoch 3":
        assert words in page.locator("#figures:not(:empty)").text_content()
    expect(page.locator("#verdict.wary")).to_contain_text("hospital-2 is slow")
    expect(page.locator("#hospitals button").last).to_contain_text("1.0 steps/s10 min left")


def test_a_slow_hospital_is_still_named_when_the_others_have_finished(tmp_path: Path) -> None:
    overview = train(MadeUp(JOB, tmp_path), 60, 40, 40, 2)
    assert [notice.words.partition(",")[0] for notice in overview.notices] == ["hospital-2 is slow"]
    assert overview.left_s == 480


def test_a_large_hospital_is_not_called_slow_but_all_is_not_well(tmp_path: Path, page: Page):
    run = MadeUp(Job(studies=(640, 64000), lease_s=10), tmp_path)
    assert not train(run, 6, 2, 2).notices
    page.goto(run.write_page(tmp_path / "page.html"))
    assert "hospital-1 will finish long after" in page.inner_text("#verdict h2")


def test_hospitals_that_will_finish_together_are_well(tmp_path: Path, page: Page) -> None:
    run = MadeUp(Job(studies=(6400, 64000), lease_s=10), tmp_path)
    train(run, 6, 1, 10)
    page.goto(run.write_page(tmp_path / "page.html"))
    assert "All is well" in page.inner_text("#verdict h2")


@pytest.mark.parametrize("looks", [2, 300])
@pytest.mark.parametrize("cause", ["pause", "outage", "no console"])
def test_a_standstill_does_not_change_the_time_left(tmp_path: Path, cause: str, looks: int):
    run = MadeUp(JOB, tmp_path)
    train(run, 10, 2, 2, 2)
    if cause == "no console":
        run.time += 10 * looks
    else:
        run.write(*[Pause(0)] * (cause == "pause"))
        for _ in range(looks):
            run.look(**{"vitals": {}} if cause == "outage" else {})
        run.write(*[Resume(0)] * (cause == "pause"))
    overview = train(run, 1, 2, 2, 2)
    assert (overview.steps_per_s, overview.left_s) == (3, 578)


def test_no_time_is_told_while_a_hospital_saves_nothing(tmp_path: Path) -> None:
    run = MadeUp(JOB, tmp_path)
    train(run, 10, 2, 2, 2)
    assert train(run, 30, 2, 2, 0).left_s is None
    assert train(run, 3, 2, 2, 2).left_s == 574
    train(run, 10, 2, 2, 0)
    run.write(Retire("hospital-2"))
    assert train(run, 1, 2, 2, 0).left_s == 492


@pytest.mark.parametrize(("burst", "every_s"), [(1, 1), (1, 45), (4, 30), (4, 300)])
def test_rare_steps_and_bursts_have_a_pace(burst: int, every_s: int) -> None:
    pace, saved = Pace(), 0
    pace.note(0, 0)
    for second in range(1, 20 * every_s):
        saved += second % every_s < burst
        pace.note(saved, second)
        if second > 10 * every_s:
            assert pace.steps_per_s == pytest.approx(burst / every_s, rel=0.2)
    assert len(pace.spans) <= 20


def test_only_a_few_hospitals_can_be_far_behind() -> None:
    assert outlook({"a": 10, "b": 20, "c": 500, "d": 600}) == (600, ["d", "c"])
    assert outlook({"a": 0, "b": 400, "c": 500, "d": 600}) == (600, [])
    assert outlook({"a": 0, "b": 8}) == (8, [])


def test_the_terminal_tells_the_same_time(monkeypatch: pytest.MonkeyPatch) -> None:
    meter, clock = progress._Meter(cluster := mock.Mock()), mock.Mock(return_value=0)
    monkeypatch.setattr(progress, "now_s", clock)

    def headline(quick: int, slow: int, paused: bool = False) -> str:
        clock.return_value += 1
        cluster.progress.newest = mock.Mock(
            saved=quick + slow,
            steps_left=1200 - quick - slow,
            refused=0,
            paused=paused,
            retired=[],
            saved_by_hospital={"quick": quick, "slow": slow},
            steps_by_hospital={"quick": 600, "slow": 600},
        )
        return meter.headline()

    lines = [headline(20 * second, second) for second in range(1, 11)]
    assert lines[-1].endswith("21.0 steps/s, 0:09:50 left at the pace of slow, and then settling")
    assert not any(re.search("left|steps/s", headline(200, 10, paused=True)) for _ in range(60))
    assert "21.0 steps/s, 0:09:49 left" in headline(220, 11)
