"""A ledger member: a process that runs etcd as its child, and never trusts its own disk.

process.py      its life: wait at the gate, run one etcd, give it up, and again
gate.py         the two ways into a cluster: joining one, or founding a new one
rules.py        when founding is safe, and from which copy of the log; no I/O
desk.py         how members that wait at the gate talk to each other
whereabouts.py  the addresses of the other nodes, which may change during a run
progress.py     how far the log is known to have come, kept outside the state folder
strays.py       noticing a write to etcd that no trunk server would make
disk.py         the copies of the log that earlier etcds left on this disk
formats.py      etcd's file formats, which disk.py reads
etcd.py         finding, configuring and starting the etcd program
"""
