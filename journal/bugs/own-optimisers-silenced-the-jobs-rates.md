# A network's own optimisers silenced the job's learning rates

**How it showed.** With `SplitNetwork(optimisers=...)`, learning rates of 1e-9, 1e-3 and 1.0 in the job gave AUROCs of 0.977, 0.978 and
0.978. The noise between runs made that look like a real sweep.

**Cause.** A part with its own optimiser takes only the schedule from the job, and a rate of 0. Nothing compared the job's keys with
the network, or with each other. The same held for `optimiser`, `momentum`, `weight_decay` and `schedule`, for a rate of a part with no
trained weight, for `network.path` without `network.build`, for `data.held_out` with `data.npz`, for the keys of a folder of scans beside
a `Dataset`, and for a few more.

**Fix.** `config/idle_keys.py` refuses a new job with such a key, and says why the key cannot act and what to do. `run`, `provision`,
`submit`, `baseline` and `fit` ask it, and so does each node, in case the operator's machine could not build the network. A job that an
earlier release began is not refused. [The design](../idle-keys.md) says why the rates are refused and not applied.

**Test.** `tests/keys/table.py` has a row for every key, and `tests/keys/test_idle_keys.py` tries each command.
