# Settling added offsets to outputs that were not logits

A head may end with `LogSoftmax` if its loss is `nll_loss`. That loss falls for ever as the outputs rise, so each class got
an offset of about its number of studies, and the model then predicted the commonest class for everyone. A head that ends
with `Sigmoid` had an offset take its outputs below zero. `BCELoss` then raised an error, at every attempt to settle.

An offset beyond which the loss still falls is now shrunk whether or not labels are protected, and a loss that raises an
error for shifted outputs gets no offsets. `tests/learning/test_settling.py` has both cases.
