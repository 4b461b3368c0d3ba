"""The console and `status` are right about hospitals that rest, or have a thin link."""

from unittest import mock

import pytest
from playwright.sync_api import expect

from splitledger.config.job import Job
from splitledger.console.limited_by import for_a_whole_run, for_now
from splitledger.protocol.bottlenecks import Site
from splitledger.protocol.entries import Limit, Limited, Stop
from splitledger.protocol.messages import Surroundings
from splitledger.protocol.stages import StepTimes
from splitledger.results.evaluation.page import _paragraph
from splitledger.trunk.passes import timings
from tests.console.made_up import MadeUp
from tests.console.test_time_left import JOB, train

SLOW = "hospital-2"
QUICK, THIN = StepTimes(10, {"passes": 1}, 40), StepTimes(10, {"link": 160, "passes": 10}, 10)
REST_S = 600


def rest(run):
    """Begins a rest, and returns when it ends."""
    number = run.chronicle.state.limit_of(SLOW).number
    back_minute = round(run.time + REST_S) // 60
    run.write(Limited(SLOW, Limit(number + 1, 0, round(60 * back_minute - run.time), back_minute)))
    return 60 * back_minute


def end_rest(run, back_s):
    while run.time < back_s:
        run.look(after_s=min(6, back_s - run.time))
    run.write(Limited(SLOW, Limit(run.chronicle.state.limit_of(SLOW).number + 1)))


def told_and_true_ends(folder):
    """The last hospital works for a minute at a time. Also returns the ends told while it rests."""
    run, told, resting = MadeUp(Job(studies=(32, 32, 32 * 140), lease_s=10), folder), [], []
    while (overview := train(run, 25, 1, 1, 1)).saved < overview.total:
        told.append(overview.time + overview.left_s)
        train(run, 5, 1, 1, 1)
        back_s = rest(run)
        resting.append(run.look().left_s + run.time - back_s)
        end_rest(run, back_s)
    return told, resting, overview.hospitals[2].saved_at


@pytest.fixture(scope="module")
def ends(tmp_path_factory):
    return told_and_true_ends(tmp_path_factory.mktemp("rests"))


def test_the_time_left_counts_the_rests_that_recur(ends):
    told, after_the_rest_s, true = ends
    assert told[2:] == pytest.approx([true] * 2, abs=60)
    assert after_the_rest_s[0] == pytest.approx(220, abs=5)


@pytest.mark.xfail(strict=True, reason="The log has a hospital's rests, and not its hours.")
def test_and_those_before_the_second(ends):
    told, _, true = ends
    assert told[:2] == pytest.approx([true] * 2, abs=60)


def test_the_time_left_says_what_it_leaves_out(tmp_path, page):
    run = MadeUp(JOB, tmp_path)
    train(run, 10, 2, 2, 2)
    page.goto(run.write_page(tmp_path / "page.html"))
    expect(page.locator("#figures")).to_contain_text("settling and any unforeseen rest come on top")
    expect(page.locator("#clock")).to_contain_text(page.evaluate(ZONE))


ZONE = "Intl.DateTimeFormat('en-GB', {timeZoneName: 'short'}).formatToParts(1e12).at(-1).value"


@pytest.mark.xfail(strict=True, reason="Only the network's code knows how much it settles on.")
def test_and_counts_the_settling(tmp_path):
    run = MadeUp(Job(studies=(32 * 24,), lease_s=10), tmp_path)
    assert train(run, 23, 1).left_s > 2


def test_a_hospital_that_rests_keeps_its_times(monkeypatch):
    state, clock = mock.Mock(), mock.Mock(return_value=1000)
    monkeypatch.setattr(timings, "now_s", clock)
    state.limit_of = lambda name: Limit(1, rest_s=300 * (name == SLOW))
    own = timings.Timings(state, float, float, float, float)
    for name in JOB.hospitals:
        own._sites[name] = timings._Site(THIN, last_s=900)
    assert own.recent() == {SLOW: THIN}


