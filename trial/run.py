"Runs this round's cases, four at a time on 8 cores each."
import os, subprocess, sys, re, glob, queue
from concurrent.futures import ThreadPoolExecutor
n = int(open("/tmp/round").read()) if os.path.exists("/tmp/round") else 0
open("/tmp/round", "w").write(str(n + 1))
rounds = open("trial/cases").read().strip().split("\n\n")
cores = queue.Queue(); [cores.put(f"{8*i}-{8*i+7}") for i in range(4)]
def run(line):
    spec, _, trial = line.partition("|")
    who, mbit, rtt, *rest = spec.split()
    c = cores.get()
    who = {"new": "splitledger", "old": "splitledger:../start"}.get(who, who)
    secs = "12" if int(mbit) > 500 else "45"
    try: o = subprocess.run(["timeout", "55", "taskset", "-c", c, sys.executable, "-m", "benchmarks.links", "--repeats=1", "--seconds", secs, "--mbit-s", mbit, "--round-trip-ms", rtt, *["--" + r for r in rest], who], capture_output=True, text=True, env=os.environ | {"TRIAL": trial.strip()})
    finally: cores.put(c)
    out = o.stdout.splitlines()[-1].partition(": ")[2] or o.stderr[-150:]
    out = re.sub(r"ms until |steps/s|ms|beside it|[a-z]+ed |told |,", "", out)
    return f"{line} => " + re.sub(" +", " ", out)
if n < len(rounds) and rounds[n] == "LOOP":
    for who, trial in ("splitledger", ""), ("splitledger:../start", ""):
        o = subprocess.run(["timeout", "85", sys.executable, "-m", "benchmarks", who, "--repeats=1", "--steps=3000"], capture_output=True, text=True, env=os.environ | {"TRIAL": trial})
        print(trial, re.sub(" +", " ", (o.stdout + o.stderr[-200:])[-850:]))
elif n < len(rounds):
    print("\n".join(ThreadPoolExecutor(4).map(run, rounds[n].splitlines())))
