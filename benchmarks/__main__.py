"""`python -m benchmarks`: runs the contestants in turn, several times over, and compares them."""

import json
import os
import signal
import sys
import tempfile
from functools import partial
from pathlib import Path
from typing import Annotated

import msgspec
import typer
from msgspec.structs import replace
from typer import Argument, Option

from benchmarks import processor, product, reference, table
from benchmarks.heat import BUILD, ROOT, Heat, Result
from splitledger.config.folder import RunFolder
from splitledger.config.job import USUAL_BATCH_SIZE, Job, load_job
from splitledger.errors import FatalError

CONTESTANTS = {
    table.OURS: product.run,
    "thin": product.run_thin,
    "bare": reference.run_bare,
    "unsplit": reference.run_unsplit,
    "torch-rpc": partial(reference.run_peer, "torch_rpc"),
    "flower": partial(reference.run_peer, "flower"),
    "flare": partial(reference.run_peer, "flare"),
}
USUAL = [*CONTESTANTS, "flower:tls", "flare:shareable", "unsplit:free", "splitledger:first-working"]


def scaled_job(hospitals: int, servers: int, in_flight: int, steps: int) -> Job:
    """The main job in small: its proportions, its rounds, and whole batches only.

    A server that has many more hospitals than the main job's has more memory for them.
    """
    main = load_job(ROOT / "examples/alliance.toml")
    last = len(main.studies) - 1
    sizes = [main.studies[round(i * last / max(1, hospitals - 1))] for i in range(hospitals)]
    return replace(
        main,
        studies=tuple(USUAL_BATCH_SIZE * max(1, round(steps * s / sum(sizes))) for s in sizes),
        trunk_servers=servers,
        trunk_memory_mib=main.trunk_memory_mib * max(1, hospitals // (5 * servers)),
        in_flight=in_flight,
        data=replace(main.data, held_out=USUAL_BATCH_SIZE),
        training=replace(main.training, round_steps=main.round_steps),
    )


def main(
    names: Annotated[list[str] | None, Argument(help=f"By default: {' '.join(USUAL)}")] = None,
    hospitals: Annotated[int, Option(min=1)] = 40,
    servers: Annotated[int, Option(min=1)] = 16,
    in_flight: Annotated[int, Option(min=1)] = 4,
    steps: Annotated[int, Option(min=1, help="In the epoch.")] = 8000,
    seconds: Annotated[float, Option(min=1, help="For those that train without end.")] = 30,
    repeats: Annotated[int, Option(min=1)] = 3,
    replay: Annotated[bool, Option(help="Time `splitledger replay` after each run.")] = False,
    out: Annotated[Path, Option(help="Every figure of every run.")] = BUILD / "benchmarks.json",
    plot: Annotated[Path | None, Option(help="Draw the steady speeds into this picture.")] = None,
) -> None:
    """Measure splitledger and its references side by side, on the cores that this may use."""
    names = names or USUAL
    if unknown := {name.partition(":")[0] for name in names} - set(CONTESTANTS):
        raise typer.BadParameter(f"{min(unknown)} is not one of {', '.join(CONTESTANTS)}.")
    job, cores = scaled_job(hospitals, servers, in_flight, steps), len(os.sched_getaffinity(0))
    print(f"{hospitals} hospitals, {servers} servers, {job.total_steps:,} steps")
    print(processor.described())
    results: dict[str, list[Result]] = {name: [] for name in names}
    BUILD.mkdir(exist_ok=True)
    for _ in range(repeats):
        for name in names:
            # Not under /tmp, which may be in memory: an fsync must reach a disk.
            with (
                tempfile.TemporaryDirectory(dir=BUILD) as home,
                Heat(job, RunFolder(Path(home, "run")), seconds, replay) as heat,
            ):
                contestant, *words = name.split(":")
                results[name].append(result := CONTESTANTS[contestant](heat, words))
            print(table.line(name, result), flush=True)
            record = {"job": msgspec.to_builtins(job), "cores": cores, "results": results}
            out.write_text(json.dumps(record, indent=1) + "\n")
    table.show(results, threads_of=names[:1])
    if plot:
        table.plot(results, plot)


if __name__ == "__main__":
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))  # so that the nodes are ended too
    try:
        typer.run(main)
    except FatalError as error:
        sys.exit(f"error: {error}")
