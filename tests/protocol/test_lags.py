"""Which sites are slow, and how one that was slow gets to show that it is no longer."""

import math

import pytest

from splitledger.config.timing import timing
from splitledger.protocol.entries import Save, Seal
from splitledger.protocol.lags import ACTIVE_S, CHANCES, Lags, turns_for
from splitledger.protocol.messages import Health, Lag, Memory, Report, Request, Slowness
from splitledger.protocol.steps import Step, StepId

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


def test_a_quick_pass_does_not_make_up_for_two_long_lags() -> None:
    books = Books(a=2, b=2, c=2, q=0.2)
    for slow in "abc", "":
        assert books.slow(Lag("q", 5.0, is_over=True)) == f"{slow}q"
        assert books.slow(whole("q", 0.2)) == slow


def test_one_quick_pass_makes_no_other_site_slow() -> None:
    assert Books(a=2, b=2, c=2, q=2).slow(whole("q", 0.2)) == ""


def test_a_pass_that_was_cut_short_says_nothing_beside_far_longer_lags() -> None:
    books = Books()
    books.slow(*[cut_short("a")] * CHANCES)
    assert books.slow(*(whole(name, 5) for name in "bcqbcq")) == ""


def test_nobody_is_slow_once_no_site_can_do_better() -> None:
    books = Books()
    for _ in range(CHANCES - 1):
        assert books.slow(*map(cut_short, SITES)) == SITES
    assert books.slow(*(Lag(name, 3.0, is_over=True) for name in SITES)) == ""
    assert books.lags.slowness.quickest_s == math.inf


def test_sites_that_are_all_cut_short_alike_are_not_slow_for_good() -> None:
    books = Books()
    verdicts = [books.slow(*map(cut_short, SITES), after_s=1.5) for _ in range(20)]
    assert (verdicts[0], verdicts[-1]) == (SITES, "")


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


def test_a_new_coordinator_knows_the_quickest_lag_and_makes_none_up() -> None:
    books = Books()
    books.lags = Lags(Slowness(3.0, ["a"]), SITES)
    books.slow()
    assert books.lags.slowness.quickest_s == 3.0
    books.lags = Lags(Slowness(), SITES)
    assert books.slow() == "" and books.lags.slowness.quickest_s == 0


def test_a_new_coordinator_tries_one_site_at_a_time() -> None:
    books = Books()
    books.lags = Lags(Slowness(0.2, [*"abc"]), SITES)
    books.slow(Lag("a", 5.0))
    assert not books.lags.on_trial


@pytest.mark.parametrize(
    ("lag_s", "quickest_s", "turns"),
    [(0.05, 0.0, 1), (0.2, 0.0, 4), (0.7, 0.0, 8), (0.6, 0.2, 2.25), (9.0, 0.2, 6.25)],
)
def test_a_pass_that_lags_counts_as_several_turns(lag_s, quickest_s, turns) -> None:
    assert turns_for(lag_s, Slowness(quickest_s)) == pytest.approx(turns)


def test_a_site_s_turns_go_by_the_median_of_its_last_three_whole_passes() -> None:
    books, turns = Books(a=0.2, b=0.2, c=0.2, q=0.2), []
    for lag_s in 0.6, 0.8, 1.0, 0.2, 0.2:
        books.slow(Lag("a", 5.0), whole("a", lag_s))
        turns.append(books.lags.turns("a"))
    assert turns == pytest.approx([1, 2.25, 4, 4, 1])


def test_it_takes_two_sites_at_work_for_one_to_be_slow() -> None:
    books = Books("aq", a=9, q=0.2)
    assert "a" in books.slow()
    books.asking = "a"
    books.slow(after_s=ACTIVE_S)
    assert books.lags.slowness == Slowness()


def test_a_site_that_waits_for_a_credit_is_at_work() -> None:
    lags = Lags(Slowness(0.2, ["a"]), SITES)
    assert lags.judge(SITES, 0.0) == Slowness()
    waiting = [Request(1, name, True) for name in "aq"]
    lags.note(Report(Health(0, True), 1, waiting, [], [], []), 0.0)
    assert lags.judge(SITES, 0.0).quickest_s == 0.2


def test_a_trial_goes_on_until_a_pass_has_had_memory_and_has_ended() -> None:
    books = Books(a=9, b=0.2, c=0.2, q=0.2)
    books.slow(after_s=2)
    books.slow(Lag("a", 0.0, is_over=True), Lag("a", 0.1))
    assert books.lags.on_trial == {"a"}
    books.slow(Lag("a", 1.0))
    assert not books.lags.on_trial


def test_a_pass_that_is_under_way_shows_only_how_long_it_has_lagged() -> None:
    books = Books(a=1.1, b=1.1, c=1.1, q=0.2)
    books.slow(Lag("a", 1.5))
    books.slow(*[whole("q", 0.9)] * CHANCES)
    assert books.lags.slowness == Slowness(0.9, [])


