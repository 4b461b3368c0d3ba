# Views averaged probabilities

**Found by** a review of the promises.

**How it showed.** The guide promises that a study has the mean of its views' logits. A model that ends with a sigmoid got the
mean of their probabilities, and an earlier change had only reworded the guide.

**Cause.** The mean was taken of whatever the head gave.

**Fix.** The network is first built for one view, and tried as any head is. The mean then undoes a sigmoid or a softmax, and
applies it again, in training, in scoring and in every export.

**Test.** `test_a_study_has_the_mean_of_its_views_logits` and the next two tests in `tests/learning/test_head_outputs.py`.

**Cost.** A network with views is built once more as a node starts. A stored job keeps the mean that trained its weights.
