# Holding a baseline to its studies and weights

## The problem

A run is held to its studies by a fingerprint and a manifest. A kept baseline had only the record of sides, and its own code to open studies. An independent
test got `compare` to print +0.515, +0.188 and -0.192 where the truth was near 0, each with exit status 0.

## Options

These were weighed by reading, and only the last was built.

| option | why, or why not |
|---|---|
| One digest of the studies in `baseline.json` | It refuses a baseline as soon as a row is added or a patient is dropped, which a run survives. It cannot name the study that changed. |
| Use the run's own fingerprint | A baseline of a job file has no run. And a run accepts a correction of a study that it has not read yet, which the baseline has read. |
| Keep the same files as a run's credentials, and open them with `open_held` | Chosen. Late rows, drops, renamed files and shifted items are handled by the one code. |

The copy of the fingerprint has no names, since a name may hold a patient's ID and a baseline's folder may be passed on. The lists of dropped patients stay
with the hospital, so `open_held` is told where they are. One digest is kept as well, to tell whether a second `baseline` command asks for the same.

## What `compare` refuses

A run and a baseline must have the same training files with the same labels, or the difference would pass for the gain of training together. Two runs, or two
baselines, may differ in that, as in a learning curve, and get a warning. Files are compared, and not pixels, because two networks may read one file in two sizes.

## Baselines of 0.5.0

These were tried on folders that 0.5.0 itself wrote.

| folder | result |
|---|---|
| Plain, or with a frozen layer | `evaluate` gives the score of its training, to the last digit. Its training pictures must still be there. |
| With `[start]` and a frozen layer | `evaluate` and `export` refuse it. |
| Any, in `compare` | Refused. Nothing says on which labels it was trained, or whether `round_steps` starved it. |
| A new baseline of the run of 0.5.0 | It has the same score as the old one, and can be compared. |

## A wrong guess

The first plan for the two meanings of `auroc` was to give the report the best epoch's scores. But that key is documented as the last step's, so the baseline
changed instead.
