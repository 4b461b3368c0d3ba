"""The production trunk servers and hospitals, in a world that a seed determines.

See README.md beside this file. `run.py` is the place to start reading.
"""
