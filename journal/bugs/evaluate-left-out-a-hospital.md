# `evaluate` left out a hospital whose state folder was lost

**How it showed.** A tester of the clients and connectors found it. On one machine, the command exited with 0 and never
named that hospital.

**Cause.** It passed over every hospital without a state folder, which is right only for kits that were gathered in one
folder.

**Fix.** On one machine, it takes every hospital of the snapshot, and stops at one that it cannot score.

**Test.** `test_a_hospital_whose_state_is_lost_is_not_left_out_in_silence` in `tests/evaluation/test_evaluate.py`.

**Cost.** The others must then be named with `--hospital`.
