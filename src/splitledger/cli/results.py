"""The commands that use a snapshot."""

import asyncio
import contextlib
import json
import re
import sys
from collections.abc import AsyncIterator, Iterator, Sequence
from pathlib import Path
from typing import IO, TYPE_CHECKING, Annotated, Any, Literal

import typer

from splitledger import extras
from splitledger.cli.arguments import AsJson, prints_aside
from splitledger.config.folder import RunFolder
from splitledger.config.idle_keys import refuse_idle_keys
from splitledger.config.job import load_job
from splitledger.config.node import NodeConfig, role_of
from splitledger.config.scans import Scans, Split, scans_named
from splitledger.data.spreadsheets import write_rows
from splitledger.errors import BadInputError, FatalError
from splitledger.learning import numerics
from splitledger.results.about import ONNX, PROGRAM, WEIGHTS
from splitledger.whole_files import replacing

if TYPE_CHECKING:
    from splitledger.results.evaluation.cohort import Cohort
    from splitledger.results.exported import ExportedModel
    from splitledger.results.model import OwnModel
    from splitledger.results.predict import Model

app = typer.Typer()
Place = Annotated[
    Path,
    typer.Argument(
        help="A hospital's kit, an operator's folder, or the folder of a `run`.", metavar="KIT|DIR"
    ),
]
PlaceOrModel = Annotated[
    Path,
    typer.Argument(
        help="A hospital's kit, the folder of a `run`, or an exported model.",
        metavar="KIT|DIR|MODEL",
    ),
]
Number = Annotated[
    int | None,
    typer.Option(min=0, help="The snapshot to use. By default, the best epoch's or else the last."),
]
Whose = Annotated[
    str | None,
    typer.Option(help="In a run's or an operator's folder, the hospital whose model to use."),
]
Labels = Annotated[
    Path | None, typer.Option(help="The CSV file of labels. By default, labels.csv in SCANS.")
]
_PANEL = "Use the result"
_OTHER_SCALE = (
    "This model was trained from a Dataset, but files are scaled to the range -2 to 2. Check that "
    "the Dataset used the same scale."
)
_UNKNOWN_SCANS = (
    "An operator exported this model, so it does not say how the hospitals prepared their scans. "
    "Check that they trained from files, and with the same channels as yours."
)


@app.command(rich_help_panel=_PANEL)
def evaluate(
    place: PlaceOrModel,
    scans: Annotated[
        str | None,
        typer.Argument(
            help="For a model: a labelled folder, a Dataset's module:function, or a TOML file "
            "with a table `scans`.",
            metavar="[SCANS]",
        ),
    ] = None,
    snapshot: Number = None,
    hospital: Annotated[
        str | None, typer.Option(help="In a run's folder, evaluate only this hospital.")
    ] = None,
    split: Annotated[
        Literal["train", "val", "test", "all"] | None,
        typer.Option(
            help="The studies to score. In KIT or DIR, val by default, or test. For a model, it "
            "is needed if the table marks several splits, or train."
        ),
    ] = None,
    record: Annotated[
        Path | None,
        typer.Option(
            help="For a model: its job's kit or folder, whose record then says which studies are "
            "train and val. All others count as test.",
            metavar="KIT|DIR",
        ),
    ] = None,
    specificity: Annotated[
        list[float] | None,
        typer.Option(help="Report the sensitivity at this specificity. By default, 0.9 and 0.95."),
    ] = None,
    out: Annotated[
        Path | None,
        typer.Option(
            help="The folder to write to, in which no other results are replaced. By default, "
            "evaluation/ or evaluation/test/ in KIT or DIR.",
            metavar="FOLDER",
        ),
    ] = None,
    labels: Labels = None,
    by: Annotated[
        list[str] | None,
        typer.Option(help="Report a column's subgroups, as in sex or age:40,65.", metavar="COLUMN"),
    ] = None,
    threshold: Annotated[
        list[str] | None,
        typer.Option(help="Apply a threshold, as in 0.3 or effusion=0.3.", metavar="PROBABILITY"),
    ] = None,
    as_json: AsJson = False,
    once: Annotated[bool, typer.Option("--once", hidden=True)] = False,  # for `serve`
) -> None:
    """Measure a model on held-out studies or a labelled folder, with confidence intervals."""
    if not all(0 < each < 1 for each in specificity or ()):
        raise BadInputError("`--specificity` must be between 0 and 1. For 90%, give 0.9.")
    numerics.pin()
    points = specificity or (0.9, 0.95)
    if model := _exported_at(place, snapshot, None if record else hospital):
        from splitledger.results.evaluation.cohort import Cohort, record_in

        cohort = Cohort(split, record_in(record, hospital, model.path) if record else None)
        asked = by or (), threshold or (), points
        _test(model, _labelled(scans, labels), cohort, *asked, out, as_json)
        return
    if scans or labels or by or threshold or record or split in ("train", "all"):
        raise BadInputError(
            "SCANS, `--labels`, `--by`, `--threshold`, `--record` and `--split train` or `all` are "
            f"for an exported model. First run `splitledger export {place} --out model.pt2`, and "
            "then name model.pt2 here."
        )
    from rich.console import Console

    from splitledger.results.evaluation import command, files

    folder, is_test = RunFolder(place), split == "test"
    own_folder = folder.evaluation / "test" if is_test else folder.evaluation
    to = files.Out(out or own_folder, is_named=out is not None)
    with prints_aside(), Console(stderr=True).status("reading the log") as status:
        if (own := folder.lone_node()) and role_of(own.name) == "operator" and not hospital:
            if is_test:
                raise BadInputError(
                    "The figures of the test split stay at the hospitals. Ask each to run "
                    "`splitledger evaluate KIT --split test`."
                )
            outcome = command.of_the_alliance(own, snapshot, to)
        else:
            scored: Split = "test" if is_test else "val"
            tell = status.update
            work = command.of_hospitals(folder, hospital, snapshot, points, to, tell, once, scored)
            outcome = asyncio.run(work)
    print(json.dumps(outcome.figures) if as_json else "\n".join(outcome.lines).strip())


