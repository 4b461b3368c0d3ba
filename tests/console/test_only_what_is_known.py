"""The console blames nobody for another's fault, dates what it saw, and knows its limits."""

import asyncio
import itertools
from pathlib import Path
from unittest import mock

import pytest
from msgspec.structs import replace
from playwright.sync_api import Page, expect

from splitledger.config.job import Job
from splitledger.console.web import watch
from splitledger.console.web.chronicle import Look
from splitledger.console.web.overview import Overview, survey
from splitledger.protocol.entries import Elect, Mark, Pause
from splitledger.protocol.machines import Machines
from splitledger.protocol.messages import Examine, Examined, FetchLog, Log, Vitals
from splitledger.protocol.state import State
from splitledger.trunk.coordination import attendance
from tests.console.made_up import MadeUp
from tests.console.test_overview import healths
from tests.console.test_restores_and_failures import hash_of, log_with
from tests.console.test_time_left import train

JOB = Job(studies=(320, 320), epochs=300, trunk_servers=3, lease_s=10)
SHORT = replace(JOB, studies=(32, 64000), epochs=1)
ONE_MACHINE = Machines(dict.fromkeys(JOB.servers, "127.0.0.1"))


def lasted_s(overview: Overview) -> dict[str, float]:
    return {each.words: (each.end or overview.time) - each.start for each in overview.events}


def advice(overview: Overview) -> str:
    return " ".join(f"{notice.words}. {notice.fix}" for notice in overview.notices)


@pytest.mark.parametrize("machines", [ONE_MACHINE, Machines()], ids=["one machine", "three"])
@pytest.mark.parametrize("every_s", [2, 14])
def test_one_server_of_three_is_too_few(tmp_path: Path, machines: Machines, every_s: int) -> None:
    run = MadeUp(JOB, tmp_path)
    for _ in range(3):
        run.time += every_s - 2
        overview = train(run, 1, 1, 1)
    lone = {"trunk-0": replace(overview.servers[0].vitals, hospitals=["hospital-0"])}
    for _ in range(18):
        overview = run.look(vitals=lone, machines=machines)
        [notice] = overview.notices
        assert notice.is_urgent and "too few servers" in notice.fix
        assert healths(overview) == ["unknown", "unknown"]
    assert not any(event.lane == "hospital" for event in train(run, 3, 0, 0).events)


def test_servers_that_are_not_ready_can_leave_too_few(tmp_path: Path) -> None:
    run = MadeUp(JOB, tmp_path)
    ready = train(run, 3, 1, 1).servers[0].vitals
    vitals = dict.fromkeys(JOB.servers, replace(ready, ready=False)) | {"trunk-0": ready}
    [notice] = run.look(vitals=vitals).notices
    assert notice.is_urgent and "too few servers" in notice.fix


def test_a_lone_server_is_never_said_to_continue(tmp_path: Path) -> None:
    run = MadeUp(JOB, tmp_path)
    lone = {"trunk-0": train(run, 3, 1, 1).servers[0].vitals}
    run.save("hospital-0")
    assert "continue" not in advice(run.look(vitals=lone))


def test_a_hospitals_trouble_does_not_include_the_servers_absence(tmp_path: Path) -> None:
    run = MadeUp(JOB, tmp_path)
    train(run, 3, 1, 1)
    for _ in range(30):
        run.look(vitals={}, surroundings=None)
    assert lasted_s(train(run, 10, 1, 0))["hospital-1 saving nothing"] == 20


def test_the_steps_that_an_outage_has_cost_are_not_held_against_a_hospital(tmp_path: Path) -> None:
    run = MadeUp(JOB, tmp_path)
    train(run, 3, 1, 1)
    run.look(after_s=20, vitals={}, surroundings=None)
    run.time += 2
    for _ in range(6):
        run.refuse("hospital-0", "server-lost")
    assert healths(train(run, 1, 1, 1)) == ["saving", "saving"]


