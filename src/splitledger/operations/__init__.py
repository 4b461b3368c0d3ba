"""What people do to an alliance from outside its nodes, on one machine or on many.

Before a run, `provision` makes a kit for each node, and `preflight` checks a kit on the machine
that it is for (`probe` is its check of the network). During a run, an `Operator` is a connection to
the trunk servers, and `orders` has what can be done with one: pause, admit, drain, prune and so on.
"""
