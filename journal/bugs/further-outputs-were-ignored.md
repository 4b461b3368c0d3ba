# A model's further outputs were ignored, and nothing said so

**How it showed.** A model with deep supervision or an auxiliary classifier trained only its first output. The layers behind the others were exported as they had been drawn.

**Cause.** The recording took the first tensor that `forward` returned, and only the manual said so.

**Fix.** The test before training warns if `forward` returns more tensors in either mode, and names the weights that are never trained.

**Why it is not refused.** Many published models return their hidden states too, and train as they should.

**Test.** `tests/learning/test_left_out.py`.
