# The one model predicted the class that no study had

**Found by** an independent test of users' models. No release had it.

**How it showed.** `predict` and `evaluate` on the run differed from the export. With a head that ends in `LogSoftmax`,
all 300 studies got the class that none had.

**Cause.** The servers blank an untrained output, which tells the hospital of it. A softmax took that blank for a logit
of 0.

**Fix.** For classes and masks, the servers send the true logit, and its last bit says whether it is trained.

**Test.** `test_a_hospital_scores_with_the_true_logit_of_a_class_that_no_study_had` in
`tests/learning/test_one_model_rules.py`.

**Cost.** When such a model scores, its logits lose their last bit. Training is unchanged.
