# Waits that never ended

**The problem.** An independent audit found two runs that neither ended nor said what to change. A hospital on a 25 Mbit/s
link sent one held-out batch of 16 MiB every 3 s for ever. A network that was slower than its lease had 832 steps refused and
none saved, although `preflight` had said "ok". The lease that `run` advised for a thin link saved no step either.

**The common cause.** An action was tried again under the very limit that had just cut it short. Nobody knew how long the
action needed, because the limit ended every measurement. The advice came from the link alone, and from one step at a time.

**The decision.** Only a step has a lease, and a hospital whose steps overrun times a pass without one.
[The sizing guide](../docs/sizing.md#the-lease) has the rules.
