# A model with dropout in an ignored output was refused

**How it showed.** torchvision's GoogLeNet was refused, because "the three parts give other logits than the whole model
does".

**Cause.** Its auxiliary heads draw random numbers, and the parts leave those heads out. The comparison gave both one
stream of random numbers, so the main head's dropout got another mask in each.

**Fix.** In the comparison, each kind of draw has a stream of its own: the same operation, shape and probability. A model
is still refused if an ignored output makes the very same kind of draw before the main output does.

**Test.** `tests/learning/test_same_answers.py`: `test_an_ignored_output_may_have_dropout_of_its_own`.

**Cost.** None.
