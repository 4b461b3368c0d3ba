# Another party's words in an error could pass for a further line

**How it showed.** An error that held a line break and `error: This hospital has been retired` printed that as a line of its
own. `serve` takes the last such line for the reason why a job's process has ended.

**Cause.** An error may have line breaks of its own, so they were all kept.

**Fix.** Every line of an error but the first is indented, and `serve` no longer strips the indentation.

**Test.** `tests/installation/test_thieves_and_liars.py`: `test_no_words_in_an_error_pass_for_a_further_line`.

**Cost.** None.
