# A BatchNorm layer could score by statistics that no pass had measured

**How it showed.** Once each hospital's statistics were measured on each snapshot, three kinds of model got wrong ones.
A layer that is called as `norm.forward(x)` kept nine tenths of its first statistics in the trunk, and moved ten times
too slowly in a bottom or a head. A layer that some passes leave out, as with stochastic depth, had its first statistics
averaged in for each such pass. And a job with `[start]` that froze a layer of the trunk scored by a mean of 0 and a
variance of 1, although the earlier run had trained with others.

**Cause.** The trunk's own running statistics stay as they began. Measuring took them for a batch's wherever the layer's
hook had not run, and `[start]` handed them on as if they were trained.

**Fix.** A layer's momentum is 1 until its hook says otherwise. A pass counts only for the statistics that it has
changed. A trunk's state marks the statistics that its weights have left behind, and a job that would freeze one of those
is refused, since no one set suits all hospitals.

**Test.** `tests/learning/test_own_statistics.py`:
`test_a_layer_has_the_statistics_of_plain_pytorch_however_it_is_called`,
`test_a_pass_that_leaves_a_layer_out_adds_nothing_to_its_statistics` and
`test_a_run_cannot_freeze_statistics_that_the_run_before_it_did_not_keep`.

**Cost.** A file of statistics has a count for each tensor, and a trunk's state has the marks. The refusal comes from the
trunk servers as they start.
