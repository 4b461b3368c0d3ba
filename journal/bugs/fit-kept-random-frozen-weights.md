# `fit` after `[start]` kept random frozen weights

**How it showed.** An independent test of a study found it by reading.

**Cause.** A job with `[start]` freezes layers to keep an earlier run's weights. A hospital outside the run has not got those, so its layers stayed
as they were drawn.

**Fix.** For such a job, `fit` trains each frozen layer of the bottom and the head whose weights depend on the seed, and says so. Pretrained layers
and constants stay frozen.

**Test.** `tests/keys/test_in_one_process.py`: `test_fit_trains_what_was_frozen_only_to_keep_an_earlier_runs_weights`.

**Cost.** `fit` builds the network once more.
