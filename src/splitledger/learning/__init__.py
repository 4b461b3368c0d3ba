"""All the arithmetic of training. Importing this package does not import torch.

Start with `hospital.py` and `trunk.py`, which are the two sides of a step in PyTorch. They
implement `protocol/models.py`: pure functions from bytes to bytes. The rest serves those two:

    the network     network/ builds and checks it; stand_in.py is the default one
    an update       optimisers.py has the rules, and hyperparameters.py their learning rates
    pretrained      fine_tuning.py adapts the learning rates to weights that were loaded
    each weight     update_rules.py gathers the rule that it follows in one update
    the task        tasks/ has the labels, the loss and the metrics; scores.py sums those up
    the data        studies.py says what is needed; privacy.py adds noise, augmentation.py variety
    bytes           tensors.py for weights and gradients, wire.py for what crosses the cut
    the same bits   numerics.py pins the kernels, terms.py proves it, draws.py is all randomness
    without torch   adding.py sums a round's gradients, and makes the weights that are served
    convolutions    chains/ computes those of a pass, with the same bits on every processor
    speed           products.py keeps matrix products away from MKL; stopwatch.py times a step
    Muon            muon.py makes one matrix's step; first_muon.py does so for runs of release 0.2.0
    a crash         shortcuts.py keeps strided 1×1 convolutions away from a faulty kernel
"""
