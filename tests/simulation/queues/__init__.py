"""Simulates several jobs in one ledger. Their entries mean nothing, as the other seeds train.

servers.py  a server's `serve` and its jobs' processes, with the real follower, API and readers
oracle.py   deals the ledger to the jobs by counting, and compares every disk with that
story.py    an operator, a thief and the faults
lives.py    another story, in which the servers decide by themselves when jobs open and close
"""
