"""The production trunk servers and hospitals, in a world that a seed determines.

See docs/explanation/testing.md. `run.py` is the place to start reading.
"""
