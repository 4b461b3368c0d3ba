"""`log`, `verify` and `replay` on separate machines, where no folder holds everything.

Each party checks what it alone can, through the trunk servers, which must be up: a hospital its own
steps and weights (`hospital.py`), and an operator the log and the trunk (`operator.py`).
"""
