"""`log`, `verify` and `replay` on separate machines, where no folder holds everything.

Each party checks what it alone can, through the trunk servers, which must be up.

    checks.py    chooses between the next two, by whose kit it is
    hospital.py  a hospital's own steps and weights, against its feed (feed.py)
    operator.py  the log and the trunk, as the servers hold them (servers.py)
"""
