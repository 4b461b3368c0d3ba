"""`python -m tests.mutants`: fails if a mutant survives that `explained.txt` does not list."""

import argparse
import collections
import functools
import os
import re
import shutil
import subprocess
import sys
import tempfile
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from tests.mutants.making import Mutant, mutants_of
from tests.mutants.scope import SCOPES, SEEDS
from tests.repository import ROOT

HERE = Path(__file__).parent
HUNG_S = 40  # for one test or seed. None takes more than a few.
MEMORY_BYTES = 3 << 30  # a mutant may fill a list for ever
HANG = "a hang"


def killer_of(mutant: Mutant, with_seeds: bool) -> str | None:
    """The first test that fails on a copy of the package with this mutant in it."""
    with tempfile.TemporaryDirectory(prefix="mutant-") as folder:
        package = shutil.copytree(ROOT / "src/splitledger", Path(folder, "splitledger"))
        (package / mutant.file).write_text(mutant.source)
        command = ["prlimit", f"--data={MEMORY_BYTES}", sys.executable, "-m", "pytest", "-xq"]
        command += ["--tb=no", "-p", "no:cacheprovider", f"--basetemp={folder}/tmp"]
        command += [f"--timeout={HUNG_S}", "--timeout-method=thread"]
        command += [each for each in SCOPES[mutant.file].tests if with_seeds or each != SEEDS]
        paths = os.pathsep.join([folder, os.environ.get("PYTHONPATH", "")])
        environment = os.environ | {"PYTHONPATH": paths}
        ran = subprocess.run(command, cwd=ROOT, env=environment, capture_output=True, text=True)
    if ran.returncode == 0:
        return None
    failed = re.search(r"^(?:FAILED|ERROR) (\S+)", ran.stdout, re.MULTILINE)
    return failed[1] if failed else HANG if "+ Timeout +" in ran.stdout else "a crash"


def require_passing(
    files: set[str], pool: ThreadPoolExecutor, try_out: Callable[[Mutant], str | None]
) -> None:
    """A test that fails in any case would seem to kill every mutant."""
    one_of_each = {tuple(SCOPES[file].tests): file for file in files}.values()
    unchanged = [Mutant(it, "", (ROOT / "src/splitledger" / it).read_text()) for it in one_of_each]
    if failure := next(filter(None, pool.map(try_out, unchanged)), None):
        sys.exit(f"The tests fail without any mutant: {failure}")


def read_explained() -> set[str]:
    lines = (HERE / "explained.txt").read_text().splitlines()
    return {line for line in lines if line and not line.startswith("#")}


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python -m tests.mutants", fromfile_prefix_chars="@")
    parser.add_argument("words", nargs="*", help="only the mutants with one of these in their name")
    parser.add_argument("--jobs", type=int, default=os.cpu_count(), help="processes to use")
    parser.add_argument("--share", default="0/1", help="K/N: this machine is number K of N, from 0")
    parser.add_argument("--no-seeds", action="store_true", help="a first look, which is quicker")
    return parser.parse_args()


def main() -> None:
    options, explained = parse_options(), read_explained()
    every = [mutant for file in SCOPES for mutant in mutants_of(file)]
    for name in sorted(explained - {mutant.name for mutant in every}):
        print(f"no longer made\t{name}")
    number, machines = map(int, options.share.split("/"))
    chosen = [it for it in every if any(word in it.name for word in options.words or [""])]
    chosen = chosen[number::machines]
    counts: collections.Counter[str] = collections.Counter()
    try_out = functools.partial(killer_of, with_seeds=not options.no_seeds)
    with ThreadPoolExecutor(options.jobs) as pool:
        require_passing({mutant.file for mutant in chosen}, pool, try_out)
        for mutant, killer in zip(chosen, pool.map(try_out, chosen), strict=True):
            if killer:  # a busy machine can also make a test time out, so those are counted apart
                fate = "timed out" if killer == HANG else "killed"
            else:
                fate = "explained" if mutant.name in explained else "SURVIVED"
            counts[fate] += 1
            print(fate, mutant.name, killer or "", sep="\t", flush=True)
    print(f"{len(chosen)} mutants:", ", ".join(f"{n} {fate}" for fate, n in counts.items()))
    sys.exit(1 if counts["SURVIVED"] or not chosen else 0)


if __name__ == "__main__":
    main()
