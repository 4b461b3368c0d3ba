"""Three copies of each blob: `placement.py` puts them there, and `repair.py` keeps them there.

`census.py` counts them, and so says whether the job could lose a zone.
"""
