import sys, time, shutil, math, json, os
from pathlib import Path
T=time.time(); END=T+790
from benchmarks import networks as N
from splitledger.config.job import Job, Disks
from splitledger.config.chosen import Chosen
from splitledger.protocol.disk_needs import DiskNeeds
W=85_056_000*4
def need(steps,h):
    z=[1+8*(n/(h-1))**1.7 for n in range(h)]
    j=Job(studies=tuple(32*max(1,round(steps*s/sum(z))) for s in z),trunk_servers=2,disks=Disks(mirror=True))
    j=j.with_chosen(Chosen(in_flight=max(4,math.ceil(16*9/sum(z)))))
    d=DiskNeeds(j,j.total_steps,W,3*W,0)
    return (d.needed_bytes(1,True)+d.taken_bytes(1,True))/2**30+1.2
free=float(os.environ.get("DRY") or shutil.disk_usage(".").free/2**30)
fit=[(s,h) for s in (4800,*range(4590,500,-200)) for h in (8,6,4) if need(s,h)<free]
tries=fit[:1]+([(590,3)] if need(590,3)<free else [])+[(72,8)]
print("free",round(free,1),[(t,round(need(*t),1)) for t in tries],flush=True)
if os.environ.get("DRY"): sys.exit()
usual=N._Costs.is_enough; seen={"t":0,"low":free}
def enough(self,looks):
    seen["low"]=min(seen["low"],shutil.disk_usage(".").free/2**30)
    over=usual(self,looks) or time.time()>END
    if looks and time.time()-seen["t"]>45:
        seen["t"]=time.time()
        print(f"{time.time()-T:.0f}s:{looks[-1].saved}/{looks[-1].version}/{free-shutil.disk_usage('.').free/2**30:.0f}G",end=" ",file=open("../trail","a"),flush=True)
    if over:
        print("peak disk GiB",round(free-seen["low"],1),flush=True)
        try:
            f=N.progress(N.read_facts(N.RunFolder(home/"run")),looks,4)
            f|=self.figures(f["studies_per_s"]/32)
            print("LIVE",json.dumps(f,separators=",:").replace('"',''),flush=True)
        except BaseException as e: print("live failed",repr(e),looks[-1:],self._memory_bytes,flush=True)
    return over
N._Costs.is_enough=enough
for s,h in tries:
    home=Path(f"build/v{s}-{h}").absolute()
    sys.argv=["n","vit-b16","--steps",str(s),"--hospitals",str(h),"--servers","2","--warm-rounds","4","--measure","cluster","--dir",str(home)]
    try: N.main(); break
    except SystemExit as e:
        print(str(e)[-300:],flush=True)
        if "this run needs up to" not in str(e): break
