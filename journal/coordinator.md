# One coordinator

**The problem.** In 0.1 six slices of the ring said which server had which duty, each by its own rule, and each
server judged for itself who was alive. Two servers could disagree about who was to close a round, and a reader
had to know all six rules to tell what happened when one failed.

**The decision** (621f7e6). The log names one coordinator. It hears every server's heartbeats, hands out
[credits](scheduler.md), and closes the rounds. Any server may propose to replace it, and the log decides.

The other design derives each duty from the log, and runs a scheduler at every server. It was built as 06a63d3,
and taken out again by a023199.
