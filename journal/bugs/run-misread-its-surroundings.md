# `run` failed with its terminal, and missed a quota of processors

**Who found it.** An independent test of the project as others deploy it.

**What happened.** A `run` that outlived its terminal exited with 1, and blamed a disk. Under systemd's `CPUQuota=` or Slurm, `run` sized its job for all
the machine's cores.

**The cause.** A write to a closed terminal fails with the error of a failing disk. And only the topmost control group of version 2 was read for the quota.

**The fix.** `run` drops what a terminal does not take, as its results are in its folder. The quota comes from the same groups as the limit on memory: the process's
own, and all above it, in either version.

**The tests.** `tests/cluster/test_surroundings.py`.
