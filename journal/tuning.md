# Folds, oversampling and tuning

## The problem

A researcher who tried release 0.4.0 had to rewrite every table for each fold, found no sampler, and could not hear of
an epoch before the run had ended.

## Folds

Each patient already draws a lot from its own ID, and the test takes the highest lots. A fold is an equal range of the
remaining lots. So all folds have the same test, and no patient changes its fold when others come or go.

Dealing the patients out in turn would give folds of equal size, and could be stratified. It was not built, because one
new patient would move the others, and a hospital's splits must outlast corrections. The price is that a fold's size
varies as a binomial does. An empty fold is refused: filling it, as an empty validation split is filled, would put a
patient in two folds.

## Oversampling

| Option | Why not, or why |
|---|---|
| Draws with replacement in each epoch, as `WeightedRandomSampler` makes | A hospital's fingerprint relies on an epoch reading every study. |
| Repeats that are worked out from the counts at every start | One dropped patient would change every other study's repeats, and so the meaning of saved batches. |
| A column of weights | A `Dataset` has no table, and `repeated_rows = "each"` already does that for a folder. |
| **`oversample = { mass = 5 }`** | Kept. A study's places follow from its own labels, and the list of places is what already replays. |
| **`oversample = { mass = "balanced" }`** | Added once a job had [a manifest](fixed-lists.md), which keeps the times that the counts first gave. Each hospital goes by its own counts, and the times are whole numbers, so 60 to 40 becomes 60 to 80. |

None of the others was built, and the gain in accuracy was not measured. Under `label_epsilon` the key is refused, as the
servers could count a picture's repeats.

The key's first type was a bounded integer or a pair of those. With that union, msgspec 0.23.0 reads a wrong length and
the process ends with a segmentation fault. It was first blamed on a stale C extension, and rebuilding changed nothing.
A tuple with a least and a greatest length of two is safe.

## The callback

`train` runs the command in another process. That process prints a line for each epoch once every hospital that is not
retired has scored it, and `train` calls `on_epoch` in the caller's own thread. An exception there ends the run as Ctrl-C
does, which is all that Optuna needs to prune a trial. So splitledger has no tuner of its own.
