# Jobs that a hospital never joined spent its budget

**How it showed.** An independent test of the defaults found it. A job that was declined in time, or a `first` that was
never started, made a sound job fail.

**Cause.** Every job that had begun anywhere counted.

**Fix.** A job counts if it was ever open to this hospital, or left a trace there. A hospital that has never joined any
job notes those that it has left.

**Test.** `tests/installation/test_consent.py`.

**Cost.** A job that was open to the hospital counts even if nothing left, as a lost disk could hide that.

A test of this fix found that declining a cancelled `first` later made the note void. The note now holds then too.
The same test passed the limit with `retry` and `start`, so the first job's process now checks the total itself.
