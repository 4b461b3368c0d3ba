"""U-shaped split learning in which every step is a transaction.

These names are all that a network of your own needs: see docs/networks.md.
"""

from splitledger.learning.network.definition import Setting, SplitNetwork, loss_of_known_labels

__all__ = ["Setting", "SplitNetwork", "loss_of_known_labels"]
