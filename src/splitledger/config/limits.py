"""A hospital's `[limits]`: how fast it may use its link, and in which hours it works.

Hours are read off the wall clock, as a person would read them. So a night in which the clocks go
forward is an hour shorter, and an hour that comes twice counts twice.
"""

import datetime
import functools
import re
import zoneinfo
from typing import Annotated

from msgspec import Meta

from splitledger.config.files import Section

# Only a night of daylight saving can take a week's hours away, and the next week then has them.
LONGEST_REST_S = 15 * 86_400
_DAYS = ("monday", "tuesday", "wednesday", "thursday", "friday", "saturday", "sunday")
_DAY, _WEEK = 1440, 7 * 1440  # in minutes
_SPAN = re.compile(r"(?P<days>[a-z][a-z,-]*)? ?(?:(\d\d?):([0-5]\d)-(\d\d?):([0-5]\d))?", re.ASCII)
_EXAMPLES = 'Write each span like "Mon-Fri 19:00-06:00", "Sat,Sun" or "22:00-05:30".'


class Limits(Section, frozen=True, kw_only=True):
    mbit_s: Annotated[float, Meta(ge=1, le=1e6)] | None = None
    """The most that the hospital sends to the alliance, and receives, in Mbit/s. At least 1."""

    hours: tuple[str, ...] | None = None
    """When the hospital works, such as `["Mon-Fri 19:00-06:00", "Sat,Sun"]`. The default is
    always."""

    time_zone: str | None = None
    """The time zone of `hours`, such as `Europe/Berlin`. The default is the machine's."""

    def __post_init__(self) -> None:
        if self.hours is not None:
            _minutes_of(self.hours)
        if self.time_zone is not None:
            if self.hours is None:
                raise ValueError("`time_zone` is only for `hours`. Add `hours`, or remove it.")
            _zone_named(self.time_zone)

    def __str__(self) -> str:
        speed = f"at most {self.mbit_s:g} Mbit/s" if self.mbit_s else "at any speed"
        zone = self.time_zone or f"this machine's time ({self.spelt(None).rpartition(' ')[2]})"
        return f"{speed}, " + (
            f"{'; '.join(self.hours)} in {zone}" if self.hours else "at any time"
        )

    def back_at_s(self, time_s: float) -> int | None:
        """Returns the Unix time at which its next hours begin, or None if it works at this time."""
        return _next_opening_s(self, int(time_s // 60) * 60) if self.hours else None

    def spelt(self, time_s: float | None) -> str:
        return spelt(time_s, self.time_zone)


class LimitsOf(Limits, frozen=True, kw_only=True):
    target: str
    """A hospital's name, or `hospital-*` for all of them."""

    @property
    def own(self) -> Limits:
        return Limits(mbit_s=self.mbit_s, hours=self.hours, time_zone=self.time_zone)


def spelt(time_s: float | None, time_zone: str | None = None) -> str:
    """Returns a Unix time, or else the present, for people. The default zone is this machine's."""
    utc = datetime.UTC
    at = (
        datetime.datetime.now(utc)
        if time_s is None
        else datetime.datetime.fromtimestamp(time_s, utc)
    )
    return f"{at.astimezone(_zone_named(time_zone)):%a %-d %b %H:%M %Z}"


@functools.lru_cache(maxsize=8)  # it is asked twice a second, and a weekend has 3,600 minutes
def _next_opening_s(limits: Limits, from_s: int) -> int | None:
    assert limits.hours
    minutes, zone = _minutes_of(limits.hours), _zone_named(limits.time_zone)

    def is_open(at_s: int) -> bool:
        local = datetime.datetime.fromtimestamp(at_s, zone)
        return local.weekday() * _DAY + local.hour * 60 + local.minute in minutes

    last_s = from_s + LONGEST_REST_S
    opening_s = next(filter(is_open, range(from_s, last_s, 60)), last_s)
    return None if opening_s == from_s else opening_s


def _zone_named(name: str | None) -> zoneinfo.ZoneInfo | None:
    try:
        return None if name is None else zoneinfo.ZoneInfo(name)
    except (zoneinfo.ZoneInfoNotFoundError, ValueError, OSError):
        raise ValueError(
            f"`time_zone` cannot be {name!r}. Use a name such as Europe/Berlin. If it is one, "
            "install the system's package `tzdata`."
        ) from None


@functools.lru_cache(maxsize=8)
def _minutes_of(hours: tuple[str, ...]) -> frozenset[int]:
    """Returns the minutes of the week that these spans cover, counted from Monday 00:00."""
    if not hours:
        raise ValueError(f"`hours` is empty, so the hospital would never work. {_EXAMPLES}")
    return frozenset().union(*map(_minutes_in, hours))


def _minutes_in(span: str) -> set[int]:
    """A span over midnight belongs to the day on which it begins."""
    read = _SPAN.fullmatch(re.sub(r" ?([,-]) ?", r"\1", " ".join(span.lower().split())))
    if not read or not read[0]:
        raise ValueError(f"`hours` cannot have {span!r}. {_EXAMPLES}")
    start, end = 0, _DAY
    if read[2]:
        start, end = 60 * int(read[2]) + int(read[3]), 60 * int(read[4]) + int(read[5])
    if start >= _DAY or end > _DAY:
        raise ValueError(f"`hours` cannot have {span!r}. Use times from 00:00 to 24:00.")
    if start == end:
        raise ValueError(
            f"`hours` cannot have {span!r}, which could mean no time or a whole day. For whole "
            "days, give only the days."
        )
    end += _DAY * (end < start)
    days = _days_in(read["days"], span) if read["days"] else range(7)
    return {(day * _DAY + minute) % _WEEK for day in days for minute in range(start, end)}


def _days_in(text: str, span: str) -> list[int]:
    days = []
    for part in text.split(","):
        ends = [
            n for end in part.split("-") for n, day in enumerate(_DAYS) if end in (day, day[:3])
        ]
        if not 0 < len(ends) == part.count("-") + 1 <= 2:
            raise ValueError(f"`hours` cannot have {span!r}. Name the days in English. {_EXAMPLES}")
        days += [(ends[0] + later) % 7 for later in range((ends[-1] - ends[0]) % 7 + 1)]
    return days
