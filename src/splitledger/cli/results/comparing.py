"""`baseline`, `compare` and `combine`: what the hospitals gain by training together."""

import asyncio
import json
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Literal

import typer

from splitledger.cli.arguments import AsJson, prints_aside
from splitledger.cli.results.shared import PANEL, say, writing
from splitledger.config.folder import RunFolder
from splitledger.config.idle_keys import refuse_idle_keys
from splitledger.config.job import Job
from splitledger.config.policy import Policy
from splitledger.errors import BadInputError
from splitledger.learning import numerics
from splitledger.monitoring import escaping

if TYPE_CHECKING:
    from splitledger.results.baseline_file import Kind
    from splitledger.results.baselines import Site
    from splitledger.results.comparison.showing import Comparison

app = typer.Typer()
_MODEL = "A hospital's kit, or the folder of a `run` or a `baseline`."
Out = Annotated[
    Path | None, typer.Option(help="Write the table and a forest plot there.", metavar="FOLDER")
]
Together = Annotated[bool, typer.Option("--together", help="Add the overall rows to the JSON.")]


@app.command(rich_help_panel=PANEL)
def baseline(
    source: Annotated[
        Path,
        typer.Argument(
            help="A job file. Or a run's folder or a hospital's kit, whose splits are then kept.",
            metavar="JOB.toml|KIT|DIR",
        ),
    ],
    pooled: Annotated[
        bool, typer.Option("--pooled", help="Train on the studies of all hospitals.")
    ] = False,
    alone: Annotated[
        str | None, typer.Option(help="Train on only this hospital's studies.")
    ] = None,
    local: Annotated[bool, typer.Option("--local", help="Train each hospital alone.")] = False,
    root: Annotated[
        Path | None, typer.Option("--dir", help="Keep the baseline there.", metavar="DIR")
    ] = None,
    trunk: Annotated[
        Path | None,
        typer.Option(help="For a kit's job with `start`: that trunk, from an operator."),
    ] = None,
    as_json: AsJson = False,
) -> None:
    """Train the unsplit network in one process with the job's settings, to compare a run with."""
    if pooled + local + (alone is not None) != 1:
        raise BadInputError("Give one of `--pooled`, `--local` and `--alone`.")
    numerics.pin()
    from splitledger.audit.baseline import check_hospital, unapplied
    from splitledger.cluster.from_snapshot import inherited_files
    from splitledger.learning.network.building import network_of
    from splitledger.learning.scores import describe
    from splitledger.results import baselines
    from splitledger.results.baseline_starts import heirs_of

    with prints_aside():
        job, sites = _of_a_folder(source) if source.is_dir() else _of_a_file(source, bool(root))
        check_hospital(job, alone, "--alone")
        names = job.hospitals if pooled else [alone] if alone else [*sites]
        if absent := [name for name in names if name not in sites]:
            raise BadInputError(f"{source} does not have {absent[0]}'s studies. Give `--local`.")
        for note in unapplied(job, None if pooled else names[0]):
            say(f"note: {escaping.one_line(note)}")
        kind: Kind = "pooled" if pooled else "local"
        heir_of = heirs_of(job, source, trunk, inherited_files, say)
        report = baselines.train(job, kind, {n: sites[n] for n in names}, heir_of, root, say)
        metric = network_of(job).task.metric
    if as_json:
        print(json.dumps(report))
        return
    summary = report.get("best", report)[metric.lower()]
    if "best" in report:
        print("At the best epoch, which `evaluate`, `compare` and `export` use:")
    width = max([13, *map(len, summary["hospitals"])])
    for name, score in summary["hospitals"].items():
        print(f"{name:<{width}} {metric} {score:.3f}")
    print(*describe(metric, summary), sep="\n")


