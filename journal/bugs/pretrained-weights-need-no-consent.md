# Pretrained weights gave the servers the bottom, with no consent

**How it showed.** A job with `network.weights` passed a policy without `allow_common_start`, although the servers then
know the first weights of every bottom.

**Cause.** The policy looked only at `privacy.common_start`.

**Fix.** Both keys need `allow_common_start`.

**Test.** `tests/boundary/test_policy.py`: `test_pretrained_weights_are_a_common_start`.

**Cost.** Hospitals must set that key for such a job. `run` and `provision --trial` set it for them.
