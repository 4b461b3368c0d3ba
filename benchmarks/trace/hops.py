"""Times each hop of the way from a step's vote to its news.

    PYTHONPATH=benchmarks/trace BENCHMARK_HOPS=FOLDER splitledger start KIT   # on each machine
    python benchmarks/trace/hops.py FOLDER...

`python -m benchmarks.control --hops` does both. Only steps that are saved alone are followed. The
clocks of two machines differ, so a hop between them counts only beyond its quickest crossing.
"""

import collections
import functools
import inspect
import json
import os
import socket
import statistics
import sys
import time
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path
from typing import Any, TextIO

WARMING_S = 5
# Each mark, the role that makes it, and what the step has waited for since the mark before.
WAY = (
    ("voted", "hospital", ""),
    ("received", "server", "the vote travels, and replicas end"),
    ("Save handed in", "server", "its signature is checked"),
    ("Save heard", "coordinator", "the report travels"),
    ("Save taken", "coordinator", "the next write is due"),
    ("Save read", "server", "Save is committed, and read"),
    ("Seal handed in", "server", "the server looks at its clock"),
    ("Seal heard", "coordinator", "the report travels"),
    ("Seal taken", "coordinator", "earlier steps, and the next write"),
    ("Seal read", "home", "Seal is committed, and read"),
    ("sent", "home", "the log is synced"),
    ("told", "hospital", "the news travels"),
)
_MARKS_OF_ROLES = {"hospital": "voted", "server": "received", "home": "sent"}
_MARKS_OF_ROLES["coordinator"] = "Seal taken"

Marks = dict[str, dict[str, float]]  # of one step: when each process first made each mark


@functools.cache
def _file(folder: Path, pid: int) -> TextIO:
    folder.mkdir(parents=True, exist_ok=True)
    return (folder / f"{socket.gethostname()}.{pid}.hops").open("a")


def record_in(folder: Path) -> None:
    """Makes this process and its forks note their marks there."""
    from splitledger.hospital import boundary, node
    from splitledger.protocol.entries import GroupCommit, Saved, Seal, decode_entry
    from splitledger.trunk.coordination import attachment, commits
    from splitledger.trunk.log import archive, feeds
    from splitledger.trunk.passes import saving

    def note(marks: Iterable[tuple[str, Any]]) -> None:
        if named := [(mark, f"{of.hospital}/{of.incarnation}/{of.sequence}") for mark, of in marks]:
            print(json.dumps([time.time(), named]), file=_file(folder, os.getpid()))

    def before(owner: type, name: str, marks_of: Callable[..., Any]) -> None:
        method = getattr(owner, name)
        setattr(owner, name, lambda self, *args: (note(marks_of(*args)), method(self, *args))[1])

    def after(owner: type, name: str, marks_of: Callable[..., Any]) -> None:
        method = getattr(owner, name)

        def noted(result: Any, args: Any) -> Any:
            note(marks_of(result, *args))
            return result

        async def awaiting(self: Any, *args: Any, **more: Any) -> Any:
            return noted(await method(self, *args, **more), args)

        is_async = inspect.iscoroutinefunction(method)
        setattr(owner, name, awaiting if is_async else lambda s, *a: noted(method(s, *a), a))

    def of_entries(what: str, entries: Iterable[Any]) -> Iterator[tuple[str, Any]]:
        for each in entries:
            is_seal = isinstance(each, Seal)
            yield f"{type(each).__name__} {what}", each.step if is_seal else each.step.id

    def read(new: list[bytes]) -> Iterator[tuple[str, Any]]:
        for entry in map(decode_entry, new):
            yield from of_entries("read", entry.entries if isinstance(entry, GroupCommit) else ())

    def sent(news: Any, *_: Any) -> list[tuple[str, Any]]:
        return [("sent", of.fact.save.step.id) for of in news.items if isinstance(of.fact, Saved)]

    def add(self: Any, entries: Iterable[Any], add: Any = commits.Commits.add) -> None:
        note(of_entries("heard", entries := list(entries)))
        add(self, entries)

    after(boundary.Exchange, "vote", lambda _, vote: [("voted", vote.step.id)])
    before(saving.Saving, "save_of", lambda _, __, vote: [("received", vote.step.id)])
    before(attachment.Attachment, "hand_in", lambda entry: of_entries("handed in", [entry]))
    commits.Commits.add = add
    after(commits.Commits, "_take_entries", lambda entries: of_entries("taken", entries))
    before(archive.Archive, "extend", read)
    after(feeds.Feeds, "news", sent)
    before(node.Hospital, "_apply", lambda saved: [("told", saved.save.step.id)])


def _steps(folders: Iterable[Path]) -> Iterable[Marks]:
    steps = collections.defaultdict[str, Marks](lambda: collections.defaultdict(dict))
    for path in (path for folder in folders for path in folder.rglob("*.hops")):
        for line in path.read_text().split("\n")[:-1]:
            at_s, marks = json.loads(line)
            for mark, step in marks:
                steps[step][mark].setdefault(path.stem, at_s)
    return steps.values()


def _way_of(marks: Marks) -> list[tuple[str, float]]:
    """Returns the machine and the time of each mark, or nothing if a mark is missing."""
    processes = {role: next(iter(marks[mark]), "") for role, mark in _MARKS_OF_ROLES.items()}
    way = [(processes[role], marks[mark].get(processes[role])) for mark, role, _ in WAY]
    timed = [(process.rpartition(".")[0], at_s) for process, at_s in way if at_s]
    return timed if len(timed) == len(WAY) else []


def table(folders: Iterable[Path]) -> str:
    ways = list(filter(None, map(_way_of, _steps(folders))))
    warm_s = min(way[0][1] for way in ways) + WARMING_S
    ways = [way for way in ways if way[0][1] >= warm_s]
    rows = [(what, at - 1, at) for at, (_, _, what) in enumerate(WAY) if at]
    lines = [f"{f'{len(ways)} steps, in ms':36}   mean median   99%"]
    for what, start, end in [*rows, ("from the vote to the news", 0, -1)]:
        by_machines = collections.defaultdict[tuple[str, str], list[float]](list)
        for way in ways:
            by_machines[way[start][0], way[end][0]].append(1000 * (way[end][1] - way[start][1]))
        took_ms: list[float] = []
        for (first, second), some in by_machines.items():
            least_ms = min(some) * (first != second)
            took_ms += [each - least_ms for each in some]
        cuts = statistics.quantiles(took_ms, n=100)
        lines.append(f"{what:36} {statistics.mean(took_ms):6.1f} {cuts[49]:6.1f} {cuts[98]:6.1f}")
    return "\n".join(lines)


if __name__ == "__main__":
    print(table(map(Path, sys.argv[1:])))
