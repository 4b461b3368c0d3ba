"""splitledger itself, through its public commands, so that any commit of it can take part."""

import io
import json
import subprocess
import sys
import sysconfig
import tarfile
import time
import tomllib
from pathlib import Path

from msgspec.structs import replace

from benchmarks.heat import BUILD, ROOT, Heat, Result
from splitledger.errors import FatalError

VERSIONS = ROOT / "benchmarks/versions.toml"
STEP_BYTES = 16 << 20
THIN_KIB = 32
_REPORTED = (
    "refused_steps",
    "step_latency_s",
    "staleness_steps",
    "longest_healthy_gap_s",
    "peak_trunk_rss_mib",
)


def run(heat: Heat, words: list[str]) -> Result:
    """A word names another version of splitledger: one in `versions.toml`, a commit or a folder."""
    heat.source = source_of(*words) if words else ROOT
    command, root = (sys.executable, "-P", "-m", "splitledger"), heat.folder.root
    training = heat.start(*command, "run", heat.job_file, "--dir", root)
    result = heat.time_job()
    heat.until(lambda: training.poll() == 0)
    heat.finish(heat.start(*command, "verify", root))
    report = json.loads(heat.folder.report.read_text())
    moved_bytes = {report["activation_bytes"], report["gradient_bytes"]}
    if kib := heat.job.network.cut_kib:
        if max(moved_bytes) > sum(heat.job.studies) * kib << 10:
            raise FatalError(f"{heat.folder.report}: a study moved more than {kib} KiB.")
    elif moved_bytes != {heat.job.total_steps * STEP_BYTES}:
        raise FatalError(f"{heat.folder.report}: a step did not move 16 MiB each way.")
    if heat.replay:
        began_s = time.monotonic()
        heat.finish(heat.start(*command, "replay", root))
        result["replay_steps_per_s"] = heat.job.total_steps / (time.monotonic() - began_s)
    return result | {"whole_steps_per_s": report["steps_per_s"]} | {k: report[k] for k in _REPORTED}


def run_thin(heat: Heat, words: list[str]) -> Result:
    """The thin epoch, which is the same job with a narrow cut."""
    heat.write_job(replace(heat.job, network=replace(heat.job.network, cut_kib=THIN_KIB)))
    return run(heat, words)


def source_of(version: str) -> Path:
    if Path(version, "src/splitledger").is_dir():
        return Path(version).resolve()
    commit = tomllib.loads(VERSIONS.read_text()).get(version, version)
    archiving = ["git", "archive", commit, "src", "pyproject.toml"]
    git = subprocess.run(archiving, cwd=ROOT, capture_output=True)
    if git.returncode:
        raise FatalError(
            f"{commit} is neither a commit of this clone nor a folder that holds splitledger. "
            f"Use a name from {VERSIONS}, in a clone that has the whole history."
        )
    folder = BUILD / "versions" / version
    with tarfile.open(fileobj=io.BytesIO(git.stdout)) as archive:
        archive.extractall(folder, filter="data")
    # Without its compiled parts a version would still run, but not as it does once installed.
    headers = f"-I{sysconfig.get_path('include')}"
    tools = tomllib.loads((folder / "pyproject.toml").read_text())["tool"]
    for module in tools.get("setuptools", {}).get("ext-modules", []):
        source = folder / module["sources"][0]
        library = source.with_name(f"_{source.stem}.so")
        compiling = ["cc", "-O2", "-shared", "-fPIC", headers, source, "-o", library]
        linking = [f"-l{name}" for name in module.get("libraries", [])]
        # An old version may want a library that is no longer installed. It then runs without.
        subprocess.run([*compiling, *linking], check=source.stem == "session")
    return folder
