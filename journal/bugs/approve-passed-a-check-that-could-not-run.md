# `approve` passed a check that could not run

**How it showed.** An independent test of the PACS connector approved a protected job while the PACS was down. It trained with 15 of 20 positive
labels unknown.

**Cause.** The check passed over every error of the listing, as no label could have caused it.

**Fix.** The job is not approved unless the table could be listed, and the PACS has answered for each row.

**Test.** `test_labels_that_cannot_be_checked_are_not_approved` and the next in `tests/scans/test_pacs_replies.py`.

**Cost.** A protected job can be approved only while the hospital's table and PACS can be read.
