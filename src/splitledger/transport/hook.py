# imported at the end of transport/network.py
import os, time
from splitledger.protocol import speeds, pieces
from splitledger.transport import outgoing, incoming, link
if (f := os.environ.get("SPEEDLOG")):
    _end = speeds.Speed._end_round
    def _logged(self, at_s):
        r = list(self._round); p = self.pace_bytes_s
        _end(self, at_s)
        with open(f"{f}.{os.getpid()}", "a") as o:
            print(f"{at_s%1000:.2f} {'L' if len(self._gains)<5 else 'P'} pace {p/125e3:.0f} got", *(f"{x[0]/125e3:.0f}" for x in r), f"q {r[-1][1].queue_s*1e3:.1f} lost {sum(x[1].lost_bytes for x in r)//1448} lim {sum(x[2] for x in r)} -> {self.bytes_s/125e3:.0f} rung {self._rung} rest {self._resting}", file=o)
    speeds.Speed._end_round = _logged
def window(extra_s=0.002, times=1.0):
    "Self-clocked: no pace, but no more than the path holds on its way."
    import struct, socket
    from splitledger.transport import tuning
    tuning.Tuning.limit_rate = lambda *a: None
    F = struct.Struct("16xI4xIIII104xII")
    def book(self, sender, size):
        out, rtt = 0, 1.0
        for l in sender.path.lanes:
            mss, un, sa, lo, re, ns, mr = F.unpack(l._plain.getsockopt(6, socket.TCP_INFO, F.size))
            out += (un - sa - lo + re) * mss + ns; rtt = min(rtt, mr / 1e6)
        return 0.0 if out < sender.path.speed.pace_bytes_s * (times * rtt + extra_s) else 0.0003
    link.Link.book = book
def unpaced():
    from splitledger.transport import tuning
    tuning.Tuning.limit_rate = lambda *a: None
    link.Link.book = lambda *a: 0.0
exec(os.environ.get("TRIAL", ""))
