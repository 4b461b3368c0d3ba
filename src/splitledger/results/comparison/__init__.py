"""`splitledger compare`: by how much one model is better than another, on the same patients.

pairing.py      predicts a hospital's held-out studies with both models, and lines them up
differences.py  the difference in the task's metric, with its interval. It does no I/O
sharing.py      what a hospital may send of that, and what `combine` makes of such files
showing.py      the table, the JSON and the forest plot
"""
