# After an upgrade of PyTorch, a hospital no longer kept its finished models

**How it showed.** A tester of the operator's tools found it. A lost mirror stayed empty, and a lost state folder did
not get its model back from the mirror.

**Cause.** A hospital fell back on merely keeping its model only if its studies had changed. Other numerics or other
code were a plain error.

**Fix.** It falls back for those too.

**Test.** `test_a_finished_model_is_still_kept_after_an_upgrade` in `tests/scans/test_restoring.py`.

**Cost.** None.
