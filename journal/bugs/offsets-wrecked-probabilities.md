# Settling wrecked models that give probabilities

**How it showed.** An independent test of the known bugs found it. A softmax classifier found none of 155 pneumonias. Other tests
saw a U-Net's Dice fall from 0.97 to 0, and negative probabilities.

**Cause.** Offsets were added to any outputs whose loss raised no error.

**Fix.** Offsets are fitted and added only to logits. Those that release 0.3.0 stored for other outputs are replayed, but not
applied.

**Test.** `tests/learning/test_head_outputs.py`.

**Cost.** See [the design](../checked-offsets.md).
