"""A hospital's evaluation as one file for a browser or a printer. It has no script, and loads
nothing. It names no study and no patient, but has exact counts and may plot single studies.
"""

import base64
import io
import re
from collections.abc import Iterator, Mapping
from html import escape
from importlib import resources

import matplotlib
from matplotlib.axes import Axes
from matplotlib.figure import Figure

from splitledger.learning.intervals import RESAMPLES, Result, method_of
from splitledger.learning.tasks.showing import Plot
from splitledger.learning.tasks.task import Task
from splitledger.protocol.entries import ROUNDED_TO
from splitledger.results.evaluation import tables
from splitledger.results.evaluation.site import Evaluated, Predicted

_INK, _GUIDE = "#0b5394", "#8792a1"
_POLICY = "default-src 'none'; style-src 'unsafe-inline'; img-src data:"
_METHOD = (
    "The model predicted each of the hospital's held-out studies. None of those studies was used "
    "in training. Figures count each study once, "
    f"and leave out unknown labels. Intervals come from {RESAMPLES:,} resamples of whole patients. "
    "The intervals show the uncertainty that comes from which patients were held out. They do not "
    "show how much another training run, another hospital or wrong labels would change the result."
)
ALLIANCE_MEANS = (
    "Each hospital that shares its evaluation has the same weight. A hospital suppresses a finding "
    f"that rests on few patients, and rounds its counts down to a multiple of {ROUNDED_TO}."
)


def page(site: Evaluated, alliance: tables.Table | None) -> str:
    style = resources.files(__package__).joinpath("page.css").read_text(encoding="utf-8")
    title = escape(f"Evaluation at {site.hospital}")
    return (
        '<!doctype html>\n<html lang="en-GB">\n<meta charset="utf-8">\n'
        f'<meta http-equiv="Content-Security-Policy" content="{_POLICY}">\n'
        '<meta name="viewport" content="width=device-width, initial-scale=1">\n'
        f"<title>{title}</title>\n<style>{style}</style>\n<h1>{title}</h1>\n"
    ) + "\n".join(_body(site, alliance))


def warnings_of(site: Predicted) -> Iterator[str]:
    job = site.model.job
    if untrained := site.model.untrained.warning():
        yield untrained
    if site.best_epoch and site.split != "test":
        yield (
            f"This is epoch {site.best_epoch}, which was chosen for its score on the hospitals' "
            "held-out studies. So the figures are slightly optimistic. Confirm them on new "
            "studies, as `--split test` does."
        )
    if not (job.data.findings or job.data.npz):
        yield "These studies are synthetic, so the figures say nothing about real patients."
    elif not any(each.patient for each in site.identities):
        yield (
            "No study names its patient. If a patient has several studies, some may have been "
            "trained on, so that the figures are optimistic and the intervals too narrow."
        )


def _body(site: Evaluated, alliance: tables.Table | None) -> Iterator[str]:
    model, results, (predictions, labels, _) = site.model, site.results, site.held_out
    task, run = model.network.task, model.origin.get("run")
    yield _paragraph(
        f"{_so_many(len(site.identities), site.studies_in_words)} of "
        f"{_so_many(site.patients, 'patients')}. Network "
        f"{model.job.network.build}, {f'run {run}, ' if run else ''}{site.made_by}. "
        "This page has exact counts: keep it in the hospital.",
        "quiet",
    )
    yield from (_paragraph(words, "warning") for words in warnings_of(site))
    yield _table(tables.at_a_glance(task, results))
    if any(map(tables.is_thin, results.values())):
        yield _paragraph(tables.THIN_MEANS, "quiet")
    if alliance:
        yield f"<h2>Across the alliance</h2>{_paragraph(ALLIANCE_MEANS, 'quiet')}{_table(alliance)}"
    yield from _glossary(task, results)
    plots = task.plots(predictions.copy(), labels.copy(), model.findings)
    for finding, result in results.items():
        yield from _finding(task, finding, result, plots.get(finding, []))
    yield f"<h2>Method</h2>{_paragraph(_METHOD)}"
    yield from _methods(task, results)


