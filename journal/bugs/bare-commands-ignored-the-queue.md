# Nodes that ran `hospital KIT` or `trunk KIT` ignored the queue

**Found by.** A review of the common causes of the bugs in release 0.3.0.

**How it showed.** `decline` failed against such servers, and `cancel`, `leave-out` and `jobs` found none. Such a hospital
repaired no other job, sealed no model, and could stop its own newer copy.

**Cause.** The two commands ran a job's process without the program that follows the queue. That was a third way to run a
node, and needed every protection again.

**Fix.** With a kit, both mean `start`. They run a job's process only in a folder of `run`, or with the options that `serve`
gives its children.

**Test.** `tests/installation/test_bare_commands.py`.

**Cost.** One more small process at such a node. `drain` and `retire` of a server always need `authorities/`, except under
`run`.
