# A bare `state_dict` guessed at untrained findings

**Found by** a review of the promises.

**How it showed.** Every other export gave NaN for a finding that no label had trained. The user's own class gave a number that
looked like a probability.

**Cause.** Only the task's last layer withheld such findings.

**Fix.** The finding's offset is NaN, and goes into the last bias as any offset does. Without such a bias, the file has the tensor
`splitledger.offsets`, which `load_state_dict` refuses unless the user deals with it. `network.weights` starts such a bias afresh.

**Test.** `tests/learning/test_what_users_mean.py`.

**Cost.** Whoever trains such a file further in plain PyTorch must reset that bias.
