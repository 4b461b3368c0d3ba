# `splitledger.train` dropped keys of inner tables, and hid a `Dataset` from the nodes

**Who found it.** An independent test of a researcher's whole study, on release 0.3.0.

**What happened.** One option in the call dropped the job file's other options, and one condition in `scans.only` let test rows into
training. A `Dataset` in the working folder passed every check, and then no hospital could import it.

**The cause.** Only one level of tables was merged. Only the launcher had the working folder on its path.

**The fix.** Tables are merged at every level. If the `Dataset` lies in the working folder, the call records that folder as `scans.path`.

**The test.** `tests/evaluation/test_keys_of_train.py`.
