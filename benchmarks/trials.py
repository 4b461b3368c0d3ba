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
LEVELS = dict(credits=[0, 1, 2], unpumped=[0, 1, 2], grid=[0, 1], turns=[0, 1], cores=[0, "4", "8", "home2", "home4", "home8"],
              batch=[0, "heavy", "workers", "all", "slice"], nice=[0, "19", "pumps"], large=[0, 1])
BASE = dict.fromkeys(LEVELS, 0)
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
                name = applied.get(thread) or applied.setdefault(thread, Path(f"/proc/{thread}/comm").read_text().strip())
                os.sched_setaffinity(thread, cores_of(role, index, mix["cores"]))
                how, is_loop = mix["batch"], thread == pid and name not in ("passes", "rounds")
                is_batch = how == "all" or (how == "workers" and not is_loop) or (how in ("heavy", "slice") and name in ("passes", "pumps"))
                nice = (19 if mix["nice"] == "19" else 10) * (name == "passes") + 5 * (name == "pumps" and mix["nice"] == "pumps")
                nice *= not (mix["large"] and role == "hospital" and index >= hospitals - 6)
                libc.syscall(314, thread, struct.pack("IIQiIQQQ", 48, 3 * is_batch, 0, nice, 0, 300_000 * (how == "slice" and is_loop), 0, 0), 0)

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
with tempfile.TemporaryDirectory(dir=BUILD) as home, Heat(scaled_job(hospitals, servers, 4, 2500 * hospitals), RunFolder(Path(home, "run")), 0) as heat:
    Path(home, "knobs").write_bytes(bytes(256)); flags = mmap.mmap(os.open(Path(home, "knobs"), os.O_RDWR), 0)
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
    print("steps/s, CPU ms, busy, stolen", np.percentile(found, [5, 50, 95], axis=0).round(1).tolist(), "moves", np.mean([sum(map(int.__ne__, *two)) for two in zip(homes, homes[1:])]).round(1))
    for term, gains, within in zip(["stolen", "time", *terms], fit[1:], error[1:]):
        print(term, *(f"{each:+.1f}" for each in gains), f"({within:.1f})", flush=True)
    best = dict(BASE)
    for gain, (name, level) in sorted(zip(fit[3:, 0], terms)):
        if gain > 0.3:
            best[name] = level
    print({name: level for name, level in best.items() if level})
    trio = BASE, best | {"credits": 0}, best
    print(*np.array([[turn(mix) for mix in trio] for _ in range(pairs)]).transpose(1, 2, 0)[:, :3].round().astype(int).tolist(), sep="\n")
