# A machine that returned never reported its open steps

**How it showed.** A hospital's machine failed with steps open, and a spare machine trained on from the mirror. The
first machine returned and took the newer state from the mirror. Nobody ever reported its open steps.

**Cause.** The history dropped open steps that lay before the checkpoint, since the feed is heard only from there.

**Fix.** Such steps stay open, and the hospital reads the feed from its start for their outcomes before it does anything
else.

**Test.** `tests/simulation/test_mirror_losses.py`:
`test_a_machine_that_returns_reports_its_open_steps_although_the_mirror_is_past_them`.

**Cost.** That one start reads the hospital's feed as far as those steps, at 64 facts a request.
