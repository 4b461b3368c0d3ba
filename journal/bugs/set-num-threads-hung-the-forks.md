# `torch.set_num_threads` hung the forks

**Found by** an independent test of researchers' interfaces.

**How it showed.** With that call in the network's module, `run` saved no step and never ended. With it in a `Dataset`'s module,
`replay` hung.

**Cause.** The call overrode the one thread that splitledger pins, and a process that forks after OpenMP's threads have started
waits for them for ever.

**Fix.** The function does nothing once a user's module is imported.

**Test.** `tests/learning/test_what_users_mean.py`.

**Cost.** A stored job whose `Dataset` asked for more threads may get other last bits when it is computed again. Its `replay` hung in 0.3.0, and we did not try one. A job's threads are set by `numerics.threads_a_pass`.
