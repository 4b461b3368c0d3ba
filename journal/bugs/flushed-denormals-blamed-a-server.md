# `torch.set_flush_denormal(True)` made `replay` blame a sound server

**How it showed.** An independent test of users' models found it. With that call in the network's module and tiny gradients, `replay` failed
at round 1.

**Cause.** A server adds gradients in a process that never runs the user's code, and `replay` added them in one that had.

**Fix.** Sums are always made without the flag, which mends the replay of stored runs. In a new job the call does nothing, and the flag is
cleared after any user's code is loaded, since it holds only for the threads that have inherited it.

**Test.** `tests/learning/test_denormals.py`.

**Cost.** A new job that has many denormal numbers may be slower on some processors.