@app.command(rich_help_panel=PANEL)
def compare(
    first: Annotated[Path, typer.Argument(help=_MODEL, metavar="A")],
    second: Annotated[Path, typer.Argument(help=_MODEL, metavar="B")],
    split: Annotated[Literal["val", "test"], typer.Option(help="The studies to score.")] = "val",
    hospital: Annotated[str | None, typer.Option(help="Compare only this hospital.")] = None,
    out: Out = None,
    share: Annotated[
        Path | None, typer.Option(help="Write rounded figures for `combine`.", metavar="FILE")
    ] = None,
    together: Together = False,
    as_json: AsJson = False,
) -> None:
    """Measure model A minus model B on the same patients, with confidence intervals."""
    numerics.pin()
    from rich.console import Console

    from splitledger.results import places
    from splitledger.results.comparison import differences, pairing, sharing
    from splitledger.results.comparison.showing import Comparison
    from splitledger.results.evaluation.page import warnings_of

    with prints_aside(), Console(stderr=True).status("reading the folders") as status:
        sides = pairing.Side.at(first), pairing.Side.at(second)
        names, fewest_patients = pairing.hospitals_of_both(*sides, hospital), 0
        if share:
            if len(names) > 1:
                raise BadInputError("`--share` writes one hospital's file. Add `--hospital`.")
            nodes = (places.hospital_in(e.root, names[0]) for e in sides if not e.baseline)
            policies = [node.policy or Policy() for node in nodes]
            fewest_patients = sharing.require_allowed(names[0], policies)
        own, other = (asyncio.run(each.predicted(names, split, status.update)) for each in sides)
        pairs = pairing.pairs_of(own, other, f"{first} and {second}")
        status.update("computing the intervals")
        task, findings = (model := own[names[0]].model).network.task, model.findings
        found = differences.compare(task, findings, pairs)
    for side, sites in zip(sides, (own, other), strict=True):
        if not hospital and (lone := [each for each in side.hospitals if each not in names]):
            say(f"Warning: only {side.root} has a model for {', '.join(lone)}: left out.")
        for words in dict.fromkeys(each for site in sites.values() for each in warnings_of(site)):
            say(f"Warning: {side.root}: {words}")
    if sharing_pictures := differences.in_common(pairs):
        say(
            f"note: {', '.join(sharing_pictures)} hold out some of the same pictures. In the "
            "overall rows, each such patient counts once."
        )
    comparison = Comparison(
        *_names(first, second), task.metric, task.higher_is_better, split, found
    )
    both = own[names[0]], other[names[0]]
    shared = sharing.shareable(comparison, both, fewest_patients) if share else b""
    _show(comparison, out, together, as_json)
    if share:
        with writing(share, "wb", "--share") as file:
            file.write(shared)
        say(f"Wrote {share}. That file has not been sent: read it before you pass it on.")


@app.command(rich_help_panel=PANEL)
def combine(
    shared: Annotated[
        list[Path], typer.Argument(help="Files that `compare --share` wrote.", metavar="FILES")
    ],
    out: Out = None,
    together: Together = False,
    as_json: AsJson = False,
) -> None:
    """Join the comparisons that hospitals have shared."""
    numerics.pin()
    from splitledger.results.comparison import sharing

    _show(sharing.combined(shared), out, together, as_json)


def _show(comparison: "Comparison", out: Path | None, together: bool, as_json: bool) -> None:
    from splitledger.results.evaluation import files

    print(json.dumps(comparison.as_json(together)) if as_json else "\n".join(comparison.lines()))
    if out:
        say(comparison.write(files.Out(out)))


def _names(first: Path, second: Path) -> tuple[str, str]:
    """The folders' own names, unless only their paths tell them apart."""
    own, other = first.resolve().name, second.resolve().name
    return (own, other) if own != other else (str(first), str(second))


def _of_a_file(path: Path, is_kept: bool) -> tuple[Job, dict[str, "Site"]]:
    from splitledger.data.opening import inherited_sides
    from splitledger.learning.network.approval import load_approved_job
    from splitledger.learning.network.lacking_files import listing_files, require_files_listed
    from splitledger.learning.network.traits import traits_of
    from splitledger.learning.network.user_code import is_copied
    from splitledger.node.crashes import in_child
    from splitledger.results.baselines import Site
    from splitledger.results.records import first_past

    job = load_approved_job(path)
    if is_kept and is_copied(job.network):  # the folder's copy must have every file that is read
        job = in_child(lambda job: require_files_listed(listing_files(job)), job)
    refuse_idle_keys(job, path, traits_of(job))
    inherited = inherited_sides(job)
    return job, {
        name: Site(
            job.scans and job.scans.of(name),
            first_past(job, name, inherited),
            RunFolder(Path(job.start.run)).credentials(name) if job.start else None,
        )
        for name in job.hospitals
    }


def _of_a_folder(root: Path) -> tuple[Job, dict[str, "Site"]]:
    from splitledger.jobs.folders import require_record
    from splitledger.results.baselines import sites_in

    require_record(root)
    return sites_in(RunFolder(root))
