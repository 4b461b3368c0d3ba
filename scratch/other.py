import json, subprocess, sys, time, shutil, ssl, re
from pathlib import Path
with open("count","a") as f: f.write("x")
n=len(open("count").read())
z=[1+8*(i/39)**1.7 for i in range(40)]
home=Path("build/o").absolute(); shutil.rmtree(home,ignore_errors=True); home.mkdir(parents=True)
(home/"job.toml").write_text(f'''studies = {[32*round(3000*s/sum(z)) for s in z]}
seed = {82150+n}
trunk_servers = 16
in_flight = 4
trunk_memory_mib = 1024
training.round_steps = 24
data.held_out = 64
network.build = "other:build"
network.path = "{Path(__file__).resolve().parents[1]}/benchmarks/shapes"
network.cut = "float32"
''')
if len(sys.argv)<2: sys.exit()
END=float(sys.argv[1]); run=home/"run"
def do(limit,*a):
    t=time.time(); limit=min(limit,END-t)
    if limit<5: return print(a[0],"skipped")
    with open(home/"said","w") as o: rc=subprocess.run(["timeout","-k","3",str(int(limit)),".venv/bin/splitledger",*a],stdout=o,stderr=o).returncode
    print(a[0],"rc",rc,round(time.time()-t),"s",(home/"said").read_text()[-(400 if rc else 170):],flush=True)
c=open("/proc/cpuinfo").read(); print(re.findall("(?:model name|cpu family).*",c)[:2],"avx512f" in c,ssl.OPENSSL_VERSION)
do(130,"run",home/"job.toml","--dir",run)
t=sorted(e["time"] for p in run.glob("history/*.jsonl") for e in map(json.loads,p.open()) if e["event"]=="saved")
a,b=len(t)//5,len(t)*4//5
print(len(t),"steps; steady",round((b-a)/(t[b]-t[a]),2),flush=True)
do(30,"verify",run)
if n==3 and Path.cwd().name=="candidate": do(120,"replay",run)
