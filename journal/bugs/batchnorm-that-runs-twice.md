# A BatchNorm layer that ran twice kept the statistics of its last call alone

**How it showed.** With one encoder for two views, `running_mean` ended as [-0.14, 0.29, 0.01, -0.08], and in plain PyTorch as
[0.21, -0.02, 0.17, -0.22].

**Cause.** A pass set each layer's momentum to 1 to learn its batch's statistics, so each call overwrote the one before.

**Fix.** A hook counts a layer's calls in a pass, and weighs them as PyTorch's momentum does. The pass reports the count if it is above 1, and the
step then moves the running statistics as far as that many calls would.

**Test.** `tests/learning/test_own_statistics.py::test_a_layer_has_the_statistics_of_plain_pytorch_however_it_is_called`.

**Cost.** None.
