# Two spellings parted a patient

**Found by** an independent test of scans and tables.

**How it showed.** With `UK-HD-0017` and `UK-HD-17`, 43 of 49 held-out studies were of trained patients.

**Cause.** One form of an ID served both to prove that two studies are one patient's, and to keep them together. So it
had to be cautious.

**Fix.** The draw also links looser forms, from the table and from headers. A hospital's own division is not refused for
those, since `1-23` and `12-3` may be two patients, but it gets a warning.

**Test.** `test_the_draw_parts_no_two_spellings_of_a_patient` in `tests/scans/test_doubtful_tables.py`.

**Cost.** The cache has three more digests for a scan, so each scan is decoded once more. Patients that are linked
wrongly count as one in the intervals.
