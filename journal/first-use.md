# A newcomer's first use

**The problem.** The tutorial is typed by a test, but by one that makes no mistakes, on one machine. That
says little of how a new user fares.

**The decision.** Someone who knew PyTorch and not this project followed the docs on ten machines, made
mistakes on purpose, and opened the source only after a stumble. They met one crash (mended in c0cb37c)
and some twenty stumbles, most of which are mended in 4894913, 13ec7b4, d8a9fd7 and a25a0b6.

**What they brought.** A residual network with BatchNorm and dropout, and Adam, SGD and RMSprop for its
three parts. 2,200 PneumoniaMNIST pictures, resized to 56 to 89 pixels a side, as PNG, colour JPEG, 12-bit
DICOM, and MONOCHROME1 DICOM in RLE without a suffix. Two findings, one of them drawn in and a tenth of
its labels missing, in a CSV as a spreadsheet writes it.

## On ten virtual machines

First on one machine, and then on ten: a desk, three for a server and a member each, three hospitals and
three spares. The hospitals were 20 ms from the rest, there and back. The nodes began on 0806b75, and those
started after the crash below had its mend. They were started by hand, from packages that had been copied
there, so the install was tried on one machine only. It took 17 minutes, and 4.7 core-hours.

| in one run of 5,120 steps, with 21 more refused | seen |
|---|---|
| `provision`; `certificate request`, `sign` and `install`; `preflight` | Hospitals made their keys and secrets on site. |
| `admit` a third hospital during training | It trained. **A server crashed**: see below. |
| a machine with a server and a member destroyed | `retire`, `replace` and `add-server` put both at another address. |
| `add-server` again, and `drain` during training | The drain took 9 s. |
| a hospital's power cut, twice | Its history verifies. |
| a hospital's machine destroyed | It rebuilt on another, from a backup of its credentials and node file. |
| `snapshot`, `pause`, `resume`, the console | Three snapshots complete. The console's metrics were read there, and its page from the file. |
| `predict` and `export` at each hospital | On 24 scans the scores differ by less than 0.000001, in a process without this package. |
| `verify` and `replay` at the desk | All holds, and the trunk is identical, in 6 s. |
| both at each hospital, from its kit | Identical, in 112 to 150 s. The rebuilt one needs `--history-lost`. |
| `egress` at each | Intact: activations, feature gradients and control messages only. |

No file on the servers or the desk held a secret, or the patient's name, ID or file names that the scans had.

## The crash

Within a second of `admit`, trunk-0 died of a `KeyError`. The console had asked it which hospitals it had
seen, and the log had shown it a hospital whose first report of its open steps had not come yet. Nobody
noticed until a machine was destroyed ten seconds later. That left one server, and so no step was saved
for five minutes, until trunk-0 was started again. Nothing was lost. Under systemd it would have restarted
at once, and hidden the bug.

No test had caught a console's look in that second. `tests/protocol/test_attendance.py` now makes it, and
fails without the mend. The admission itself was not repeated on the machines.

Meanwhile `snapshot` said that `status` would say why, and `status` did not: it read what nodes wait for
from their folders, which on separate machines are elsewhere. It now asks the servers.

## The other stumbles

| what happened | the mend |
|---|---|
| `nn.BCEWithLogitsLoss` met a missing label. The hospital stopped, and advised lower rates. | The check warns of such a loss, and the stop names it. We do not refuse it, as an alliance may have every label. |
| With the loss mended, `run` resumed, and a hospital refused the code by its policy. | `run` says first that the code has changed, and asks for a new folder. |
| `x.view(len(x), -1)` failed, with the advice to make the layers agree. | It says to write `flatten(1)`. |
| An optimiser given as an object got advice on closures. | It shows the function to give. |
| A CSV had `filename` for `file`. | The error lists the columns that it found. |
| A hospital was told to `make install`, which takes root, etcd, Spin and the tests' tools. | `pip install .` is enough. |
| Every machine needs the same release, and nothing said which it had. | `--version`. |
| A hospital had to make two folders in its kit. Without the code, it was told to edit the job. | The kit has them, and the error names the folder. |
| The digest went under the wrong table of the node file. | The error gives the two lines to write. |
| A healthy server's log was empty. | It says that it starts, and where. |
| `status` was silent on a dead ledger member. | It has a line for each. |
| `egress` before the first start said that an anchor had been changed. | It says that the record was removed, or never begun. It still fails. |
| A model named `.pt` made PyTorch say that it could not load it. | `export` asks for `.pt2`. |
| No page said how to replace a whole machine. A retired server's line was removed from the alliance file. | The runbook has the steps, and the error says that the line stays. Our first version added the server before it replaced the member, which `replace` refuses. |
| A hospital that had lost its machine could never pass `verify` again: it "was never told". | `--history-lost` checks all the rest, and says so. Passing by default would have let anyone delete a history that tells against them. |
| The first power cut emptied the kit and the scans, unpacked eight minutes before. What the node had made durable was whole. | The guides say to `sync`. Unpacked again, the kit went on, with a cache of empty files. |
| `export` was refused while a `replay` ran on the same kit. | The docs say so: they share one egress record. |