@app.command(rich_help_panel=_PANEL)
def predict(
    place: PlaceOrModel,
    scans: Annotated[
        list[Path],
        typer.Argument(help="Files or folders, or a Dataset's module:function.", metavar="SCANS"),
    ],
    snapshot: Number = None,
    hospital: Annotated[
        str | None, typer.Option(help="In a run's folder, the hospital whose model to use.")
    ] = None,
    out: Annotated[
        Path | None, typer.Option(help="Write the CSV to this file, not to the screen.")
    ] = None,
    masks: Annotated[
        Path | None,
        typer.Option(help="Write a segmentation's masks to this folder.", metavar="DIR"),
    ] = None,
) -> None:
    """Score new scans through the trunk, and write the predictions as CSV."""
    numerics.pin()
    from splitledger.results import predict as scoring

    is_dataset = _is_dataset(scans)
    screen = sys.stdout

    async def score() -> int:
        async with _model_at(place, snapshot, hospital) as model:
            if not is_dataset:
                _doubt_the_scale(model)
            if masks and model.network.task.label_kind != "mask":
                raise BadInputError("This network does not predict masks. Leave `--masks` out.")
            if masks and scoring.are_listed(scans):
                raise BadInputError("`--masks` needs files or folders as SCANS, and not a table.")
            if warning := model.untrained.warning():
                if masks and model.untrained.is_wholly:
                    raise BadInputError(f"{warning} Choose a later snapshot with `--snapshot`.")
                _say(f"Warning: {warning} Such cells are left empty.")
            new = (
                scoring.in_dataset(str(scans[0]), model)
                if is_dataset
                else scoring.in_files(scans, model)
            )
            unread, reading = 0, (model.network.input_shape, model.reading.version)
            with _writing(out, "w") if out else contextlib.nullcontext(screen) as file:
                write_rows(file, [["file", *scoring.columns(model), *(["mask"] if masks else [])]])
                async for name, found in scoring.predict(model, new, not is_dataset):
                    if isinstance(found, str):
                        unread += 1
                        _say(f"{name}: {found}")
                        continue
                    spelt = name.encode(errors="surrogateescape").decode(errors="backslashreplace")
                    row: list[object] = [spelt, *scoring.cells(model, found)]
                    if masks:
                        row.append(scoring.write_mask(masks, name, new[name], found, *reading))
                    write_rows(file, [row])
            _say(f"Scored {len(new) - unread:,} of {len(new):,} scans, using {_described(model)}.")
            return unread

    with prints_aside():
        raise typer.Exit(1 if asyncio.run(score()) else 0)


