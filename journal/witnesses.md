# When a hospital may be told

**The problem.** etcd acknowledges a write that is on two of its three disks. If one of the two then comes
back old, it and the third can elect a leader that never saw the write. A member cannot tell from its own
disk that this has happened, so the evidence must lie outside the ledger, and must exist before anyone
acts on an outcome.

**The decision.** An entry is *witnessed* once two trunk servers have it on disk. Until then no hospital
is told of it, and nothing is deleted because of it (caa4778). [The ledger's gate](ledger-gate.md) rests
on this.

## Options

All were reasoned through before building; only the last was built.

- **Tell the hospital as soon as one server has read the entry.** If that server's disk is the one
  trunk disk that the model lets us lose, no evidence is left.
- **Wait for a majority of trunk servers.** Then a ledger member need ask only a majority. But every
  outcome would wait for the ninth-fastest of 16 disks, and losing half the servers would stop a run
  that otherwise needs only two.
- **Read nothing into the state until it is witnessed.** The simplest to argue about, but a
  hospital's next step can be proposed only after its last is read, so two fsyncs and a round trip
  would join the chain that limits the largest site.
- **Two witnesses, and only for what cannot be taken back.** Servers read entries at once. Telling a
  hospital, and deleting a gradient, wait until the entry is on this server's disk and on one
  other's. The price is paid in the rare case instead: with one ledger member gone and another in
  doubt, *every* server that is not retired must testify.

## Cost

Under full load on 32 cores, at e518574, being witnessed took 58 ms on average. It lies outside the
staleness window and outside the chain of decisions; it only keeps one of the hospital's four places taken
for that much longer. A server fsyncs its log at once when someone waits for it, and otherwise every
100 ms (500 since 91a57ec), so the number of fsyncs follows its own share of the steps and not the whole
cluster's.
