# Evaluating

A run reported one AUROC for each finding, with no interval. On 621 real X-rays a new user could not tell a result from chance, and had
no predictions from which to work an interval out. A paper also needs average precision, calibration and an operating point.

## Intervals

The figures come from the task, and may be a user's own, so the method cannot depend on the metric. That rules out DeLong's formula,
and leaves resampling. scikit-learn has the figures, but not the intervals, and a hospital would have to install SciPy and it for forty lines of
NumPy. The tests hold our figures to scikit-learn's.

The table has the share of 95% intervals that held the true value, for AUROC, average precision and sensitivity at 90% specificity.
Seven tenths of an error's variance belong to the patient. Each number is from 1,000 trials, and so is good to about 1.5 points. With other seeds, the
chosen method gave 97, 95, 96; 96, 93, 98; and 98, 96, 97.

| method | 200 patients, 4 studies each, AUROC 0.84 | 300 patients, 15 positive, AUROC 0.84 | 150 patients, 3 studies each, 22 positive, AUROC 0.98 |
|---|---|---|---|
| resampled studies | 72, 68, 80 | | |
| resampled patients, percentiles | 94, 94, 96 | 90, 93, 96 | 81, 90, 85 |
| Wilson's, with the resamples' variance | 94, 94, 95 | 92, 92, 97 | 87, 93, 96 |
| and Student's t, by the rarer kind's patients | 95, 95, 95 | 94, 94, 98 | 89, 94, 96 |
| **and one patient of the greatest variance** | **95, 95, 95** | **97, 95, 98** | **97, 95, 96** |
| with four such patients | 96, 95, 95 | 99, 95, 98 | 99, 97, 96 |

We expected Wilson's interval alone to be enough, and it was not. A small sample that happens to lack hard cases has both too high a
score and too small a variance, and resampling cannot bring back what the sample lacks. One made-up patient mends that, and
costs 2% of the width with 90 positive patients. With 90, average precision is covered in 93% to 94% of trials.

Most figures that are not shares keep the percentiles. Those of a regression were covered in 93% to 95% of trials, and a threshold in 93% to 94%.
`python -m tests.evaluation.cohorts` measures the method that was chosen, and the first two rows.

### Calibration

With percentiles, the calibration slope was covered in only 81% of the trials in the last column's cohort, and the Brier score in 89%. A slope that is
fitted to few errors comes out too steep, and its resamples come out steeper still, so their middle 95% doubles the bias. We compared these
methods on 400 trials of each of six cohorts, with 120 resamples. The table has the lowest and the highest coverage.

| method | calibration slope | Brier score | observed to expected |
|---|---|---|---|
| percentiles | 81 to 93 | 88 to 94 | 90 to 93 |
| the value ± Student's t × the resamples' standard deviation | **96 to 99** | 91 to 96 | 93 to 97 |
| the same, on a log scale | a slope may be negative | **93 to 96** | **96 to 98** |
| the same, on the scale of the inverse hyperbolic sine | 92 to 98 | 91 to 96 | 95 to 97 |
| as a share, by Wilson's interval | | 95 to 99.5, and up to 1.6 times as wide | |

A task's `Figure` now names its scale. We then measured the chosen methods on 1,000 new trials of the four cohorts in the command above. The slope was covered in
96% to 99%, the Brier score in 94% to 97%, and observed to expected in 96% to 99%. So for a nearly perfect model the slope's interval is now somewhat too wide.

### The size of errors

The table has the coverage of the root mean squared error, the upper limit of agreement and the mean absolute error, from 1,000 trials
with 400 resamples. The studentised interval divides each resample's deviation by that resample's own spread of errors.

| errors | percentiles | studentised | **the wider ends of both** |
|---|---|---|---|
| normal, 10 patients | 86, 82, 93 | 93, 92, 94 | **96, 99, 97** |
| normal, 20 patients | 89, 88, 93 | 92, 92, 93 | **96, 97, 97** |
| normal, 100 patients | 94, 94, 94 | 94, 93, 94 | **95, 96, 95** |
| Laplace, 20 patients | 84, 84, 93 | 88, 89, 94 | **93, 96, 96** |
| Student's t with 5 degrees of freedom, 20 patients | 81, 81, 92 | 87, 90, 93 | **91, 94, 95** |

The percentiles miss when the sample lacks large errors, and the studentised interval when it has too many.

R², Dice and the intersection over union get the same method, with their distance from 1 as the spread. That raised the coverage of R² with
20 patients from 92% to 95%, and that of Dice with about 10 patients from 91% to 96%, in 300 to 600 trials.

## The alliance's table

| option | why, or why not |
|---|---|
| Pool the predictions | Labels would leave. Histograms of the scores by label are nearly as telling. Each hospital also has its own bottom and head, so a pooled curve describes no model. |
| Files that people send to the operator | They would bypass the boundary and the egress record, and nothing would show who made them. |
| The hospital's node shares by itself, after the last step | The node would need the patients, and 12 s of resampling, and a site could not look at its figures first. |
| **`evaluate` proposes one signed entry** | It uses the boundary, the egress record and the signature of a `Score`. A site can look first, and allow it afterwards. |

The entry has numbers only, in the task's order, so the boundary still lets out no text. Suppression counts patients and not studies, since
twelve positive studies may be one patient's. The boundary cannot know the patients, but it checks the counts again.
