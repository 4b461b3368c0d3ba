# Certificates renew themselves

**The problem.** A renewal took four commands for each node, on two machines, and 40 hospitals are enrolled in the same
week. Only the hospitals' own certificates had an alert.

**The decision.** A node leaves a request at the trunk servers, over the connection that it has. `certificate renew` fetches
the requests, signs in the operator's folder, and leaves the answers there. A console starts that command when a
certificate is due. The rules are one function, `judge` in `identity/renewals.py`.

We weighed the options on paper. None has a speed that matters, so there are no timings.

## Who signs

| option | why not |
|---|---|
| The servers have the authorities' keys | One stolen server could then speak in any hospital's name, which no stolen key can today. |
| The servers have a lesser authority | The same, unless every reader checks its limits. The stored authorities also allow no further level. |
| The console signs in its own process | That process answers a port. A child that ends at once keeps the keys out of its memory. |
| The operator signs certificates for years ahead | It is a longer certificate under another name. |

So the keys are where they were, and are read by a command that only dials, as `certificate revoke` is. What is new is that a
proof of the old key is enough to get a certificate. The price is that nothing is renewed while no console runs and
nobody gives the command. The alert then comes from Prometheus, as `ConsoleBlind`.

## A thief can renew too

**Our first idea was to sign the same key again.** That needs no request, and old backups keep working. But a certificate is
public, so a thief of the key would get each new one for ever. A renewal therefore changes the key, and the two holders part.

| what happens | what follows |
|---|---|
| Both ask, in either order | The name is disputed. Nothing more is signed, and the alert lasts until a person revokes. |
| The thief asks, and the node is off for all 90 days | The node needs a person. `sign` names the earlier renewal, and its line ends. |
| The thief asks, and the node is gone for good but not revoked | Nobody notices. The line ends after `renew_for_days`, and its last certificate 825 days later at most. |
| The thief copies the kit after the node has made its next key | Both get the one new certificate, and they part at the next renewal. |

`revoke --keep-newest` refuses while the newest is such a renewal, as it could keep the thief and shut the node out.
`revoke` also used to list the certificates before it took the lock, so a renewal could have slipped past it.

**The old certificate is not revoked.** Each revocation at the core restarts four etcds, and makes the queue doubt what that
certificate has said. The old one lapses within 90 days, when it would have anyway.

**That a renewal was signed does not install it** ([an earlier bug](bugs/an-unused-renewal-hid-an-expiry.md)). The metric
keeps the old date until a server has been shown the new certificate. A hostile server could claim that, and so hide one alert.

**Backups go stale unasked.** A certificate says in its subject that it is a renewal, and when its line began. So an old copy of
the operator's folder takes up the later certificates that the servers have seen. An old kit needs a person, and cannot be told from a thief.

## Who counts as retired

A server leaves the alliance, but a hospital is retired from one job. We go by the last job in which the hospital took part.
So a hospital that withdraws from a running job is not renewed until it takes part in another. To excuse a withdrawal would let a thief
excuse himself. While an open job's log cannot be read, its hospitals wait.

## What is left, and what has not been run

- The authorities cannot be replaced. They last 20 years, and have the same alert.
- The nodes of `run` ask for no renewal. A second operator's kit asks only while its own console runs, and that has no test with real nodes.
- A node asks even if the alliance forbids renewals, every ten minutes for 90 days, as it does not know.
- No independent checker has seen the rows MC1 to MC6, and no renewal has met random faults. The test with real nodes has one kill of two members and a hospital.
