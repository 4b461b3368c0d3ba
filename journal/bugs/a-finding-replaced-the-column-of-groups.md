# A finding called `group` replaced the patients' groups in `evaluate`'s table

**How it showed.** A tester of the clients and connectors found it. The figures were right, but could not be worked out
again from the table.

**Cause.** The two columns had one name.

**Fix.** Such a finding's column is called `predicted_group`, and likewise for `patient`.

**Test.** `test_a_finding_that_is_called_group_leaves_the_patients_groups` in `tests/scans/test_users_datasets.py`.

**Cost.** None.
