# A hospital counts its own studies

## The problem

The job said exactly how many studies each hospital trains on, and a hospital with any other number could not start.
That number follows from a draw of whole patients, so a new user learned it from an error, and then had to change the
job at every node. But the log needs the number: it says which batches exist, how large the last one is, and when the run ends.

## The options

All were reasoned through, and only the last was built.

| option | why not |
|---|---|
| `run` and `provision` count, and write the numbers into the job | An operator cannot read a real hospital's folder. |
| No number in the job, and the run waits until every hospital has told its count | One absent hospital would hold up all others, which the design forbids. |
| A hospital says "this was my last batch" | Batches are shuffled over all studies, and progress and learning rates need the total from the first step. |
| Every `Join` carries a count | A batch's number would stand for other studies after a restart, so replay and rebuilding would fail. |
| **The job has an estimate, and the first `Join` settles the count** | |

The estimate sets the learning rates and the size of a round, as it already did for a hospital that is admitted later.
No step of a hospital can be granted before its first `Join`, so no batch changes its meaning. A hospital that has not
joined keeps its estimated steps in the total, so the run cannot end without it.

The count is signed, but a hostile hospital could still claim a billion studies. The job's progress would then stay near
zero, and with it every head's learning rate. So the log ignores a count of over four times the estimate. An honest
hospital checks that bound before it joins, and says what the job should say.

A count that changes later is caught twice. The fingerprint of the studies catches it before the hospital dials anyone,
and names the files. If the fingerprint is lost, every `Joined` fact repeats the settled count, and the hospital stops
before it applies or submits a step.

`tests/simulation/test_estimates.py` runs the simulator's faults and oracle with estimates of a third and of three times
the truth. 500 seeds kept every promise.
