# A failure told one label

**Found by** an independent test of the default settings.

**How it showed.** Two hospitals differed in their only hernia. At ε = 0.1, one trained and the operator saw the other
fail.

**Cause.** The node refused a job by the true labels: for a finding that no label names, a misspelt name, a value
outside the job's range, or a study outside its classes. A variable could ask the same of a column of labels.

**Fix.** In a protected job the node takes such a value as unknown, and warns in its own log (`data/doubts.py`). The
commands that a person gives refuse instead. Having no case of a finding is refused by none of them.

**Test.** `test_no_protected_label_makes_a_node_fail` in `tests/scans/test_doubtful_tables.py`.

**Cost.** A hospital that starts its first job without `preflight` or `describe` may train with many unknown labels.
Faults in a table's layout still stop the node.
