"""The report on a finished run: `figures.py` gathers it, and docs/running.md explains it."""
