"""Rounds, each of which makes the next version of the trunk from saved steps.

rounds.py      chooses the steps, makes the version and proposes `Round`, on the coordinator
checks.py      has a server in another zone come to the same digests first
checker.py     makes the round on such a server
sides.py       gives each of those servers adders of its own
sums.py        adds up the gradients, on the servers where they lie
states.py      takes the optimiser's step, and keeps its result for the next
versions.py    spreads the new weights, and makes old ones again
snapshots.py   the trunk's part of a snapshot
part_checks.py has another server come to the same part first
pruning.py     keeps the sums and checkpoints within a size, on the coordinator
"""
