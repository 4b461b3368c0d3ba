"""What the console makes of a history, and how its page shows that."""

import re
from pathlib import Path

import msgspec
from playwright.sync_api import Page, expect

from splitledger.config.job import Job
from splitledger.config.training import Training
from splitledger.console.web.chronicle import Event
from splitledger.console.web.metrics import exposition
from splitledger.console.web.overview import Overview
from splitledger.protocol.entries import (
    Add,
    Elect,
    Join,
    Limit,
    Limited,
    Mark,
    NoScore,
    Pause,
    Resume,
    Score,
)
from splitledger.protocol.messages import Disk
from splitledger.protocol.stages import StepTimes
from tests.console.made_up import DIGEST, MadeUp

JOB = Job(studies=(1 << 20,) * 4, lease_s=10)


def healths(overview: Overview) -> list[str]:
    return [hospital.health for hospital in overview.hospitals]


def test_an_election_is_not_told_as_a_drain(tmp_path: Path) -> None:
    run = MadeUp(JOB, tmp_path)
    run.write(Elect("trunk-1", 1))
    assert [event.words for event in run.look().events] == ["trunk-1 was elected coordinator"]


def test_a_slow_server_and_a_slow_member_are_named(tmp_path: Path, page: Page) -> None:
    run = MadeUp(JOB, tmp_path)
    run.save("hospital-0")
    run.slow = {"trunk-1": "disk", "ledger-2": "processor"}
    overview = run.look()
    assert [notice.words for notice in overview.notices] == ["ledger-2 is slow", "trunk-1 is slow"]
    assert "its disk is slow" in overview.notices[1].fix
    gauges = re.findall(r'node_slow{node="(\S+)",\S+ 1', exposition(overview).decode())
    assert gauges == ["trunk-1", "ledger-2"]
    page.goto(run.write_page(tmp_path / "page.html"))
    for tiles, name in ("#servers", "trunk-1"), ("#members", "ledger-2"):
        expect(page.locator(f"{tiles} .tile", has_text="slow")).to_contain_text(name)


def test_only_a_hospital_that_saves_steps_is_healthy(tmp_path: Path) -> None:
    run = MadeUp(JOB, tmp_path)
    for hospital in JOB.hospitals:
        run.save(hospital)
    assert not run.look().notices
    run.connected.remove("hospital-3")
    for _ in range(10):
        run.save("hospital-0")
        run.refuse("hospital-2", "lease-expired")
        overview = run.look()
    assert healths(overview) == ["saving", "stalled", "refused", "absent"]
    assert [notice.is_urgent for notice in overview.notices] == [True] * 3
    run.save("hospital-1")
    ongoing = {event.words: event.end is None for event in run.look().events}
    assert ongoing == {f"hospital-{n} saving nothing": n != 1 for n in (1, 2, 3)}


def test_coming_back_is_not_yet_health(tmp_path: Path) -> None:
    run = MadeUp(JOB, tmp_path)
    run.save("hospital-0")
    run.look()
    run.connected.remove("hospital-0")
    assert healths(run.look(after_s=6))[0] == "absent"
    run.connected.add("hospital-0")
    assert healths(run.look())[0] == "stalled"
    run.save("hospital-0")
    assert healths(run.look())[0] == "saving"


def test_a_step_of_unknown_age_is_no_sign_of_health(tmp_path: Path) -> None:
    run = MadeUp(JOB, tmp_path)
    run.save("hospital-0", is_watched=False)
    assert healths(run.look())[0] == "unknown"
    assert healths(run.look(after_s=20))[0] == "stalled"


def test_a_pause_is_not_held_against_anyone(tmp_path: Path) -> None:
    run = MadeUp(JOB, tmp_path)
    run.save("hospital-0")
    run.write(Pause(0))
    assert set(healths(run.look(after_s=600))) == {"paused"}
    run.write(Resume(0))
    assert not run.look().notices


