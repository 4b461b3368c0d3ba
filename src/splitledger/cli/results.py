"""The commands that use a snapshot."""

import asyncio
import contextlib
import csv
import os
import re
import sys
from collections.abc import AsyncIterator, Iterator
from pathlib import Path
from typing import IO, TYPE_CHECKING, Annotated, Any

import typer

from splitledger.config.folder import RunFolder, load_kit
from splitledger.config.node import NodeConfig, role_of
from splitledger.errors import BadInputError
from splitledger.learning import numerics

if TYPE_CHECKING:
    from splitledger.results.holders import Holder

app = typer.Typer()
Place = Annotated[
    Path, typer.Argument(help="A hospital's kit, or the folder of a `run`.", metavar="KIT|DIR")
]
Number = Annotated[int | None, typer.Option(min=0, help="By default, the last complete one.")]
Whose = Annotated[str | None, typer.Option(help="Whose bottom and head, in a run's folder.")]
_PANEL = "Use the result"


@app.command(rich_help_panel=_PANEL)
def predict(
    place: Place,
    scans: Annotated[
        list[Path],
        typer.Argument(help="Files or folders, or a Dataset's module:function.", metavar="SCANS"),
    ],
    snapshot: Number = None,
    hospital: Whose = None,
    out: Annotated[Path | None, typer.Option(help="Write here, not to the screen.")] = None,
) -> None:
    """Score new scans through the trunk, and write each finding's probability as CSV."""
    config = _node(place, hospital)
    numerics.pin()
    from splitledger.results import predict as scoring

    is_dataset = len(scans) == 1 and bool(re.fullmatch(r"[\w.]+:\w+", str(scans[0])))
    if config.scans and config.scans.dataset and not is_dataset:
        _say("It was trained from a Dataset. Files are read as -2 to 2: is that scaled alike?")

    async def score() -> int:
        async with _holder(place, config, snapshot, is_local=_has_stopped(place)) as holder:
            new = (
                scoring.in_dataset(str(scans[0]), holder)
                if is_dataset
                else scoring.in_files(scans, holder.network.input_shape)
            )
            unread = 0
            with _writing(out, "w") if out else contextlib.nullcontext(sys.stdout) as file:
                table = csv.writer(file, lineterminator="\n")
                table.writerow(["file", *holder.findings])
                async for name, found in scoring.predict(holder, new, not is_dataset):
                    if isinstance(found, str):
                        unread += 1
                        _say(f"{name}: cannot be read ({found}). Replace it.")
                    else:
                        table.writerow([name, *(f"{each:.6g}" for each in found)])
            _say(f"Scored {len(new) - unread:,} of {len(new):,} scans, at {_described(holder)}.")
            return unread

    raise typer.Exit(1 if asyncio.run(score()) else 0)


@app.command(rich_help_panel=_PANEL)
def export(
    place: Place,
    snapshot: Number = None,
    hospital: Whose = None,
    trunk: Annotated[Path | None, typer.Option(help="The trunk's part, from an operator.")] = None,
    out: Annotated[Path | None, typer.Option(help="By default, named after the snapshot.")] = None,
) -> None:
    """Write a plain PyTorch model. From an operator's kit, write the trunk's part for hospitals."""
    folder = RunFolder(place)
    if (own := folder.lone_node()) and role_of(own.name) == "operator" and not hospital:
        _hand_out_trunk(own, snapshot, out)
        return
    if out and out.suffix != ".pt2":
        raise BadInputError(f"PyTorch wants a model's name to end in .pt2. Change `--out {out}`.")
    config = _node(place, hospital)
    numerics.pin()
    from splitledger.results.export import export as joined

    async def write() -> None:
        async with _holder(place, config, snapshot, len(folder.node_files()) > 1) as holder:
            model = joined(holder, holder.trunk_part(trunk))
            path = out or Path(f"{config.name}-snapshot-{holder.number}.pt2")
            with _writing(path, "wb") as file:
                file.write(model)
            shape = "×".join(map(str, holder.network.input_shape))
            print(f"Wrote {_described(holder)}. `torch.export.load({str(path)!r}).module()` takes")
            print(f"N×{shape} scans and gives each finding's probability: see docs/predicting.md.")

    asyncio.run(write())


def _hand_out_trunk(config: NodeConfig, number: int | None, out: Path | None) -> None:
    numerics.pin()
    from splitledger.audit.kits.servers import TrunkServers
    from splitledger.results.holders import choose

    async def fetch() -> tuple[int, bytes]:
        with contextlib.closing(TrunkServers(config.own_job(), config)) as servers:
            chosen, snapshot = choose((await servers.read_log()).state.snapshots, number)
            assert snapshot.trunk_blob is not None
            return chosen, await servers.fetch(snapshot.trunk_blob)

    number, part = asyncio.run(fetch())
    with _writing(path := out or Path(f"trunk-snapshot-{number}.safetensors"), "wb") as file:
        file.write(part)
    print("Wrote the trunk's part. A hospital that is sent it joins it to its own with")
    print(f"  splitledger export KIT --snapshot {number} --trunk {path.name}")


def _node(place: Path, hospital: str | None) -> NodeConfig:
    folder = RunFolder(place)
    files = folder.node_files()
    if len(files) > 1:
        names = [path.stem for path in files if role_of(path.stem) == "hospital"]
        if (hospital := hospital or (names[0] if len(names) == 1 else "")) not in names:
            raise BadInputError(
                f"Each hospital in {place} has a model of its own. "
                "Name one that is there, as in `--hospital hospital-0`."
            )
        return folder.node(hospital)
    config = load_kit(place)
    if role_of(config.name) != "hospital" or hospital not in (None, config.name):
        raise BadInputError(f"{place} is the kit of {config.name}. Name the hospital's own.")
    return config


def _has_stopped(place: Path) -> bool:
    """Whether this is a run's folder, or kits copied over each other, with no launcher at work."""
    from splitledger.storage.files import exclusive

    folder = RunFolder(place)
    if not folder.launcher.exists():
        return len(folder.node_files()) > 1
    try:
        with exclusive(folder.launcher):
            return True
    except BadInputError:
        return False
    except OSError:  # a folder that cannot be written to has no launcher
        return True


@contextlib.asynccontextmanager
async def _holder(
    place: Path, config: NodeConfig, number: int | None, is_local: bool
) -> AsyncIterator["Holder"]:
    from splitledger.results.holders import FromTheDisks, OverTheWire

    with FromTheDisks(config, RunFolder(place)) if is_local else OverTheWire(config) as holder:
        await holder.open(number)
        yield holder


@contextlib.contextmanager
def _writing(path: Path, mode: str) -> Iterator[IO[Any]]:
    """What is cut short does not take the file's name."""
    draft = path.with_name(f"{path.name}.{os.getpid()}.draft")
    try:
        with draft.open(mode) as file:
            yield file
        draft.replace(path)
    except OSError as error:
        raise BadInputError(f"{path}: {error.strerror}. Give `--out` another place.") from None
    finally:
        draft.unlink(missing_ok=True)


def _described(holder: "Holder") -> str:
    return f"{holder.config.name}'s snapshot {holder.number}, after {holder.snapshot.steps:,} steps"


def _say(words: str) -> None:
    print(words, file=sys.stderr)
