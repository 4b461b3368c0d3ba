"""`export` and `fit`, which write a model to a file."""

import asyncio
import json
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from splitledger.cli.arguments import AsJson, prints_aside
from splitledger.cli.results.shared import (
    PANEL,
    Labels,
    Number,
    Place,
    Whose,
    baseline_at,
    in_words,
    say,
    writing,
)
from splitledger.config.folder import RunFolder
from splitledger.config.idle_keys import refuse_idle_keys
from splitledger.config.node import NodeConfig, role_of
from splitledger.errors import BadInputError
from splitledger.learning import numerics
from splitledger.results.about import ONNX, PROGRAM, WEIGHTS
from splitledger.system import extras

if TYPE_CHECKING:
    from splitledger.results.model import OwnModel

app = typer.Typer()


@app.command(rich_help_panel=PANEL)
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
    from splitledger.results.mending import mended
    from splitledger.results.model import open_model
    from splitledger.results.one_model import open_one_model, operator_of_one_model
    from splitledger.results.rechecking import UncheckableError, rechecked

    folder = RunFolder(place)
    if baseline := baseline_at(place, snapshot):
        if trunk:
            raise BadInputError(f"{place} is a baseline, which has its own trunk. Omit `--trunk`.")
        _check_suffix(out)
        stem, words = f"{hospital or baseline.kind}-baseline", f"the {baseline.kind} baseline"
        _write_model(*baseline.open(hospital), out, stem, words, logits)
        return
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
            model, part = mended(model.for_export(reveal_unlabelled), model.trunk_part(trunk))
            assert part
            try:
                model = await rechecked(model, part)
            except UncheckableError as doubt:  # `calibrate` needs the file
                say(f"Warning: {doubt}")
            _write_model(model, part, out, stem, in_words(model), logits)

    asyncio.run(write())


@app.command(rich_help_panel=PANEL)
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
    with writing(path, "wb") as file:
        file.write(content)
    say(f"Wrote the model to {path}. To load it, see docs/how-to/results.md.")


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
        say(f"Warning: {warning} The file's about.json lists such findings as `untrained`.")
    if out and out.suffix == ONNX:
        from splitledger.results.as_onnx import as_onnx

        return out, as_onnx(model, trunk_part, logits)
    if not out or out.suffix == PROGRAM:
        try:
            return out or Path(stem + PROGRAM), as_program(model, trunk_part, logits)
        except UnexportableError as error:
            if out:
                raise BadInputError(f"{error} There is no need to train again: {WAY_OUT}") from None
            say(f"{error} Its weights are written instead.")
    return out or Path(stem + WEIGHTS), as_weights(model, trunk_part, logits)


def _write_model(
    model: "OwnModel", trunk_part: bytes, out: Path | None, stem: str, described: str, logits: bool
) -> None:
    from splitledger.results.export import output_of

    path, content = _exported(model, trunk_part, out, stem, logits)
    with writing(path, "wb") as file:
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


def _hand_out_trunk(
    operator: NodeConfig, number: int | None, hospital: str | None, out: Path | None
) -> None:
    from splitledger.results.places import fetch_trunk_part

    (number, snapshot), part = fetch_trunk_part(operator, number, hospital)
    whose = f"-for-{hospital}" if hospital else ""
    with writing(path := out or Path(f"trunk-snapshot-{number}{whose}.safetensors"), "wb") as file:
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
