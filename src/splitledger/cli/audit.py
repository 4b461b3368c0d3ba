"""The commands that look into a run's folder."""

import contextlib
import json
import os
import sys
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Annotated

import typer

from splitledger.cli.arguments import AsJson, prints_aside
from splitledger.cli.checks import checking, conclude
from splitledger.config.folder import OPERATOR, RunFolder
from splitledger.learning import numerics
from splitledger.monitoring import escaping

app = typer.Typer()
Folder = Annotated[Path, typer.Argument(help="The run's folder, or a kit.", metavar="DIR")]
_PANEL = "Check a run"
_MOST_SHOWN = 20


@app.command(rich_help_panel=_PANEL)
def log(folder: Folder, as_json: AsJson = False) -> None:
    """Print every saved or refused step, in the order of the log."""
    from splitledger.audit.findings import Findings
    from splitledger.audit.log import decided_steps, read_facts
    from splitledger.audit.sources.servers import TrunkServers

    run = RunFolder(folder)
    if (owner := run.lone_node()) and run.node_file(OPERATOR).exists():
        with TrunkServers(owner) as servers:
            facts = servers.read_log(Findings())
    else:
        facts = read_facts(run)
    if why := escaping.one_line(facts.standing.doubt):
        print(f"Warning: there may be later steps, because {why}.", file=sys.stderr)
    for step in decided_steps(facts):
        if as_json:
            print(json.dumps(step))
            continue
        how = step.get("reason") or "on {server}, {staleness} steps stale".format(**step)
        line = "{position:>7}  {step_id:<32} epoch {epoch} batch {batch:<5} {outcome:<8}"
        print(escaping.one_line(f"{line.format(**step)} {how}"))


@app.command(rich_help_panel=_PANEL)
def verify(
    folder: Folder,
    as_json: AsJson = False,
    # Checks all but the history. The gain was not measured. It is off because anyone could
    # otherwise delete a history that tells against them. Give it for a hospital that has lost its
    # machine. See journal/first-use.md.
    history_lost: Annotated[
        bool,
        typer.Option("--history-lost", help="Check a hospital that has lost its history file."),
    ] = False,
) -> None:
    """Check the log, the histories, the snapshots and the replicas. `replay` checks the weights."""
    numerics.pin()
    from splitledger.audit.verify.command import verify

    run = RunFolder(folder)
    with prints_aside(), checking():
        log, findings = verify(run, history_lost)
    if as_json:
        print(json.dumps({"finished": log.state.finished, **vars(findings)}))
    else:
        _list("note", findings.notes)
        _list("not checked", findings.unchecked)
        _list("problem", findings.problems)
        state = log.state
        holds = (
            "every promise that this kit can check holds"
            if run.lone_node()
            else "every promise holds"
        )
        rounds = f"in {state.version} rounds, " if log.rows else ""
        print(
            f"{_verdict(findings.problems, findings.unchecked, holds)}: {state.saved} steps saved "
            f"and {state.refused} refused, {rounds}with {len(state.snapshots)} snapshot(s)"
        )
    conclude(bool(findings.problems), bool(findings.unchecked))


@app.command(rich_help_panel=_PANEL)
def replay(
    folder: Folder,
    as_json: AsJson = False,
    workers: Annotated[
        int | None,
        typer.Option(min=1, help="How many processes to use. By default, one for each core."),
    ] = None,
) -> None:
    """Train again from the seed and the log, and compare with the run's weights bit for bit."""
    numerics.pin()
    from splitledger.audit.replay.command import replay

    run, began_s = RunFolder(folder), time.monotonic()
    is_kit = bool(run.lone_node())
    with prints_aside(), checking(), _progress_bar("replaying") as show:
        result = replay(run, workers or len(os.sched_getaffinity(0)), show)
    if as_json:
        print(json.dumps(result.parties))
    else:
        width = max([13, *map(len, result.parties)])
        for party, digests in result.parties.items():
            live, replayed = digests["live"], digests["replayed"]
            same = "agrees in what was computed" if result.unchecked else "identical"
            verdict = same if live == replayed else f"is not {replayed}"
            print(f"{party:<{width}} {live or 'none'} {verdict if replayed else 'not replayed'}")
    with contextlib.redirect_stdout(sys.stderr if as_json else sys.stdout):
        _list("note", result.notes)
        _list("not checked", result.unchecked)
        _list("first to diverge", result.differences[:1])
        _list("then", result.differences[1:])
        same = "identical, as far as this kit can show" if is_kit else "identical at every party"
        if not all(digests["live"] for digests in result.parties.values()):
            same = "no difference in the weights that exist so far"
        verdict = _verdict(result.differences, result.unchecked, same)
        print(f"{verdict}: {result.steps} steps recomputed in {time.monotonic() - began_s:.1f} s")
    conclude(bool(result.differences), bool(result.unchecked))


@contextlib.contextmanager
def _progress_bar(label: str) -> Iterator[Callable[[int, int], None]]:
    """Yields a function to call with how much is done, and of how much."""
    from rich.console import Console
    from rich.progress import MofNCompleteColumn, Progress

    columns = (*Progress.get_default_columns(), MofNCompleteColumn())
    # No thread refreshes the bar, because workers are forked while it is up.
    bar = Progress(*columns, console=Console(stderr=True), auto_refresh=False, transient=True)
    task = bar.add_task(label, total=None)

    def show(done: int, total: int) -> None:
        if sys.stderr.isatty() and done % (1 + total // 500) == 0:
            bar.start()
            bar.update(task, completed=done, total=total, refresh=True)

    try:
        yield show
    finally:
        bar.live.stop()


def _verdict(problems: list[str], unchecked: list[str], holds: str) -> str:
    return "FAILED" if problems else "NOT FULLY CHECKED" if unchecked else holds


def _list(label: str, lines: list[str]) -> None:
    for line in lines[:_MOST_SHOWN]:
        print(f"{label}: {escaping.one_line(line)}")
    if lines[_MOST_SHOWN:]:
        print(f"... and {len(lines) - _MOST_SHOWN} more")
