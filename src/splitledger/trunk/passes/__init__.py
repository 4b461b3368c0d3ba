"""Runs steps for hospitals. A step meets the modules in this order:

shares.py     how often one hospital may ask for things
serving.py    the conversation with the hospital: from its ask to its vote
admission.py  the memory that a pass holds, and its lease
watch.py      ends a pass whose step is over, or whose server is cut off
computing.py  the pass itself: forward and backward, with their payloads
lanes.py      moves the activations and their gradient, on one connection or on several
repeats.py    has a sample of passes computed again by another server
polls.py      asks that server, and a third if the two differ
witness.py    is the other server's side
saving.py     makes the `Save`
groups.py     keeps the gradient on several disks, alone or in a sum with others
gathering.py  says which gradients share the next sum
proposals.py  proposes `Save` and `Seal`, or `Refuse`, until the log has decided
clocks.py     asks another machine how much of the lease is left for the `Seal`
"""
