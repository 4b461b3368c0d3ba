"""Which sites are slow, and how one that was slow gets to show that it is no longer."""

import math

import pytest

from splitledger.protocol.lags import ACTIVE_S, CHANCES, Lags
from splitledger.protocol.messages import Health, Lag, Memory, Report, Slowness

SITES = "abcq"


class Books:
    """Each letter is a site. All of those in `asking` want memory all the time."""

    def __init__(self, asking: str = SITES, **lags_s: float) -> None:
        self.lags, self.now_s, self.asking = Lags(Slowness()), 0.0, asking
        self.slow()
        for _ in range(CHANCES):
            self.slow(*(whole(name, lag_s) for name, lag_s in lags_s.items()))

    def slow(self, *lags: Lag, after_s: float = 0.0, slow_passes: int = 1) -> str:
        self.now_s += after_s
        memory = Memory(slow_passes, lags=[*(Lag(name, 0.0) for name in self.asking), *lags])
        self.lags.note(Report(Health(0, True), 1, [], [], [], [], memory=memory), self.now_s)
        return "".join(self.lags.judge(SITES, self.now_s).slow)


def whole(hospital: str, lag_s: float) -> Lag:
    return Lag(hospital, lag_s, is_over=True, is_whole=True)


def cut_short(hospital: str) -> Lag:
    return Lag(hospital, 1.5, is_over=True)


def test_a_site_is_slow_only_beside_one_that_is_much_quicker() -> None:
    assert Books(a=0.9, b=1.1, c=9, q=0.2).slow() == "bc"
    assert Books(a=7, b=9.9, c=10, q=5).slow() == "c"


def test_a_site_is_slow_while_its_pass_lags_and_until_a_whole_one_does_not() -> None:
    books = Books(a=0.2, b=0.2, c=0.2, q=0.2)
    assert books.slow(Lag("a", 0.9)) == ""
    assert books.slow(Lag("a", 1.1)) == "a"
    assert books.slow(Lag("a", 0.1, is_over=True)) == "a"
    assert books.slow(whole("a", 0.3)) == ""


def test_nothing_is_kept_for_a_quick_site_until_it_is_back() -> None:
    books = Books(a=9, b=9, c=9, q=0.2)
    books.asking = "abc"
    assert books.slow(after_s=ACTIVE_S) == ""
    books.asking = SITES
    assert {*books.slow(), *books.lags.on_trial} == {*"abc"}


@pytest.mark.parametrize(("slow_passes", "quickest_s"), [(0, 9), (1, 0.2)])
def test_a_site_that_saves_nothing_is_no_measure_if_the_slow_have_no_room(
    slow_passes: int, quickest_s: float
) -> None:
    books = Books(a=9, b=9, c=9, q=0.2)
    for after_s in 0, ACTIVE_S - 1:
        books.slow(after_s=after_s, slow_passes=slow_passes)
        assert books.lags.slowness.quickest_s == 0.2
    books.slow(after_s=1, slow_passes=slow_passes)
    assert books.lags.slowness.quickest_s == quickest_s


def test_one_hitch_does_not_give_the_only_quick_sites_half_away() -> None:
    books = Books(a=9, b=9, c=9, q=0.2)
    books.slow(after_s=0.5)
    assert books.slow(cut_short("q")) == "abcq"
    assert books.slow(after_s=1.1) == "abc"


def test_nobody_is_slow_once_no_site_can_do_better() -> None:
    books = Books()
    for _ in range(CHANCES - 1):
        assert books.slow(*map(cut_short, SITES)) == SITES
    assert books.slow(*map(cut_short, SITES)) == ""
    assert books.lags.slowness.quickest_s == math.inf


def test_trials_come_one_at_a_time_and_ever_more_seldom() -> None:
    books, tried_s = Books(a=9, b=9, c=9, q=0.2), []
    while books.now_s < 1000:
        books.slow(after_s=0.25)
        if on_trial := books.lags.on_trial:
            books.slow(after_s=5)
            assert books.lags.on_trial == on_trial
            [name] = on_trial
            tried_s.append(books.now_s)
            books.slow(cut_short(name))
    assert 9 <= len(tried_s) <= 15 and tried_s[-1] > 200


def test_a_trial_ends_when_its_site_leaves_or_has_only_scored() -> None:
    books = Books(a=9, b=0.2, c=0.2, q=0.2)
    assert books.slow(after_s=2) == "" and books.lags.on_trial == {"a"}
    books.asking = "bcq"
    assert books.slow(after_s=1) == "a"
    books.asking = SITES
    books.slow(after_s=2)
    assert books.slow(Lag("a", 0.1, is_over=True)) == "" and not books.lags.on_trial


def test_newcomers_are_tried_in_turn_only_while_some_site_lags() -> None:
    books = Books(q=0.2)
    assert books.slow(after_s=5) == ""
    assert len(books.slow(Lag("a", 2.0))) == 3
    books.slow(Lag("a", 4.0), after_s=2)
    [tried] = books.lags.on_trial
    assert books.slow(Lag("a", 4.1), whole(tried, 0.2), after_s=0.1) == "a"


def test_a_new_coordinator_goes_on_from_the_last_heartbeat() -> None:
    books = Books(a=9, b=9, c=0.2, q=0.2)
    books.lags = Lags(books.lags.slowness, SITES)
    assert len(books.slow(Lag("a", 5.0)) + "".join(books.lags.on_trial)) == 2
    assert not {"c", "q"} & {*books.lags.slowness.slow}
