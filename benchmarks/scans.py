"""What reading a hospital's own scans costs: at its first start, at a restart, and in a step.

python -m benchmarks.scans
"""

import tempfile
import time
from collections.abc import Callable
from importlib.resources import files
from pathlib import Path

import numpy as np
from PIL import Image

from splitledger import Findings
from splitledger.config.job import USUAL_BATCH_SIZE, Data, Job
from splitledger.config.scans import Scans
from splitledger.data.decoders import DECODERS
from splitledger.data.own_studies import OwnStudies
from splitledger.data.wanted import Wanted


def timed(what: str, work: Callable[[], object]) -> None:
    began_s = time.perf_counter()
    work()
    print(f"  {what:<12}{1e3 * (time.perf_counter() - began_s):>10,.1f} ms")


def measure(home: Path, scan: Path, copies: int) -> None:
    home.mkdir()
    names = [f"{number}{scan.suffix}" for number in range(copies)]
    for name in names:
        (home / name).symlink_to(scan)
    Image.radial_gradient("L").save(home / "other.png")  # as no copy may be held out
    rows = [f"{name},0,{number % 2}" for number, name in enumerate(names)]
    (home / "labels.csv").write_text("\n".join(["file,held_out,mass", *rows, "other.png,1,1"]))
    job = Job(studies=(copies,), data=Data(findings=("mass",)))
    scans = Scans(folder=str(home), cache=str(home / "cache"), one_study_per_patient=True)

    def start() -> OwnStudies:
        return OwnStudies(job, "hospital-0", scans, Wanted(("mass",), Findings(), (1, 128, 128)))

    print(f"{copies:,} of {scan.name}, on {DECODERS} cores")
    timed("first start", start)
    timed("restart", start)
    studies = start().studies()
    timed("a batch", lambda: studies.training(np.arange(USUAL_BATCH_SIZE)))


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        for kind in ("UNCR", "J2KR"):
            radiograph = Path(str(files("data_store") / "data" / f"RG1_{kind}.dcm"))
            measure(Path(scratch, kind), radiograph, USUAL_BATCH_SIZE)
        Image.linear_gradient("L").save(small := Path(scratch, "small.png"))
        measure(Path(scratch, "many"), small, 20_000)