@app.command(rich_help_panel=_PANEL)
def held_out(
    place: Annotated[
        Path, typer.Argument(help="A hospital's kit, a run's folder or a job.", metavar="KIT|DIR")
    ],
    hospital: Annotated[
        str | None, typer.Option(help="In a run's folder or a job, the hospital to list.")
    ] = None,
    split: Annotated[
        Literal["val", "test"], typer.Option(help="The validation studies, or the test studies.")
    ] = "val",
) -> None:
    """List a hospital's held-out studies and their patients as CSV. The list is patient data."""
    numerics.pin()
    from splitledger.jobs.folders import require_record
    from splitledger.results.held_out import folder_for, held_out_in

    if (place := folder_for(place)).is_dir():
        require_record(place)
    with prints_aside():
        identities = held_out_in(place, hospital, split)
    write_rows(sys.stdout, [("file", "patient", "group"), *identities])


@app.command(rich_help_panel=_PANEL)
def describe(
    place: Annotated[
        Path, typer.Argument(help="A hospital's kit, a run's folder or a job.", metavar="KIT|DIR")
    ],
    offered: Annotated[
        str | None,
        typer.Option("--job", help="Under `serve`, the job. By default, the last.", metavar="NAME"),
    ] = None,
    hospital: Annotated[
        str | None, typer.Option(help="In a run's folder or a job, the hospital to describe.")
    ] = None,
    numbers: Annotated[
        bool, typer.Option("--numbers", help="The findings are numbers, and not yes or no.")
    ] = False,
    as_json: AsJson = False,
) -> None:
    """Count a hospital's studies, patients and labels for a job. None of the job's code runs."""
    numerics.pin()
    from splitledger.audit.baseline import check_hospital
    from splitledger.jobs import commands
    from splitledger.results import describing, places

    if place.is_file():
        if offered:
            raise BadInputError(f"{place} is one job. Omit `--job`, or name a hospital's kit.")
        job = load_job(place)
        sites = dict.fromkeys([hospital] if hospital else job.hospitals, job.scans)
    else:
        config = places.hospital_in(place, hospital)
        job = load_job(Path(config.job)).grown(config.admitted)
        usual = Scans(folder=str(RunFolder(place).scans(config.name)))
        sites = {config.name: config.scans or usual}
    if offered or RunFolder(place).queue.exists():
        copy, [name] = commands.open_copy(place), sites
        try:
            asyncio.run(commands.look(copy))
        except FatalError as error:  # the servers of a single job may be gone for good
            if offered or copy.known_jobs[1:]:
                raise
            print(f"Warning: {error} This goes by the kit's own job.", file=sys.stderr)
        own = [each.job for each in copy.queue.jobs if name in each.job.hospitals]
        job = commands.job_named(copy, offered).job if offered else [job, *own][-1]
        if offered and name not in job.hospitals:
            raise BadInputError(f"Job {offered} does not ask for {name}'s studies. Name another.")
    for name in sites:
        check_hospital(job, name, "--hospital")
    counts = {name: describing.describe(job, name, scans, numbers) for name, scans in sites.items()}
    paragraphs = ("\n".join(describing.lines(*each)) for each in counts.items())
    print(json.dumps(counts) if as_json else "\n\n".join(paragraphs))


