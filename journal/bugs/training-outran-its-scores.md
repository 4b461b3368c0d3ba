# Training outran the scores that were to stop it

**Symptom.** A job of 100 short epochs with `patience = 2` had its best score after epoch 16, and yet trained to its end. Its result was
still the best epoch.

**Cause.** A hospital settles and scores one batch at a time, while it trains with several steps in flight. With epochs of 16 batches, the
scores fell further behind with every epoch. Two hospitals had shared only 13 when training ended.

**Fix.** In a job with `patience`, a hospital submits no step while more than that many epochs, and two more, are unscored.
