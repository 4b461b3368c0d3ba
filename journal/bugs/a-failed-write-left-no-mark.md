# A failed write left a node file without `own_mark`, in silence

**Who found it.** An independent test of failing disks, on release 0.5.0.

**How it showed.** After one ENOSPC, `certificate request` exited 0 without a warning, and the file had no mark.

**The cause.** The command passed over every `OSError`, though it meant only a read-only file.

**The fix.** A read-only file gets a warning that says what to add. Any other error ends the command.

**The test.** `tests/boundary/test_gate.py`.

**The cost.** None.
