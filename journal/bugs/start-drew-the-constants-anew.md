# `[start]` gave the earlier weights other constants

**How it showed.** A model with a fixed random projection had reached an AUROC of 0.81. A run that started from it with
another `seed` and learning rates of 0 scored 0.21, and nothing was said. With the same seed it scored 0.81.

**Cause.** A snapshot holds only parameters and running statistics. Every other tensor comes from the build, and so follows
`seed`, `privacy.common_start` and the file that `network.weights` names. The new job could change all three.

**Fix.** `run` and `submit` build the new job's network with the earlier seed and the earlier choice of a common start, and
refuse the job if the same weights then give other outputs. They refuse another file of weights, or none, if the model has
buffers that such a file sets.

**Test.** `tests/scans/test_inherited_models.py`: `test_a_setting_is_refused_only_if_it_would_draw_a_constant_anew`,
`test_pretrained_weights_must_stay_if_they_have_set_a_buffer`, and one test each for `run` and `submit`.

**Cost.** If one of the three keys differs, the network is built a few more times, and `submit` needs all that it imports.
`network.weights` must stay even if the file's buffers equal the build's own. Changes to the code or its options were
[at first not compared](an-edit-drew-the-constants-anew.md).