def test_what_it_remembers_stops_growing(tmp_path: Path) -> None:
    run, sizes = MadeUp(JOB, tmp_path), []
    for turn in range(1, 6001):
        run.save("hospital-0")
        run.refuse("hospital-1", "no-room")
        run.write(Join("hospital-2", turn + 1, DIGEST, ()))
        run.time += 2
        run.chronicle.note_all_read(run.time)
        sizes.append(len(msgspec.msgpack.encode(run.chronicle)))
    assert max(sizes[3000:]) < 1.05 * max(sizes[:3000])


def test_the_file_tells_the_life_of_any_step(page: Page, tmp_path: Path) -> None:
    run = MadeUp(JOB, tmp_path)
    for batch in range(300):
        if batch == 255:
            run.refuse("hospital-1", "server-lost")  # its next try is on the next sheet
        run.save("hospital-1")
    run.write(Mark(0), Score("hospital-1", 1, 873), Join("hospital-1", 2, DIGEST, ()))
    run.look()
    requests: list[str] = []
    page.on("request", lambda request: requests.append(request.url))
    page.goto(link := run.write_page(tmp_path / "page.html"))
    expect(page.locator("#hospitals")).to_contain_text("AUROC 0.873")
    page.locator("#refusals").get_by_text("hospital-1/1/255").click()
    story = page.locator("#life-story")
    expect(story).to_contain_text("Refused: server-lost")
    story.get_by_text("hospital-1/1/256").click()
    for words in ("batch 255", "saved step 256", "part of version 8", "in snapshot 0"):
        expect(story).to_contain_text(words)
    for step, words in {
        "run/hospital-1/1/300": "Not in the trunk yet",
        "hospital-1/1/301": "Never saved",
        "hospital-1/2/0": "Not decided",
        "other/hospital-1/1/0": "Of another run",
        "nonsense": "Not a step's ID",
    }.items():
        page.click("#close")
        page.fill("#step", step)
        page.press("#step", "Enter")
        expect(story).to_contain_text(words)
    assert requests == [link]


def test_a_step_is_looked_up_by_its_hospitals_own_name(page: Page, tmp_path: Path) -> None:
    run = MadeUp(Job(studies={"st-marys-2": 64}), tmp_path)
    run.save("st-marys-2")
    run.look()
    page.goto(run.write_page(tmp_path / "page.html"))
    page.fill("#step", "run/st-marys-2/1/0")
    page.press("#step", "Enter")
    expect(page.locator("#life-story")).to_contain_text("Not in the trunk yet")


def test_a_hostile_nodes_words_are_only_words(page: Page, tmp_path: Path) -> None:
    attack = "</script><img src=x onerror=\"document.title='taken'\">"
    run = MadeUp(JOB, tmp_path)
    run.waiting = attack
    run.save("hospital-0")
    run.write(Add("trunk-3", f"{attack}:1"))
    run.chronicle.note(Event("trunk", attack, 1, run.time, run.time))
    run.look()
    run.look()
    page.goto(run.write_page(tmp_path / "page.html"))
    expect(page.locator("#verdict")).to_contain_text(attack)
    expect(page.locator("#events")).to_contain_text(attack)
    assert not page.locator("img").count()


def test_all_is_not_well_while_most_steps_are_refused(page: Page, tmp_path: Path) -> None:
    """The only hospital at work has 14 of its 17 steps refused, but has just saved one."""
    run = MadeUp(Job(studies=(1 << 20,), lease_s=10), tmp_path)
    for number in range(1, 18):
        if number in (5, 11, 17):
            run.save("hospital-0")
        else:
            run.refuse("hospital-0", "lease-expired")
        run.look(after_s=1)
    page.goto(run.write_page(tmp_path / "page.html"))
    assert "All is well" not in page.locator("#verdict h2").inner_text()
    expect(page.locator("#verdict")).to_contain_text("This run needs you")
    expect(page.locator("#hospitals")).to_contain_text("14 of 17: lease-expired")
    for _ in range(16):
        run.save("hospital-0")
    assert healths(overview := run.look()) == ["saving"] and not overview.notices


