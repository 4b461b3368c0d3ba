"""Prints what was measured. The figures that matter most come last."""

import statistics
from collections.abc import Iterable
from pathlib import Path

from matplotlib.figure import Figure

from benchmarks.heat import Result

OURS = "splitledger"
STAGES = ("arithmetic", "moving", "replication", "rounds", "ledger", "other")


def line(name: str, run: Result) -> str:
    words = f"{name}: {_steady(run):.1f} steps/s, {run['cpu_ms']:.0f} CPU ms"
    words += f" and {run['loopback_mib']:.0f} MiB of loopback a step"
    peaks = (f"{role} {run['peak_rss_mib'].get(role, 0):.0f}" for role in ("trunk", "hospital"))
    words += f", peak RSS in MiB: {' and '.join(peaks)}"
    return words + (
        ", loss {first:.3f} to {last:.3f}".format(**run["loss"]) if "loss" in run else ""
    )


def show(results: dict[str, list[Result]], threads_of: Iterable[str]) -> None:
    for name in threads_of:
        _show_threads(name, results[name])
    for name, runs in results.items():
        if "whole_steps_per_s" in runs[0]:
            costs = {s: _median(r["cpu_ms_by_stage"].get(s, 0) for r in runs) for s in STAGES}
            print(f"{name}, CPU ms:", ", ".join(f"{s} {ms:.1f}" for s, ms in costs.items()))
    _show_speeds(results)
    name = OURS if OURS in results else next(iter(results))
    keys = "cpu_ms", "replay_steps_per_s", "steady_steps_per_s", "whole_steps_per_s"
    figures = {k: _median(run[k] for run in results[name]) for k in keys if k in results[name][0]}
    print(f"{name}:", *(f"{key}={value:.1f}" for key, value in figures.items()))


def plot(results: dict[str, list[Result]], path: Path) -> None:
    """A bar for each median, fastest first, and a whisker from the worst run to the best."""
    speeds = {name: [_steady(run) for run in runs] for name, runs in results.items()}
    figure = Figure(figsize=(7, 3), layout="constrained")
    axes = figure.subplots()
    for name, values in sorted(speeds.items(), key=lambda each: _median(each[1])):
        middle, colour = _median(values), "tab:blue" if name == OURS else "silver"
        whisker = [[middle - min(values)], [max(values) - middle]]
        bar = axes.barh(name, middle, xerr=whisker, color=colour, capsize=3)
        axes.bar_label(bar, fmt="%.0f", padding=4)
    axes.set_xlabel("steady steps a second: median and range")
    axes.spines[["top", "right"]].set_visible(False)
    figure.savefig(path)


def _show_threads(name: str, runs: list[Result]) -> None:
    print(f"\n{name + ', CPU ms a step':30} {'user':>6} {'system':>6}")
    for thread in runs[0]["cpu_ms_by_thread"]:
        user, system = (
            _median(run["cpu_ms_by_thread"].get(thread, {}).get(mode, 0) for run in runs)
            for mode in ("user", "system")
        )
        if user + system >= 0.3:
            print(f"  {thread:28} {user:6.1f} {system:6.1f}")


def _show_speeds(results: dict[str, list[Result]]) -> None:
    """A ratio is taken within each repeat, between runs that were made one after the other."""
    rows = [["", "CPU ms", "steady steps/s", "whole job", "ours ÷ it: steady", "whole job"]]
    for name, runs in results.items():
        pairs = list(zip(results.get(OURS, []), runs, strict=False)) if name != OURS else []
        rows.append(
            [
                name,
                f"{_median(run['cpu_ms'] for run in runs):.0f}",
                _spread([_steady(run) for run in runs], 1),
                _spread([_whole(run) for run in runs if "whole_steps_per_s" in run], 1),
                _spread([_steady(ours) / _steady(run) for ours, run in pairs], 2),
                _spread([_whole(ours) / _whole(run) for ours, run in pairs], 2),
            ]
        )
    widths = [max(map(len, column)) for column in zip(*rows, strict=True)]
    print()
    for row in rows:
        print("  ".join(map(str.ljust, row, widths)).rstrip())


def _steady(run: Result) -> float:
    return run["steady_steps_per_s"]


def _whole(run: Result) -> float:
    """A contestant that trains without end is credited with its steady speed."""
    return run.get("whole_steps_per_s", _steady(run))


def _median(values: Iterable[float]) -> float:
    return statistics.median(values)


def _spread(values: list[float], places: int) -> str:
    if not values:
        return ""
    middle, least, most = (f"{pick(values):.{places}f}" for pick in (_median, min, max))
    return f"{middle} ({least}–{most})" if len(values) > 1 else middle
