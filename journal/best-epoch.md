# The best epoch, and stopping early

A small alliance trains for many epochs and overfits. Its users had to guess the number of epochs, and got only the last weights.
These options were weighed by reasoning, and only the chosen ones were built.

## Which weights are an epoch's

Each hospital scored its own weights when it ended an epoch of its own. Those moments differ from site to site, and nothing kept the
weights, so no such score belongs to a model that anyone can load. A snapshot does. So the log now marks a snapshot when the last site
has ended an epoch, just as it marks the final one, and hospitals score that. What a hospital has yet to score is in its
checkpoint. Otherwise a crash would leave an epoch without one site's score, and that epoch could never be the best.

At first an epoch was a share of all the job's steps. A hostile review then kept the larger of two hospitals away for 22 s. The smaller one
used up the patience alone, and the run ended with 5 of the larger one's 640 steps.

On PneumoniaMNIST, dealt to three hospitals, one run with `epochs = 30` and `patience = 3` stopped after 993 of its 2,280 steps. Its best epoch,
the ninth, had a held-out AUROC of 0.942, and its last had 0.933. The same studies chose the epoch, so part of that gain is luck.

## Who decides

| option | why, or why not |
|---|---|
| The launcher, from the hospitals' folders | It would work only on one machine. |
| An operator's process that watches the scores | It is one more process that must stay up, and a later job could not tell which epoch it had chosen. |
| **A rule of the log, on the shared `Score`s** | Every reader finds the same epoch, after any crash. No new kind of number leaves a hospital. |

At first the log compared the epochs that all who had ever shared had scored, so the quicker sites decided alone. Now
[every hospital answers for every epoch](bugs/epochs-judged-without-a-hospital.md).

## How a run stops

| option | why, or why not |
|---|---|
| Pause, take a snapshot, and end the processes | The run would never be finished: no final scores, and no report. |
| Mark the final snapshot at once | Open steps would need a new kind of refusal, and a hospital could end before it had heard their outcomes. |
| **Leave each hospital its next `in_flight` batches** | A hospital takes the lowest batches first, so every open step is among those. The run then ends by the rules that it has. |

The hospital and the log work that number out with the same function, at the same place in the hospital's feed. Replay needed no change.

## More epochs

Making a run longer would change the learning rates of steps that are saved already, or need a second schedule within one log. A new run
from a snapshot existed, and now starts from the best epoch by default. It costs the optimisers' momentum.

## From a notebook

The launcher needs its own event loop and signal handlers, and numerics that were pinned before torch was imported. A notebook has none of
those, so `train` runs the command in a new process. A model from a notebook's cell could be sent by pickling it, but a hospital cannot review a pickle,
and a replay could not rely on loading it. So such a model is refused, with the one line that puts its cell in a file.
