"""Gives the main job a random mix of settings every few seconds, and fits what each one gains."""
import contextlib, ctypes, mmap, os, random, re, struct, sys, tempfile, time
from pathlib import Path
import numpy as np, psutil
from benchmarks import meter
from benchmarks.__main__ import scaled_job
from benchmarks.heat import BUILD, Heat
from splitledger.config.folder import RunFolder
from splitledger.knobs import NAMES

hospitals, servers, seconds, pairs = map(int, sys.argv[1:5])
BASE = dict(credits=0, place=0, near=0, hint=0, spare=0, cores=0)
MIXES = [{}, dict(place=2), dict(place=2, near=1), dict(place=2, hint=1)]
CORES, libc, applied = sorted(os.sched_getaffinity(0)), ctypes.CDLL(None), {}

def cores_of(role, index, how):
    n = len(CORES)
    at_home = role == "trunk" or "home" in str(how)
    first = (index if role == "trunk" else flags[64 + index]) * n // servers if at_home else int(index * 0.618034 * n)
    width = int(str(how).removeprefix("home")) or 6
    first -= first % width if how else 0
    return {CORES[(first + step) % n] for step in range(width)}

def nodes():
    for process in meter.family([run.pid]):
        with contextlib.suppress(psutil.Error, OSError):
            if found := re.search(r"/(trunk|hospital)-(\d+)", os.readlink(f"/proc/{process.pid}/fd/2")):
                yield process.pid, found[1], int(found[2])

def apply(mix):
    flags[: len(NAMES)] = bytes(mix[name] for name in NAMES)
    for pid, role, index in nodes():
        for thread in map(int, os.listdir(f"/proc/{pid}/task")):
            with contextlib.suppress(OSError):
                os.sched_setaffinity(thread, cores_of(role, index, mix["cores"]))

def reading():
    times = np.array([psutil.cpu_times(True)[core] for core in CORES]).sum(0) if len(CORES) < 32 else np.array(psutil.cpu_times())
    return np.array([time.monotonic(), sum(heat.saved()), times[[0, 1, 2, 5, 6]].sum(), times[7]])

def turn(mix):
    apply(mix); time.sleep(1.2); before = reading(); time.sleep(2.8)
    s, steps, busy, stolen = reading() - before
    assert run.poll() is None, heat.log.read_text()[-900:]
    homes.append(flags[64:104])
    return steps / s, 1000 * busy / max(1, steps), busy / s, stolen / s

homes = []
BUILD.mkdir(exist_ok=True)
from splitledger import placing
with placing.new_table() as places, tempfile.TemporaryDirectory(dir=BUILD) as home, Heat(scaled_job(hospitals, servers, 4, 2500 * hospitals), RunFolder(Path(home, "run")), 0) as heat:
    Path(home, "knobs").write_bytes(bytes(256)); flags = mmap.mmap(os.open(Path(home, "knobs"), os.O_RDWR), 0)
    run = heat.start(sys.executable, "-P", "-m", "splitledger", "run", heat.job_file, "--dir", heat.folder.root, KNOBS=f"{home}/knobs", **places)
    heat.until(lambda: sum(heat.saved()) > 25 * hospitals)
    order = [at for _ in range(seconds // 4 // len(MIXES)) for at in random.sample(range(len(MIXES)), len(MIXES))]
    found, order = np.array([turn(BASE | MIXES[at]) for at in order]), np.array(order)
    design = np.column_stack([np.eye(len(MIXES))[order], found[:, 3]])
    fit = np.linalg.lstsq(design, found[:, :3], rcond=None)[0].round(1)
    print("stolen", np.percentile(found[:, 3], [5, 50, 95]).round(1), fit[-1])
    for at, mix in enumerate(MIXES):
        print(mix, fit[at], found[order == at, 0].round().astype(int))
