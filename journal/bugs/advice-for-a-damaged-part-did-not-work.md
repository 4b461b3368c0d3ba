# The advice for a damaged part did not work after `run` had finished

**How it showed.** The error said "Start hospital-1 again", but `run` starts no node in a run that has finished.

**Cause.** The message was written for nodes that their owners start.

**Fix.** In a folder that `run` made, the error also gives the command that starts this one node.

**Test.** `tests/audit/test_mending_a_part.py`. It runs the command for a hospital. We ran a trunk server's by hand.

**Cost.** None.
