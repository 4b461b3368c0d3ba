# A `Dataset` that was split at random could never be evaluated or replayed

**How it showed.** A tester of the fixes found it. The function returned `random_split(...)` without a generator. `run`
exited with 0, and `evaluate` and `replay` then said that the studies had changed.

**Cause.** Each process drew another split.

**Fix.** The function is called with the global generators of PyTorch, NumPy and Python seeded. A later tester
found the same loss with `list(set(patients))`, whose order Python draws anew in each process. So a command that may read studies now starts
itself again with `PYTHONHASHSEED=0`, unless the user has set that. For every other source of chance, such as `default_rng()`, two forked processes make
the `Dataset` before a new job first trains. The job is refused if their lengths, or any of eight pictures of each, differ.

The next tester broke both parts. The usual `seed_everything()` sets `PYTHONHASHSEED`, which the hospitals of `run` then inherited. And the forked process
waited for ever for the idle workers of joblib. Children now get the seed by a variable of our own, and the fork ends its workers. `splitledger.train` passes on only a seed that
the script itself was started with. The fork also has a temporary folder of its own, as it had left unpacked scans behind.

**Test.** `test_a_function_that_shuffles_gives_the_same_studies_every_time` and the next two in `tests/scans/test_users_datasets.py`.

**Cost.** A new job's `Dataset` is made twice more, and most commands start Python twice.
