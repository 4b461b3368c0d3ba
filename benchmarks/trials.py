"""Lets settings take turns within one main job."""
import collections, ctypes, mmap, os, subprocess, sys, time, shutil
from pathlib import Path
import psutil
from benchmarks import meter
home = Path("build/trial").absolute(); shutil.rmtree(home, True); (home / "pr").mkdir(parents=True)
(home / "job.toml").write_text("studies = [" + "90000," * 7 + "]\ntrunk_servers = 3\ntrunk_memory_mib = 512\nin_flight = 4\n[training]\nround_steps = 24")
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
    while saved() < 200: time.sleep(1); assert run.poll() is None
    for _ in range(12):
        take("base", s=3); take("bell", (0,0,0,0,1), s=3); take("doze", (1,0,0,0,0,3), s=3); take("keepalive", (0,0,0,0,0,0,1), s=3); take("batchall", (), (os.SCHED_BATCH, ""), s=3)
finally:
    for p in list(meter.family([run.pid])):
        try: p.kill()
        except psutil.Error: pass
for n, c in sums.items():
    print(n, rates[n], *(f"{k} {1000 * c[k] / c['steps']:.1f}" for k in ("all", "passes", "pumps", "main", "blobs")))
