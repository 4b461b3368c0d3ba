# An output that no label had trained was shown as a probability

**How it showed.** A hospital whose column for a finding was empty still got a probability for it. Its AUROC was 0.59
and 0.65 in two runs, where a hospital that labelled the finding had 1.00 on the same scans. Likewise `predict` copied
one grey picture into a model of two views, age and sex, and exited with 0.

**Cause.** Nothing recorded what a hospital's weights had been trained on.

**Fix.** The hospital's state has a flag for each finding, and one for grey scans (`learning/untrained.py`).
[The design](../pictures.md#what-a-model-was-never-trained-on) has the options. The reader also copies a grey picture
into no channels but red, green and blue (`data/channels.py`).

**Test.** `tests/tasks/test_untrained.py` and `tests/scans/test_channels.py`.
