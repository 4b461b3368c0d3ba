"""Lets settings take turns within one main job."""
import collections, ctypes, mmap, os, subprocess, sys, time, shutil
from pathlib import Path
import psutil
from benchmarks import meter
home = Path("build/trial").absolute(); shutil.rmtree(home, True); (home / "pr").mkdir(parents=True)
(home / "job.toml").write_text(Path("examples/alliance.toml").read_text().split("[[event")[0])
(home / "flags").write_bytes(bytes(16)); flags = mmap.mmap(os.open(home / "flags", os.O_RDWR), 0)
env = os.environ | {"FLAGS": str(home / "flags"), "PYTHONPATH": os.path.abspath("benchmarks/probe"), "BENCHMARK_PROBE": str(home / "pr")}
run = subprocess.Popen([sys.executable, "-P", "-m", "splitledger", "run", home / "job.toml", "--dir", home / "run"], env=env, stdout=subprocess.DEVNULL)
saved = lambda: sum(p.read_bytes().count(b'"saved"') for p in (home / "run/history").glob("*.jsonl"))
def flat():
    o = collections.Counter(steps=saved(), s=time.monotonic())
    for k, v in meter.read([run.pid], home / "pr").items():
        if k[0] == "thread": o[k[2]] += v; o["all"] += v
    return o
def policy(pol, which):
    for p in meter.family([run.pid]):
        try:
            for t in p.threads():
                os.sched_setscheduler(t.id, pol if which in open(f"/proc/{t.id}/comm").read() else 0, os.sched_param(0))
        except (OSError, psutil.Error): pass
def collapse(names):
    libc = ctypes.CDLL(None)
    for p in meter.family([run.pid]):
        fd = os.pidfd_open(p.pid)
        for l in open(f"/proc/{p.pid}/maps"):
            f = l.split() + [""]; lo, hi = (int(x, 16) for x in f[0].split("-"))
            if "w" in f[1] and f[5] in names:
                for at in range(-(-lo >> 21) << 21, hi - (1 << 21) + 1, 1 << 21):
                    libc.syscall(440, fd, (ctypes.c_size_t * 2)(at, 1 << 21), 1, 25, 0)
sums = collections.defaultdict(collections.Counter); rates = collections.defaultdict(list)
def take(name, f=(), pol=(0, ""), s=4):
    flags[:] = bytes(f).ljust(16, b"\0"); policy(*pol); time.sleep(1)
    a = flat(); time.sleep(s); b = flat(); b.subtract(a); sums[name].update(b); rates[name].append(round(b["steps"] / b["s"]))
try:
    while saved() < 1500: time.sleep(1); assert run.poll() is None
    take("warm", (2,))
    for _ in range(2):
        take("base"); take("c3", (1,)); take("c4", (2,)); take("lowat", (0, 4)); take("small", (0, 0, 4, 2))
        take("bigbacklog", (0, 8, 0, 32)); take("batchpumps", (), (os.SCHED_BATCH, "pumps")); take("batchall", (), (os.SCHED_BATCH, "")); take("idlepasses", (), (os.SCHED_IDLE, "passes"))
    take("base"); collapse(["/memfd:shared"]); take("hugeshared", s=6); collapse(["", "[heap]"]); take("hugeall", s=6)
finally:
    for p in list(meter.family([run.pid])):
        try: p.kill()
        except psutil.Error: pass
for n, c in sums.items():
    print(n, rates[n], *(f"{k} {1000 * c[k] / c['steps']:.1f}" for k in ("all", "passes", "pumps", "main", "blobs")))
