# `baseline` froze the bottom, rounded the cut, and could fail on its last batch

**Who found it.** An independent test of a researcher's whole study, on release 0.3.0.

**What happened.** One hospital alone scored 0.916, but 0.898 if the job had `one_model`, so the gain from training together came out too
large. A pool that left one study for its last batch ended in BatchNorm's traceback.

**The cause.** The baseline kept the job's whole `[network]`. Only each hospital's last batch was checked, and not the pool's.

**The fix.** The baseline turns `one_model` and the rounding off. If the network cannot train on one study, the pool leaves that study out.

**The test.** `tests/learning/test_baselines.py`.