@app.command(rich_help_panel=_PANEL)
def export(
    place: Place,
    snapshot: Number = None,
    hospital: Whose = None,
    trunk: Annotated[
        Path | None, typer.Option(help="The trunk's weights, exported by an operator.")
    ] = None,
    out: Annotated[
        Path | None,
        typer.Option(help="The file to write. By default, it is named after the snapshot."),
    ] = None,
    reveal_unlabelled: Annotated[
        bool,
        typer.Option(
            "--reveal-unlabelled",
            help="Under label protection, let the file show that a finding had no label at all.",
        ),
    ] = False,
    logits: Annotated[
        bool,
        typer.Option(
            "--logits",
            help="End the model with its logits. A float32 probability is 1 for all above 17.",
        ),
    ] = False,
) -> None:
    """Write the trained model as PyTorch or ONNX. An operator gets the trunk, or the one model."""
    numerics.pin()
    from splitledger.results import places
    from splitledger.results.model import open_model
    from splitledger.results.one_model import open_one_model, operator_of_one_model
    from splitledger.results.rechecking import UncheckableError, rechecked

    folder = RunFolder(place)
    if not hospital and (operator := operator_of_one_model(place)):
        if trunk:
            raise BadInputError("The one model's trunk is read from the run. Omit `--trunk`.")
        _check_suffix(out)
        whole, part, (number, taken) = open_one_model(folder, operator, snapshot)
        words = f"the one model of snapshot {number}, after {taken.steps:,} steps"
        _write_model(whole, part, out, f"model-snapshot-{number}", words, logits)
        return
    if (own := folder.lone_node()) and role_of(own.name) == "operator":
        if logits:
            raise BadInputError("An operator gets only the trunk's weights. Omit `--logits`.")
        _hand_out_trunk(own, snapshot, hospital, out)
        return
    _check_suffix(out)
    config, from_disks = places.hospital_in(place, hospital), places.has_several_nodes(folder)

    async def write() -> None:
        async with open_model(folder, config, snapshot, from_disks, trunk_file=trunk) as model:
            stem = f"{model.config.name}-snapshot-{model.chosen.number}"
            model, part = model.for_export(reveal_unlabelled), model.trunk_part(trunk)
            try:
                model = await rechecked(model, part)
            except UncheckableError as doubt:  # `calibrate` needs the file
                _say(f"Warning: {doubt}")
            _write_model(model, part, out, stem, _described(model), logits)

    asyncio.run(write())


@app.command(rich_help_panel=_PANEL)
def calibrate(
    model_file: Annotated[Path, typer.Argument(help="An exported model.", metavar="MODEL")],
    scans: Annotated[
        list[Path],
        typer.Argument(help="Files or folders, or a Dataset's module:function.", metavar="SCANS"),
    ],
    prevalence: Annotated[
        list[str],
        typer.Option(help="The share of such scans with a finding, as in 0.3 or effusion=0.3."),
    ],
    out: Annotated[Path, typer.Option(help="The .pt2 file to write.")],
) -> None:
    """Calibrate an exported model to a site, from its prevalences and some unlabelled scans."""
    if out.suffix != PROGRAM or model_file.is_dir():
        raise BadInputError(f"MODEL and `--out` must both be {PROGRAM} files. Check their names.")
    numerics.pin()
    from splitledger.results import calibrating
    from splitledger.results import predict as scoring
    from splitledger.results.exported import ExportedModel

    model, is_dataset = ExportedModel(model_file), _is_dataset(scans)
    prevalences = calibrating.prevalences_in(prevalence, model)
    if not is_dataset:
        _doubt_the_scale(model)
    with prints_aside():
        new = (
            scoring.in_dataset(str(scans[0]), model)
            if is_dataset
            else scoring.in_files(scans, model)
        )
        logits = asyncio.run(calibrating.logits_of(model, new, not is_dataset))
    if doubt := calibrating.doubt(model, len(logits), prevalences):
        _say(f"Warning: {doubt}")
    offsets = calibrating.offsets_for(model.network.task, logits, prevalences)
    content = calibrating.calibrated(model, offsets, prevalences)
    with _writing(out, "wb") as file:
        file.write(content)
    print(f"Wrote {out}, calibrated on {len(logits):,} scans. It adds to the logits:")
    for place in sorted(prevalences):
        print(f"  {model.findings[place]}: {offsets[place]:+.2f}")


