# A hospital never rebuilt its snapshots of a job that had failed

**Found by.** An independent test of the hospital.

**How it showed.** A hospital without a mirror lost its state disk after a job was cancelled. Its part of a complete
snapshot never came back, and the empty folder was noted as whole.

**Cause.** For a job without a final snapshot, `serve` only copied between the state folder and the mirror.

**Fix.** After that copying, the hospital reads its feed, and compares the parts that it has filed with its files. That
needs no code and no study, so a site whose studies have changed is not troubled. Only if a part is lacking does a
second process follow the log to its end, without joining.

**Test.** `tests/installation/test_upkeep.py`, `test_a_hospital_asks_the_log_what_it_lacks_and_then_rebuilds`, and
`tests/installation/test_lost_folders.py` on real processes.

**Cost.** The check of such a job needs a trunk server, and adds `Follow` lines to the egress record.