def _methods(task: Task, results: Mapping[str, Result]) -> Iterator[str]:
    figures = [*map(task.explain, tables.figures_in(results))]
    for method in dict.fromkeys(map(method_of, figures)):
        titles = (figure.title for figure in figures if method_of(figure) == method)
        yield _paragraph(f"{method}: {', '.join(titles)}.")


def _glossary(task: Task, results: Mapping[str, Result]) -> Iterator[str]:
    yield "<h2>What the figures mean</h2><dl>"
    explained = {each.meaning: each for each in map(task.explain, tables.figures_in(results))}
    for meaning, figure in explained.items():
        if meaning:
            yield f"<dt>{escape(figure.title)}</dt><dd>{escape(meaning)}</dd>"
    yield "<dt>95% interval</dt><dd>The range in which the figure probably lies for all such "
    yield "patients at this hospital. Fewer patients give a wider range.</dd></dl>"


def _finding(task: Task, finding: str, result: Result, plots: list[Plot]) -> Iterator[str]:
    yield f"<section><h2>{escape(finding)}</h2>"
    counts = (
        f"{_so_many(count, kind)} from {_so_many(result.patients[kind], 'patients')}"
        for kind, count in result.counts.items()
    )
    yield _paragraph(f"{'; '.join(counts)}.", "quiet")
    if all(each.value is None for each in result.figures.values()):
        yield _paragraph("This finding cannot be measured on these held-out studies.", "warning")
    else:
        if tables.is_thin(result):
            yield _paragraph("That is too few patients to rely on these figures.", "warning")
        if plots:
            yield _picture(finding, plots)
        explained = ((task.explain(name), each) for name, each in result.figures.items())
        rows = ([figure.title, tables.spelt(each, figure.in_full)] for figure, each in explained)
        yield _table([["Figure", "Value (95% interval)"], *rows])
    yield "</section>"


def _so_many(count: int, plural: str) -> str:
    return f"{count:,} {re.sub('ies$', 'y', plural).removesuffix('s') if count == 1 else plural}"


def _paragraph(words: str, kind: str = "") -> str:
    marked = re.sub("`([^`]+)`", r"<code>\1</code>", escape(words))
    return f'<p class="{kind}">{marked}</p>'


def _table(table: tables.Table) -> str:
    def row(tag: str, cells: list[str]) -> str:
        return f"<tr>{''.join(f'<{tag}>{escape(cell)}</{tag}>' for cell in cells)}</tr>"

    return f"<table>{row('th', table[0])}{''.join(row('td', cells) for cells in table[1:])}</table>"


def _picture(finding: str, plots: list[Plot]) -> str:
    with matplotlib.rc_context({"font.size": 9, "text.parse_math": False}):
        figure, file = Figure(figsize=(3.4 * len(plots), 3.2), layout="constrained"), io.BytesIO()
        for axes, plot in zip(figure.subplots(1, len(plots), squeeze=False)[0], plots, strict=True):
            _draw(axes, plot)
        figure.savefig(file, format="svg")
    words = escape(f"{finding}: {', '.join(plot.title for plot in plots)}")
    picture = base64.b64encode(file.getvalue()).decode()
    return f'<img alt="{words}" src="data:image/svg+xml;base64,{picture}">'


def _draw(axes: Axes, plot: Plot) -> None:
    if plot.style == "bars":
        axes.bar_label(axes.bar(plot.x, plot.y, color=_INK))
        axes.tick_params(axis="x", labelrotation=45 if len(plot.x) > 3 else 0)
    elif plot.style == "dots":
        axes.scatter(plot.x, plot.y, s=12, color=_INK, alpha=0.6, linewidths=0)
    else:
        form = "o-" if plot.style == "marks" else "-"
        drawn = "steps-pre" if plot.style == "steps" else "default"
        axes.plot(plot.x, plot.y, form, color=_INK, markersize=4, drawstyle=drawn)
    for guide in plot.guides:
        axes.plot(*zip(*guide, strict=True), "--", color=_GUIDE, linewidth=1)
    if plot.is_of_shares:
        axes.set(xlim=(-0.02, 1.02), ylim=(-0.02, 1.02))
    axes.set(title=plot.title, xlabel=plot.x_label, ylabel=plot.y_label)
    axes.spines[["top", "right"]].set_visible(False)
