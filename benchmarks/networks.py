"""Studies a second with DenseNet-121 or a small ViT, on a running cluster or with PyTorch's DDP.

    python -m benchmarks.networks densenet --trunk native --servers 8 [--replay]
    python -m benchmarks.networks vit --trunk native --ddp

Either has all the cores of this machine. DDP has a rank for every `--threads-a-pass` cores, AdamW,
and the same batch at every step. The cluster is timed while all its hospitals have steps left.
On a machine that has other work, compare the processor time that a study takes.
"""

import argparse
import contextlib
import importlib
import json
import multiprocessing
import os
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import numpy as np
import psutil

from benchmarks import meter, processor
from splitledger.allocator import preloading_tcmalloc

NETWORKS = Path(__file__).parents[1] / "examples" / "networks"
CUTS = {"densenet": 'cut_after = ["features.pool0", "class_layers.flatten"]', "vit": ""}
BATCH, FINDINGS, HOSPITALS = 32, 14, 8
CORES = len(os.sched_getaffinity(0))
_DDP_WARM_STEPS, _DDP_TIMED_S = 2, 15.0


def job_text(asked: argparse.Namespace) -> str:
    """Rounds are as large as a long job's. Without `[numerics]` an old version can run it too."""
    numerics = f'[numerics]\ntrunk = "{asked.trunk}"\nthreads_a_pass = {asked.threads_a_pass}'
    return f"""
        studies = {[(asked.waves + 2) * CORES // HOSPITALS * BATCH] * HOSPITALS}
        in_flight = 8
        lease_s = 120
        trunk_servers = {asked.servers}
        trunk_memory_mib = {2048 + 3072 * CORES // asked.servers}
        [network]
        build = "{asked.network}:build"
        path = "{NETWORKS}"
        {CUTS[asked.network]}
        [training]
        round_steps = 24
        [data]
        held_out = 2
        {"" if (asked.trunk, asked.threads_a_pass) == ("portable", 1) else numerics}
    """


def on_a_cluster(asked: argparse.Namespace, home: Path) -> dict[str, object]:
    """Steps end in waves of one a core. So it times from the first wave to the last, as wholes."""
    (home / "job.toml").write_text(job_text(asked))
    command, run = [sys.executable, "-P", "-m", "splitledger"], home / "run"
    wanted, readings = asked.waves * CORES, []
    with (home / "said").open("w") as said:
        running = [*command, "run", home / "job.toml", "--dir", run]
        with subprocess.Popen(running, stdout=said, stderr=said) as training:
            while len(saved_s := _times_of("saved", run)) < wanted and training.poll() is None:
                readings.append((time.time(), _cpu_s(training.pid)))
                time.sleep(0.5)
            if not asked.replay:
                training.terminate()
    if len(saved_s) < wanted:
        sys.exit((home / "said").read_text()[-500:])
    ends_s = [statistics.fmean(saved_s[end - CORES : end]) for end in (CORES, wanted)]
    [span_s], [cpu_s] = np.diff(ends_s), np.diff(np.interp(ends_s, *np.transpose(readings)))
    studies = BATCH * (wanted - CORES)
    log = subprocess.check_output([*command, "log", run, "--json"], text=True).splitlines()
    stale = [each.get("staleness", 0) for each in map(json.loads, log)][-CORES:]
    if asked.replay:
        subprocess.run([*command, "replay", run], check=True, stdout=subprocess.DEVNULL)
    return {
        "studies_per_s": round(studies / span_s),
        "cpu_ms_a_study": round(1000 * cpu_s / studies),
        "staleness": round(statistics.median(stale)),
        "refused": len(_times_of("refused", run)),
    } | ({"replay": "identical"} if asked.replay else {})


def _cpu_s(pid: int) -> float:
    total_s = 0.0
    for process in meter.family([pid]):
        with contextlib.suppress(psutil.Error):
            total_s += sum(process.cpu_times()[:2])
    return total_s


