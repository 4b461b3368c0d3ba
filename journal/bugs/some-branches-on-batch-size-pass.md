# Some traced branches on the batch's size passed the check

**How it showed.** The check accepted a traced `forward` with `if len(x) > 4: x = x.detach()`, and one with
`if not self.training and len(x) == 5`. The parts then did for every batch what the model does for two studies.

**Cause.** Python's `len` gives a plain number, so a recording cannot see a branch on it. Such a branch showed only if it
changed the numbers of the untrained model, at one of the few sizes at which the parts were compared with the whole.

**Fix.** `learning/network/sizes.py` lists the calls of the traced code for every size up to `batch_size`, in training
and in `eval`. Each list must be the recorded one. Otherwise the model is refused, with the `forward` and the size. A size
is first rehearsed on tensors that hold no values, and only a real pass can refuse it. Code that asks a tensor for nothing
cannot branch, and is spared all this.

A branch that only switched `autocast` on, or changed a setting of a layer, made the same calls and still passed. Each
call is now listed with the state of `autocast`, and a layer's first call with that layer's numbers and strings.

A rehearsal assumes that the shapes which an untraced layer returns follow the batch's size in a straight line.

**Test.** `tests/learning/test_same_answers.py`: `test_every_traced_branch_on_the_size_of_the_batch_is_refused`,
`test_a_branch_for_a_last_batch_of_one_study_is_refused_before_it_matters` and
`test_a_model_may_ask_for_the_size_of_the_batch_if_no_batch_takes_a_branch`.

**Cost.** If the traced code asks for a shape, `run` and each hospital take some seconds longer to start. If it cannot be
rehearsed, as when it indexes by a mask, every size takes a real pass. A branch that does no harm is refused too.
