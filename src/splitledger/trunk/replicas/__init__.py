"""Blobs on three disks: `placement.py` puts them there, and `repair.py` keeps them there."""
