"""What a benchmark ran on. Its figures mean little without that."""

import os
import re
import ssl
from pathlib import Path

# They choose the kernels of the arithmetic and of AES.
_INSTRUCTIONS = ("avx2", "avx512f", "avx512_bf16", "amx_bf16", "vaes")


def described() -> str:
    facts = dict(re.findall(r"^(.+?)\s*: (.*)$", Path("/proc/cpuinfo").read_text(), re.MULTILINE))
    instructions = " ".join(each for each in _INSTRUCTIONS if each in facts["flags"].split())
    return (
        f"{len(os.sched_getaffinity(0))} cores of {facts['model name']} (family "
        f"{facts['cpu family']}, {instructions}), {' '.join(ssl.OPENSSL_VERSION.split()[:2])}, "
        f"load average {os.getloadavg()[0]:.0f}"
    )
