"""The report on a finished run.

`figures.py` gathers it, from the log, the times in the hospitals' histories (`timing.py`) and their
losses and scores (`scores.py`), and lists the settings that were in force (`settings.py`).
docs/reference/run-folder.md says what each figure means.
"""