@app.command(rich_help_panel=_PANEL)
def fit(
    source: Annotated[
        Path, typer.Argument(help="The run's job file, or its folder.", metavar="JOB.toml|DIR")
    ],
    scans: Annotated[
        str,
        typer.Argument(
            help="Your folder of scans, or a Dataset's module:function.", metavar="SCANS"
        ),
    ],
    trunk: Annotated[
        Path | None, typer.Option(help="The trunk's weights, exported by an operator.")
    ] = None,
    labels: Labels = None,
    one_study_per_patient: Annotated[
        bool,
        typer.Option(
            "--one-study-per-patient", help="Each study without a patient ID is of another patient."
        ),
    ] = False,
    epochs: Annotated[int, typer.Option(min=1, help="How many epochs to train.")] = 5,
    out: Annotated[
        Path | None, typer.Option(help="The file to write. By default, fitted.pt2.")
    ] = None,
    as_json: AsJson = False,
) -> None:
    """Train a bottom and a head around a finished trunk, at a hospital outside the run."""
    _check_suffix(out)
    numerics.pin()
    from rich.console import Console

    from splitledger.jobs.folders import require_record
    from splitledger.learning.network.approval import load_approved_job, require_code_in
    from splitledger.learning.network.traits import traits_of
    from splitledger.learning.scores import describe, summarise
    from splitledger.results import fit as fitting
    from splitledger.results.records import pictures_behind

    folder = RunFolder(source)
    job = require_code_in(folder, folder.job()) if source.is_dir() else load_approved_job(source)
    if job.network.one_model:
        raise BadInputError(
            "This job has `network.one_model`, so a new hospital has nothing to train. Get the "
            "model with `splitledger export DIR --out model.pt2`, and use `splitledger calibrate`."
        )
    with prints_aside(), Console(stderr=True).status("reading the scans") as status:
        refuse_idle_keys(job, folder.job_file if source.is_dir() else source, traits_of(job))
        part = fitting.trunk_in(trunk, job) if trunk else fitting.last_trunk(source)
        require_record(home := source if source.is_dir() else source.parent)
        own, trained = (
            fitting.scans_at(job, scans, labels, one_study_per_patient),
            pictures_behind(RunFolder(home), job),
        )
        model, part, scores = fitting.fit(job, own, part, trained, epochs, status.update)
    summary = summarise({"this hospital": scores})
    if as_json:
        print(json.dumps({scores.metric.lower(): summary}))
    else:
        print(*describe(scores.metric, summary), sep="\n")
        for finding, value in summary["findings"].items():
            print(f"  {finding}: {value:.3f}")
    with prints_aside():
        path, content = _exported(model, part, out, "fitted")
    with _writing(path, "wb") as file:
        file.write(content)
    _say(f"Wrote the model to {path}. To load it, see docs/how-to/results.md.")


def _exported_at(place: Path, snapshot: int | None, hospital: str | None) -> "ExportedModel | None":
    """Returns the exported model, unless `place` is meant to be a folder."""
    from splitledger.results.exported import ExportedModel

    if not place.is_file() and place.suffix != PROGRAM:
        return None
    if snapshot is not None or hospital:
        raise BadInputError(f"{place} is one model. Omit `--snapshot` and `--hospital`.")
    return ExportedModel(place)


@contextlib.asynccontextmanager
async def _model_at(place: Path, number: int | None, name: str | None) -> AsyncIterator["Model"]:
    from splitledger.results import places
    from splitledger.results.model import open_model
    from splitledger.results.rechecking import rechecked

    if exported := _exported_at(place, number, name):
        yield exported
        return
    folder, config = RunFolder(place), places.hospital_in(place, name)
    async with open_model(folder, config, number, places.has_stopped(folder)) as model:
        yield (await rechecked(model)).for_own_eyes()


def _labelled(scans: str | None, labels: Path | None) -> Scans:
    if scans is None:
        raise BadInputError(
            "An exported model has no held-out studies. Name a labelled folder too."
        )
    return scans_named(scans, labels)


def _test(
    model: "ExportedModel",
    scans: Scans,
    cohort: "Cohort",
    by: Sequence[str],
    thresholds: Sequence[str],
    specificities: Sequence[float],
    out: Path | None,
    as_json: bool,
) -> None:
    from rich.console import Console

    from splitledger.results.evaluation import external, files, site, subgroups

    if scans.folder:
        _doubt_the_scale(model)
    asked = [*map(subgroups.Grouping.of, by)], external.thresholds_in(thresholds, model)
    with prints_aside(), Console(stderr=True).status("reading the scans") as status:
        tested = external.evaluate(model, scans, *asked, specificities, status.update, cohort)
    for warning in filter(None, [model.untrained.warning(), *tested.warnings]):
        _say(f"Warning: {warning}")
    print(json.dumps(tested.as_json()) if as_json else "\n".join(tested.lines(model)))
    if out:
        rows = site.rows_of(model, tested.identities, tested.predictions, tested.labels)
        path = out / f"{model.path.stem}-predictions.csv"
        files.Out(out).write_tables({path: files.with_heading([*rows])})
        _say(f"The predictions, which are patient data, are in {path}.")


