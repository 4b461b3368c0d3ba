# The launcher

**The problem.** `splitledger run` starts up to 59 nodes and three etcds on one machine, strikes them with
faults, and may itself be killed at any moment. Several run at once in the tests. It must leave no process
behind, and report honest times.

**The decision.** The kernel kills every node when the launcher dies, ports are claimed in blocks, and all
faults are applied from outside the nodes (9e78495). The other ways named here were not built.

## Leaving no process

- *Signal handlers or a PID file* cannot survive the launcher's own SIGKILL.
- *A pipe that the nodes watch* fails for a node that is paused at that moment, and drills pause them.
- **Chosen:** `PR_SET_PDEATHSIG` with SIGKILL, which the kernel delivers to a stopped process too. Each
  node has a process group of its own, so that a fault hits a ledger member and its etcd together.

Nodes are always stopped by SIGKILL, at the end of a good run too. A second, gentle way to stop would
be code that the drills never run.

A wrong guess: that a zombie has let go of its sockets. A test could not bind a dead server's port,
because Linux shows a process as a zombie while its other threads are still ending. The launcher looks
at every thread of the group before it touches a state folder, and the test now does too.

## Ports

Binding port 0 and handing the number on is a race: it comes from the range of outgoing connections, and a
killed server's port lies free for as long as the fault lasts. So ports come from outside that range
(which it reads from the kernel since 8f01931), in blocks of 32, and a block belongs to whichever launcher
listens on its first port. That claim dies with its holder and needs no file. They are chosen again at
every start, which is safe because etcd never restarts on an old folder.

## Firing events on time

The launcher asks the trunk servers for their status, 40 times a second between them. Counting lines
of the histories would be cheaper, but a paused hospital's are late and a restarted one's may repeat.
In a job of 50 steps, events at 0, 0.2, 0.4, 0.6 and 1 fired at steps 0, 10, 20, 30 and 50.

## Random drills inside the fault model

Only one trunk disk and one ledger disk may be lost between repairs. Spacing the losses by progress
proves nothing, since a repair takes time and not steps. Holding an event back until the repair is over
would need the nodes' own word for it, and would change what a hand-written drill means. So each random
drill has one unlucky server and one unlucky member. The price is that one drill never shows the
repaired copy of one server saving another; the simulation covers that.

## The longest healthy gap

Dropping every gap that overlaps a hospital's own fault would hide a long wait behind a short pause. So a
fault only cuts its own span out of a gap, and both remains count. The first run on a quiet cluster showed
why the wait for the first saved step counts as well: it was 2.9 s at one hospital against 0.4 and 0.5 s
at the others, because that one still shunned the servers that had not been up when it started (mended in
32ba452).
