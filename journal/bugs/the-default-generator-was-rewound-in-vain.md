# A transform rewound `torch.default_generator` in vain

**Found by** an independent test of users' models.

**How it showed.** Masks were flipped apart from their scans, and Dice was 0.26 to 0.30 against 0.96.

**Cause.** A batch has a generator of its own, which follows `torch.set_rng_state` and `torch.manual_seed`, but not the
process's own generator.

**Fix.** Before a new job trains, `augment` must give what it gives in plain PyTorch from the same state. To run every
batch on the process's generator would let only one batch be augmented at a time.

**Test.** `test_a_transform_whose_rewinding_would_be_lost_is_refused` in `tests/learning/test_every_pass.py`.

**Cost.** The test before training augments 128 made-up studies instead of 64.