def _check_suffix(out: Path | None) -> None:
    if out and out.suffix not in (PROGRAM, ONNX, WEIGHTS):
        raise BadInputError(
            f"A model's file name must end in {PROGRAM} or {ONNX}, or in {WEIGHTS} for its weights "
            f"alone. Change `--out {out}`."
        )
    if out and out.suffix == ONNX:
        extras.require("onnx")


def _exported(
    model: "OwnModel", trunk_part: bytes, out: Path | None, stem: str, logits: bool = False
) -> tuple[Path, bytes]:
    """In the form that `out` names, or else in the best that the network allows."""
    from splitledger.results.export import WAY_OUT, UnexportableError, as_program, as_weights

    if warning := model.untrained.warning():
        _say(f"Warning: {warning} The file's about.json lists such findings as `untrained`.")
    if out and out.suffix == ONNX:
        from splitledger.results.as_onnx import as_onnx

        return out, as_onnx(model, trunk_part, logits)
    if not out or out.suffix == PROGRAM:
        try:
            return out or Path(stem + PROGRAM), as_program(model, trunk_part, logits)
        except UnexportableError as error:
            if out:
                raise BadInputError(f"{error} There is no need to train again: {WAY_OUT}") from None
            _say(f"{error} Its weights are written instead.")
    return out or Path(stem + WEIGHTS), as_weights(model, trunk_part, logits)


def _write_model(
    model: "OwnModel", trunk_part: bytes, out: Path | None, stem: str, described: str, logits: bool
) -> None:
    from splitledger.results.export import output_of

    path, content = _exported(model, trunk_part, out, stem, logits)
    with _writing(path, "wb") as file:
        file.write(content)
    loading = f"torch.export.load({str(path)!r}).module()"
    if path.suffix == WEIGHTS:
        loading = f"splitledger.load_model({str(path)!r}, {model.job.network.build!r})"
    if path.suffix == ONNX:
        loading = f"onnx.load({str(path)!r})"
    shape = "×".join(map(str, model.network.input_shape))
    output = output_of(model, logits)
    print(f"Wrote {described}. Load it with `{loading}`.")
    if model.network.packing.is_plain:
        print(f"The model takes N×{shape} scans, and gives {output}.")
        print("See docs/how-to/results.md.")
        return
    print(f"The model takes N×{shape} packed studies, and gives {output}.")
    print("Those are not pictures. `splitledger.read_scans` makes them: see docs/how-to/views.md.")


def _is_dataset(scans: Sequence[Path]) -> bool:
    return len(scans) == 1 and bool(re.fullmatch(r"[\w.]+:\w+", str(scans[0])))


def _doubt_the_scale(model: "Model") -> None:
    if model.reading.from_dataset is not False:
        _say(_OTHER_SCALE if model.reading.from_dataset else _UNKNOWN_SCANS)


def _hand_out_trunk(
    operator: NodeConfig, number: int | None, hospital: str | None, out: Path | None
) -> None:
    from splitledger.results.places import fetch_trunk_part

    (number, snapshot), part = fetch_trunk_part(operator, number, hospital)
    whose = f"-for-{hospital}" if hospital else ""
    with _writing(path := out or Path(f"trunk-snapshot-{number}{whose}.safetensors"), "wb") as file:
        file.write(part)
    if snapshot.statistics and not hospital:
        print("Wrote the trunk's weights, which a hospital outside the run can give to `fit`.")
        print("Each hospital of the run has running statistics of its own. For one of those, use:")
        print(f"  splitledger export DIR --snapshot {number} --hospital NAME")
        return
    receiver = hospital or "a hospital"
    print(
        f"Wrote the trunk's weights. Send the file to {receiver}, which makes its whole model with:"
    )
    print(f"  splitledger export KIT --snapshot {number} --trunk {path.name}")


@contextlib.contextmanager
def _writing(path: Path, mode: str) -> Iterator[IO[Any]]:
    try:
        with replacing(path, mode) as file:
            yield file
    except OSError as error:
        raise BadInputError(f"{path}: {error.strerror}. Give `--out` another path.") from None


def _described(model: "Model") -> str:
    from splitledger.results.exported import ExportedModel

    if isinstance(model, ExportedModel):
        return str(model.path)
    number, snapshot = model.chosen
    best = ", the best epoch" if snapshot.is_best else ""
    return f"{model.config.name}'s snapshot {number}{best}, after {snapshot.steps:,} steps"


def _say(words: str) -> None:
    print(words, file=sys.stderr)