## Left as it is

- The console showed the rebuilding hospital as `refused`, for the leases that ran out with its old machine,
  and blamed its link. It cannot see a rebuild. Its page now says so.
- A member started on a new machine from the *old* kit joins and says `voting`, though nobody can reach it
  at that address. Only `status` shows that. With the new kit too soon, it stops and names the mend. The
  runbook has this symptom, and the next.
- `preflight` warns of a drained or retired server that is still in the node file.
- A hospital's replay sent most of its steps to one server of three.

## A second newcomer: from a clone to an evaluation

The aim was that a researcher gets from a clone to `evaluate`'s page within 15 minutes, with their own model and files, from the
docs alone. The trial was made on b15888b, on 32 cores that other work kept at a load of 47 to 72.

**What they brought.** One `nn.Module` with two convolutions, BatchNorm, dropout, `F.relu`, `.view()` and one `self.pool` that
runs twice. 1,200 PneumoniaMNIST pictures as PNG, in three folders with the hospitals' own names, and tables in NIH's layout. The
patients, of two pictures each, were made up, and so was a second finding. The scores therefore say nothing clinical.

| stage | minutes and seconds from the clone |
|---|---|
| the README and six pages read; `make install` begun | 0:20 |
| installed, with the model and the script for the files written meanwhile | 1:45 |
| `cuts`, and two attempts at `run` that were refused | 2:05 |
| two epochs trained: 72 steps, and a held-out AUROC of 0.937 | 2:22 |
| `evaluate` has written three pages | 2:29 |

The newcomer was a language model, which reads and types in seconds, pip's packages came from a local mirror, and etcd was
installed already. So this shows that the commands take about two and a half minutes, and not how long a person needs. The
seven pages have about 9,500 words, which would take a person more than the 15 minutes. The README now has the whole way in one section.

`splitledger.train` and `splitledger.evaluate` worked at the first attempt, in 25 s together. A cut that does not exist, a wrong
column's name and a missing picture were each refused before training, with the place and the fix, and exit status 2.

