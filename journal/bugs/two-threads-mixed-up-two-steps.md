# Two threads mixed up two steps

**How it showed.** An independent test of users' models found it. With a hook that wrote to a global, or a loss that wrote to its
attributes, `replay` diverged and a rebuild stopped.

**Cause.** Each thread had its own copy of a part, but not of globals or of the loss.

**Fix.** One lock surrounds a user's forward pass and loss. A bottom has a copy of its own for each step.

**Test.** `tests/learning/test_every_pass.py`.

**Cost.** See [the design](../no-trial-vouches.md).
