# `add-server` asked for a server that had left

**How it showed.** A tester of the operator's tools suspected it. trunk-2 was enrolled and drained while a job ran on two
other servers. `add-server` then refused trunk-3, accepted trunk-2, and advised starting it.

**Cause.** A job's log numbers its servers without a gap, and knew nothing of trunk-2.

**Fix.** The command itself adds the servers that have left, which `serve` retires, and then the one that was named.

**Test.** `tests/installation/test_adding_past_a_gap.py`.

**Cost.** `status` lists those servers as retired.
