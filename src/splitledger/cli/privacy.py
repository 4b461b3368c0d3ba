"""The commands that check the boundary: what has left a hospital, and what that gives away."""

import json
import math
from pathlib import Path
from typing import Annotated

import msgspec
import typer
from msgspec.structs import replace

from splitledger.cli.arguments import AsJson, JobFile, prints_aside
from splitledger.cli.checks import checking, conclude
from splitledger.errors import BadInputError
from splitledger.learning import numerics

app = typer.Typer()
Source = Annotated[
    Path,
    typer.Argument(
        help="A run's folder. To test one site before a run, give a job file or its kit.",
        metavar="DIR",
    ),
]
_PANEL = "Check a run"


@app.command(rich_help_panel=_PANEL)
def leakage(
    source: Source,
    as_json: AsJson = False,
    hospital: Annotated[
        str | None, typer.Option(help="The hospital to attack. By default, the smallest.")
    ] = None,
    steps: Annotated[int, typer.Option(min=1, help="The maximum number of steps to attack.")] = 320,
    # Leaves out the attacks on the scans. The time that this saves was not measured. It is off
    # because the report then says nothing of the scans. Give it when you compare values of
    # `label_epsilon`. See journal/leakage.md.
    labels_only: Annotated[
        bool, typer.Option("--labels-only", help="Attack only the labels.")
    ] = False,
    pictures: Annotated[
        Path | None,
        typer.Option(
            help="Write the reconstructed scans, which are patient data, to this file.",
            metavar="PNG",
        ),
    ] = None,
) -> None:
    """Measure how much of the labels and scans a trunk server could recover, by attacking them."""
    if labels_only and pictures:
        raise BadInputError("Give `--labels-only` or `--pictures`, not both.")
    numerics.pin()
    from rich.console import Console

    from splitledger.audit.leakage.labels import attack_labels
    from splitledger.audit.leakage.scans import attack_scans
    from splitledger.audit.leakage.wiretap import victims_in
    from splitledger.console.terminal.leakage import describe, draw, show
    from splitledger.learning.network.building import network_of
    from splitledger.learning.tasks.findings import Findings

    with prints_aside(), Console(stderr=True).status("computing what a trunk receives") as status:
        how, victims = victims_in(source, hospital, steps)
        status.update("attacking the labels")
        labels = attack_labels(victims) if isinstance(victims[0].task, Findings) else None
        status.update("attacking the scans")
        longest = max(victims, key=lambda victim: len(victim.overheard))
        network = network_of(longest.job)
        is_flat = len(network.input_shape) == 3 and network.packing.is_plain
        scans = attack_scans(longest) if is_flat and not labels_only else None
    if not (labels or scans) or (pictures and not scans):
        raise BadInputError(
            "No attack suits this job and these options: splitledger can attack only yes-or-no "
            "findings and lone 2D images. Assume that a trunk server can recover this job's scans "
            "and, without `privacy.label_epsilon`, its labels: see docs/how-to/tasks.md."
        )
    found = describe(victims, labels, scans)
    if as_json:
        print(json.dumps(found))
    else:
        print(f"Attacked {found['steps']} steps of {how}.")
        show(found)
    if scans and pictures:
        draw(scans.pictures, pictures)
    elif scans and not as_json:
        print("To see the reconstructed scans, add `--pictures FILE.png`.")


@app.command(rich_help_panel="Run an alliance on this machine")
def cuts(
    job_file: JobFile,
    as_json: AsJson = False,
    depth: Annotated[
        int | None,
        typer.Option(min=1, help="List layers down to this depth. `layer1.0` has depth 2."),
    ] = None,
    attack: Annotated[
        list[str] | None,
        typer.Option(
            help="Try to reconstruct scans from a first cut after this layer, or `all`.",
            metavar="LAYER",
        ),
    ] = None,
    steps: Annotated[
        int, typer.Option(min=1, help="How many steps to train before an attack.")
    ] = 32,
    link_mbit_s: Annotated[
        float | None,
        typer.Option(help="Give the job's bytes and time on such a link, and suggest a setting."),
    ] = None,
) -> None:
    """List the layers after which a model can be cut, with each cut's traffic, work and leakage."""
    if link_mbit_s is not None and not 0.001 <= link_mbit_s < math.inf:
        raise BadInputError(
            f"`--link-mbit-s` cannot be {link_mbit_s:g}. Give a hospital's speed, such as 100."
        )
    numerics.pin()
    from rich.console import Console

    from splitledger.audit import cuts as weighing
    from splitledger.console.terminal.cuts import describe, describe_link, show, show_link
    from splitledger.learning.network.approval import load_approved_job
    from splitledger.operations.thin_links import costs_of, on_a_link

    job, attacks = load_approved_job(job_file), {}
    given, described = job.network.cut_after, {}
    with prints_aside(), Console(stderr=True).status("tracing the model") as status:
        if found := weighing.candidates_of(job, depth, bool(link_mbit_s and not attack)):
            for pair in weighing.to_attack(found, attack or []):
                status.update(f"attacking the scans after {pair[0]}")
                attacks[pair[0]] = weighing.attack(job, pair, steps)
            job = replace(job, network=replace(job.network, cut_after=found.chosen))
            costs = costs_of(job, found, link_mbit_s) if link_mbit_s else {}
            described = describe(found, attacks, costs)
        if link_mbit_s:
            described["link"] = describe_link(on_a_link(job, link_mbit_s))
    if as_json:
        print(json.dumps(described))
        return
    if found and given and given != found.chosen:
        print(
            f"The job's cut_after = {json.dumps(given)} cannot be used. These cuts are possible.\n"
        )
    if found:
        show(described, job.network.cut_kib)
    if link_mbit_s:
        print(end="\n" if found else "")
        show_link(described["link"], bool(job.data.findings))


@app.command(rich_help_panel=_PANEL)
def egress(
    place: Annotated[
        Path,
        typer.Argument(help="A hospital's kit or node file, or a run's folder.", metavar="KIT|DIR"),
    ],
    seal: Annotated[
        str | None,
        typer.Option(
            help="Also check that the record still contains this seal, from an earlier check."
        ),
    ] = None,
    archives: Annotated[
        list[Path] | None,
        typer.Option("--archive", help="Also check the segments in this folder.", metavar="FOLDER"),
    ] = None,
    as_json: AsJson = False,
) -> None:
    """Verify and summarise the record of every message that has left a hospital."""
    from splitledger.audit.egress import summarise_all
    from splitledger.console.terminal.egress import describe

    with checking():
        summaries = summarise_all(place, seal, archives or ())
    if as_json:
        print(msgspec.json.encode(summaries).decode())
    else:
        print(*(line for each in summaries.items() for line in describe(*each)), sep="\n")
    found = summaries.values()
    conclude(any(each.problems for each in found), any(each.unchecked for each in found))
