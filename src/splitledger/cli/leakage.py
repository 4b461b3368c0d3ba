"""The command that plays a curious trunk."""

import json
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from splitledger.cli.audit import AsJson
from splitledger.config.folder import RunFolder, load_kit
from splitledger.config.job import load_job
from splitledger.config.node import role_of
from splitledger.config.policy import Policy
from splitledger.errors import BadInputError
from splitledger.learning import numerics

if TYPE_CHECKING:
    from splitledger.audit.leakage.wiretap import Victim

app = typer.Typer()
Source = Annotated[
    Path,
    typer.Argument(
        help="A run's folder; or a job file or a hospital's kit, to rehearse on one site.",
        metavar="DIR",
    ),
]


@app.command(rich_help_panel="Check a run")
def leakage(
    source: Source,
    as_json: AsJson = False,
    hospital: Annotated[str | None, typer.Option(help="By default, the smallest.")] = None,
    steps: Annotated[int, typer.Option(min=1, help="How many steps to overhear at most.")] = 320,
    labels_only: Annotated[bool, typer.Option("--labels-only", help="Spare the scans.")] = False,
    pictures: Annotated[
        Path | None,
        typer.Option(help="Draw what is recovered, which is patient data.", metavar="PNG"),
    ] = None,
) -> None:
    """Attack labels and scans with what a trunk server receives, and say how much is found."""
    if labels_only and pictures:
        raise BadInputError("Give `--labels-only` or `--pictures`, not both.")
    numerics.pin()
    from rich.console import Console

    from splitledger.audit.leakage.labels import attack_labels
    from splitledger.audit.leakage.scans import attack_scans
    from splitledger.console.terminal.leakage import describe, draw, show

    with Console(stderr=True).status("computing what a trunk receives") as status:
        how, victims = _overhear(source, hospital, steps)
        status.update("attacking the labels")
        labels = attack_labels(victims)
        status.update("attacking the scans")
        longest = max(victims, key=lambda victim: len(victim.overheard))
        scans = None if labels_only else attack_scans(longest)
    found = describe(victims, labels, scans)
    if as_json:
        print(json.dumps(found))
    else:
        print(f"Overheard {found['steps']} steps of {how}.")
        show(found)
    if scans and pictures:
        draw(scans.pictures, pictures)
    elif scans and not as_json:
        print("To see what is recovered, add `--pictures FILE.png`.")


def _overhear(source: Path, name: str | None, steps: int) -> tuple[str, list["Victim"]]:
    from splitledger.audit.leakage.wiretap import overhear, rehearse
    from splitledger.learning.network.user_code import code_digest

    if source.is_dir() and len(RunFolder(source).node_files()) != 1:
        victims = overhear(RunFolder(source), name, steps)
        names = ", ".join(victim.name for victim in victims)
        return f"{names}, each with the digests that the log has for it", victims
    if source.is_dir():
        node = load_kit(source)
        if role_of(node.name) != "hospital" or name not in (None, node.name):
            raise BadInputError(f"{source} is the kit of {node.name}. Name the hospital's own.")
        job, name = node.own_job(), node.name
        (node.policy or Policy()).require(job, code_digest(job.network))
    else:
        job = load_job(source)
    victim = rehearse(job, name, steps)
    return "a rehearsal on one site's studies, in which nothing left this machine", [victim]
