"Runs this round's cases, two at a time on 16 cores each."
import os, subprocess, sys, re, glob, queue
from concurrent.futures import ThreadPoolExecutor
n = int(open("/tmp/round").read()) if os.path.exists("/tmp/round") else 0
open("/tmp/round", "w").write(str(n + 1))
rounds = open("trial/cases").read().strip().split("\n\n")
cores = queue.Queue(); [cores.put(f"{16*i}-{16*i+15}") for i in range(2)]
def run(line):
    spec, _, trial = line.partition("|")
    who, mbit, rtt, *rest = spec.split()
    c = cores.get()
    who = {"new": "splitledger", "old": "splitledger:../start"}.get(who, who)
    secs = "10" if int(mbit) > 500 else "45"
    try: o = subprocess.run(["timeout", "55", "taskset", "-c", c, sys.executable, "-m", "benchmarks.links", "--repeats=1", "--seconds", secs, "--mbit-s", mbit, "--round-trip-ms", rtt, *["--" + r for r in rest], who], capture_output=True, text=True, env=os.environ | {"TRIAL": trial.strip()} | ({"SPEEDLOG": "/tmp/sl"} if "LOG" in trial else {}))
    finally: cores.put(c)
    out = o.stdout.splitlines()[-1].partition(": ")[2] or o.stderr[-150:]
    out = re.sub(r"ms until |steps/s|ms|beside it|[a-z]+ed |told |,", "", out)
    return f"{line} => " + re.sub(" +", " ", out)
if n < len(rounds) and rounds[n] == "LOOP":
    for who, trial in ("splitledger", ""), ("splitledger:../start", ""):
        o = subprocess.run(["timeout", "85", sys.executable, "-m", "benchmarks", who, "--repeats=1", "--steps=3000"], capture_output=True, text=True, env=os.environ | {"TRIAL": trial})
        print(trial, re.sub(" +", " ", (o.stdout + o.stderr[-200:])[-850:]))
elif n < len(rounds):
    print("\n".join(ThreadPoolExecutor(2).map(run, rounds[n].splitlines())))
for f in glob.glob("/tmp/sl.*"):
    ls = open(f).read().splitlines(); os.remove(f)
    print(*[l.replace("_", "") for l in ls if l[0] == "T"][-1:], *[l[7:] for l in ls if " P " in l][-60::20], sep="\n")
