# A model that uses `len(x)` in a shape could not be exported as a program

**How it showed.** `export --out model.pt2` refused such a model, although it does not branch on the batch's size.

**Cause.** Python's `len` must return a plain number, so `torch.export` fixed the size of the batch.

**Fix.** A traced `forward` is exported from its recording, which follows the batch's size. While other layers are
exported, `len` asks for the shape in their modules, and in the files of the network's code from which those import a function or a class. The
program is also tried on a full batch.

**Test.** `tests/learning/test_same_answers.py`: `test_every_way_to_a_prediction_gives_the_same`, with the habits that
use `len`.

**Cost.** None.
