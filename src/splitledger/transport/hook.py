# imported at the end of transport/network.py
import os, sys, time
from splitledger.protocol import speeds, pieces
from splitledger.transport import outgoing, incoming, link
if (f := os.environ.get("SPEEDLOG")):
    _end = speeds.Speed._end_round
    def _logged(self, at_s):
        r = list(self._round); p = self.pace_bytes_s
        _end(self, at_s)
        with open(f"{f}.{os.getpid()}", "a") as o:
            print(f"{at_s%1000:.2f} {'L' if self.__dict__.get('isl') else 'P'} pace {p/125e3:.0f} got", *(f"{x[1].arrived_bytes/x[0]/125e3:.0f}" for x in r), f"q {r[-1][1].queue_s*1e3:.1f} lost {sum(x[1].lost_bytes for x in r)//1448} lim {sum(x[2] for x in r)} -> {self.bytes_s/125e3:.0f} gain {self._gain:.2f} rest {self._resting}", file=o)
    speeds.Speed._end_round = _logged
def window(extra_s=0.002, times=1.0):
    "Self-clocked: no pace, but no more than the path holds on its way."
    import struct, socket
    from splitledger.transport import tuning
    tuning.Tuning.limit_rate = lambda *a: None
    F = struct.Struct("16xI4xIIII104xII")
    def book(self, sender):
        out, rtt = 0, 1.0
        for l in sender.path.lanes:
            mss, un, sa, lo, re, ns, mr = F.unpack(l._plain.getsockopt(6, socket.TCP_INFO, F.size))
            out += (un - sa - lo + re) * mss + ns; rtt = min(rtt, mr / 1e6)
        return 0.0 if out < sender.path.speed.pace_bytes_s * (times * rtt + extra_s) else 0.0003
    link.Link.wait_s = book
def unpaced():
    from splitledger.transport import tuning
    tuning.Tuning.limit_rate = lambda *a: None
    link.Link.wait_s = lambda *a: 0.0
def nostream():
    from splitledger.hospital import lanes
    lanes.Lanes.are_in_use = property(lambda _: False, lambda *_: None)
LOG = 0
exec(os.environ.get("TRIAL", ""))
if f:
    import collections, threading
    T = collections.defaultdict(lambda: [0, 0.0, 0.0])
    def timed(c, n):
        g = getattr(c, n)
        def w(*a):
            t, u = time.perf_counter(), time.thread_time()
            try: return g(*a)
            finally:
                e = T[n]; e[0] += 1; e[1] += time.perf_counter() - t; e[2] += time.thread_time() - u
        setattr(c, n, w)
    for c, ns in (outgoing.Outgoing, "_send _send_volley _until_first _write"), (outgoing._Payload, "make wait"), (incoming.Incoming, "_gather _until_come _read_lanes _read_bodies _read_head"), (link.Link, "_look book"):
        for n in ns.split(): timed(c, n)
    def dump():
        while not time.sleep(4):
            if k := T["_send"][0]:
                with open(f"{f}.{os.getpid()}", "a") as o: print("T", *(f"{n} {c/k:.0f}x {1e3*w/k:.1f}/{1e3*u/k:.1f};" for n, (c, w, u) in list(T.items())), file=o)
                T.clear()
    threading.Thread(target=dump, daemon=True).start()
_i = link.Link.__init__
def _init(self): _i(self); self._speed.isl = True
link.Link.__init__ = _init
