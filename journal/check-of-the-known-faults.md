# The fixes of 0.5, tried with other inputs

A reader who had written none of the fixes tried other inputs of each kind, mostly by calling the library in one process. All files were made up, but for those
that come with pydicom and pydicom-data.

## What was wrong

| Input | What happened | Now |
|---|---|---|
| Two PET studies in Bq/ml or SUV, one with a full bladder | Each was stretched, so equal uptake had other shades. | [One curve for each unit](physical-units.md). |
| A JPEG, or DICOM of 8 or 12 bits, for a model whose files all ran from 0 to 65,535 | That range had become the window, so the scan was nearly black, without a word. | Refused. |
| A raw DICOM series for a window from 0 to 1, and a normalised volume for one from 0 to 255 | Black and white, or all black. | Refused. |
| `PatientOrientation` with a view, such as `MLO` | Refused, although 0.4.0 took it and it names no direction. | Taken as stored. |

Their tests are in `tests/scans/test_physical_units.py` and `test_places.py`, and failed before.

## What held

- **One answer,** in 21 tables: `1.0`, `TRUE` or `Y` beside blanks, `NaN` or -1; negatives only in the validation rows, or filtered out; lists of names. A rare finding
  with no positives trains with a warning, and is refused if over a tenth of its labels are unknown.
- **Geometry,** in 12 series: reversed, tilted, oblique, sagittal and coronal ones got their masks within 0.01 mm, and one with a gap of 3.5 among gaps of 5 mm within 0.6 mm. Drifting,
  mixed and shifted ones were refused. Five more orientations of an X-ray matched their twin, and four kinds of NIfTI header were kept.
- **Real files:** of 251 files and folders of pydicom's, all 130 that 0.4.0 read are still read.
- **Weights,** in 21 pairs of file and model: a further block, GRU layer, attention layer, norm or bias is refused. A layer or buffer that lies beside the head, in the model's
  own class, is named in a warning. So are a head's missing tensors, and further outputs in a tuple, list or dictionary, or only in training.
- **Keys:** in 14 more jobs with own optimisers, Adam, SGD or pretrained weights, the key changed the weights or was refused, but for `patience` in a job of one epoch.
- **Splits,** in 29 tables: leaks behind filters and padded IDs, and repeated rows with another index or path, were refused. Ten columns of subgroups kept their values apart.
- **`evaluate MODEL`** asked for a split in eight more tables with rows marked for training, and `--out` kept the first cohort's results from two others.

## What is left

- PET in counts, or whose header names no unit, is still stretched.
- A new scan of 16 bits that is only too dark or too bright for a range that the site's files shared is not noticed.
- CT whose `RescaleType` is `US` asks for a window, even if its values are in HU.
- A column of 1 and 0 under the heading `test`, `is_train` or `is_valid` is not read as a split, as in 0.4.0. Its rows are divided by the draw, and `evaluate MODEL` scores them all.
  Such a column was later [asked about](bugs/a-column-of-ones-hid-a-split.md).
- A finding that is present in all of fewer than 20 studies, with no unknown label, gets only a warning.
- The size of a sparse message was checked only by reading. `[start]` with an unlabelled finding and old GroupNorm were not tried with other inputs.

## The reproductions of earlier bugs, run again

The step's path, the replicas and the supervision of jobs were rebuilt for 0.5. So we ran 133 of the 134 reproductions of 0.3.0's bugs on 1f71acb0, without their
controls, on six busy cores. We left out the replay of a large trunk, which needs 25 GiB. None showed a loss, a wrong answer or a leak, and 130 passed as they were.

| The other three | Verdict |
|---|---|
| GroupNorm on large volumes | A regression: [the network was refused](bugs/a-norm-of-large-maps-was-refused.md). It passes since the fix. |
| A thin link at the ledger's leader | It failed in both runs, with [gaps of 5.4 and 5.1 s](bugs/a-thin-link-at-the-leader.md) where 5 s are promised. This is open. |
| A head's optimiser that clips | Its job set `training.head_learning_rate` beside its own optimiser, which is now rightly refused. A copy without that key passed. |

Twelve of those about lost data were run again on 4978d5dd, and passed. So did, on 1f71acb0, 13 reproductions of 0.4.0's bugs: nine about inputs, a wrong bit in a
pass and in a round, an old waiver, and a server that is upgraded late.
