"""Switches that a trial flips in every process at once."""
import mmap, os
flags = mmap.mmap(os.open(os.environ["FLAGS"], os.O_RDWR), 0) if "FLAGS" in os.environ else bytes(16)
