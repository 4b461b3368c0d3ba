"""The servers of the run: `peers.py` knows the others, and `lifecycle.py` joins and leaves."""
