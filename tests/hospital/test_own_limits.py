"""A hospital's `[limits]`: what its hours mean, and what an edit of its node file does."""

import asyncio
import datetime
import functools
import logging
from pathlib import Path
from unittest import mock

import pytest

from splitledger.config import own_limits
from splitledger.config.limits import Limits
from splitledger.config.node import load_node
from splitledger.config.own_limits import OwnLimits
from splitledger.config.own_settings import begin_noting
from splitledger.errors import BadInputError
from splitledger.jobs import site

NODE = """name = "hospital-0"
run = "0123abcd"
job = "job.toml"
credentials = "credentials"
state = "state"
servers = {}
[limits]
"""


def at(text: str) -> int:
    return int(datetime.datetime.fromisoformat(text).timestamp())


@pytest.mark.parametrize(
    ("hours", "now", "back"),
    [
        (["19:00-06:00"], "2027-01-11 18:59:59+01", "2027-01-11 19:00+01"),  # a Monday
        (["19:00-06:00"], "2027-01-11 19:00+01", None),
        (["19:00-06:00"], "2027-01-12 05:59:59+01", None),
        (["19:00-06:00"], "2027-01-12 06:00+01", "2027-01-12 19:00+01"),
        (["Mon-Fri 19:00-06:00"], "2027-01-16 03:00+01", None),  # Friday's night
        (["Mon-Fri 19:00-06:00"], "2027-01-11 03:00+01", "2027-01-11 19:00+01"),  # not Sunday's
        (["Sun 22:00-2:00"], "2027-01-11 01:00+01", None),  # into the next week
        (["fri - monday"], "2027-01-11 23:59+01", None),
        (["Fri-Mon"], "2027-01-12 00:00+01", "2027-01-15 00:00+01"),
        (["Tue, Thu 08:00-24:00", "Wed 00:00-01:00"], "2027-01-13 01:00+01", "2027-01-14 08:00+01"),
        # The clocks go from 02:00 to 03:00 on 28 March, and from 03:00 to 02:00 on 31 October.
        (["19:00-06:00"], "2027-03-28 06:00+02", "2027-03-28 19:00+02"),
        (["Sun 08:00-09:00"], "2027-03-27 12:00+01", "2027-03-28 08:00+02"),
        (["02:30-04:00"], "2027-03-28 01:00+01", "2027-03-28 03:00+02"),
        (["Sun 02:10-02:20"], "2027-03-21 03:00+01", "2027-04-04 02:10+02"),
        (["02:10-02:20"], "2027-10-31 02:30+02", "2027-10-31 02:10+01"),
    ],
)
def test_hours_go_by_the_wall_clock(hours: list[str], now: str, back: str | None) -> None:
    limits = Limits(hours=tuple(hours), time_zone="Europe/Berlin")
    assert limits.back_at_s(at(now)) == (back and at(back))


def written(folder: Path, limits: str, top: str = "") -> Path:
    (folder / "credentials").mkdir(exist_ok=True)
    (path := folder / "node.toml").write_text(top + NODE + limits)
    return path


@pytest.mark.parametrize(
    ("line", "said"),
    [
        ("mbit_s = 0.5", "`limits.mbit_s`: expected `float` >= 1"),
        ("mbit_s = nan", "`limits.mbit_s`"),
        ('mbit_s = "20"', "`limits.mbit_s`"),
        ("mbits = 20", "Did you mean `mbit_s`?"),
        ("hours = []", "would never work"),
        ('hours = [""]', "Write each span like"),
        ('hours = "19:00-06:00"', "`limits.hours`: expected `array"),
        ('hours = ["7pm-6am"]', "Write each span like"),
        ('hours = ["Mo-Fr"]', "Name the days in English"),
        ('hours = ["Mon-Wed-Fri"]', "Name the days in English"),
        ('hours = ["Mon,"]', "Name the days in English"),
        ('hours = ["19:00-25:00"]', "from 00:00 to 24:00"),
        ('hours = ["08:00-08:00"]', "no time or a whole day"),
        ('time_zone = "UTC"', "only for `hours`"),
        ('hours = ["Sat"]\ntime_zone = "Europe/Berlyn"', "such as Europe/Berlin"),
        ('hours = ["Sat"]\ntime_zone = "Europe"', "such as Europe/Berlin"),
    ],
)
def test_bad_limits_are_refused_with_their_fix(tmp_path: Path, line: str, said: str) -> None:
    with pytest.raises(BadInputError) as refusal:
        OwnLimits(path := written(tmp_path, line), tmp_path / "credentials")
    assert str(refusal.value).startswith(f"{path}: `limits") and said in str(refusal.value)


