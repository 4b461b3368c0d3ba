# A full server deleted its sums because another history was pruned

**How it showed.** The new test that sets servers of two histories against each other found it.

**Cause.** A server whose disk cannot take the log frees it by asking the other servers what they have pruned. It compared only the generation, and in a running job nothing.

**Fix.** The server goes by another's word only if each log has the other's chain hash where the shorter one ends.

**Test.** `tests/trunk/test_other_histories.py`.
