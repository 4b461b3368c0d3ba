"""One main job in small, with where its longest gaps lie."""
import json, sys, tempfile, itertools, time
from pathlib import Path
from benchmarks import processor
from benchmarks.__main__ import scaled_job
from benchmarks.heat import BUILD, Heat
from msgspec.structs import replace
from splitledger.config.folder import RunFolder
BUILD.mkdir(exist_ok=True)
job = replace(scaled_job(int(sys.argv[1]), int(sys.argv[2]), 4, int(sys.argv[3])), seed=907)
with tempfile.TemporaryDirectory(dir=BUILD) as home, Heat(job, RunFolder(Path(home, "run")), 30) as heat:
    p = heat.start(sys.executable, "-P", "-m", "splitledger", "run", heat.job_file, "--dir", heat.folder.root)
    r = heat.time_job()
    heat.until(lambda: p.poll() == 0)
    report = json.loads(heat.folder.report.read_text())
    print(processor.described()[:70], round(r["steady_steps_per_s"]), round(report["steps_per_s"]), "cpu", round(r["cpu_ms"]), report["staleness_steps"], report["auroc"]["mean"], "refused", report["refused_steps"])
    print(", ".join(f"{k} {sum(v.values()):.1f}" for k, v in r["cpu_ms_by_thread"].items() if sum(v.values()) > .3))
    H = {f.stem[9:]: [json.loads(l) for l in f.open()] for f in (heat.folder.root / "history").glob("*.jsonl")}
    t0 = min(l[0]["time"] for l in H.values())
    S = {h: [l[0]["time"] - t0] + [x["time"] - t0 for x in l if x["event"] == "saved"] for h, l in H.items()}
    gaps = sorted(((b - a, h, a, i, len(s) - 1) for h, s in S.items() for i, (a, b) in enumerate(itertools.pairwise(s))), reverse=True)
    for some in [g for g in gaps if g[2] < 8][:5], [g for g in gaps if g[2] >= 8][:8]:
        print("; ".join("%.2f h%s at %.1f step %d/%d" % g for g in some))
    every = sorted(t for s in S.values() for t in s[1:])
    print("all", [(round(g, 2), round(a, 1)) for g, a in sorted(((b - a, a) for a, b in itertools.pairwise(every)), reverse=True)[:3]], "first", round(every[0], 1), "last joins", round(max(s[0] for s in S.values()), 1), "ends", [round(S[h][-1]) for h in sorted(S, key=int)[::3]])
    print([sum(k <= t < k + 1 for t in every) for k in range(int(every[-1]) + 1)])
