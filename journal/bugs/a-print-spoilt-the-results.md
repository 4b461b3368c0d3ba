# A `print` in a user's code spoilt the JSON and the CSV

**How it showed.** A tester of the clients and connectors found it. A `Dataset` printed one line. `splitledger.evaluate`
raised `JSONDecodeError`, and `predict` wrote that line as its table's heading.

**Cause.** The user's code shared the standard output with the results.

**Fix.** `evaluate`, `predict`, `held-out` and `fit` send what that code prints to the standard error.

**Test.** `test_what_a_dataset_prints_stays_out_of_the_results` in `tests/scans/test_users_datasets.py`.

**Cost.** None.

**Twins.** A tester of that fix found the same in `verify`, `replay`, `baseline`, `cuts`, `leakage` and `preflight`,
which now do so too.
