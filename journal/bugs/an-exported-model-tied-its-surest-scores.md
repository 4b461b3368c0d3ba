# An exported model tied its surest scores

**Symptom.** `predict model.pt2` and `evaluate model.pt2` gave exactly 1 for every logit above about 17, although the same commands on
the run told those studies apart. The ties change the AUROC, and a threshold near 1 that `evaluate` had found in the run then calls other
studies positive. No release had this.

**Cause.** The run turns logits into probabilities in float64. The file's last layer does so in float32, and its result was only widened
afterwards.

**Fix.** Both commands cut that layer off the loaded graph, and apply the task in float64. The file itself is unchanged, so whoever loads
it with PyTorch or as ONNX still gets float32.

**Why the file keeps float32.** No float32 lies between 1 - 6e-8 and 1, so only an output in float64 can tell such scores apart. The
file now gives what the user's own model and `sigmoid` give in plain PyTorch. With float64, `torch.allclose` and `binary_cross_entropy`
raise an error beside a float32 tensor, and a second output would break every caller that unpacks one. That would break far more
programs than the ties harm.

**Since 0.5.0,** `export --logits` writes a file that ends with the logits, in any of the three forms. `predict`, `evaluate` and `calibrate` take
such a `.pt2` file as they take any other. `tests/learning/test_exports_as_predicted.py` shows both.
