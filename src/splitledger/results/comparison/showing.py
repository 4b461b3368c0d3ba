"""A comparison as a table, as JSON and as a forest plot. None of them names a patient."""

import io
import math
from collections.abc import Iterator
from typing import TYPE_CHECKING, Any, NamedTuple

from splitledger.learning.intervals import Estimate
from splitledger.learning.scores import LEAST_STUDIES
from splitledger.results.comparison.differences import (
    ALL_PATIENTS,
    MEAN_OF_FINDINGS,
    MEAN_OF_SITES,
    Difference,
    Differences,
)
from splitledger.results.evaluation import files, tables

if TYPE_CHECKING:
    from matplotlib.axes import Axes

_INK, _GUIDE = "#0b5394", "#8792a1"
_MEANINGS = {
    MEAN_OF_SITES: "gives each hospital the same weight.",
    ALL_PATIENTS: "puts all hospitals' studies together, so it also falls if their predictions "
    "are on different scales.",
}


class Comparison(NamedTuple):
    first: str  # what to call model A
    second: str
    metric: str
    higher_is_better: bool
    split: str
    differences: Differences

    @property
    def findings(self) -> list[str]:
        names = {finding: 0 for own in self.differences.values() for finding in own}
        return sorted(names, key=MEAN_OF_FINDINGS.__eq__)

    def of(self, finding: str) -> dict[str, Difference]:
        return {name: own[finding] for name, own in self.differences.items() if finding in own}

    def as_json(self, together: bool) -> dict[str, dict[str, dict[str, Any]]]:
        """Unless the means are asked for, its keys are only hospitals and findings."""
        return {
            name: {f: _plain(each) for f, each in own.items() if together or f != MEAN_OF_FINDINGS}
            for name, own in self.differences.items()
            if together or name not in _MEANINGS
        }

    def lines(self) -> Iterator[str]:
        studies = "test" if self.split == "test" else "validation"
        yield (
            f"{self.metric} of {self.first} minus that of {self.second}, on the same {studies} "
            f"studies. {'Above' if self.higher_is_better else 'Below'} 0, {self.first} is better."
        )
        for finding in self.findings:
            yield from ["", *tables.aligned(self._table(finding))]
        yield ""
        yield from (f'"{n}" {words}' for n, words in _MEANINGS.items() if n in self.differences)
        yield from self._gaps()
        if any(_is_thin(each) for own in self.differences.values() for each in own.values()):
            yield tables.THIN_MEANS
        yield "The intervals are by patient. They do not show how training runs differ."

    def _gaps(self) -> Iterator[str]:
        """Names the hospitals that a mean lacks, as it must not pass for that of all."""
        sites = {name: own for name, own in self.differences.items() if name not in _MEANINGS}
        for finding in self.findings:
            has = {name for name, each in self.of(finding).items() if each.value is not None}
            if MEAN_OF_SITES in has and (lacking := [name for name in sites if name not in has]):
                yield f"Warning: the means lack {finding} at {', '.join(lacking)}."

    def write(self, out: files.Out) -> str:
        """Returns what to say of the files."""
        cells = (
            {"finding": finding, "hospital": name, "a_is": self.first, "b_is": self.second}
            | _plain(each)
            for finding in self.findings
            for name, each in self.of(finding).items()
        )
        rows = [*cells]
        heading = [*{column: 0 for row in rows for column in row}]
        plots = self._plots("pdf", "png")  # first, as a failure should leave no file
        table = out.folder / "comparison.csv"
        out.write_tables({table: [heading, *([*map(row.get, heading)] for row in rows)]})
        for suffix, content in plots.items():
            files.write(out.folder / f"forest.{suffix}", content)
        return f"The table is in {table}, and its plot in forest.pdf and forest.png beside it."

    def _table(self, finding: str) -> tables.Table:
        rows = self.of(finding)
        kinds = [*{kind: 0 for each in rows.values() for kind in each.counts}]
        figures = self.first, self.second, "Difference (95% interval)"
        return [[finding, *map(str.capitalize, kinds), *figures]] + [
            [
                _marked(name, each),
                *(f"{each.counts.get(kind, 0):,}" for kind in kinds),
                *(tables.spelt(Estimate(value)) for value in (each.first, each.second)),
                _spelt(each),
            ]
            for name, each in rows.items()
        ]

    def _plots(self, *formats: str) -> dict[str, bytes]:
        import matplotlib  # which takes a second, and which only `--out` needs
        from matplotlib.figure import Figure

        findings = self.findings
        columns = math.isqrt(len(findings))
        lines = math.ceil(len(findings) / columns)
        # All in inches. A layout that matplotlib solves for takes long with many hospitals.
        names, bars, numbers = 0.4 + 0.075 * max(map(len, self.differences)), 2.9, 1.9
        above, rows, below = 0.4, 0.24 * len(self.differences), 0.8
        size = columns * (names + bars + numbers), lines * (above + rows + below)
        gaps = {"wspace": (names + numbers) / bars, "hspace": (above + below) / rows}
        edges = {"left": names / size[0], "right": 1 - numbers / size[0]}
        edges |= {"top": 1 - above / size[1], "bottom": below / size[1]}
        # Type 42 keeps the text editable, which journals ask for.
        with matplotlib.rc_context({"font.size": 9, "text.parse_math": False, "pdf.fonttype": 42}):
            figure, drawn = Figure(figsize=size), {}
            grid = figure.add_gridspec(lines, columns, **gaps, **edges)
            for place, finding in enumerate(findings):
                self._draw(figure.add_subplot(grid[divmod(place, columns)]), finding)
            for form in formats:
                dpi = min(300, 6000 / max(size))
                figure.savefig(file := io.BytesIO(), format=form, dpi=dpi)
                drawn[form] = file.getvalue()
        return drawn

    def _draw(self, axes: "Axes", finding: str) -> None:
        rows = self.of(finding)
        axes.axvline(0, color=_GUIDE, linewidth=1, linestyle="--")
        beside = axes.get_yaxis_transform()
        for place, (name, each) in enumerate(rows.items()):
            weight = "bold" if name in _MEANINGS else "normal"
            axes.text(
                -0.03,
                place,
                _marked(name, each),
                ha="right",
                va="center",
                weight=weight,
                transform=beside,
            )
            axes.text(1.03, place, _spelt(each), va="center", weight=weight, transform=beside)
            if (value := each.value) is None:
                continue
            low, high = (value if end is None else end for end in each.interval)
            if name in _MEANINGS and low < high:
                heights = place, place - 0.3, place, place + 0.3
                axes.fill([low, value, high, value], heights, color=_INK)
            else:
                axes.plot([low, value, high], [place] * 3, "s-", color=_INK, ms=4, markevery=[1])
        better = "right" if self.higher_is_better else "left"
        axes.set(title=finding, yticks=[], ylim=(len(rows) - 0.4, -0.6))
        axes.set_xlabel(
            f"{self.metric} of {self.first} minus {self.second} (95% interval)\n"
            f"To the {better} of 0, {self.first} is better"
        )
        axes.locator_params(axis="x", nbins=5)
        axes.spines[["top", "right", "left"]].set_visible(False)


def _plain(each: Difference) -> dict[str, Any]:
    low, high = each.interval
    figures = {
        "difference": each.value,
        "low": low,
        "high": high,
        "a": each.first,
        "b": each.second,
    }
    return each.counts | figures | {"fewest_patients": each.patients}


def _is_thin(each: Difference) -> bool:
    return each.value is not None and each.patients < LEAST_STUDIES


def _marked(name: str, each: Difference) -> str:
    return f"{name} {tables.THIN}" if _is_thin(each) else name


def _spelt(each: Difference) -> str:
    return tables.spelt(Estimate(each.value, *each.interval))