def times_of_trials(books: Books, site: str, count: int, outcome: Lag) -> list[float]:
    began_s, tried_s = books.now_s, []
    while len(tried_s) < count:
        books.slow(after_s=0.25)
        if site in books.lags.on_trial:
            tried_s.append(books.now_s - began_s)
            books.slow(outcome)
    return tried_s


def test_a_site_is_tried_often_while_it_was_lately_quick_and_then_ever_more_seldom() -> None:
    books = Books(a=0.2, b=0.2, c=0.2, q=0.2)
    for _ in range(2):  # a quick pass forgives all
        books.slow(whole("a", 0.2), after_s=100)
        books.slow(cut_short("a"))
        assert times_of_trials(books, "a", 4, cut_short("a")) == [1, 2, 8, 32]


def test_a_pass_that_only_scores_forgives_nothing() -> None:
    books = Books(a=9, b=0.2, c=0.2, q=0.2)
    books.slow(after_s=100)
    assert books.slow(Lag("a", 0.1, is_over=True)) == ""
    books.slow(cut_short("a"))
    assert times_of_trials(books, "a", 1, cut_short("a")) == [300]


def test_each_trial_that_succeeds_earns_two_more_at_once() -> None:
    books, names = Books(q=0.2), [*"abcdefghijq"]

    def on_trial(*lags: Lag) -> set[str]:
        memory = Memory(1, lags=[*(Lag(name, 0.0) for name in names), Lag("a", 2.0), *lags])
        books.lags.note(Report(Health(0, True), 1, [], [], [], [], memory=memory), books.now_s)
        books.lags.judge(names, books.now_s)
        return books.lags.on_trial

    on_trial()
    books.now_s += 2
    tried = on_trial()
    for count in 2, 4:
        tried = on_trial(*(whole(name, 0.2) for name in tried))
        assert len(tried) == count and on_trial() == tried


def test_a_site_that_has_just_stopped_asking_is_not_tried() -> None:
    lags = Lags(Slowness(0.2, ["a"]), SITES)
    memory = Memory(1, lags=[Lag(name, 0.0) for name in SITES])
    lags.note(Report(Health(0, True), 1, [], [], [], [], memory=memory), 0.0)
    assert lags.judge(SITES, timing().reclaim_s).slow == ["a"]


class LoneServer(Books):
    """It has room for one pass, and q is the quickest site."""

    def __init__(self) -> None:
        super().__init__(a=9, b=9, c=0.4, q=0.2)
        self.now_s = 1000.0
        self.slow()

    def quickest_s(self, after_s: float, *entries: Save | Seal) -> float:
        self.now_s += after_s
        memory = Memory(0, lags=[Lag(name, 0.0) for name in self.asking])
        report = Report(Health(0, True), 1, [], [], [*entries], [], memory=memory)
        self.lags.note(report, self.now_s)
        return self.lags.judge(SITES, self.now_s).quickest_s


def save_of(hospital: str) -> Save:
    return Save(Step(StepId(hospital, 1, 1), 0), "trunk-0", ("trunk-0",), 0, 0, 0, b"", b"", 0, 0)


def test_a_site_that_saves_a_step_is_a_measure_again() -> None:
    books = LoneServer()
    assert [books.quickest_s(after_s) for after_s in (0, 9, 1)] == [0.2, 0.2, 9]
    assert books.quickest_s(1, Seal(StepId("q", 1, 1), 1000)) == 9
    assert books.quickest_s(1, save_of("q")) == 0.2


def test_the_slow_sites_wait_for_as_long_as_steps_are_saved() -> None:
    books = LoneServer()
    assert {books.quickest_s(6, save_of("c")) for _ in range(4)} == {0.2}


def test_only_a_site_that_asks_while_others_are_slow_is_in_their_way() -> None:
    books = LoneServer()
    books.quickest_s(0)
    books.quickest_s(9)
    books.asking = "abq"
    assert [books.quickest_s(after_s) for after_s in (1, 1)] == [0.4, 0.4]
    books = LoneServer()
    books.slow(*(whole(name, 0.4) for name in "ab"))
    assert {books.quickest_s(6) for _ in range(4)} == {0.2}


def test_a_site_that_is_in_the_way_does_not_hide_another() -> None:
    books, quickest_s = LoneServer(), []
    for _ in range(2):
        for asking, after_s in (SITES, 1), (SITES, 9), ("abq", 1):
            books.asking = asking
            books.quickest_s(after_s)
        quickest_s.append(books.lags.slowness.quickest_s)
    books.asking = SITES
    assert [*quickest_s, books.quickest_s(1)] == [0.4, 0.4, 9]
