"""Settings that take turns within one job: see benchmarks/trials.py."""
import mmap, os
NAMES = "credits place near hint spare".split()
_flags = mmap.mmap(os.open(os.environ["KNOBS"], os.O_RDWR), 0) if "KNOBS" in os.environ else bytearray(256)
def knob(name): return _flags[NAMES.index(name)]
