# A constant matrix made a new network count as pretrained

A matrix counted as pretrained if it came out the same with another seed. So did every constant with two or more axes, such
as the scale of 1e-6 with which ConvNeXt begins each block. Muon moves a pretrained matrix by a share of its own size, so
that scale could hardly grow, and all biases and gains of the part were slowed too. A frozen table of positions instead
tripled the rate of a whole new trunk, as if it were an adapter.

A matrix of only one or two values is now never pretrained. The rules for the part's other weights apply only if a tenth of
its matrices' values are pretrained. `tests/learning/test_pretrained_trunks.py` has these cases.
