# A job fixes its list of studies

## The problem

A trial added one scan and one row to a hospital's folder, and restarted the hospital. It stayed out of its job until the row was removed again. The log counts
a hospital's studies once, and a batch's number stands for places in their sorted list, so one more row changes nearly every batch. A real folder grows daily.
The same check also refused `replay` and `evaluate` of every finished job.

## Options

These were reasoned through. Only the last was built.

| Option | Why not |
|---|---|
| Keep a copy of the table | It holds labels and IDs in plain, the mirror would get them too, and no label could be corrected. |
| Filter the listed studies by the names in `studies.sides` | It needs no new file. But every late row is still read first, so a row whose file has not arrived keeps the hospital out. It knows no further views, and no places for [a drop](dropping-patients.md). |
| Filter by the fingerprint's names | The fingerprint has no held-out study, and is not mirrored, on purpose. |
| **A manifest of keyed names, applied before any row is read** | |

The second option remains for jobs that an earlier release began, which have no manifest. The fingerprint then checks its result.

## Decisions

- **The manifest is written before the first `Join`,** and not after it like the fingerprint. Otherwise a crash in between would leave a count in the log with no list.
- **A late row with the very file of a missing study is that study.** Renaming was allowed before, and would otherwise have silently cost a held-out study.
- **A further row for a listed file is a correction,** since in VinDr's layout that is how a finding is added. It is refused if a saved step has read the study.
- **A row whose file was missing at the join stays unread,** or `skip_missing_files` would let a late file in.
- **A malformed line is passed over only if none of the job's rows is missing.** Otherwise it may be one of them.
- **`--split test` still takes late rows marked `test`.** The job has read none of those, and the overlap checks run when they are read.
- **A `Dataset` has no names.** Its items are known by picture and patient, which costs one more reading, and only once its length has changed.

## What it costs

With 20,000 small PNG files in a warm cache, the manifest has 1.8 MB, and takes 0.9 s to make and write. We timed `open_held` without and with it, in turn, on three
cores of a busy, shared AMD EPYC (Zen 5, AVX-512). Without it that took 2.5, 2.1 and 2.9 s, and with it 2.0, 2.3 and 3.2 s. The difference is within the noise.

## A wrong guess

We first made the manifest immutable. But two unread studies may swap sides as a correction, and a later drop would then have emptied the wrong place. So it
is written again whenever a correction is accepted. It never gains a study.

## What is left

- A late row can still keep a hospital out if it spoils the whole file: an unclosed quotation mark, a second encoding, or a new rival column.
- With `repeated_rows = "each"`, one more repeat of a listed row changes the count, and is refused.
- A hospital that loses its credentials folder, its backup and its mirror has no manifest, and needs the table as it was.
- The cost was not measured at 180,000 studies.
