# Using the result

**The problem.** The trained model is in pieces: each hospital has its own bottom and head, and the
servers have the trunk. A hospital wants to score new scans, and to take a whole model away.

**The decision.** `predict` scores through the trunk servers, at a complete snapshot. `export` joins the
hospital's parts to a trunk that an operator has handed out, and writes a file that needs only PyTorch
(056e46d). None of the other ways below was built.

**A hospital could not tell a pending snapshot from a complete one.** What it hears of the log, its
*feed*, shows its own part and the trunk's, and nothing of the others. A new fact in every feed would have
done, but `predict` would then read a whole feed to learn one bit, or rest on the checkpoint of a hospital
that may have finished before the last part came in. So there is one more question, `AskSnapshots`, which
is empty. The answer is witnessed, and names no other hospital.

**The trunk's part comes from an operator.** Hospitals cannot fetch it, so an alliance decides who takes
the whole model away. The file may travel by any road, since the hospital holds it to the log's digest.

**What is exported** is a `torch.export` program. A state dict needs the network's code, and the stand-in's
is in this package; a pickled module is ruled out; TorchScript is deprecated. Only this one was built. Its
example inputs would be stored as a pickle, and are left out.

Two things had to be copied from training for the scores to match. The trunk is served with its look-ahead
added, so that is what is exported, and not the bare weights in the part. And the bottom is built with the
hospital's secret, because a buffer that is drawn once and never trained is in no snapshot.

The tests hold `predict` to the AUROC that the hospital reported for the same files, and the exported model
to `predict` within 1e-5, by running the example in the docs where this package cannot be imported.
