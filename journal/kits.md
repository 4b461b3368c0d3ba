# A kit is a slice of a run's folder

**The problem.** Separate machines were set up by a script (`examples/machines.py`, at 15af7e8) that made
every key and secret in one place, threw the signing keys away, and left the user to pick each node's
files out of a folder. So no node could be added, no certificate renewed, and the operator knew every
hospital's secret.

**The decision.** `provision` makes a *kit* for each node: a folder with all that it needs, laid out like
the folder of a run on one machine. Hospitals make their keys and secrets on site (add3cfc), and
`preflight` tries a kit before it starts (198efe6).

**The layout.** A format of its own (`node.toml`, `state/`, `keys/`) would read a little better, and was
not built: every command that takes a run's folder would have needed a second way in. We kept the run
folder's layout and left out the other nodes. `status`, `snapshot` and `retire` then worked on an
operator's kit with one line changed, `run` and `provision` share the code that makes credentials and node
files, and kits copied over each other are a folder that `verify` and `replay` accept.

**Who makes the keys.** Hospitals and other operators do. The operator runs the servers and the ledger,
so a request from each of those would be ceremony; they make their own when they renew. `sign` takes
nothing from a request but its key, and the operator must name the node, or a hospital could ask to be
`operator`.

**One port.** The script gave each server a port of its own, so that they could share a host: 16 rules
in a hospital's firewall. Now only servers that do share a host get further ports.

**Names.** asyncio does look names up off the event loop, so we took that to be enough. But it uses the
default pool of threads, which also does every `fsync`, and it asks anew for each connection, within
the 2 s that a connection is given. A stalled name server would have stopped the disk and every
failover. Names now have their own threads, and an old answer serves until there is a new one
(`test_a_stalled_name_server_holds_up_no_host_that_is_known`).

**Timing a link.** A real pass would be the best test, but needs the ledger, a version that is not
pruned and a hospital that is admitted, and a site wants to know before any of that. So a server
answers `Probe` with zeros, for anyone with a certificate, at a rate that it limits.

**A mistake.** A node's own name was filtered out of its certificate's hosts. Under Compose the host of
`ledger-0` is `ledger-0`, so every `provision` would have taken it to have moved, and given it a new key.
