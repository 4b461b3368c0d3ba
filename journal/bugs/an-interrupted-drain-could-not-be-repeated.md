# An interrupted `drain` could not be repeated

**Symptom.** Under `start`, `drain` ended with a traceback about a lock and another event loop. The server drained and exited all the same.
Each repeat then said that the server does not answer. Nothing was lost.

**Cause.** The command used one copy of the queue in two event loops, and a lock binds itself to the first loop in which it is contended. And a
repeat needed an answer from the server, which under `start` exits as soon as it has drained.

**Fix.** The second loop gets a copy of its own. A silent server may be drained if the running job's log says that it has drained already.
Only the second fix has a test of its own.
