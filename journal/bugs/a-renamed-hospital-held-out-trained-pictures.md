# With `[start]`, a renamed hospital held out pictures that had trained the trunk

**How it showed.** A tester of the clients and connectors found it. The second run had the same scans under another
hospital's name, and another fold held out. It reported an AUROC on 100 pictures that had all been trained on.

**Cause.** Each hospital inherited only the record of the hospital with its name.

**Fix.** On one machine, every hospital inherits the pictures that any hospital has trained on. On separate machines a
record never leaves its hospital, so the rule holds for each hospital's own studies, as the guide now says.

**Test.** `test_a_renamed_hospital_holds_out_no_picture_that_has_trained_the_weights` in
`tests/scans/test_lost_sides.py`.

**Cost.** Each inherited record is as large as all of them together.
