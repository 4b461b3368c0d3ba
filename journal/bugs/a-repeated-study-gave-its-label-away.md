# A repeated study sent its label with new noise each time

**Who found it.** An independent test of the boundary, on release 0.5.0.

**How it showed.** A `Dataset` listed each study 15 times. At ε = 1 a majority vote got 97% of the labels, and `spent` said 1.

**The cause.** Only a table's rows counted as repeats. Any other copy of a picture was given noise of its own. If only positive studies are
repeated, the count alone is the label.

**The fix.** A new protected job trains on each picture once, whatever its labels and IDs (`data/copies.py`), and warns of that. In an
earlier protected job, a hospital that repeats one patient's study refuses to finish the first epoch, unless its policy allows unprotected
labels.

**The test.** `tests/boundary/test_one_label_apart.py`. `tests/boundary/test_label_consent.py` has the refusal.

**The cost.** Oversampling by copies has no effect under label protection, just as `scans.oversample` is refused there. Copies whose pixels
differ, as after an offline augmentation, are still separate studies.
