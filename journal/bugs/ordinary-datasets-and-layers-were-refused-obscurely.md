# Three ordinary things were refused with errors that did not help

**How it showed.** A tester of the clients and connectors found it. `predict` could not import a `Dataset` from the
working folder. The result of `random_split` gave an error of NumPy's, and `SyncBatchNorm` one of PyTorch's.

**Cause.** `predict` looked only in the run's `scans.path`. A pair had to be a tuple. `SyncBatchNorm` needs a counter
that splitledger removes.

**Fix.** `predict` looks in the working folder if the run names none. A list of two `Dataset`s is a pair.
`SyncBatchNorm` is refused by its name, with the layers to use instead.

**Test.** `tests/scans/test_users_datasets.py`, and `test_a_layer_for_distributed_training_is_refused_by_its_name` in
`tests/learning/test_users_habits.py`.

**Cost.** None.