def test_one_fault_or_a_restart_is_not_held_against_a_hospital(tmp_path: Path) -> None:
    run = MadeUp(JOB, tmp_path)
    for reason in ["server-lost"] * JOB.in_flight + ["fenced"] * JOB.in_flight:
        run.refuse("hospital-0", reason)
    run.save("hospital-0")
    assert healths(run.look())[0] == "saving"


def test_a_researcher_sees_the_network_the_epoch_and_only_shared_scores(
    page: Page, tmp_path: Path
) -> None:
    job = Job(studies=(64, 64), epochs=10, training=Training(keep_best=True))
    run = MadeUp(job, tmp_path)
    for _ in range(5):
        for hospital in job.hospitals:
            run.save(hospital)
        run.look()
    run.disk = Disk(99 << 30, 1 << 30)
    run.write(Score("hospital-1", 1, 873), Score("hospital-1", 2, 850))
    run.write(*(NoScore("hospital-0", epoch, "withheld") for epoch in (1, 2)))
    assert not run.look().learning.losses
    page.goto(run.write_page(tmp_path / "page.html"))
    for words in ("Epoch3of 10", "Time left30 s", "Disk free1.0 GiB"):
        expect(page.locator("#figures")).to_contain_text(words)
    expect(page.locator("#network")).to_contain_text("the stand-in")
    expect(page.locator("#losses")).to_contain_text("never leave")
    expect(page.locator("#scores circle")).to_have_count(2)
    expect(page.locator("#scores")).to_contain_text("best")
    expect(page.locator("#scores")).to_contain_text("from 1, without hospital-0")
    expect(page.locator("#verdict")).to_contain_text("low on disk space")


def test_a_hospital_outside_its_hours_is_no_fault_until_it_is_late(tmp_path: Path, page: Page):
    run, site = MadeUp(JOB, tmp_path), "hospital-3"
    back_minute = int(run.time) // 60 + 10

    def after(seconds: int, *saving: str) -> Overview:
        for _ in range(seconds // 2):
            for hospital in saving:
                run.save(hospital)
            overview = run.look()
        return overview

    after(10, *JOB.hospitals)
    run.write(Limited(site, Limit(1, 20_000, 600, back_minute)), Mark(0))
    run.connected.remove(site)
    overview = after(700, *JOB.hospitals[:3])
    assert healths(overview) == [*["saving"] * 3, "resting"]
    assert not overview.notices and not any(each.is_fault for each in overview.events)
    metrics = exposition(overview).decode()
    assert not re.search(r"hospital_not_saving\S+ 1", metrics)
    [back_s] = re.findall(r'back_timestamp_seconds{hospital="hospital-3",\S+ (\S+)', metrics)
    assert float(back_s) == 60 * back_minute
    page.goto(run.write_page(tmp_path / "page.html"))
    expect(page.locator("#verdict")).to_contain_text(f"{site} is outside its hours, and is back on")
    expect(page.locator("#hospitals .tile", has_text="20 Mbit/s")).to_contain_text("back on 9 Sep")
    assert healths(after(240, *JOB.hospitals[:3]))[3] == "absent"
    run.connected.add(site)  # its clock is slow
    assert healths(after(60, *JOB.hospitals[:3]))[3] == "resting"
    run.write(Limited(site, Limit(2, 20_000)))
    assert not after(10, *JOB.hospitals[:3]).notices
    assert healths(after(4, *JOB.hospitals)) == ["saving"] * 4


def test_the_page_says_what_limits_the_job_while_it_trains(tmp_path: Path, page: Page) -> None:
    run = MadeUp(JOB, tmp_path)
    run.save("hospital-0")
    run.times = dict.fromkeys(JOB.hospitals, StepTimes(10, {"passes": 1.6}, 40))
    run.times["hospital-2"] = StepTimes(10, {"link": 8.4, "passes": 1.6}, 40)
    run.look()
    page.goto(run.write_page(tmp_path / "page.html"))
    expect(page.locator("#limited")).to_contain_text(
        "limited by hospital-2's link: 84% of its step"
    )
    run.write(Pause(0))
    assert not run.look().limited_by
