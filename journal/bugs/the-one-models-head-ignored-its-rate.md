# The one model's head ignored its learning rate

**How it showed.** An independent test of users' models found it. With a rate of 0, a pretrained head moved by 60%.

**Cause.** The rules for the trunk's pretrained weights also covered the head that had joined it.

**Fix.** They cover only the network's own trunk.

**Test.** `tests/learning/test_one_model_rules.py`.

**Cost.** A stored job keeps the old arithmetic.
