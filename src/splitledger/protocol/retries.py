"""Tells whether a closed job may have gone on since, as a server can have missed its `retry`.

Two servers store a `retry` before the job goes on. So the job is still closed if all its keepers
but one say so. A job whose result is settled is never doubted, as nothing can follow that.
"""

from collections.abc import Iterable, Mapping

from splitledger.protocol.messages import Status


def doubt_about_closed(keepers: Mapping[str, Iterable[str]], known: Iterable[str]) -> str | None:
    """Returns why the job may have gone on, if it may.

    `keepers` has the servers that keep the job closed, each with the keepers that it names.
    Servers are numbered as they come, so a `known` server beyond all of those may be news to them.
    """
    named = {server for its in keepers.values() for server in its}
    last = max(map(_number, named), default=-1)
    due = named | {server for server in known if _number(server) > last}
    if len(silent := sorted(due - keepers.keys(), key=_number)) < 2:
        return None
    return f"the job may have been retried, and {', '.join(silent)} did not say that it is closed"


def doubt_about_survey(statuses: Mapping[str, Status | None]) -> str | None:
    """Does the same for the statuses of all known servers, in which None stands for silence."""
    ready = {name: each for name, each in statuses.items() if each and each.ready}
    if not ready or any(map(_is_current, ready.values())):
        return None
    return doubt_about_closed({name: each.keepers for name, each in ready.items()}, statuses)


def _is_current(ready: Status) -> bool:
    return not ready.closed or (ready.finished and not ready.may_change_best)


def _number(server: str) -> int:
    number = server.rpartition("-")[2]
    return int(number) if number.isdecimal() and len(number) < 10 else -1  # a server may lie