def test_no_hospital_is_blamed_for_steps_that_the_console_cannot_read(tmp_path: Path) -> None:
    run = MadeUp(JOB, tmp_path)
    vitals = {each.name: each.vitals for each in train(run, 3, 1, 1).servers}
    for later_s in range(2, 60, 2):
        overview = survey(JOB, "run", run.chronicle, Look(run.time + later_s, vitals, None))
    assert healths(overview) == ["unknown", "unknown"]


@pytest.mark.parametrize("is_paused", [False, True], ids=["finished", "paused"])
def test_an_idle_hospitals_absence_begins_when_it_was_last_seen(tmp_path: Path, is_paused: bool):
    run = MadeUp(JOB if is_paused else SHORT, tmp_path)
    train(run, 1, 1, 1)
    run.write(*[Pause(0)] * is_paused)
    train(run, 20, 0, not is_paused)
    run.connected.remove("hospital-0")
    train(run, 5, 0, not is_paused)
    run.connected.add("hospital-0")
    assert lasted_s(train(run, 3, 0, not is_paused))["hospital-0 out of touch"] == 12


def test_a_hospital_that_calls_between_two_looks_is_seen(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(attendance, "now_s", clock := mock.Mock(return_value=100.0))
    server = attendance.Attendance(State.initial(JOB, "run"))
    server.came("hospital-0")
    clock.return_value += watch.LOOK_EVERY_S
    assert server.lately_here() == ["hospital-0"] and not server.is_here("hospital-0")


def test_only_a_hospital_that_is_out_of_touch_may_need_retiring(tmp_path: Path, page: Page):
    run = MadeUp(replace(JOB, epochs=1), tmp_path)
    train(run, 10, 1, 1)
    assert "retire" not in advice(overview := train(run, 30, 0, 0))
    assert (overview.phase, healths(overview)) == ("closing", ["finishing", "finishing"])
    page.goto(run.write_page(tmp_path / "page.html"))
    assert "the final snapshot is being made" in page.inner_text("#verdict h2")
    assert "while the models are settled" in page.inner_text("#figures")
    run.connected.remove("hospital-0")
    assert "retire" in advice(train(run, 5, 0, 0))


def test_members_that_no_server_tells_of_are_unknown(tmp_path: Path, page: Page) -> None:
    run, frozen = MadeUp(JOB, tmp_path), {"vitals": {}, "surroundings": None}
    train(run, 2, 1, 1)
    for has_ended in False, True:
        run.look(serving=dict.fromkeys(JOB.servers, False), has_ended=has_ended, **frozen)
        page.goto(run.write_page(tmp_path / f"{has_ended}.html"))
        assert page.locator("#members:not(:empty)").inner_text().count("unknown") == 4
        assert "0of 4" not in page.text_content("#figures")


def test_servers_that_were_just_killed_are_not_opening_the_job(tmp_path: Path) -> None:
    run = MadeUp(JOB, tmp_path)
    train(run, 2, 1, 1)
    assert "opening" not in advice(run.look(vitals={}, serving=dict.fromkeys(JOB.servers, True)))


def test_a_run_that_is_starting_needs_nobody(tmp_path: Path) -> None:
    run = MadeUp(JOB, tmp_path)
    train(run, 2, 1, 1)
    run.chronicle.begin_watch(run.time + 600)
    [notice] = run.look(after_s=600, vitals={}, surroundings=None, launcher="running").notices
    assert not notice.is_urgent and "is starting them" in notice.fix


def test_the_average_leaves_out_what_was_not_watched(tmp_path: Path, page: Page) -> None:
    run = MadeUp(JOB, tmp_path)
    train(run, 5, 3, 3)
    run.save("hospital-0", is_watched=False)
    run.look(after_s=3600, has_ended=True)
    page.goto(run.write_page(tmp_path / "page.html"))
    assert "3.0on average" in page.locator("#figures:not(:empty)").text_content()


def test_an_event_that_nobody_saw_has_its_place_in_the_list(tmp_path: Path, page: Page) -> None:
    run = MadeUp(JOB, tmp_path)
    run.write(Elect("trunk-1", 1))
    train(run, 1, 1, 1)
    run.write(Mark(0), Mark(1), is_watched=False)
    run.write(Pause(0))
    run.look()
    page.goto(run.write_page(tmp_path / "page.html"))
    order = ["paused", "snapshot 1", "snapshot 0", "elected"]
    expect(page.locator("#events tr")).to_have_count(4)
    rows = page.locator("#events tr").all_inner_texts()
    assert all(words in row for words, row in zip(order, rows, strict=True)), rows


@pytest.mark.parametrize("days", [0, 3])
def test_the_timelines_labels_fit_a_phone(tmp_path: Path, page: Page, days: int) -> None:
    run = MadeUp(JOB, tmp_path)
    train(run, 5, 1, 1)
    run.time += days * 86400
    train(run, 5, 1, 1)
    page.set_viewport_size({"width": 360, "height": 740})
    page.goto(run.write_page(tmp_path / "page.html"))
    expect(page.locator("#hospitals")).to_contain_text("saving")
    boxes = "parts => parts.map(part => part.getBoundingClientRect().toJSON())"
    times = page.locator("#chart text", has_text=":").evaluate_all(boxes)
    assert len(times) > 1 and all(a["right"] < b["left"] for a, b in itertools.pairwise(times))


def test_a_long_name_leaves_room_for_its_state(tmp_path: Path, page: Page) -> None:
    run = MadeUp(Job(studies={"w" * 32: 64000}, lease_s=10), tmp_path)
    train(run, 5, 1)
    page.goto(run.write_page(tmp_path / "page.html"))
    expect(page.locator("#hospitals")).to_contain_text("saving")
    is_cut = "parts => parts.some(part => part.scrollWidth > part.clientWidth)"
    assert not page.eval_on_selector_all("#hospitals .row > *", is_cut)


@pytest.mark.parametrize("part", ["#hospitals", "#refusals"])
def test_a_refresh_leaves_the_focus_where_it_is(tmp_path: Path, page: Page, part: str) -> None:
    run = MadeUp(JOB, tmp_path)
    run.refuse("hospital-0", "no-room")
    train(run, 1, 1, 1)
    page.goto(run.write_page(tmp_path / "page.html"))
    page.locator(f"{part} button").last.focus()
    page.evaluate("refresh()")
    assert page.locator(f"{part} button").last.evaluate("it => it === document.activeElement")


def test_a_page_of_the_log_that_does_not_come_holds_up_no_look(tmp_path: Path, monkeypatch):
    for name, value in {"is_at_rest": lambda _: False, "LOOK_EVERY_S": 0.01}.items():
        monkeypatch.setattr(watch, name, value)
    monkeypatch.setattr(watch, "Credentials", lambda _: mock.Mock(job=None))
    folder = mock.Mock(console=tmp_path, root=tmp_path, report=tmp_path / "report.json")
    folder.configure_mock(is_on_one_machine=False, run_id=lambda: "run")
    folder.job.return_value, folder.node().credentials = JOB, str(tmp_path)
    following = mock.Mock(serving={}, surroundings=None, notices=lambda _: [])
    following.has_ended.return_value = following.has_ended_unfinished.return_value = False
    console = watch.Watch(folder, following, operator := mock.Mock())
    operator.network.servers, entries, examined = JOB.servers, log_with(0, 1), []

    async def ask(server, question, _):
        if isinstance(question, Examine) and (server != "trunk-0" or len(examined) < 15):
            examined.append(server)
            return Examined(Vitals(3, 3, True, 0, 0, 0, ""))
        if isinstance(question, FetchLog):
            if server == "trunk-0":  # which falls silent only after five looks
                await asyncio.Event().wait()
            return Log(entries[question.after :], hash_of(entries))
        return None

    async def positions_shown() -> list[int]:
        positions = []
        console._store.write = lambda _, overview, *__: positions.append(overview.position)
        looking = asyncio.create_task(console._keep_looking())
        while 3 not in positions and not looking.done():
            await asyncio.sleep(0.01)
        await watch.stop(looking)
        return positions

    operator.ask = ask
    positions = asyncio.run(positions_shown())
    assert positions[0] == 0 and positions[-1] == 3
