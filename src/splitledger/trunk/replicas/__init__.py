"""Blobs on three machines: `placement.py` puts them there, and `repair.py` keeps them there."""
