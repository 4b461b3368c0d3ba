# A node file that was being written made `serve` decline a job for good

**Found by.** An independent test of the operator's tools.

**How it showed.** A script wrote the node file again and again, with the same text. With `answer_automatically`, about one writing in
a hundred made `serve` decline a job that waited for a person, because "`name` is missing".

**Cause.** Every `BadInputError` of the checks counted as a broken limit, although the checks also read files. The same mistake could
leave the first job out of the total of ε, and so approve a job above the limit.

**Fix.** A job that breaks the hospital's terms raises `AgainstPolicyError`, and nothing else leads to an answer or discounts a job.

A test of that fix wrote the file a line at a time. Half of it was then a valid file with stricter terms, and the job was declined
again. So `serve` now answers only if the file from which it read the policy has stayed unchanged for 2 s.

**Test.** `test_a_file_that_cannot_be_read_just_then_changes_no_answer` and the test after it, in `tests/installation/test_consent.py`.

**Cost.** An automatic answer comes up to 2 s later after an edit. Nothing tells a longer pause of the writer from the end of its edit.
