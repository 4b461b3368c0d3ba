"""A ledger member: a process that runs etcd as its child, and never trusts its own disk.

process.py            its life: wait for a way in, run one etcd, give it up, and again
supervisor.py         the two ways into a cluster: joining one, or bootstrapping a new one
rules.py              when a bootstrap is safe, and from which copy of the log; no I/O
recovery_endpoint.py  how waiting members talk to each other
whereabouts.py        the addresses of the other nodes, which may change during a run
progress.py           how far the log is known to have come, kept outside the state folder
strays.py             noticing a write to etcd that no trunk server would make
disk.py               the copies of the log that earlier etcds left on this disk
formats.py            etcd's file formats, which disk.py reads
etcd.py               finding, configuring and starting the etcd program
"""
