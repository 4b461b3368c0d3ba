"""Rounds, each of which makes the next version of the trunk from saved steps.

sums.py        adds up the gradients, on the servers where they lie
running.py     begins to add large ones before their round is due
rounds.py      takes the optimiser's step and proposes `Round`, on the coordinator
checks.py      has a server in another zone come to the same digests first
versions.py    spreads the new weights, and makes old ones again
snapshots.py   the trunk's part of a snapshot
pruning.py     keeps the sums and checkpoints within a size, on the coordinator
"""