def test_only_a_hospital_has_limits(tmp_path: Path) -> None:
    path = written(tmp_path, "mbit_s = 20")
    path.write_text(path.read_text().replace("hospital-0", "trunk-0"))
    with pytest.raises(BadInputError, match="only for a hospital"):
        load_node(path)


@pytest.mark.parametrize("bad", ["mbit_s = 0", "mbit_s = = 5"])
def test_the_last_good_limits_outlast_a_bad_edit_and_a_restart(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, caplog: pytest.LogCaptureFixture, bad: str
) -> None:
    monkeypatch.setattr(own_limits, "_LOOK_S", 0)
    own = OwnLimits(path := written(tmp_path, "mbit_s = 20"), tmp_path / "credentials")
    written(tmp_path, "mbit_s = 5.5")
    assert own.now().mbit_s == 5.5
    written(tmp_path, bad)
    assert own.now().mbit_s == own.now().mbit_s == 5.5
    [warning] = (each.message for each in caplog.records if each.levelno == logging.WARNING)
    assert warning.startswith(str(path)) and "keeps its last limits: at most 5.5 Mbit/s" in warning
    assert OwnLimits(path, tmp_path / "credentials").now().mbit_s == 5.5
    path.unlink()
    assert own.now().mbit_s == 5.5
    written(tmp_path, "")
    assert own.now() == Limits()


def test_bad_limits_do_not_make_the_policy_unreadable(tmp_path: Path) -> None:
    node = load_node(written(tmp_path, "mbit_s = 0\n[policy]\nshare_scores = true"))
    assert node.policy and node.policy.share_scores


def test_someone_elses_file_cannot_lift_the_limits(tmp_path: Path, monkeypatch) -> None:
    monkeypatch.setattr(own_limits, "_LOOK_S", 0)
    path = written(tmp_path, "mbit_s = 20", 'own_mark = "ours"\n')
    begin_noting(path, load_node(path))
    own = OwnLimits(path, tmp_path / "credentials")
    written(tmp_path, "")
    assert own.now().mbit_s == 20
    with pytest.raises(BadInputError, match=r"changes `limits\.mbit_s`"):
        load_node(path)


def test_serve_evaluates_only_within_the_hours(monkeypatch) -> None:
    """The hours end while the first evaluation runs, which is then begun again."""
    is_on, ran = iter([False, False, True, True, False, False, True]), []
    limits = mock.Mock()

    def back_at_s(_: float) -> int | None:
        limits.is_on = next(is_on, True)
        return None if limits.is_on else 1

    async def evaluate(*_, **__):
        ran.append(limits.is_on)
        await asyncio.sleep(0 if len(ran) > 1 else 3600)
        return mock.Mock(status=0)

    limits.back_at_s = back_at_s
    patched = {"own_limits": lambda *_: lambda: limits, "run_command": evaluate, "LOOK_S": 0.001}
    patched |= dict.fromkeys(["policy_of", "folder_of", "keeping"], mock.Mock())
    for name, value in patched.items():
        monkeypatch.setattr(site, name, value)
    own = mock.MagicMock(_job=lambda _: mock.Mock(is_over=False))
    own._until_hours = functools.partial(site.Site._until_hours, own)
    assert asyncio.run(site.Site._share_evaluation(own, mock.Mock())) and ran == [True, True]
