# Reading tables as hospitals save them

**The problem.** The reader of 0.2.0 knew three spellings of "no value" and one of each ID, and passed over every column
that it did not know. Nothing warned of the results:

| Table | Result in 0.2.0 | Now |
|---|---|---|
| `N/A` in a list of findings | 100 of 100 unread studies were healthy | Their labels are unknown |
| `#N/A` as the patient, with a right `PatientID` | 85 of 145 held-out studies were of trained patients | None |
| `000017` and `17` | 43 of 47 held-out studies were of trained patients | None of 34 |
| MIMIC's column `split` | Its test rows were trained on | They are held out |
| VinDr's row for each finding | The advice was to remove rows, and so labels | The rows are merged |

## Decisions

**A word for no value is an empty cell, unless it can mean something else.** `None` and `nil` in a list of findings are
"no finding" to a person and "no value" to Python. Either guess loses labels in silence, so they are refused. `+`, `x` and
`*` may be ticks, so they are not blank, although `-` and `?` are. A job's own finding or class of such a name wins.
A list of words can never be whole: a word in another language, in a list of findings, is still a finding that the job
lacks. Refusing every unknown name would refuse NIH's table for any job with fewer than its 14 findings.

**IDs are brought to one form, but not by dropping all punctuation and zeros.** That would join site 1's patient 23 to site
12's patient 3, and the pseudonyms `a01b2` and `a1b02`. A wrong join leaks nothing, but with a column `held_out` it is a
refusal that the hospital cannot mend. So zeros go only from a number with at most a prefix of letters, and separators
between digits go only from thousands and from numbers of 8 to 13 digits.

**A placeholder that is on no list must not undo a right header.** With 0, 999999 or `unbekannt` in 15 of 80 rows, 12 of 19
held-out patients were trained on: each of those headers now had two patients, and was dropped as an anonymiser's. The
patient whose ID is the header's own no longer counts as a second one. The placeholder then links its patients into one
group, which leaks nothing. To drop such a cell instead would leak whenever the guess is wrong. If the table has other IDs
than the headers, a list of numbers that mean nobody covered 0 and a row of nines, but an unlisted word still leaked. So a
header also links if just one of the table's IDs that share it has no other header. A placeholder has many, and a patient one.
[That still leaked](bugs/a-remark-in-the-table-parted-a-patient.md), so the draw no longer tries to tell which ID is wrong.

**A job that starts from a run of 0.2.0 draws its patients as that run did.** The first design only tested the old digests
against the record of trained patients. That was safe, but the new digest of `000017` draws another lot. Nine in ten of the
drawn patients would then have been trained on already, and a share of 10% would have shrunk to 1%.

**Validation and test rows are both held out.** A hospital has one held-out set. Leaving the test rows out would make a table
of `train` and `test` behave unlike one of three parts.

**`is_valid` holds nothing out.** fastai marks its validation rows so, but a hospital may as well mark its sound scans so. It
would then have trained on the rejects alone.

**Merging rows needed a guard.** `file,finding,value` with a row for every finding, present or not, was refused before as a
repeated file. Merged, it would have made every finding present. It is refused by the column that says both 0 and 1 of
one finding. That alone missed tables in which the column also said `NA`, or said `pos` and `neg`, or 1 and nothing. So a table
is also refused if most files have a row for every finding, which needs no list of words.

**Bytes become text through Beautiful Soup's `UnicodeDammit`.** It tries a byte order mark, UTF-8 and Windows-1252 in that
order, so a file that 0.2.0 read is read alike. `charset-normalizer` chooses by statistics, which gives no such promise.
A key for the encoding would have left Excel's usual CSV refused by default.

**Studies without a patient are refused, where 0.2.0 warned.** `scans.one_study_per_patient` accepts them. That is a claim
about one hospital's data, so neither `provision` nor `fit` takes it from the job's author. A hospital's own column
`held_out` is no such claim: without IDs, nothing can check that column.

**`fit` uses the newest arithmetic,** even around a trunk of 0.2.0, as no stored result depends on it. At first only its table
was read so, on the guess that scans must be read as the trunk had learned them. But the trunk never sees a scan, and `fit`
trains a new bottom. That guess let wrong shades through, and showed untrained outputs in a model made today.

**Arithmetic 1** keeps its three blanks, its digests, its ignorance of `split`, and its exact file names, since
`scans.skip_missing_files` has left the others out. What 0.2.0 refused outright is now read under either version.

## Speed

We built `OwnStudies` on 180,000 cached pictures of 8×8, with 14 findings and three studies a patient, and then its record.
These are seconds of processor time on one core of a busy AMD EPYC, with both versions running side by side, three times.

| Table | Reading, 0.2.0 | Reading, now | Record, 0.2.0 | Record, now |
|---|---|---|---|---|
| A column for each finding | 29.3, 24.5, 26.6 | 26.5, 22.4, 21.8 | 1.1, 0.6, 0.6 | 2.6, 2.3, 1.7 |
| A list of findings | 25.7, 28.5, 30.7 | 24.0, 27.0, 24.2 | 0.6, 0.8, 0.7 | 2.1, 2.6, 2.3 |

A cell's meaning is now worked out once for each distinct cell, which pays for the new checks. Keying the record takes back
most of that gain. The peak memory rose from 788 MiB to about 910 MiB.
