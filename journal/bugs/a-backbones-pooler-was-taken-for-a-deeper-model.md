# A backbone's spare pooler was taken for a deeper model

**Found by** a trial of the new refusals on MONAI's and Hugging Face's networks.

**How it showed.** A `ViTModel` with `add_pooling_layer=False` could not start from weights that had the pooler.

**Cause.** [The check for deeper weights](deeper-weights-were-loaded-in-part.md) refused every further layer of a module that lies in the bottom and the trunk.

**Fix.** A module that holds both the bottom and the trunk may lack a layer whose name does not end with a number. A list of blocks that is cut short is still
refused, as it cannot be told from the wrong file. The message now says that `nn.Identity()` in their place is accepted.

**Test.** `test_a_backbone_may_do_without_the_pooler_of_its_checkpoint` in `tests/learning/test_what_users_mean.py`.
