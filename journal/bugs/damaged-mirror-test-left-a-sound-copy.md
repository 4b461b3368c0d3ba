# The test of a damaged mirror failed now and then

**How it showed.** `test_a_damaged_mirror_and_another_hospitals_cost_only_time` once found that the hospital had
restored its state from a mirror that should have been useless.

**Cause.** The test damaged only the mirror's checkpoints. On a quick machine the job finishes before the first copy, so
the mirror also has the final snapshot. A hospital now rightly restores from that.

**Fix.** The test damages every file of that hospital's mirror. Its job and its assertions are unchanged.

**Test.** That test, in `tests/faults/test_mirrors.py`.

**Cost.** None.
