"""Times the commands of a study for a small hospital and for a large one.

    python -m benchmarks.study FOLDER [--studies 200 180000] [--made-up]

The scans are 8 by 8 pixels and the network is tiny, so the times are those of everything but the
passes. A fifth of the patients are drawn for the test. `--made-up` times only the intervals and the
plot, with all the studies in the test, and with made-up predictions.
"""

import argparse
import contextlib
import shutil
import subprocess
import sys
import time
from collections.abc import Iterator
from pathlib import Path

import numpy as np
from PIL import Image

FINDINGS = [f"finding-{number}" for number in range(14)]
NETWORK = Path(__file__).parents[1] / "tests/evaluation/spots.py"
COMMANDS = (
    "baseline job.toml --pooled --dir first",
    "baseline job.toml --local --dir second",
    "export first --out model.pt2",
    "compare first second --split test --out paper",
    "evaluate first --split test",
)


@contextlib.contextmanager
def timed(words: str) -> Iterator[None]:
    began_s = time.monotonic()
    yield
    print(f"{time.monotonic() - began_s:8.2f} s  {words}", flush=True)


def write_site(home: Path, studies: int) -> None:
    chance, rows = np.random.default_rng(0), [",".join(["file", "patient", *FINDINGS])]
    (folder := home / "hospital-0").mkdir(parents=True)
    for number in range(studies):
        has = chance.random(len(FINDINGS)) < 0.3
        pixels = chance.normal(100 + 8 * has.sum(), 30, (8, 8)).clip(0, 255)
        Image.fromarray(pixels.astype(np.uint8)).save(folder / f"{number}.png")
        rows.append(",".join([f"{number}.png", f"P{number // 2}", *map(str, has.astype(int))]))
    shutil.copy(NETWORK, home)
    (home / "job.toml").write_text(
        f"studies = [{int(0.7 * studies)}]\ndata.findings = {FINDINGS}\n"
        'network = {build = "spots:build", path = "."}\n'
        'scans = {folder = "{hospital}", test_share = 0.2, cache = "cache"}\n'
    )
    (folder / "labels.csv").write_text("\n".join(rows))


def time_commands(home: Path, studies: int) -> None:
    if not (home / "hospital-0/labels.csv").exists():
        write_site(home, studies)
    for name in "first", "second", "paper":
        shutil.rmtree(home / name, ignore_errors=True)
    for words in COMMANDS:
        with timed(f"{studies:,} studies: {words}"):
            command = [sys.executable, "-m", "splitledger", *words.split()]
            subprocess.run(command, cwd=home, check=True, capture_output=True)


def time_made_up(home: Path, studies: int) -> None:
    from splitledger import Findings, Regression
    from splitledger.results.comparison.differences import Pair, compare
    from splitledger.results.comparison.showing import Comparison
    from splitledger.results.evaluation.files import Out

    chance = np.random.default_rng(0)
    for task, findings, sites in (
        (Findings(), FINDINGS, 1),
        (Findings(), FINDINGS, 40),
        (Regression(0, 1), FINDINGS[:1], 1),
    ):
        pairs, size = {}, (studies // sites, len(findings))
        for name in (f"hospital-{number}" for number in range(sites)):
            labels = (chance.random(size) < 0.3).astype(np.float32)
            both = (labels + chance.normal(size=size) for _ in "ab")
            pairs[name] = Pair(*both, labels, np.arange(size[0]) // 2, name)
        case = f"{studies:,} test studies at {sites} site(s), {task.metric} of {len(findings)}"
        with timed(f"{case}: intervals"):
            found = compare(task, findings, pairs)
        with timed(f"{case}: table and plot"):
            Comparison("a", "b", task.metric, True, "test", found).write(Out(home, False))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("folder", type=Path)
    parser.add_argument("--studies", type=int, nargs="+", default=[200, 180_000])
    parser.add_argument("--made-up", action="store_true")
    given = parser.parse_args()
    for studies in given.studies:
        (time_made_up if given.made_up else time_commands)(given.folder / str(studies), studies)


if __name__ == "__main__":
    main()
