# Counting by machine

## The problem

The sizing guide advised several trunk servers on a large machine, but placement counted servers. The three replicas
of something went to three neighbours in the ring, which are the very servers that an operator puts on one host. A review
put three of six servers on one host and wiped that host. One round's sum in six was lost for good, and a hospital
could never rebuild. `tests/operating/test_shared_machines.py` does the same. On commit 0090297 its hospital was still
waiting after 200 s. Now the whole test takes 35 s.

## Who says which servers share a machine

| option | |
|---|---|
| each server reads the hosts in its own node file | Node files go stale by design, and an added server is in none of them. Two servers that disagree each leave a replica to the other, and `verify` could not judge a `Save`. |
| each server reports `/etc/machine-id` | Containers and cloned images get it wrong in both directions, `provision` could not check it, and a test could not imitate two machines. |
| **the log** | `Begin` carries the hosts of the first servers, and `Add` already had an address. Every reader agrees, also `verify`. |

The log cannot know that an operator has moved a server. So a server compares its own node file with the log, and stops
only if it has moved in with another server. A stricter check, that a host never changes, would have made a corrected
typing mistake or a renamed domain cost a retirement.

## One rule, and no case for one host

`splitledger run` has all servers on one host, and must keep three replicas. The first idea was a special case: if all
hosts are equal, each server is its own machine. That goes wrong when a trial adds a server on a second host, as three
machines then become two. The rule that we kept needs no case: *N* copies are on min(*N*, servers) servers and on
min(*N*, machines) machines. It also keeps a third replica when there are two machines.

## The ring

If placement only skipped the servers of a machine that it had used, the first server of each machine would take all
of the other machines' replicas. So the ring itself takes one server from each machine in turn. The line of duties
follows the ring, which also puts the partial aggregators, and a failed coordinator's successor, on different machines.
With one server on each machine, or all on one, the ring is as it was.

## Refusing in the log, and not only in the command

A `retire` that was cut short may land later. Two of them could each pass a check in the command, and together leave one
machine. So `Begin` says how many machines must stay, two or for a trial one, and `Drain` and `Retire` count only if
that many do. The command merely explains the refusal. `add-server` needs no check, as a further server never lowers the
number of machines.

The price is that an alliance with two trunk machines stops training while one is down, and must add a server before it
can retire the last of that machine. Going on alone would have been the old bug again.

## When a whole machine stalls

Safety was not the end of it. A healthy hospital may wait at most 5 s because of one stalled server. We held a stalled
machine to the same limit, with 2 to 5 servers on each of three machines, and 36 of 200 simulated runs failed, by up to 9.4 s.
Almost every cause was something that tried the machine's servers one after another.

| after this change | runs over 5 s |
|---|---|
| none | 36 of 200 |
| placement does not replace an overdue server by another on its machine | 24 of 200 |
| a hospital turns to another machine after a failure | 14 of 200 |
| a server that is cut off stops offering a replica to every other, and unready servers are asked last | 4 of 400 |
| a slow machine is waited for only briefly, and steps at a deaf server do not use up their site's cap | 0 of 600 |

The longest wait is now 5.0 s, with hung disks, so that limit has no margin.

## When a whole machine is gone

One seed in ten now puts servers on shared hosts, and loses whole hosts with the ledger member that each has. The planted old
bug, placement that ignores machines, falls to the first such seed. These seeds also found faults that needed several
servers to be gone at once:

- A hospital whose last news named only three dead servers took turns among them for ever. Each took 2 s to fail, and was
  forgiven after 3 s. A server is now forgiven only by later news.
- A new server waited 2 s for each dead server before it copied the log from a live one.
- With one ledger member gone, two members whose new cluster never had a leader waited for ever, since neither could see the other.
- With one member gone, a member whose disk had been full stayed out of a bootstrap for up to 64 s afterwards. It now tries a
  write, and takes part as soon as that works.

One of 1,000 such seeds still misses its limit of 15 s. Its hospital has had no news since it started, and so knows of no machines.
It tries five dead servers, for 2 s each, between its calls to the live one.

On real processes, we put nine servers on three hosts, each with a ledger member, and trained 3,250 steps of the small
example network. We paused one host for 8 s, wiped each host in turn, and then wiped a hospital. `verify` and `replay` passed. The
longest gap between saved steps was 2.1 s for the pause, and 1.2 s for a wipe.

## A wrong guess

We first counted by machine wherever a server waits for the log to be on other disks. A new server then waited for a
second machine, when it was itself to be the second machine. The test of `retire` on real processes found that.
