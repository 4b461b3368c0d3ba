# The weights of a deeper model were loaded in part

**Found by** an independent test of researchers' interfaces.

**How it showed.** `network.weights` had five blocks of the trunk, and the model had two. Three were dropped without a word.

**Cause.** Only the model's own names were looked for in the file.

**Fix.** A new job is refused if the file has a further layer inside a module of the bottom or the trunk. An old head, or a
further buffer, is still passed over. A later test noticed that a bias was dropped too if its layer was made without one. That is now refused as well.
So is any weight that a layer has set to `None`, even an unused token. A layer that keeps no trace of it, as `LSTM(bias=False)` does, was [noticed only later](a-further-layer-of-an-lstm-was-dropped.md).

**Test.** `tests/learning/test_left_out.py`.

**Cost.** Whoever means to drop layers must delete them from the file.
