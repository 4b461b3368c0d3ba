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
LEVELS = dict(credits=[0, 1, 2], paced=[0], window=[0, 4], lowat=[0, 1], follow=[0, 0, 1], streaming=[0, 1], hashing=[0, 1],
              arriving=[0, 1], direct=[0, 1], cores=[0, "all", "4", "3", "12"], policy=[0, "batch", "slices"], nice=[0, 1])
BASE = dict.fromkeys(LEVELS, 0)
CORES, libc, applied = sorted(os.sched_getaffinity(0)), ctypes.CDLL(None), {}

def cores_of(role, index, how):
    n = len(CORES)
    first = index * n // servers if role == "trunk" else int(index * 0.618034 * n)
    first, width = (0, n) if how == "all" else (first // 4 * 4, 4) if how == "4" else (first, int(how) or 6)
    return {CORES[(first + step) % n] for step in range(width)}

def nodes():
    for process in meter.family([run.pid]):
        with contextlib.suppress(psutil.Error, OSError):
            if found := re.search(r"/(trunk|hospital)-(\d+)", os.readlink(f"/proc/{process.pid}/fd/2")):
                yield process.pid, found[1], int(found[2])

def apply(mix):
    era = flags[len(NAMES) - 1] + (flags[1] > mix["paced"])
    flags[: len(NAMES)] = bytes(mix.get(name, era) for name in NAMES)
    for pid, role, index in nodes():
        for thread in map(int, os.listdir(f"/proc/{pid}/task")):
            with contextlib.suppress(OSError):
                name = applied.get(thread) or applied.setdefault(thread, Path(f"/proc/{thread}/comm").read_text().strip())
                os.sched_setaffinity(thread, cores_of(role, index, mix["cores"]))
                is_heavy = name in ("passes", "pumps")
                slice_ns = (12_000_000 if is_heavy else 1_500_000) if mix["policy"] == "slices" else 0
                nice = 10 * (name == "passes" and not mix["nice"])
                libc.syscall(314, thread, struct.pack("IIQiIQQQ", 48, 3 * (mix["policy"] == "batch"), 0, nice, 0, slice_ns, 0, 0), 0)

def reading():
    times = np.array([psutil.cpu_times(True)[core] for core in CORES]).sum(0) if len(CORES) < 32 else np.array(psutil.cpu_times())
    return np.array([time.monotonic(), sum(heat.saved()), times[[0, 1, 2, 5, 6]].sum(), times[7]])

def turn(mix):
    apply(mix); time.sleep(1.2); before = reading(); time.sleep(2.8)
    s, steps, busy, stolen = reading() - before
    assert run.poll() is None, heat.log.read_text()[-900:]
    return steps / s, 1000 * busy / max(1, steps), busy / s, stolen / s

BUILD.mkdir(exist_ok=True)
with tempfile.TemporaryDirectory(dir=BUILD) as home, Heat(scaled_job(hospitals, servers, 4, 2500 * hospitals), RunFolder(Path(home, "run")), 0) as heat:
    Path(home, "knobs").write_bytes(bytes(32)); flags = mmap.mmap(os.open(Path(home, "knobs"), os.O_RDWR), 0)
    run = heat.start(sys.executable, "-P", "-m", "splitledger", "run", heat.job_file, "--dir", heat.folder.root, KNOBS=f"{home}/knobs")
    heat.until(lambda: sum(heat.saved()) > 25 * hospitals)
    count = seconds // 4
    columns = {name: random.sample(levels * count, len(levels) * count)[:count] for name, levels in LEVELS.items()}
    mixes = [{name: columns[name][at] for name in LEVELS} for at in range(count)]
    found = np.array([turn(mix) for mix in mixes])
    terms = [(name, level) for name, levels in LEVELS.items() for level in levels if level]
    design = np.array([[1, row[3], at / count, *(mix[name] == level for name, level in terms)] for at, (mix, row) in enumerate(zip(mixes, found))], float)
    logs = 100 * np.log(np.maximum(found[:, :3], 0.1))
    fit = np.linalg.lstsq(design, logs, rcond=None)[0]
    error = np.sqrt(np.diag(np.linalg.pinv(design.T @ design))) * (logs - design @ fit)[:, 0].std() * 1.15
    print("steps/s, CPU ms, busy, stolen", np.percentile(found, [5, 50, 95], axis=0).round(1).tolist(), "nodes", len(list(nodes())))
    for term, gains, within in zip(["stolen", "time", *terms], fit[1:], error[1:]):
        print(term, *(f"{each:+.1f}" for each in gains), f"({within:.1f})", flush=True)
    best = dict(BASE)
    for gain, (name, level) in sorted(zip(fit[3:, 0], terms)):
        if gain > 0.3:
            best[name] = level
    print({name: level for name, level in best.items() if level})
    trio = BASE | {"paced": 1}, BASE, best
    print(*np.array([[turn(mix) for mix in trio] for _ in range(pairs)]).transpose(1, 2, 0)[:, :3].round().astype(int).tolist(), sep="\n")
