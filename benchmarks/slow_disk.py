"""Runs a command whose syncs can be held up from outside, as by a slow or a stalled disk.

    python benchmarks/slow_disk.py FILE COMMAND...

While FILE exists, every `fsync` and `fdatasync` of the command and of its children first waits for
as many seconds as FILE says. etcd makes its system calls without libc, so the kernel is asked to
pass them here: see seccomp_unotify(2). It needs Linux 5.5 on x86-64.
"""

import contextlib
import ctypes
import fcntl
import select
import struct
import subprocess
import sys
import time
from pathlib import Path

_FSYNC, _FDATASYNC, _SECCOMP = 74, 75, 317
_NO_NEW_PRIVS, _SET_MODE_FILTER, _NEW_LISTENER = 38, 1, 8
_RECEIVE, _SEND, _CONTINUE = 0xC0502100, 0xC0182101, 1
_LOAD, _JUMP_IF_EQUAL, _RETURN, _ALLOW, _NOTIFY = 0x20, 0x15, 0x06, 0x7FFF0000, 0x7FC00000


def intercept_syncs() -> int:
    """Returns a descriptor at which the syncs of this process and its children wait."""
    rules = [
        (_LOAD, 0, 0, 0),
        (_JUMP_IF_EQUAL, 1, 0, _FSYNC),
        (_JUMP_IF_EQUAL, 0, 1, _FDATASYNC),
        (_RETURN, 0, 0, _NOTIFY),
        (_RETURN, 0, 0, _ALLOW),
    ]
    code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *rule) for rule in rules))
    program = struct.pack("HP", len(rules), ctypes.addressof(code))
    libc = ctypes.CDLL(None, use_errno=True)
    libc.prctl(_NO_NEW_PRIVS, *map(ctypes.c_ulong, (1, 0, 0, 0)))
    if (listener := libc.syscall(_SECCOMP, _SET_MODE_FILTER, _NEW_LISTENER, program)) < 0:
        raise OSError(ctypes.get_errno(), "the kernel does not let syncs be intercepted")
    return listener


def delay_s(file: Path) -> float:
    try:
        return float(file.read_text() or 0)
    except FileNotFoundError:
        return 0.0


def main(file: Path, command: list[str]) -> int:
    listener, held_since_s = intercept_syncs(), dict[int, float]()
    child = subprocess.Popen(command)
    while child.poll() is None:
        # The kernel says ENOENT of a call that a signal has interrupted. That call is made again.
        if select.select([listener], [], [], 0.005 if held_since_s else 0.5)[0]:
            with contextlib.suppress(FileNotFoundError, InterruptedError):
                fcntl.ioctl(listener, _RECEIVE, call := bytearray(80))
                held_since_s[struct.unpack_from("Q", call)[0]] = time.monotonic()
        due_s = time.monotonic() - delay_s(file)
        for number in [each for each, since_s in held_since_s.items() if since_s <= due_s]:
            with contextlib.suppress(InterruptedError):  # by a pause, so it is answered next time
                with contextlib.suppress(FileNotFoundError):
                    fcntl.ioctl(listener, _SEND, struct.pack("QqiI", number, 0, 0, _CONTINUE))
                del held_since_s[number]
    return child.returncode


if __name__ == "__main__":
    sys.exit(main(Path(sys.argv[1]), sys.argv[2:]))
