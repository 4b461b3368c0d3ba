# Open: a study's name or place can still show its protected label

**Who found it.** We did, when we listed [all that a server sees](../what-a-server-sees.md). Both cases need files that are sorted by label.

| Case | What a server can learn | What we tried |
|---|---|---|
| The job has the arithmetic of 0.5.0 or earlier. An operator can name that for a new job. | Two such jobs with one seed show where the list has changed between them, and so the labels. | A stored job must keep its bits, and a hospital that has lost its records could not tell which order it had used. A hospital could refuse such a job if it has not begun it. We have not built that. |
| The hospital has no patient IDs, so a file's name decides whether it is held out. | Someone who knows the names and the pictures can test a guess at a file's folder. | To draw by the picture would move such a hospital's validation and test studies between two releases, so that a later job could be scored on trained studies. |

**The way round.** Submit a job again with this release, and give each study a patient ID.

**Tests.** Two in `tests/boundary/test_one_label_apart.py`, which are expected to fail.
