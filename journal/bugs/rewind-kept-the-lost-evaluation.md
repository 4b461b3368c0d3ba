# After `rewind`, a hospital shared the evaluation of the lost model

**How it showed.** An independent test of the operator's tools restored the servers. The alliance's table then had an AUROC of
0.975 for a model that scores 0.631.

**Cause.** `serve` stores the first evaluation that it shares, and repeats that one. `rewind` left the file.

**Fix.** `rewind` sets it aside.

**Test.** `test_rewind_forgets_the_evaluation_of_the_lost_model` in `tests/boundary/test_gate.py`.
