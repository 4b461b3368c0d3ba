# Revocation is a signed list, and not an entry of the log

**The problem.** A stolen key had to be put out without stopping the run, in three places: our own
servers, the hospitals that dial them, and etcd, which lets in whoever its authority has signed.

**The decision.** The operator signs a list of revoked certificates, which nodes pass on to each other
(56eb53f). A ledger member that finds itself on it leaves (387e84c).

**The plan was a log entry**, like every other order. We did not build it, for what showed on paper:

- Any trunk server can write to the log. The one about to be revoked could revoke all others first.
- Hospitals and members do not read the log. A hospital hears its facts from one home server, which
  may be the revoked one; and if it asks others, any of them could make it distrust the rest for good.
- A server that has lost its disk would accept revoked callers until it had caught up.
- Nothing could be revoked while the ledger is down.

All four go away if the authority signs the list. It only grows, so nodes can take it from anyone and
keep the fullest, with their credentials. It is an X.509 CRL, which etcd reads as it is. The protocol,
the simulator and the audit have no part in it. The price: revoking needs the authority's key, and the
log does not show when it happened. The list does.

**etcd checks only new connections.** A watch opened with a stolen key goes on for ever. Giving up an
etcd is always safe behind [the gate](ledger-gate.md), so members now do that in turn, 8 s apart.

**A wrong guess: that this would also put out a revoked member.** At 56eb53f, forty seconds after we
revoked `ledger-2`, it was a voter and still committed writes. etcd checks the list for who dials it, not
for whom it dials, and Raft's streams are dialled from both ends. Having the others strike it off was
rejected: two removals that race can leave a cluster of one, and the gate's argument needs two. So a
member that learns that it is revoked leaves by itself. One that will not keeps its vote until it is
[replaced](membership.md), and the operator's guide says so.

**What it costs.** The longest gap between saved steps at one hospital, with 3 servers on a machine loaded
several times over. One run of `pytest -s tests/alliance/test_identity.py` at ee86db6:

| | longest gap |
|---|---|
| a trunk server is revoked, and all three members restart their etcd | 1.1 s |
| two servers, a member and the hospital renew, and their old certificates are revoked | 1.0 s |
| a member is revoked | 8.8 s |

The last is a founding: with one member gone, the next to restart takes the quorum with it.

**A rejected caller was not told why.** In TLS 1.3 the caller's handshake ends before the server has
judged it. The server sent its alert and closed, the caller's first write met the reset, and it reported
`EOF occurred in violation of protocol`. The server now waits half a second before it closes.

**An expired certificate** stops a node that is starting, but not one that is running. That one waits
and says why, since the cause may be a clock, and a new certificate can be installed under it.
