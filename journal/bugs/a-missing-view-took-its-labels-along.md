# A view whose file was missing took its study's labels along

**Who found it.** An independent test of hospitals' tables.

**What happened.** With views and `skip_missing_files`, a study whose labels stood only in the skipped row was scored as healthy. If that row held the study out, it was trained on.

**The cause.** The labels were kept for a view that `scans.only` left out, and not for one that was left out in the other way.

**The fix.** One rule now covers every row that is not used. A missing file has no header to name its patient, so its row joins the one study that has its ID.
[A later fix](a-missing-view-of-nobody-was-passed-over.md) covers short IDs, and IDs that several patients have.

**The test.** `test_it_keeps_those_of_a_view_whose_file_is_missing`.
