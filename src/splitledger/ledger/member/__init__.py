"""A ledger member: a process that runs etcd as its child, and never trusts its own disk.

process.py            its life: wait for a way in, run one etcd, give it up, and again
startup.py            the two ways into a cluster: joining one, or bootstrapping a new one
rules.py              when a bootstrap is safe, and from which copy of the log; no I/O
member_ids.py         how a member changes its member ID while every commit still needs three
recovery_endpoint.py  how waiting members talk to each other
slow_leader.py        how a follower takes the lead over from a slow machine
disk.py               what earlier etcds have left on this disk
copies.py             the copy of the log that one of them has left
formats.py            the format of etcd's write-ahead log, which copies.py reads
etcd.py               finding, configuring and starting the etcd program
"""
