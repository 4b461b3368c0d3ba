# A retired hospital's refused rebuild was started again for ever

**How it showed.** A reader of the code suspected it, and a test then showed it. The test plays the refusals. We did not
find a way to make honest servers refuse for good.

**Cause.** `serve` took the refusal for a retirement, and gave up a duty that was not the one that it was running. So it
started the rebuild again at once, and the later job waited for it without end.

**Fix.** A server may only be behind with the queue, so the rebuild is still tried again. After ten minutes of refusals it
counts as failed. The later job tries once more, and then reports that it fails at this hospital.

**Test.** `test_it_gives_up_a_rebuild_that_the_servers_keep_refusing` in `tests/installation/test_retired_heirs.py`.

**Cost.** None.