| what happened | the mend |
|---|---|
| The README's "job of your own" was synthetic, and it had no link to the pages on networks and scans. The tutorial has three modules, and the page on networks has no files. The job had to be pieced together from four pages. | The README has a whole model, its job and the commands up to `evaluate`. A test types them. |
| The cut was after `pool`, which runs twice. `cuts` left that layer out and showed other cuts, without a word on either. Only `run` said why. | `cuts` says both, and the page on networks has the case. |
| Where `F.relu` goes at a cut had to be guessed. | The same page says. |
| Folders cannot keep the hospitals' own names. | The docs say so, and show a link. |
| `labels = "Data_Entry.csv"` is not looked for in `folder`, though the default is. | The docs and the error say where the path starts. |
| `run` ended with "The report is report.json", which is not the clinical report. | It also names `evaluate`. |
| "0.925 at the worst" did not say of what. | "At the worst hospital". |
| A misspelt finding got a line that was not marked as a warning, and was trained as absent everywhere. | The line is marked, and says what follows. It was not refused, since a site may lack a rare finding. [Now it mostly is](#misspelt-findings). |
| A row with 30 positives and 10 negatives was marked "fewer than 10 patients of some kind". | The note says that the table counts studies. |
| The calibration slope was 6.6, and the page explained only slopes below 1. | It explains both. |
| "Snapshot 0" read like the untrained model. | The docs explain it. The output is the same. |
| The same job and seed gave an AUROC of 0.937, and then 0.957. | The page on evaluating says why. |
| The example in Python had no `cut_after`, and its `report["best"]` is `None` without `patience`. | It has the key, and says so. |

Our first example for the README ran, but its held-out AUROC was 0.36, from a pooled network and two epochs on 320 studies a hospital.
The present example scored 0.89 in one run.

`run` also spoke of "portable kernels" without explaining them, and did not say that those "yet to finish" include the servers. Both
messages are reworded. A mistake that all hospitals shared was printed once for each. It is now printed once, with the other hospitals' names.

### Misspelt findings

The warning was too weak for a wrong answer. It also missed a name that is misspelt in only some rows, a comma in place of `|`, and a
`Dataset` whose labels are names. These were the options:

| option | why, or why not |
|---|---|
| Refuse a finding that no row names | A small site may truly have no hernia. It misses a slip in some of the rows. |
| Refuse every name that the job lacks, until it is listed | It misses nothing. But a job on 2 of NIH's 14 findings would have to list 13 names, and people would paste the list from the error, slips included. |
| **Refuse a name that resembles a finding** | It has all of the other's words, or a likeness of 0.75 by `difflib`. NIH's and CheXpert's names reach 0.67 among themselves. `scans.other_findings` lets a site overrule it. |

A synonym such as `Dropsy` for `Edema` resembles nothing. If it is in every row, the site is warned, and `run` refuses a finding that no hospital
names. If it is in only some rows, it is not noticed.

## From DICOM folders to an external test of one model

A tester who had read none of the source followed the README and the docs as an imaging researcher would. The tester is a model.

The data were PneumoniaMNIST's X-rays, saved as 12-bit DICOM files for three hospitals (700, 400 and 200 studies) and one outside site (400).
One hospital's files were MONOCHROME1. Four studies in ten had a second view, which was the first one transposed. The tables had CheXpert's
columns, blanks and -1, with made-up ages and sexes.

The way led through `describe`, a job with `network.one_model` and two views, `export`, `calibrate` and `evaluate --by`. The job was trained
with `run`, and again with `provision --trial`, `serve` and `submit`. Both worked, with these stumbles.

| Stumble | Change |
|---|---|
| The table's paths began one folder higher than `scans.folder`. A hundred lines each said to put one file there, and the last advised skipping missing files. | One sentence says that none of the files is there, and names `scans.folder`. |
| For those missing files, `describe` suggested `--numbers`. | It suggests that only for a label that is neither yes nor no. |
| `describe job.toml` counted only the first hospital, and did not say that there were others. | It counts all. Its JSON has a key for each hospital, as that of `evaluate` does. |
| The page on scans did not say to run `describe` before training. | It does. |
| The job had `blank = "absent"`, but the external test read blanks as unknown. It left out 95 of 400 studies for one finding and all negatives for another, without a word. | A warning counts them and names the key. The docs show the TOML file. The export does not record `blank`, because that describes a hospital's table and not the model. |
| `export` said that the model for two views "takes N×3×32×32 scans", which reads like colour pictures. The docs' example for one picture would have given it a meaningless input. | It says that these are packed studies, and names `read_scans`. |
| `calibrate` and `predict` took a table only for a model with views. A model for frontal views could not be calibrated on a folder that also had lateral ones. | Both take a table or a TOML file for any model. |
| `--by Frontal/Lateral` told the user to make the views' rows agree. | Such studies form the subgroup `Frontal + Lateral`. |
| The page on one model did not say which folder to export a submitted job from. | It does. |
| That page said to put the window in the job file, whose `[scans]` `submit` ignores. | This was [a bug](bugs/one-window.md). |

These are left as they are:

- `approve` does not compare the hospital's window with that of a job with one model. `jobs KIT NAME` shows the window, and the hospital
  refuses before its first step.
- A hospital has one `scans.only` for all its jobs, so a submitted job cannot ask for frontal views alone.
- Two messages speak of a hospital's own model even for the one model: the request for `--hospital`, and the warning of an untrained finding.
- The one model's export does not record that the hospitals read a `Dataset`, so `predict` does not warn that files may have another scale.
