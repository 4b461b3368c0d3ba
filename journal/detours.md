# Detours

**The problem.** [One cut link stopped all training](bugs/one-cut-link-stops-two-zones.md) if the servers were in two zones. So did
[a split into two groups](bugs/split-servers-close-no-round.md) that each held all replicas of some gradient. In both cases, every server
still reached the ledger.

**The decision.** A server reaches another through a ledger member, but only if training would otherwise stop
(`trunk/membership/detours.py`). The member passes on the bytes of a TLS connection between the two servers (`transport/tunnels.py`).

| option, only thought through | why not |
|---|---|
| A coordinator that hears only one zone asks to be replaced | It mends the first script, but not two servers with one cut between them, nor a split. A server that is cut from the other zone would also have to give up its credits. And while a zone is really dead, the others would elect for ever. |
| Every cut link takes a detour | It is simpler. But when one zone of three is cut off, two replicas of most gradients would then cross the members, which have two cores and keep the ledger. |
| The missing gradients go through the ledger | A ResNet-50's gradient has 100 MB, and etcd would keep it. |
| A round leaves out the steps that it cannot fetch | A saved step would be applied late or never, and the rules of the log would change. |
| The member fetches and stores blobs itself | Members would see single steps' gradients, which they never have. |
| The member listens as a proxy | Its two ports are etcd's, and a third would need a change to every firewall. |

**How it knows.** A missing heartbeat is the coordinator's view, so it only prompts a server to try its own links. A detour is taken if it
answers first, although the direct link has a start of half a second. So a dead server gets no detour.

**The check.** `pytest -m drill tests/simulation/test_cut_links.py` cuts each link of six layouts in each direction and in both, with and
without rounds due, and splits six servers in every way. All 973 cases had gaps of at most 5 s, and kept 80% of their speed.

**The cost.** Each member keeps one conversation open with each server of each open job. While servers in two zones are away, or the only
other zone is, each server tries its links at least every 12 s. In an alliance of two zones that are cut apart, all replicas cross the members.
We did not measure that under the main job's load.

**What is left.** A detour has one member. If each group of servers reaches only members that the other group does not, there is none.