def _times_of(event: str, run: Path) -> list[float]:
    texts = (path.read_text() for path in run.glob("history/*.jsonl"))
    lines = (json.loads(line) for text in texts for line in text.split("\n")[:-1])
    return sorted(line["time"] for line in lines if line["event"] == event)


def with_ddp(asked: argparse.Namespace, home: Path) -> dict[str, object]:
    """With PyTorch's own choice of kernels."""
    os.environ["OMP_NUM_THREADS"] = str(asked.threads_a_pass)
    sys.path.append(str(NETWORKS))
    importlib.import_module(asked.network)
    fork = multiprocessing.get_context("fork")
    count, result = CORES // asked.threads_a_pass, fork.Array("d", 2)
    ranks = [fork.Process(target=_rank, args=(asked, n, count, home, result)) for n in range(count)]
    for action in ("start", "join"):
        for rank in ranks:
            getattr(rank, action)()
    return {"studies_per_s": round(result[0]), "cpu_ms_a_study": round(result[1])}


def _rank(asked: argparse.Namespace, rank: int, count: int, home: Path, result) -> None:
    import torch
    from torch import distributed, nn

    from splitledger import Setting

    distributed.init_process_group("gloo", f"file://{home}/store", rank=rank, world_size=count)
    network = sys.modules[asked.network].build(Setting(FINDINGS, (0,)))
    whole = network.model or nn.Sequential(*network.parts.values())
    model = nn.parallel.DistributedDataParallel(
        whole.to(memory_format=torch.channels_last), gradient_as_bucket_view=True
    )
    optimiser = torch.optim.AdamW(model.parameters(), fused=True)
    scans = torch.empty(BATCH, *network.input_shape, memory_format=torch.channels_last).normal_()
    labels = torch.rand(BATCH, FINDINGS).round()
    ends_s, cpu_s, is_over = [], [], torch.zeros(1)
    while not is_over:
        optimiser.zero_grad()
        with torch.autocast("cpu", enabled=asked.trunk == "bfloat16"):
            logits = model(scans)
        nn.functional.binary_cross_entropy_with_logits(logits.float(), labels).backward()
        optimiser.step()
        ends_s.append(time.monotonic())
        cpu_s.append(time.process_time())
        timed_s = ends_s[_DDP_WARM_STEPS - 1 :]
        is_over[0] = len(timed_s) > 3 and timed_s[-1] - timed_s[0] > _DDP_TIMED_S
        distributed.broadcast(is_over, 0)
    studies = count * BATCH * (len(timed_s) - 1)
    with result.get_lock():
        result[0] = studies / (timed_s[-1] - timed_s[0])
        result[1] += 1000 * (cpu_s[-1] - cpu_s[_DDP_WARM_STEPS - 1]) / studies


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("network", choices=CUTS)
    parser.add_argument("--trunk", choices=["portable", "native", "bfloat16"], default="native")
    parser.add_argument("--threads-a-pass", type=int, default=1)
    parser.add_argument("--servers", type=int, default=1)
    parser.add_argument("--waves", type=int, default=6)
    parser.add_argument("--ddp", action="store_true")
    parser.add_argument("--replay", action="store_true")
    asked, began_s = parser.parse_args(), time.monotonic()
    if asked.ddp and (preloading := preloading_tcmalloc()):  # the allocator that our nodes have
        os.execve(sys.executable, sys.orig_argv, os.environ | preloading)
    print(processor.described(), flush=True)
    (build := NETWORKS.parents[1] / "build").mkdir(exist_ok=True)  # as /tmp may be in memory
    with tempfile.TemporaryDirectory(dir=build) as home:
        figures = (with_ddp if asked.ddp else on_a_cluster)(asked, Path(home))
    figures["took_s"] = round(time.monotonic() - began_s)
    print(*sys.argv[1:], ":", *(f"{name}={value}" for name, value in figures.items()), flush=True)


if __name__ == "__main__":
    main()
