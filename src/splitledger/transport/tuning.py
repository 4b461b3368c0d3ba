"""Tells the kernel how to carry payloads on one connection, and asks how that has gone.

None of this needs a privilege.
"""

import contextlib
import fcntl
import math
import socket
import struct
import termios
import time

from splitledger.protocol.speeds import Look

_TCP_NOTSENT_LOWAT = 25  # from <linux/tcp.h>, as not every Python names it
_PACING_RATE = struct.Struct("104xQ")  # in `struct tcp_info`
# Likewise: snd_mss, unacked, sacked, rtt, rttvar, snd_cwnd, total_retrans, bytes_acked and min_rtt.
_COUNTERS = struct.Struct("16xI4xII36xII4xI16xI16xQ20xI")
_CONGESTION = socket.IPPROTO_TCP, socket.TCP_CONGESTION
_WINDOW_BYTES = 4 << 20
RENEW_BBR_S = 8.0  # it pauses after 10 s
_NEAR_THE_PACE = 0.7  # as BBR goes at three quarters of the path's speed in one round trip of eight
_FEW_BYTES = 1 << 10  # so little is keepalives, whose acknowledgements are delayed


class Tuning:
    def __init__(self, plain: socket.socket) -> None:
        self.plain = plain
        self.arrived_bytes = self.lost_packets = 0  # at the last look
        self._backlog_bytes = 0
        self._is_window_open = False
        self._renewed_s = time.monotonic()

    def limit_backlog(self, size_bytes: int) -> None:
        """Has the kernel take no more than this beyond what it has put on the wire."""
        if size_bytes != self._backlog_bytes and self.plain.family != socket.AF_UNIX:
            self.plain.setsockopt(socket.IPPROTO_TCP, _TCP_NOTSENT_LOWAT, size_bytes)
            self._backlog_bytes = size_bytes

    def open_window(self) -> None:
        """Lets much come at once, or the sender would take a new connection for a slow link.

        Linux makes room for the least that a reader will wake for, and goes on tuning from there.
        """
        if not self._is_window_open:
            for least_bytes in _WINDOW_BYTES, 1:
                self.plain.setsockopt(socket.SOL_SOCKET, socket.SO_RCVLOWAT, least_bytes)
            self._is_window_open = True

    @property
    def unread_bytes(self) -> int:
        """How much has come, and waits in the kernel's memory."""
        return int(struct.unpack("i", fcntl.ioctl(self.plain, termios.FIONREAD, bytes(4)))[0])

    def spare_it_the_pause(self, bytes_s: float) -> None:
        """Starts BBR afresh, if that is this connection's algorithm and our pace is its limit.

        Every 10 s BBR sends next to nothing for 200 ms and a round trip, to empty the queue that it
        has built. Our pace builds none, and a payload waits for the pause of each of its lanes. A
        fresh BBR keeps the window, and counts the 10 s anew. A connection that BBR holds well below
        our pace shares its path with others, and is left to pause (journal/stalls.md).
        """
        if time.monotonic() < self._renewed_s + RENEW_BBR_S:
            return
        with contextlib.suppress(OSError):  # it is closed, or this kernel cannot
            algorithm = self.plain.getsockopt(*_CONGESTION, 16).rstrip(b"\0")
            facts = self.plain.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _PACING_RATE.size)
            is_at_our_pace = _PACING_RATE.unpack(facts)[0] >= _NEAR_THE_PACE * bytes_s
            if algorithm != b"bbr" or is_at_our_pace:
                self._renewed_s = time.monotonic()
            if algorithm == b"bbr" and is_at_our_pace:
                with socket.socket() as trial:  # raises if we would not be allowed to return to it
                    trial.setsockopt(*_CONGESTION, algorithm)
                for each in b"reno", algorithm:
                    self.plain.setsockopt(*_CONGESTION, each)


def look_at(lanes: list[Tuning]) -> Look:
    """Adds up their counters. It is one plain loop, as it runs every few milliseconds."""
    arrived_bytes = lost_bytes = round_trip_us = 0
    queue_us, jitter_us, windows_bytes_s, is_busy = math.inf, math.inf, 0.0, False
    for lane in lanes:
        try:
            facts = lane.plain.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _COUNTERS.size)
            (
                packet_bytes,
                unacked,
                sacked,
                trip_us,
                swing_us,
                window,
                lost,
                acked_bytes,
                least_us,
            ) = _COUNTERS.unpack(facts)
        except (OSError, struct.error):  # it is closed, or this kernel does not tell
            continue
        if (new_bytes := acked_bytes + sacked * packet_bytes - lane.arrived_bytes) > 0:
            lane.arrived_bytes += new_bytes
        if new_bytes > _FEW_BYTES:
            arrived_bytes += new_bytes
            queue_us = min(queue_us, trip_us - least_us)  # as one that they share holds up all
            jitter_us = min(jitter_us, swing_us)
            round_trip_us = max(round_trip_us, least_us)
        lost_bytes, lane.lost_packets = lost_bytes + (lost - lane.lost_packets) * packet_bytes, lost
        windows_bytes_s += 1e6 * window * packet_bytes / (least_us or 1)
        is_busy |= unacked > 1
    queue_s, jitter_s = (queue_us / 1e6, jitter_us / 1e6) if arrived_bytes else (0.0, 0.0)
    counted = arrived_bytes, lost_bytes, queue_s, round_trip_us / 1e6, windows_bytes_s
    return Look(*counted, jitter_s=jitter_s, is_busy=is_busy)
