# A hospital's restart took longer with every snapshot

**How it showed.** Whoever checked the promises found it, in a scenario of their own. It breaks L8. With `keep_best` and
a head of 0.6 MB, a restart took 3.8 s of processor time after 20 snapshots and 6.9 s after 100. With a head of 2.6 MB
it took 15 s after 51 snapshots, and once as long before the first checkpoint. Nothing is lost, and no answer is wrong.

**Cause.** Before it joined, a hospital read and checked all its records and the file of every snapshot. With no checkpoint yet, it also looked up every possible snapshot.

**Fix.** A part of the time went into [searches that read whole snapshots](a-search-reads-whole-snapshots.md), which new records no longer make. The hospital now lists its
snapshots, and checks only the last eight before it joins. It checks the others and its records beside training, then hourly, and before it ends. If it cannot mend an older part
from its own disk, it notes that part and starts again, and that start mends it as before. The hourly check is new, so a running hospital now finds its own decay.

**Test.** `test_a_restart_checks_many_snapshots_only_later` and `test_an_old_part_is_checked_and_mended_once_the_hospital_has_joined`.

**Cost.** Damage to an old part costs one more restart. The checks take as much processor time as before, and we did not time the restart again.
