"""Checks all that a run has left against the promises, without computing a step.

The log is one witness among several. The others were each written apart from it, and all must tell
the same story. `command.py` calls one module for each:

    promises.py     the log's own facts
    histories.py    what each hospital submitted and was told
    checkpoints.py  each hospital's checkpoint
    archives.py     each trunk server's copy of the log
    blobs.py        the gradients, sums and checkpoints of the trunk
    parts.py        each party's parts of snapshots

Whether the weights are the *right* ones is for `replay` to say.
"""
