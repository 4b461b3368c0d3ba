# A module's seed counted only once

**Found by** an independent test of the commands that users give.

**How it showed.** A `Dataset`'s module began with `torch.manual_seed(42)`. `evaluate` and `replay` then said that the
second hospital's untouched studies had changed.

**Cause.** Only a process's first call imports the module. Later calls drew from our seed of 0.

**Fix.** Every call begins from the generators' states after the import, which is what a hospital's own process has
always had.

**Test.** `test_a_seed_in_the_module_counts_for_every_call` in `tests/scans/test_reading_again.py`.
