# A node file that was being written made `serve` decline a job for good

**Found by.** An independent test of the operator's tools.

**How it showed.** A script wrote the node file again and again, with the same text. With `answer_automatically`, about one writing in
a hundred made `serve` decline a job that waited for a person, because "`name` is missing".

**Cause.** Every `BadInputError` of the checks counted as a broken limit, although the checks also read files. The same mistake could
leave the first job out of the total of ε, and so approve a job above the limit.

**Fix.** A job that breaks the hospital's terms raises `AgainstPolicyError`, and nothing else leads to an answer or discounts a job.

**Test.** `test_a_file_that_cannot_be_read_just_then_changes_no_answer` in `tests/installation/test_consent.py`.

**Cost.** None. A half-written file that is valid by itself still counts as the hospital's policy, as nothing tells it from an edit.
