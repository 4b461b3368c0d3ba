# A hospital that took the operator's node file took its policy too

**Found by.** A review of the privacy page.

**How it showed.** A node file from the operator was copied over the hospital's. Its `[policy]` applied at once, and so did its
`Dataset` and its mirror.

**Cause.** A replaced file looked like an edited one.

**Fix.** `certificate request` writes a random `own_mark` into the file. Edits keep that key, also those of a script that parses
the file. Once the hospital has started with a mark, every reader refuses a file that lacks the mark and changes the policy, the
scans or a folder. The message names the keys, and the line that accepts them.

**Tried and rejected.** To refuse every file without the mark would break the guide of 0.3.0, by which a hospital copies its
settings into the operator's file. To begin at the request would refuse a site that writes its file from a template.

**Test.** `test_a_node_file_from_elsewhere_changes_no_setting_of_the_hospital` and the test after it, in
`tests/boundary/test_gate.py`.

**Cost.** A kit of 0.3.0 gets its mark at its next `certificate request`, or when the hospital writes one. The program does not
edit the node file otherwise.
