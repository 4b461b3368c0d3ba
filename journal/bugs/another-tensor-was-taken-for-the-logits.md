# Another tensor was taken for the logits

**Found by** a review of the promises.

**How it showed.** A model that returned `{"other": ..., "logits": ...}` had `other` trained and scored, if its shape fitted.

**Cause.** The first tensor is the logits, whatever its name.

**Fix.** A new job with such a model is refused. Tensors without that name still go by their order, as the guide says and as
MONAI's and torchvision's models need.

**Test.** `tests/learning/test_what_users_mean.py`.

**Cost.** None.
