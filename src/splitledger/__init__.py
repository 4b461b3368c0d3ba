"""U-shaped split learning in which every step is a transaction.

These names are all that a network of your own needs: see docs/networks.md.
"""

from splitledger.learning.network.definition import Setting, SplitNetwork, loss_of_known_labels
from splitledger.learning.network.joined import load_model

__all__ = ["Setting", "SplitNetwork", "load_model", "loss_of_known_labels"]
