# Open: after a fault on a full machine, a small site can wait for 10 s

**How it showed.** In [the whole main job with faults](../release-0.5-apart.md#with-faults-on-the-releases-source), all 60 nodes shared 32 busy cores. The smallest hospital had a gap of 7.4 s at about the time of a server's rollback, and one of 8.1 s
just after it had resumed from the blackout. The sixth smallest had one of 10.0 s, which began a second after a new coordinator was elected. The promise is 5 s. Each logged that it was "waiting for a trunk server to accept a step", and no step was refused in those gaps.
Release 0.4.0 had a gap of 8.9 s in a similar run.

**Cause.** It is not traced. We suspect `Timetable._longest_wait_s`, which lets a small site wait for longer the slower the job seems, and a plan's times are long just after a fault.

**Test.** There is none yet, as we have not reproduced it in the simulator.