def test_nobody_is_blamed_in_place_of_a_hospital_that_is_untimed():
    def blamed(times, **limits):
        left = dict.fromkeys(JOB.hospitals, 600)
        found = for_now(JOB, {"trunk-0": times}, left, limits, False, 0)
        return found and (found.hospital, found.cause)

    others = dict.fromkeys(JOB.hospitals[:2], QUICK)
    assert blamed(others | {SLOW: THIN}) == (SLOW, "link")
    assert blamed(others) is None
    assert blamed(others, **{SLOW: Limit(1, 0, 60, 1)}) == (SLOW, "hours")
    assert blamed(dict.fromkeys(others, THIN), **{SLOW: Limit(1, 0, 60, 1)}) is None


def test_nor_in_place_of_one_that_has_just_died(tmp_path):
    run = MadeUp(JOB, tmp_path)
    run.times = dict.fromkeys(JOB.hospitals, QUICK) | {"hospital-0": THIN}
    assert train(run, 5, 2, 2, 2).limited_by
    run.connected.remove(SLOW)
    assert not train(run, 4, 2, 2, 0).limited_by


@pytest.mark.parametrize("burst", [1, 3])
def test_a_thin_link_raises_no_alarm_until_its_steps_stop(tmp_path, burst):
    run = MadeUp(Job(studies=(64000,) * 3), tmp_path)
    for _ in range(6):
        for steps in [0] * 9 + [1] * burst:
            overview = train(run, 1, 2, 2, steps)
            assert not any(each.is_urgent for each in overview.notices)
        run.times = dict.fromkeys(JOB.hospitals, QUICK) | {SLOW: THIN}
    assert not overview.events
    assert f"limited by {SLOW}'s link" in overview.notices[0].fix
    assert train(run, 40, 2, 2, 0).hospitals[2].health == "stalled"


def test_the_banner_names_a_hospitals_own_limit(tmp_path):
    run = MadeUp(JOB, tmp_path)
    run.write(Limited(SLOW, Limit(1, 3000)))
    [notice] = train(run, 12, 40, 40, 2).notices
    assert "limit of 3 Mbit/s" in notice.fix and "processor" not in notice.fix


def test_a_stop_says_for_whom_it_waits(tmp_path, page):
    run = MadeUp(JOB, tmp_path)
    train(run, 10, 2, 2, 2)
    run.write(Stop())
    assert [each.words for each in run.look().notices] == ["The run is stopping"]
    rest(run)
    train(run, 5, 2, 2, 0)
    page.goto(run.write_page(tmp_path / "page.html"))
    expect(page.locator("#verdict.wary")).to_contain_text(f"The stop waits for {SLOW}")


@pytest.mark.parametrize("saves_meanwhile", [False, True])
def test_an_absence_outlasts_the_consoles(tmp_path, saves_meanwhile):
    run = MadeUp(JOB, tmp_path)
    began = train(run, 10, 2, 2, 2).hospitals[2].saved_at
    run.connected.remove(SLOW)
    train(run, 14, 2, 2, 0)
    run.time += 20
    run.chronicle.begin_watch(run.time)
    if saves_meanwhile:
        run.save(SLOW, is_watched=False)
    train(run, 16, 2, 2, 0)
    run.connected.add(SLOW)
    events = train(run, 1, 2, 2, 2).events
    assert len(events) == 1 + saves_meanwhile
    assert (events[0].start, events[-1].end) == (began, run.time)


def test_settling_is_blamed_only_if_it_took_longer_by_the_clock():
    def cause(training_s):
        return for_a_whole_run(JOB, {"trunk-0": {SLOW: THIN}}, {SLOW: Site(20)}, training_s, 408)

    assert cause(510).cause != "ending" and cause(400).cause == "ending"


def test_the_first_start_of_a_run_is_never_red(tmp_path):
    run = MadeUp(JOB, tmp_path)
    run.connected.clear()
    for around in Surroundings({}), Surroundings(dict.fromkeys(JOB.members, "follower")):
        for _ in range(15):
            notices = run.look(surroundings=around, launcher="running").notices
            assert not any(each.is_urgent for each in notices)
        assert notices


def test_all_the_servers_that_are_down_are_named(tmp_path):
    run = MadeUp(JOB, tmp_path)
    train(run, 2, 1, 1, 1)
    [notice] = run.look(vitals={}, surroundings=None).notices
    assert notice.fix == "Check trunk-0, trunk-1, trunk-2."


def test_an_evaluations_page_shows_a_command_as_code():
    assert "as <code>--split &lt;test&gt;</code> does" in _paragraph("as `--split <test>` does")
