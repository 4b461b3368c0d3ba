# Rare cases, as of beadade7

[The short manual](short-manual.md) leaves out what happens in cases that few readers meet. Most of those cases end in a message that explains itself. This
page keeps the other rules and their reasons, as commit beadade7 had them. [The changelog](../CHANGELOG.md) says what has changed since.

## Write the table of labels

Put a file `labels.csv` into each hospital's folder, or name another file with `scans.labels`.

```text
file,patient,effusion,mass
2024/0001.dcm,P17,1,0
2024/0002.png,P23,0,
```

The column `file` holds the path of the scan, relative to the folder. splitledger ignores the columns that it
does not need, and the files that have no row. You can save the table as your database or spreadsheet does:

| Part of the table | What splitledger accepts |
|---|---|
| Encoding | UTF-8, Windows-1252, or UTF-16 with a byte order mark. A table that mixes two encodings is an error. |
| Separator | A comma, a semicolon, a tab, or the character that a first line such as `sep=;` names. Put quotation marks around a cell that contains the separator. |
| Column names | Capitals make no difference, and a space matches an underscore. |
| Paths | `/` or `\` between folders. The file's own name may lack its suffix or have other capitals, if only one file fits. |
| Yes and no | 1 and 0, 1.0 and 0.0, `TRUE` and `FALSE`, `yes` and `no`, `Y` and `N`, `positive` and `negative`, or `present` and `absent` |
| Numbers | A decimal point or a decimal comma. `1,234` is ambiguous, so it is an error unless other cells show that the column uses decimal commas. In a table with semicolons or decimal commas, `1.234` is an error unless other cells show that the column uses decimal points. |
| No value | An empty cell, `NA`, `N/A`, `NULL`, `NaN`, `\N`, `-`, `?`, `unknown`, `missing`, `not read` and the like, or a spreadsheet's error such as `#N/A` or `#DIV/0!` |

A row with more or fewer cells than the first line is an error, and so is a quotation mark that is not closed.

Several rows with the same file are one study, however each row spells the path. In a column that lists findings, the study
has every finding that any of its rows names, even if another row says `No Finding`. In the other columns that splitledger
reads, the rows must agree or be empty.

A table that also has rows for absent findings, such as `1.png,mass,0` or `1.png,mass,negated`, is an error: give each finding a
column instead. splitledger recognises such a column by its few values, which differ among the rows of one finding. If it
suspects a column that means something else, the error gives you a line such as `other_columns = ["smoker"]` for `[scans]`.

A job can name a column as a finding, and a trunk server can then infer that column's values. So list sensitive columns in
`scans.other_columns`, which no job may use as a finding, or keep them out of the table. splitledger always refuses the
columns that identify a file, a patient or a study. In a job that does not protect its labels, splitledger also refuses a
column that looks like an identifier: whole numbers of one length, with at least five digits, that differ for nearly all patients.
If that column is a measurement, such as a volume in mm³, the error gives you a line such as `measurements = ["volume"]` for `[scans]`.

The columns for the labels depend on [the task](../docs/how-to/tasks.md):

| Task | Columns |
|---|---|
| `Findings` | One column for each finding, with 1 or 0. Alternatively, one column `findings` that lists the findings that are present, such as `Effusion\|Mass`. |
| `Classes` | A column `class` or `label` with the name of the study's class. |
| `Regression` | One column for each finding, with a number. |
| `Segmentation` | A column `mask` with the path of [a mask](#masks). |

If your columns have other names, set `scans.file_column`, `scans.findings_column`, `scans.mask_column` or
`scans.patient_column`. If a table has two of [a key's usual headings](../docs/reference/files.md#scans),
such as `patient` and `subject_id`, and those columns disagree, an error gives you the line that chooses one.

**Unknown labels.** A cell with no value means that the label is unknown. For the task `Findings`, -1 or `uncertain` also
means unknown. An unknown label is left out of the loss and the metrics. To treat these cells differently, set
`scans.blank` or `scans.uncertain`. A cell that says that nobody knows the label, such as `not read`, `pending` or `unknown`,
stays unknown whatever `scans.blank` says. In a list of findings, such a word beside one of the job's findings is taken for
a second reader's, so the other findings are absent. They are unknown if you list the word in `scans.unread`, or if the job protects its labels.

**Names that the job does not have.** In a column that lists findings, `No Finding` means that the study has none of them.
splitledger cannot tell whether any other name is a finding, such as `Hernia`, or a remark, such as `Report pending`. A label
with such a name is therefore an error, which gives you a line to paste under `[scans]`. Move the remarks to `unread`:

```toml
[scans]
folder = "sites/{hospital}"
other_findings = ["Hernia", "Normal"]  # such a study has none of the job's findings
unread = ["Report pending"]            # such a study's labels are unknown
```

`other_findings` may also list the job's own findings, so one list can serve all of a hospital's jobs.

**Misspelt findings.** A name that resembles one of the job's findings, such as `Efusion` or `Pleural Effusion` for
`Effusion`, is an error. Correct the spelling. If the name really means something else, list it in `other_findings`. A
hospital also gets a warning if one of the job's findings never occurs in its labels.

**In a job that protects its labels,** `describe`, `run`
and `approve` refuse a label or a variable that they cannot understand, and `preflight` warns of it. The hospital's node does
not refuse, because the operator would learn something about the labels from the failure. The node takes that value as
unknown, and warns in its log.

A job that an earlier release began keeps reading its training studies as that release did. `evaluate` reads the held-out
labels of such a job as this page says, and may therefore ask you for a line under `[scans]`.

### Choose rows

`scans.only` names columns, and says what a row must have in each of them. splitledger ignores all other rows, for
training and for scoring, and does not need their files.

```toml
[scans]
folder = "sites/{hospital}"
only = { view = ["AP", "PA"], age = ">= 18, < 90" }
```

A list accepts any of its values. Capitals make no difference, and 1, 1.0, `TRUE` and `yes` are the same value. A letter
such as `N` is a value of its own in a column that has other codes, and so is a status such as `pending`. In quotation marks,
`"3.1"` is a code, which `3.10` does not match. Without them, it is a number.

If a row has no value in the column, splitledger uses the value from another row for the same file. If there is no such value,
the row is left out, unless the list contains `""`. If the file has both a chosen row and another, an error asks you to fill
the cell in. You get a warning about a listed value that no row has, and an error if
no row is left. `splitledger describe` says how many rows are left out.

### Public data sets

The tables of NIH ChestX-ray14 and CheXpert work without changes. If a job has only some of the findings of NIH or VinDr-CXR,
`splitledger describe` gives you the line `other_findings = [...]` with the rest.

```toml
[scans]                       # NIH ChestX-ray14
folder = "nih"                # contains images/, or images_001/images/ and so on
labels = "nih/Data_Entry_2017.csv"
skip_missing_files = true     # if you have downloaded only some of the pictures
```

```toml
[scans]                       # CheXpert
folder = "CheXpert-v1.0-small"
labels = "CheXpert-v1.0-small/train.csv"
blank = "absent"              # the radiology report did not mention the finding
only = { "Frontal/Lateral" = "Frontal" }
uncertain = { Edema = "present", Cardiomegaly = "absent" }  # or one word for all findings
```

VinDr-CXR's `train.csv` has a row for each finding and names its files without a suffix, and splitledger reads both. That
table names no patients, so see [what a study without a patient needs](#hold-out-studies-for-scoring).
For MIMIC-CXR-JPG, join the table of labels to the table with the column `split`, and add a column `file` with each
picture's path.

## Hold out studies for scoring

Each hospital keeps some studies out of training, and scores the model on them. By default, a hospital holds out about
10% of its patients (`scans.held_out_share`). To choose the studies yourself, add a column `held_out` (or `holdout` or
`is_test`) with 1 or 0. Hold out at least ten positive and ten negative studies of each finding.

A column `split` does the same: rows with `train` are trained on, and rows with `validate`, `val` or `test` are held out
together. If the test rows must not influence the choice of [the best epoch](../docs/how-to/one-machine.md#keep-the-best-epoch),
[leave them out](#choose-rows). A row with another word, such as `exclude`, is an error. If every row says `train`,
splitledger holds out its usual share of the patients. A column with another name is read like `split` if it contains such a
word beside one to three other words. If that column means something else, list it in `scans.other_columns`.

If you do not choose the studies yourself, splitledger *draws* each patient for one of two sides: training or held out.
The draw depends on a hash of the patient's ID, so the patient stays on the same side when you add or
remove others. A study without a patient is drawn by its file's name, or by its pixels if it is in a `Dataset`. If a
hospital has so few patients that the draw leaves one side empty, one patient is moved to that side.

A model scores too well on patients that it was trained on. splitledger therefore holds out either all studies of a
patient or none of them. It does the same for identical pictures. If your `held_out` column breaks this rule, you get an
error that names both files. splitledger looks for a study's patient in this order:

1. The column `patient`, `Patient ID` or `subject_id`, or the column that `scans.patient_column` names.
2. A folder such as `patient00012/` in the file's path, as in CheXpert.
3. The `PatientID` in the DICOM file. If anonymisation gave all your files the same ID, add a `patient` column.

Different spellings of an ID are one patient: `000017`, `17` and `17.0`, or `P-017` and `p17`, or `485 777 3456` and
`4857773456`. A cell or header with no value, or with a placeholder such as `anonymous`, `None` or -1, names no patient.
An ID that a spreadsheet has rounded, such as `1.23457E+11`, is an error.

The draw also keeps together IDs that may be one patient's, because they differ only in punctuation, in zeros or by a missing
prefix: `123-45-67` and `1234567`, `UK-HD-0017` and `UK-HD-17`, or `MRN17` and `17`. If your own `held_out` column separates such
IDs, you get a warning.

The draw keeps studies together if they share a patient's folder or a DICOM `PatientID`, even if the table gives them
different IDs. This protects you against typing errors in the table. splitledger ignores a shared folder or `PatientID` if
the table gives it more than ten patients, or if the shared IDs would join most studies into one group. Your own `held_out`
column may separate any two studies that the table gives to different patients.

Leave the cell empty if the patient is unknown. If a file has no `PatientID`, splitledger takes a placeholder that it does
not know, such as `unbekannt`, for a real ID.

A placeholder picture, such as a blank one, puts all the patients who have that picture on the same side. If those patients
have over half of the studies, they are all trained on, and a warning names the picture.

A study without a patient is an error, because that patient could have another study on the other side. If each such
study belongs to a different patient, say so with `one_study_per_patient = true` under `[scans]`, or give `fit` the option
`--one-study-per-patient`. A hospital sets that key in its own node file: `provision` copies it only into kits for a trial.

splitledger cannot detect a patient who appears at two hospitals. If a picture has no patient, splitledger also cannot
detect a cropped or recompressed copy of that picture.

To list the held-out studies as CSV, run `splitledger held-out job.toml --hospital st-marys`. The command also accepts a
run's folder, or the folder from which a hospital runs (its *kit*). If the hospital has already trained in that
job, or in a job that it starts from, the command needs the hospital's [record of studies](#continuing-from-earlier-weights).
If a job has begun and the kit has no such record, the command works only if the trunk servers confirm that the hospital
has not joined the job.

### Continuing from earlier weights

Each hospital records which patients and pictures it has trained on, as digests in its folder `credentials/`. A job with
[`[start]`](../docs/how-to/one-machine.md#train-for-more-epochs) gets that record with the weights, through any number of jobs. The
record never leaves the hospital, so on separate machines it covers only that hospital's own studies. On one machine, it
also covers the pictures of all other hospitals. No study is then held out if the starting weights were trained on its patient or its
picture:

| If such a study is | Then |
|---|---|
| drawn by `scans.held_out_share`, for example after you have raised the share | It is trained on instead, and you get a warning. |
| held out by your `held_out` column or your second `Dataset`, or in the test split of `data.npz` | You get an error. |

`fit` does the same for pictures, with the records that lie in the run's folder or kit that you give it, and refuses
if one of those records is lost. The record
cannot recognise a study whose patient ID and picture have both changed. It does not cover
[pretrained weights](../docs/how-to/networks.md#start-from-pretrained-weights) from a file.

The record's digests of patients' IDs and of file names are made with the hospital's secret. A hospital that has lost its
secret therefore cannot continue from those weights.

Release 0.2.0 made these digests without the secret, so anyone who reads such a record can test whether it contains a given
ID. A hospital converts a job's old records, and their copies in its mirror, when it next starts that job or when `serve`
checks the mirror. Older backups are not converted, and the mirror of a job that the hospital has left may not be either.

If a hospital has lost a job's record, the hospital makes the record again, but only from the very studies that the job
trained on, and not always if it was retired from that job. So [back up](../docs/how-to/hospital.md#back-up-and-restore) `credentials/` and `jobs/` before you change the studies for
the next job. On one machine, no run can start from one in which any hospital has lost its record, even a retired hospital.

## File formats

| Format | How splitledger reads it |
|---|---|
| DICOM | The pixels are rescaled, and the file's first window or VOI table is applied. MONOCHROME1 is inverted. For lossless JPEG or JPEG-LS, run `pip install python-gdcm`. |
| PNG, JPEG | The picture is rotated according to its EXIF tag. Transparent pixels become black. |
| DICOM series | Put the series' folder in the column `file`. The slices are sorted by position, and all use the window of the middle slice. Gaps, duplicate slices, a second series, and a slice whose file is empty or is not DICOM are errors. So is a slice that lacks its position, its orientation or the other slices' rescale. A slice whose file is missing from either end cannot be noticed. |
| DICOM clip | Give one multi-frame file, or a folder of frames. Frames are chosen at even intervals to fit the network. Convert a volume in one file, such as an enhanced CT or MR file or a SPECT, to NIfTI first. |
| NIfTI | Install `splitledger[nifti]`. A fourth axis is read as channels, such as the sequences of an MRI, and so is the fifth axis on which ITK stores them. A file that holds only 0 and 1, before or after its scaling, is black and white. A 2D file that dcm2niix made without a position is an error, because viewers disagree on which way is up. dcm2niix also drops the window and does not invert MONOCHROME1, so give X-rays as DICOM. |

For series, clips and NIfTI volumes, the network's `input_shape` must be `(channels, slices, height, width)`.

### Preprocessing

splitledger prepares every scan in these steps:

1. It maps black to -2 and white to 2. See [shades](#shades).
2. It orients a volume so that slices run from feet to head, rows from front to back, and columns from the patient's
   right to left. A 2D DICOM or NIfTI file that records its position is turned or mirrored to the nearest of the usual
   views, which the table below lists. Any other 2D file is taken as stored, and so is a NIfTI file whose affine is the
   identity.
3. It resizes the scan to the network's `input_shape`, bilinearly and with antialiasing. The aspect ratio is not kept. A
   volume is not resampled to a fixed spacing or cut into patches.
4. For a network of one channel, it converts colour to grey. For a network of three channels, it copies a grey scan into
   all three, unless another of the hospital's studies is a NIfTI file with three channels. For any other network, the
   file must have every channel.

| View | At the top | At the left |
|---|---|---|
| Axial | The patient's front | The patient's right |
| Coronal | The head | The patient's right |
| Sagittal | The head | The patient's front |

A job that an earlier release began keeps reading its files as that release did.

### Shades

The first of these rules that applies decides which values are black and white:

1. `scans.window` applies to every file, including files of 8 bits. Give the values of black and white, such as
   `window = [-1000, 400]`. Or give `window = "stretch"` to take each scan's lowest and highest value.
2. A DICOM file's own window or VOI table applies.
3. A file of 8 bits runs from 0 to 255.
4. A CT scan is an error, because one metal implant would change the shade of every tissue. Set `scans.window`. A DICOM
   file says whether it is CT. A NIfTI or TIFF file counts as CT if over 1% of its values are -100 or lower. Files without such
   values count as CT if most of them have its air, soft tissue and bone, stored with an offset of about 1,024 or 32,768,
   or cropped to the brain. So do files that have those three in any one other unit, unless a stretch treats all of them alike.
5. Any other scan is stretched from its darkest pixel to its brightest. It is an error if a few extreme pixels, such as a
   marker, then leave the rest of the picture in a few shades. `window = "stretch"` accepts such a scan.

Real DICOM headers are often wrong. splitledger treats them as follows:

| In the header | What splitledger does |
|---|---|
| An optional tag or table is empty | It ignores the tag. A missing slope is 1, and a missing intercept is 0. |
| A VOI table declares a bit depth that does not match its entries | It uses the bit depth of the entries. |
| `PixelPaddingValue` and `PixelPaddingRangeLimit` | It leaves the padding out when it looks for the darkest and the brightest pixel. |
| `HighBit` is above `BitsStored` minus 1 | It takes the highest bits or the lowest, whichever the pixels fill. If the pixels fill both, the file is an error. |
| `RescaleSlope` is 0 | It takes the slope as 1. If the intercept is not 0, viewers disagree, and the file is an error. |
| MONOCHROME2 with the `PresentationLUTShape` INVERSE, or MONOCHROME1 with IDENTITY | The file is an error, because some viewers show a negative. Look at the picture, and correct the tag that is wrong. |
| The window or table shows the picture in less than a tenth of the shades, where a stretch would show much more | The file is an error. Correct the header, or set `scans.window`. A dark slice of CT or MRI is accepted, and so is a dark PET or nuclear scan. |

It is also an error if `scans.window` makes a whole scan white, or a whole volume black. So is a DICOM X-ray without
`scans.window` in which a few extreme pixels, such as a white marker, leave the patient less than a tenth of the shades.

### Masks

A mask is a NIfTI file, or a grey PNG file for a 2D picture. A pixel's value is the position of its structure in the
list `data.findings`. The list begins with the background, which has the value 0. A PNG file that contains only 0 and
255 is read as 0 and 1. A mask must have the same size as its scan, and the mask of a volume must also have the same
position in space. A DICOM series may have a NIfTI mask.

If a 2D scan and its NIfTI mask both record their positions, splitledger turns the mask onto the scan. A mask that runs
in other directions than its scan, and does not lie on it, is an error. If either file records no position, the mask's
rows and columns must be stored in the same order as the scan's. `predict --masks` writes a PNG mask in that order too.

If an EXIF tag turns the scan, give the mask the same tag, as `predict --masks` does. Drawing tools disagree on whether a mask
without the tag is already turned, so such a mask is an error unless only one of the two readings has the scan's size.

If a PNG mask has a palette of greys, a pixel's value is its grey. If the palette has any other colour, the value is
the pixel's index in the palette. It is an error if two indices of a mask have the same grey, as in a mask that
Pillow has saved without a palette. A grey PNG mask of 2 or 4 bits is an error, because programs disagree on its numbers.
So is a mask whose structures are drawn in its transparency (the alpha channel).

## Several views

Rows with the same patient and the same `study` are the views of one study. The column may also be called `study_id`,
`StudyInstanceUID` or `accession`, or have the name in `scans.study_column`. CheXpert's table needs no such column,
because its paths have a folder such as `study1/`. The rows of a study must agree on its labels and variables, or be
empty there. If the table has two such columns that divide the rows differently, an error asks you for `scans.study_column`.

Every view goes through the same bottom, trunk and head, and the study's logits are the mean of its views' logits. The
order of the views therefore makes no difference. If your model ends with a sigmoid or a softmax, the mean is of the logits before
that function. Release 0.3.0 trained such a model on the mean of its outputs, and a job that it began keeps that mean.

| Case | What happens |
|---|---|
| A study has fewer views than `network.views`. | It is trained and scored on the views that it has. |
| A study has more views. | The first views by file name are used, and you get a warning. Use [`scans.only`](../docs/how-to/scans.md#choose-rows) to choose others. |
| A view is left out by `scans.only`, or its file is skipped as missing. | The study keeps the labels and the `held_out` of that view's row. |
| Such a view has no patient, and several patients have its `study`. | An error asks for a column `patient` if that view's row could change an empty label or an empty `held_out` of one of those studies. |
| A row's `study` is empty. | That picture is a study by itself. |
| Rows without a patient have the same `study`. | They are one study if the ID is a long one, such as an accession number. A small number is an error if other patients may have it too. |
| The network has [`augment`](../docs/how-to/tasks.md#add-data-augmentation). | Each view is augmented by itself. |
| A view is also a view of another study. | The two studies are both trained on, or both held out. |

`studies` and `batch_size` count studies. A step with two views takes twice the computing and twice the bytes, even for
a study with one view. A trunk server can tell how many views a study has.

A job with `[start]` may have another number of views than the earlier job. Without variables, though, it cannot go from one view
to several, or back.

## Which models can be cut

splitledger runs your model, and records (*traces*) the operations of its `forward` method as a `torch.fx` graph. If a
named layer is inside another module, splitledger traces that module's `forward` too. All other modules run unchanged,
so the table's limits on a traced `forward` do not apply to them. Before training, splitledger checks that the three
parts give the same logits and gradients as the whole model, and that a traced `forward` makes the same calls for every
size of batch up to `batch_size`. It also runs the parts as the nodes do, and compares them with plain PyTorch on one study,
on four, and on a full batch. The full batch goes only forward. A large network's checks run side by side, on several cores. `run` checks the network once for all
its nodes, and on separate machines each node checks the network when the node starts.

| In your model | What happens |
|---|---|
| Several tensors cross the cut, as inside a residual block. | This works. Each tensor must be float32 and have the batch as its first dimension. |
| The head uses a tensor from the bottom, as in a U-Net. | This works. The skip connection stays inside the hospital, unless the job trains [one model](../docs/how-to/one-model.md). |
| A traced `forward` uses `len(x)`, a shape, `self.training` or `torch.autocast`. | This works, unless it branches on the batch's size. |
| `forward` returns several tensors. | The first tensor is used as the logits. The other tensors are ignored. The model is rejected if a later tensor has the name `logits`. |
| A function follows the named layer, as in `F.relu(self.bn1(x))`. | A cut after `bn1` puts `F.relu` into the next part. |
| A layer runs more than once, such as a shared `self.relu`. | You cannot cut after that layer. Name another layer. |
| The trunk would receive scans that have not passed through a convolution or a linear layer. | The cut is rejected, because the scans would leave the hospital. Cut later. |
| Two parts use the same weight, buffer or random number. | The cut is rejected. Move the cut, or give each part a copy. |
| A traced `forward` changes a gradient with `register_hook`, or seeds or rewinds the random generator. | The cut is rejected. Move that code into a layer of its own. |
| A traced `forward` branches on a tensor's values or on the batch's size, counts the values that a mask selects, loops over the batch, or calls an `autograd.Function`. | The cut is rejected. Move that code into a layer of its own. |

If your model cannot be traced, split it yourself. Pass `bottom`, `trunk` and `head` to `SplitNetwork` instead of
`model`, and remove `cut_after` from the job file. [The tutorial](../docs/tutorial.md#write-the-network) shows an example.

## Rules for the build function

splitledger must be able to compute every step again with exactly the same result. Your code must therefore follow these
rules:

- Create new modules every time that the function is called.
- Use only torch for random numbers, and not NumPy or `random`. splitledger seeds torch's default generator, so
  `torch.manual_seed` has no effect while the network is built. The trunk and the head start from the job's `seed`. Each hospital's bottom starts
  from that hospital's secret seed.
- Do not let the trunk depend on `setting.findings`.

| Feature | Supported? |
|---|---|
| Dropout and other random layers | Yes, in the forward pass. A backward pass may draw no random numbers. |
| A hook, a layer or a loss that passes a tensor through an attribute or a global | Yes, within one part, and from the head to the loss. A bottom may not keep a tensor in a global for a later part or for its own backward pass. |
| Two `Parameter`s that share their memory, such as `nn.Parameter(other.weight.t())` | No. The test before training refuses them. Use one `Parameter` in both places. |
| A norm layer that reads its running statistics in training, as Batch Renormalisation does | Not in the trunk. The test before training refuses it there. |
| BatchNorm and InstanceNorm | Yes. Each hospital's running statistics of all three parts are [measured for each snapshot](../docs/how-to/results.md#how-a-model-is-settled). `momentum=None` is treated as 0.1. `SyncBatchNorm` is refused, so use plain BatchNorm. |
| Frozen weights (by `requires_grad`, `torch.no_grad()` or `detach()`), unused weights, weights tied within one part, `inplace=True`, attention, LSTMs | Yes. |
| A hook that changes a weight's gradient | Yes with `register_hook`, which is given each step's gradient. No with `register_post_accumulate_grad_hook`. |
| A random constant that the bottom shares with the trunk or the head, such as a permutation and its inverse | Only with `privacy.common_start`, because the parts otherwise come from different seeds. Or draw it with `generator=torch.Generator().manual_seed(0)`, which gives the same constant everywhere. |
| A loss that has learnable weights, or that reads the model's weights | No. The test before training refuses such a loss. Move its weights into the head, or freeze them. |
| `x.view(len(x), -1)` | Yes, but `flatten(1)` and `reshape` are faster. |
| A loss that counts its calls, or keeps a running mean | No. The test before training refuses such a loss. |
| `torch.set_num_threads` | The call does nothing, because the job decides the number of threads. |
| A layer that caches or merges its weights in `eval` | Yes. |
| Other state that changes in `forward`, such as a running mean, a counter or `spectral_norm` | No. The test before training refuses such a model. |
| `x.squeeze()` without a dimension | No, because a batch of one study loses its first dimension. Write `flatten(1)`. |
| Activation checkpointing, or a closure that calls a layer | No. These fail with an error about an empty weight. |

`run` and every node test the network for a few seconds before training. The test finds parts that do not fit together,
results that differ between two calls, state that `forward` keeps, and a bottom that passes pixels on unchanged. Each
error message says what to change.

## The code digest

A hospital runs only network code that it has [approved](../docs/how-to/hospital.md#set-your-scans-and-your-policy). The hospital
identifies the code by a hash, the *code digest*. The digest covers:

- the function's name, `options`, `cut_after` and `variables`;
- every Python file of the function's module or top-level package;
- every file in the code's folder that the function reads or imports, such as a file of weights.

`run`, `provision` and `submit` find those files by calling your function, and by trying the network, its loss and its task
once. They cannot see a library open a file from C or Rust code, so they also build the network from a copy of the files
that they have found. If that build fails or gives other weights, they stop and name the files that it lacks. List those
under `[network]`, as `files = { "table.bin" = "" }`. Also list any file that your code first reads later in training. The digest does not
cover files outside the code's folder. A file that the digest covers takes the place of an installed module with the same
name, also for a hospital's `Dataset`. Inside the code's folder, a hospital imports only the files that the digest
covers. It refuses a Python file of the network that is a symbolic link, so put a copy of the file in its place.

Every trunk server and every hospital needs the same code, either installed as a package or in the folder `path`. A node
with different code does not join the run, and says why. splitledger's test of the network catches mistakes, but
malicious code could still hide scans in its output. A hospital should therefore read the code before it approves the
digest.

## Keep the best epoch

```toml
epochs = 30

[training]
keep_best = true
```

With `keep_best`, the run takes a snapshot of all weights after each epoch, and every hospital scores that snapshot on
its held-out studies. The best epoch is the epoch with the best mean score over the hospitals. `evaluate`, `predict`,
`export` and `fit` then use the best epoch by default. In the report, the key `best` describes the best epoch, while the
key `auroc` still describes the last epoch.

A snapshot has everybody's weights of one moment. An epoch normally ends when the last hospital ends it, so quicker hospitals have trained more by then.
The report says under `trained` how many epochs each hospital had trained in each snapshot.

| If a hospital | Then |
|---|---|
| Is only slow | Every epoch waits for that hospital, while the others train on. |
| Is absent or stalled | The others train on at full speed. If they have at least half of the job's studies, the run keeps their weights in a few extra snapshots, which you can name with `--snapshot`. |
| Stays absent while those others train over ten epochs, and over a third of the job | The epochs so far pass without that hospital, and only some of them get a snapshot. They cannot be the best, and use up no `patience`. The report says so. |
| Has not started yet | For at most the job's first 10 s, a hospital that has trained an epoch slows down to about one step in 2 s. |
| Is retired | The epochs that passed without that hospital count like any other. |

- The held-out score of the best epoch is slightly optimistic, because the same studies were used to choose the epoch.
- Your own metric may be undefined because of the predictions, as F1 can be if no study is called positive. Such a finding
  counts as 0, if good models score above 0 and higher is better. Otherwise that epoch cannot be the best.
- If your metric is infinitely good, as a likelihood ratio is without false alarms, the report and the choice of the epoch use
  its value for half a mistake. If that cannot be computed, as for masks, they use ±1e30.
- Every party stores its weights and its optimiser state for each epoch. The product `epochs × hospitals` may be at most
  5,000.
- Across machines, only hospitals that set [`share_scores = true`](../docs/how-to/hospital.md#set-your-scans-and-your-policy) count
  towards the mean, and `status` names the others. A hospital that reports a false score can change which epoch is chosen.
- If no hospital shares its score of the first epoch, the run pauses, because it could neither choose an epoch nor stop
  early. Have a hospital turn `share_scores` on and start its node again, and then run `splitledger resume DIR`. If you
  resume without that, the run trains all its epochs, and the last snapshot is used.
- An epoch is judged only once every hospital has shared its score, or has reported that it has no score to share.
  Scores are compared to four significant digits.
- A hospital that turns `share_scores` off during a run does not count for any epoch. A hospital that turns it on also
  shares its scores of the earlier epochs.
- A hospital that [corrects a held-out study](../docs/how-to/scans.md#correct-a-study-during-a-run) after it has shared a score no longer
  counts for any epoch, because its scores could not be compared. It scores the earlier epochs again for its own report.
- If you admit a hospital during the run, the best epoch is chosen from the later epochs, which include that hospital.
- `privacy.label_epsilon` does not protect shared scores. A hostile trunk server can use the scores to
  [infer held-out labels](../docs/explanation/privacy.md#what-shared-scores-reveal).

## Train for more epochs

You cannot extend a run, because the learning rate schedule depends on the run's length. Instead, start a new run from
the weights of the earlier run:

```toml
epochs = 10

[start]
run = "runs/mine"
```

The new run starts from the best epoch if the earlier run kept it, and otherwise from the last snapshot. The optimisers
and the schedule start afresh. Each hospital keeps its secret seed. With the same `label_epsilon`, the hospital
therefore adds the same noise to its labels, and the new run spends no additional privacy budget (ε).

A hospital that was retired keeps its secret too. It also keeps its bottom and head, if the snapshot includes them and
the hospital still has them. The same holds for a hospital of the earlier run that you admit to the new run later.

A snapshot holds only parameters and running statistics. If your network has other constants, such as a random projection
or pretrained buffers, the new job cannot change the key that decides them: `seed`, `privacy.common_start` or
`network.weights`. Nor may you edit the code or its options so that a random constant changes, for example by drawing
other random numbers before it. To check this, `run` and `submit` also build the earlier job's network, and compare the
constants of the two networks.

The new job must keep the names and the order of `data.findings`, and the range of a `Regression`. To train other outputs,
export the earlier weights and give them as [`network.weights`](../docs/how-to/networks.md#start-from-pretrained-weights).

The new run cannot freeze a BatchNorm layer of the trunk that the earlier run did not freeze, because
[each hospital had its own statistics](../docs/explanation/learning.md#batchnorm-in-the-trunk) for that layer.

You may add scans between the two runs. The new run
[holds out no patient](../docs/how-to/scans.md#continuing-from-earlier-weights) that the earlier weights were trained on.

## What `verify` checks

| Record | What must be true |
|---|---|
| The log | Each step is decided once, in its hospital's order. Each batch is saved once, and a finished run lacks no batch. Each saved step enters exactly one update of the trunk. |
| Each hospital's history | The hospital was told exactly the outcomes in the log, once each and in order. |
| Each hospital's checkpoint | The weights are finite, and have had one update for each saved step. |
| Each trunk server's records | Every checksum is correct, and the records agree with the longest copy of the log. |
| The trunk's stored gradients, sums and checkpoints | Each file has the right digest. Each sum and checkpoint is in three zones, or in all that there are, and no gradient that is still needed is missing. |
| Snapshots | Each party's file exists, has the digest in the log, and contains the right number of updates. Each hospital's settlement has the digest in the log too. |

`verify` reports *problems* and *notes*. A problem names the file or the step, and makes the check fail. A note
describes something that the promises allow:

- The run is unfinished, or a snapshot is incomplete or lacks a retired hospital.
- A disk is behind, or a file has too few replicas. The nodes repair this by themselves, so it counts as a problem only
  once the log says that the run has finished, and the servers have stopped or report that they have stored all their data. If a
  hospital lacks its weights while the run is unfinished or its node is running, those weights count as not checked.
- The trunk [skipped an update](../docs/explanation/protocol.md#how-a-saved-step-is-applied) that would have made a weight
  infinite or NaN, in a job that release 0.3.0 or 0.2.0 began. In any later job, that is a problem.
- A retired hospital never returned to hear the outcomes of its last steps.
- Old versions of the trunk have been [pruned](../docs/how-to/runbook.md#what-pruning-changes).

## Check what left a hospital

Before each message leaves, a hospital writes one line to its *egress record* and syncs that line to the disk. The line
has the time, the recipient, the type of message, the step, the size and a digest of the content. If the line cannot be
written, the message does not leave. The record is plain text, in the kit's folder `egress/`.
[Each later job](../docs/how-to/jobs.md#use-a-jobs-results) has a record of its own in `jobs/NAME/`, and `egress` checks and adds up all of them. If a record is
deleted while it is in use, the hospital puts it back whole before the next message leaves.

```sh
splitledger egress hospital-3               # checks the record, and adds it up by type and recipient
splitledger egress hospital-3 --seal SEAL   # also checks that the record still has a seal that you noted earlier
splitledger egress run                      # for a run on one machine: also finds every saved step in the record
```

Each line ends with a *seal*, which is a digest of this line and the previous seal, keyed with the hospital's secret.
`egress` therefore notices if a line was changed, added, moved or removed. It also notices if the record lacks a saved step
of the hospital's history. The hospital continues to train with a broken
record. To begin a new record, stop the hospital and move the files in `egress/` elsewhere.

A hospital stops, and writes nothing, if a record is well formed but none of its seals fits the hospital's secret. Restore
the right secret, and the record is intact again. If the secret is the right one, the record was begun with a wrong one or
has been forged. Keep that record as evidence, and begin a new one.

**`egress` prints the last seal. Note that seal outside the machine, and pass it to the next check with `--seal`.**
Otherwise, someone who has the hospital's secret could forge the whole record unnoticed, or someone could replace both the
record and the history with old copies. Each job has up to four records: that of its node, that of `serve`, that of its answers to
jobs, and that of commands such as `replay` and `predict`. The printed seal holds the last seal of each record,
so note all of it.

`egress` exits with status 3 if a kit has no record at all, because the kit cannot show whether the hospital has ever
started. The status is also 3 if a record ends in a line that was only partly written.

The record has these limits:

- A line means that the message *may* have left. The link may have failed after the line was written.
- On all but the thinnest links, the activations leave in stripes, on several
  connections. One `Activations` line covers all of a step's stripes, and is on the disk before the first stripe leaves.
- The record does not contain connections that the model's own code might open. Only your firewall can prevent those.

## How a model is settled

The trunk keeps learning after a hospital has trained its last batch, which shifts that hospital's probabilities. So each
hospital *settles* its model for every snapshot. You need not do anything for that. The hospital sends its last 32
trained batches forward through the snapshot's trunk, or one epoch if that is shorter, and computes two things:

- It measures the running statistics of each BatchNorm layer in its bottom and head.
- It fits one *offset* for each output, which is added to that output's logit. The offsets minimise the network's own
  loss. An offset stays zero if chance could explain the difference between the predictions and the labels. If your model
  [gives probabilities](../docs/how-to/networks.md#logits-or-probabilities), the offsets are added before its sigmoid or softmax.

The hospital keeps the offsets only if they pass a check. It fits them again on each half of those studies, and tries them on
the other half:

| Labels | The offsets are kept if they |
|---|---|
| of whole studies | lower the loss and do not worsen the task's metric, or lower the loss by more than 10% |
| masks | improve the mean metric by more than 2% in both halves, and worsen no structure's by more than 5% |

A hospital with fewer than 8 studies gets no offsets, and a structure that fewer than 4 of the studies show gets none of its
own. Nor does a head get offsets if its outputs keep to other bounds, as after a ReLU.

Release 0.3.0 stored its offsets without that check. `replay` still computes them, but no other command applies them if the
model does not give logits. A segmentation's are applied only if at least 32 studies fitted them, and no two differ by more than 4.
If that release gave a large offset to a model with a summed loss, `predict`, `evaluate` and `export` fit the offsets again, for which
they read the training studies. Without those studies, `predict` refuses, and `export` warns you to [calibrate](../docs/how-to/one-model.md#calibrate-it-at-a-new-site) the file.

The result is the snapshot's *settlement*. `evaluate`, `predict`, `export` and the hospital's own scores of a snapshot
all use the settlement, and `replay` computes it again. Training never reads it, and a job with `[start]` does not
inherit it. A run that release 0.2.0 began has no settlements.

Settling reads trained studies, so keep a hospital's studies in place until the job has ended. With `keep_best`, every
epoch has a snapshot, so a hospital of up to 32 batches uploads its studies twice in each epoch, or three times if the
trunk has BatchNorm.

The offsets fit the prevalence among the hospital's training studies. They do not correct for new scans with another
prevalence or from another scanner, and they change no finding's AUROC in the task `Findings`.

## Findings without labels

Each hospital has its own head, so its model learns only the findings that the hospital has labelled. A finding is
*untrained* if no step before the snapshot had a label for it, in this job or in a job that it starts from. For `Classes`
and `Segmentation`, a class or structure is untrained if no study had it. With [one model](../docs/how-to/one-model.md), the servers
tell that from the gradients. If your loss also pulls up other classes, as label smoothing does, a class counts as trained
only once the model has begun to recognise it.

| Where | What you get for an untrained finding |
|---|---|
| `predict`, and the CSV file of `evaluate` | Empty cells, and a warning |
| The metrics of `evaluate`, `fit` and `report.json` | No value, so the finding is left out of the mean |
| `export` and `fit` | A warning, and the finding's name in the list `untrained` of `about.json`. Without untrained findings, that key is absent. |
| Every exported model | NaN. In a `state_dict`, the finding's last bias or offset is NaN, so reset that value before you train the weights further yourself. |

`Classes` and `Segmentation` keep their metrics and their exported numbers, because the model really does miss such a
class, and because one NaN would win an `argmax`. A finding whose labels are all 0 counts as trained.

With `label_epsilon`, a hospital with fewer than about 30 / ε studies trains on noise for a finding that it has never labelled.
`predict` and `evaluate` treat that finding as untrained, but the scores that leave the hospital may not. `export` refuses, because
a file that marks the finding shows that all those labels are missing. If you accept that, add `--reveal-unlabelled`.

Runs that release 0.2.0 began do not record this, and show every output. A job that starts from such a run counts only
its own labels, and so does `fit`.

## Hospitals that finish at different times

A hospital's bottom and head stop learning when that hospital has finished, but the trunk moves on. That would shift the
hospital's logits, so each hospital [settles its model](../docs/how-to/results.md#how-a-model-is-settled) for every snapshot.
Three rules of training also apply:

- **The trunk's learning rate falls as hospitals finish,** whatever the schedule. This factor never reaches zero, so the
  last hospital can still teach the trunk.

  ```text
  u = steps of the unfinished hospitals / steps of all hospitals
  factor for the trunk's learning rate = u + 0.2 × (1 - u)
  ```

- **The trunk's schedule goes back for a late hospital.** The schedule follows the job's progress. If the hospitals in a
  round are, on average, less far through their own steps, the schedule follows their progress instead.
- **Each head learns its own hospital's prevalences or mean values quickly,** so that the trunk does not have to. The
  learning rate of the logits' bias is multiplied by `12,000 / the hospital's steps`, but by at least 1 and at most 30.
  This applies to your own network, with Muon or Adam and the default `head_learning_rate`, but not to segmentation.

## Pretrained weights

splitledger finds the pretrained matrices by building your network with a second seed. A matrix that comes out the same
was loaded, and not drawn at random. It does not matter whether `network.weights` or your own function loaded the
matrix. If your function draws weights from a generator with a fixed seed of its own, they count as pretrained too. A
matrix with only one or two distinct values, such as an identity, never counts as pretrained.

Weight decay pulls a pretrained matrix of the trunk towards its starting values, and not towards zero. The same holds for
every matrix of a trunk that comes from an earlier run with `[start]`. Other matrices decay towards zero.

With Muon, the default learning rates of a pretrained bottom and trunk follow from the network:

| Weight | Default peak learning rate |
|---|---|
| A pretrained matrix | `share × the root mean square of the matrix's singular values` |
| A bias or a gain in a part that trains a pretrained matrix | `share × 0.15`, with Adam |
| A new matrix in a trunk whose pretrained matrices are all frozen, as with LoRA | Three times the usual rate. Its momentum averages over 0.4 times as many updates. |
| The head's last matrix, after such a trunk | A fifth of the head's usual rate |

```text
share = min(0.03, 0.06 / the number of matrices that the bottom and the trunk train)
```

In a long job, these rates are lower by the same factors as [the usual rates](../docs/reference/job-file.md#training).
The last three rows apply only if a tenth or more of the values in the part's matrices are pretrained.
If you set a part's learning rate, that rate applies to all of the part's matrices.
[The journal](pretrained-trunks.md) compares the results with pooled fine-tuning.

## Retire a hospital

Run `splitledger retire DIR hospital-3` to finish the run without that hospital. **A retired hospital can never train in
this run again.** Its saved steps stay in the model. The hospital can still take part in later jobs. If such a job starts
from a snapshot whose weights the hospital has lost, the trunk servers help the hospital to compute those weights again.
For that, and for `replay`, the hospital keeps the use of the trunk as it was at the hospital's own steps and snapshots. To end that use,
revoke the hospital's certificate. Pruning does not wait for a retired hospital.

On one machine, `run` stops if a hospital cannot start. You can retire that hospital while the run is stopped, because
`retire` briefly starts the trunk servers and the ledger by itself. Then resume the run, which does not need a retired
hospital's scans.

**By default, an absent hospital is never retired automatically.** When only absent hospitals have work left, `status` names them, and the run
waits. Under `serve`, the job gives up its turn if another job is ready.

To let a job end without an operator, set `retire_after_s` in the job file. The run then retires a hospital that no
server has seen for that many seconds. A hospital whose program runs and reaches a trunk server is never absent, even while
it reads its scans, rebuilds its weights, or waits for room on a disk or for a new certificate. A server cannot read the name in an expired
certificate. So while any node calls with one, only hospitals whose last certificate at every server is still valid can count as absent.
While any node's calls fail because of a wrong clock, no hospital counts as absent.
Time counts only while all of these hold:

- Another hospital has trained all its steps, and is connected or has stored its part of the final snapshot.
- The run is not paused, the ledger works, and the *coordinator* (the trunk server that schedules the steps) has a valid
  certificate.
- A cut of the servers' own link cannot explain the absence. Any one of these facts shows that:
    - At least half of the hospitals are following the job, or have stored their final parts and are connected or have ended. In a run that release 0.2.0 began, only this fact counts.
    - The servers have seen the hospital's program end, which means that it hung up while they heard it steadily. If it ended before the present coordinator began, every server's `serve` must have run ever since.
    - The hospital has never joined the job, and no server has seen it since that server started.

The time starts again from zero if all trunk servers restart at once. The servers cannot tell a hospital whose own link is down
from one that is switched off, so choose a limit that outlasts such an outage.

## Back up and restore all servers

A backup helps only if you lose the trunk servers of more than one [zone](../docs/how-to/zones.md) at a time. If you have named no zones,
the loss of one data centre may be enough for that. If the trunk servers still have their disks,
[recover the ledger](../docs/how-to/runbook.md#recover-the-ledger) instead.

To make a backup while a job is running:

1. Run `splitledger pause DIR`, and then `splitledger snapshot DIR`. Note the number of the snapshot.
2. Stop every trunk server and ledger member. Copy their whole kits, and any state folder that lies outside a kit.
3. Start them again, and run `splitledger resume DIR`. The hospitals wait meanwhile, and need no restart.

Make a new backup after every upgrade.

A job that has failed or is waiting needs no snapshot. If such a job [can be pruned](#prune-automatically), each hospital
keeps the checkpoint from which it next starts that job, and uses it after a restore. A hospital keeps as many of those checkpoints
as fit into 128 MiB, and at least the last four. So make a new backup, with a snapshot, once the job runs again.

**A restore loses everything that the servers stored after the backup.**

| | After a restore |
|---|---|
| Steps and snapshots from before the backup | They are kept. |
| Later steps and snapshots | They are lost, and the hospitals train those studies again. |
| A job that finished after the backup | Its trunk is lost, unless you had exported it. Models that were exported still work. |
| Certificates, secrets, approvals, withdrawals and spent ε | They are kept, because each hospital has its own. |
| A hospital's history and egress record | Nothing is deleted. The history of the lost steps moves into a folder `rewound-TIME`. New steps may have the IDs of lost steps. |

To restore:

1. Stop any trunk server or ledger member that still runs. Restore all their kits from the same backup, and start them.
   Keep your own folder `alliance/` as it is, if you still have it. If a server was added after the backup, move aside
   its folders `nodes/` and `jobs/`, and any file `generation` in its credentials, before you start it again.
2. If you have renewed the certificate of one of those nodes since the backup, [renew it again](../docs/how-to/machines.md#renew-a-certificate),
   because the backup lacks its key. Then repeat every `certificate revoke` that you have run since the backup.
   Also repeat the commands that have added, drained or retired a node.
3. Run `splitledger jobs alliance`. Your folder remembers each `cancel`, `stop`, `leave-out` and `remove` that you have run since the backup,
   and `jobs` names them. Run each `remove` again. Any command that changes the queue repeats the other orders, and so does `resume`
   of a job that you had stopped. Such a job trains the lost steps again, and ends at about the step at which you stopped it. An additional
   operator does the same with its own kit. To get a removed, cancelled or stopped job back instead, first delete its files
   `alliance/jobs/.queue/RUN.*.order`, where `RUN` is the job's run ID.
4. Deal with each job as this table says. The other jobs go on meanwhile.

| The job | What to do |
|---|---|
| Was submitted after the backup | If you still want the job, submit it under a new name, because the hospitals keep their folders for the old name. |
| Was running or waiting at the backup, and has trained or finished since | The job fails, because each hospital that has trained stops with the message `a log that differs`. Leave the job as it is, or continue it as follows. |

To continue the job, every hospital that has stopped with that message takes these steps:

1. Stop the hospital's program.
2. Run `splitledger rewind KIT --snapshot 3`, with the number of the backup's last snapshot. For a later job, give
   `KIT/jobs/NAME`. If the backup has no snapshot of the job, leave out `--snapshot`.
3. Start the program. The hospital rebuilds its weights from that snapshot up to the backup.

The operator then runs `splitledger retry alliance NAME`, and `splitledger resume DIR` if the backup is of a paused job.

`rewind` prints the folders in which it has kept the hospital's weights, history and mirror. If it is interrupted, run it
again. The hospital's new history lacks the earlier steps, so check that job with `splitledger verify KIT --history-lost`.
If the hospital later restores its kit or its mirror from a backup of the lost time, it sets that copy aside and goes on from the other.

## Limit the servers' disk use

The trunk servers keep their *history*: the data from which they can compute every earlier version of the trunk. A
hospital that has lost its disk needs those versions to rebuild its weights. The history
grows throughout the job. To delete old history is to *prune* it. Pruning is safe if each
hospital keeps a *mirror*, which is a second copy of its weights on another disk.

`preflight` and `run` estimate the disk space before training. A new job that needs more than 1 GiB does not start if it
cannot fit. The message says how much space the job needs, and names [a `history_mib`](#prune-automatically) with which it would fit.

On one machine, `run` refuses such a job, and makes no folder. It never refuses to resume a run.

On separate machines, the check is made as each hospital first joins, with the free space of every server that answers:

| What fits on the servers' disks | What happens |
|---|---|
| The whole history | Every hospital can join. |
| Only a pruned history | A hospital stops with the message, unless the job has `history_mib` and the hospital has a mirror. If the job has already saved a step, that hospital waits instead, while the others train. Set what the message names, or free some space. |
| Not even a pruned history | Every hospital stops with the message. |

During training, a node warns in its log when its disk
has less than 2 GiB free, or will be full within two hours. A node with a full disk waits and loses nothing. But a
hospital can send nothing while the disk of its egress record is full, and counts as absent meanwhile.

Each trunk server keeps a reserve on its disk, because pruning needs room for a snapshot and for the log. The reserve is about:

```text
4 MiB + 17 × size of the trunk's trained weights + 2 × size of its frozen weights
```

A server with less free space says that it waits for `… MiB free`. If two other zones have room, training continues, and
that server stores no further replicas. The growing log can then use up the server's reserve, but pruning still frees
the disk. If fewer than two other zones have room, training waits until you free some space or [prune](#prune-history).
If another program has filled the disk, free the amount in the message by hand before you prune.

### Prune automatically

By default, the servers keep a job's whole history, so that the job can be [replayed](#what-pruning-changes) in full.
To limit the history on each server, set `history_mib`, and ask every hospital to [keep a mirror](../docs/how-to/hospital.md#keep-a-mirror).

```toml
studies = [8000, 16000]

[disks]
history_mib = 2048
mirror = true   # only for `splitledger run`, which then makes the mirrors itself
```

The log and the snapshots are never pruned. The log takes about 400 bytes a step on every server. On every server, each snapshot
takes three or four times the size of the trunk's trained weights, plus the size of its frozen weights. On three of the
servers, a snapshot takes twice as much. With
`keep_best` or `patience` there is a snapshot for every epoch. The estimates include both.

A job that release 0.3.0 began is also pruned without `history_mib`, if every hospital has a mirror. That happens once its
history takes half of the most room that a server has had for it during the last hour.

Every node's copy of the job file must have `history_mib`. The servers then prune only the history of steps that the
hospitals have already copied to their mirrors. A server needs additional space for the log, the snapshots and the
newest gradients.

If a hospital is absent, the servers keep the stretch of history that its last steps need, and go on pruning the rest.

**The history can exceed the limit.** If a hospital trains without a working mirror, the servers keep the history
and training continues while the disks have room. With `history_mib`, the run then reports that it waits for that hospital
`to mirror old steps`.

With `history_mib` and `prune_unmirrored = true`, the servers also prune for hospitals that have no mirror. **Such a hospital cannot
survive the loss of its state disk,** and you would have to retire it. The setting applies to a hospital only if the
hospital's own policy has `allow_pruning_without_mirror = true`.

### Prune history

You can also prune by hand, during a run or after it. Under [`serve`](../docs/how-to/jobs.md#use-a-jobs-results), you can prune a job
only while it runs. `prune` waits until every hospital that has a mirror has copied the snapshot to it. After 20 s the
command names the hospitals that have not, and prunes nothing.

`prune` also refuses while a hospital has no mirror, because one lost disk would then destroy that hospital's model. The
hospital can accept that risk with `allow_pruning_without_mirror = true` under `[policy]` in its node file. In the folder of a
`splitledger run`, set `prune_unmirrored = true` under `[disks]` in `DIR/job.toml` instead.

```sh
splitledger snapshot DIR
splitledger prune DIR                       # says what would be lost, and changes nothing
splitledger prune DIR --snapshot 3 --yes
```

Without `--snapshot`, `prune` goes by the last complete snapshot, if there is one. If a hospital is absent, a new snapshot stays pending,
but you can still give its number to `--snapshot`. The servers then keep only the older rounds that
some hospital has not mirrored yet. To free those rounds too, prune to a new snapshot after the hospital has returned and trained on.

Before you run the last command:

- Have every hospital without a mirror copy its state folder, while the hospital is stopped or the run is
  paused.
- Run [`replay`](../docs/how-to/checking.md) in the operator's kit and in every hospital's kit. No kit can compute pruned steps later.

On separate machines, the trunk servers and ledger members must be running.

### What pruning changes

| | After pruning |
|---|---|
| A hospital loses its state disk | The hospital continues from its mirror. If the mirror is unreachable, the hospital waits for it. |
| A hospital loses its mirror | The hospital writes the mirror again. For a job that has finished, has failed or is waiting to continue, `serve` does so within a day, and `start` does so when you run it again. |
| A hospital loses both together | The hospital stops with an error. Restore a recent copy of either, or retire the hospital. If it has lost only its part of an earlier snapshot, it finishes the job first, and then exits with status 1. |
| Snapshots and the log | All snapshots and the whole log are kept. |
| `verify` | It checks everything except the pruned data. |
| `replay` of one kit | It continues from where the last `replay` of that kit ended. If steps were pruned before that kit had replayed them, it checks only the later steps, says so, and exits with status 3. |
| `replay` of a folder with every hospital's studies and secret | It still begins at the first step. The folder must include the retired hospitals. |
| The score of an earlier epoch | The score is skipped if its version of the trunk is pruned during the scoring. A larger `history_mib` prevents this. |

## Revoke a certificate

Revoke a node's certificate if its key may have been stolen:

```sh
splitledger certificate revoke alliance hospital-3
```

The command sends a new list of revoked certificates to the trunk servers, and all other nodes fetch the list from
them. It also updates the kits in `alliance/kits/`.

The command succeeds once the list is stored in two [zones](../docs/how-to/zones.md), and at most one machine's trunk servers lack the
list. **Otherwise the command exits with status 1, and you must run it again.** The servers that have received the list
obey it meanwhile.

| Revoked node | What happens |
|---|---|
| A hospital or an operator | When the command returns, every trunk server that answered has closed the node's connections and accepts no new ones. A hospital's unfinished steps are refused, except those that the hospital had already computed and signed. |
| A trunk server | The other trunk servers close its connections at once, and the hospitals do so after their next check, which they make every 10 s. The ledger closes its connections within about 20 s. **Until then, the revoked server can still write to the log.** |
| A ledger member | The trunk servers stop using the member. The member leaves the ledger, and training stops for some seconds. **If an attacker controls the member, the member can still vote in the ledger** until its replacement joins, so [replace the member](../docs/how-to/runbook.md#replace-a-ledger-member) at once. |

The command finds the node's certificates in `authorities/`, so [keep your backup of that folder up to
date](../docs/how-to/machines.md#what-to-back-up). The command also finds any certificate with which the node has signed
something in [the queue of jobs](../docs/how-to/jobs.md), or has called a trunk server since that server started. It cannot revoke a certificate that it finds nowhere. If a revoked
trunk server still answers with a newer certificate, the command exits with status 1, and says how to revoke that
certificate too.

A trunk server that was down gets the list within seconds of its return. These rules protect the run until then:

- The server can save no step of a revoked hospital, because the other machines refuse to store that step's gradient.
- The server accepts no change to the queue of jobs until it has fetched the list from
  a server on another machine or from two ledger members.
- The server accepts a command that cannot be undone (`stop`, `retire`, `drain` or `prune`) only if it has fetched the
  list from two ledger members in the last few seconds. For an operator's other commands, the lists of all trunk servers will do too.

If the nodes run `serve`, look at `splitledger jobs` afterwards. The thief may have offered, cancelled or stopped
jobs.

A revoked node still belongs to the run, and can return with a new certificate. If a hospital or trunk server will not
return, [retire it](../docs/how-to/runbook.md#retire-a-hospital). If an attacker has controlled a trunk server, run
[`verify` and `replay`](../docs/how-to/checking.md) afterwards.

You cannot replace the authorities of an alliance. If their keys leak, provision a new alliance.

## Keep a mirror

A *mirror* is a second copy of your weights, on another disk or on a share inside the hospital. The hospital updates
the mirror about every 4 s. After a lost disk, the hospital then repeats only the last few seconds of training.

Create a folder on the other disk, and name the folder in the node file, above the first line that begins with `[`:

```toml
mirror = "/mnt/share/splitledger"
```

The mirror also holds each job's scores, its starting weights and its [record of studies](../docs/how-to/scans.md#continuing-from-earlier-weights), so
each job can be restored without the earlier jobs. That record identifies patients only by fingerprints of their IDs, which
are made with your secret.

If the job sets `disks.history_mib` and every hospital has a mirror, the servers [prune the steps that the mirrors have](../docs/how-to/runbook.md#prune-automatically).
You must then not lose the state disk and the mirror together, and your kit cannot replay the pruned steps. A job that
is too large for the servers' disks needs that key, and lets you join only with a mirror.

The mirror is not encrypted, so protect it as you protect the state folder. Several hospitals and jobs may share the
folder. Under systemd, add the folder to the unit's `ReadWritePaths=`.

| If the mirror is | Then |
|---|---|
| Slow, unreachable or missing | Training continues. The hospital reports that it waits for `its mirror`, and keeps trying. After about 30 s it tells the servers not to prune. The hospital never creates the folder itself. |
| Not mounted, although the folder exists | The hospital treats the mirror as unreachable. |
| On the same disk as the state folder | The hospital uses the mirror, but warns you and lets the servers prune nothing. That does not apply in a trial, or with `allow_pruning_without_mirror`. |
| Unreadable in one file | A hospital that needs that file waits, as the error may pass, and names the file. If the file has only an earlier snapshot, the hospital goes on after about 30 s, and tries the file again at its next start. Otherwise it goes on once you delete the file. |
| Unreachable when the job ends | The hospital finishes with a warning. `serve` completes the mirror later. With `start`, repair the mirror and start the hospital again. |
| Damaged, or from another hospital or job | The hospital ignores the copy and writes a new one. If the state folder is lost first, the hospital rebuilds from the start. |
| Out of date | After a lost disk, the hospital repeats the steps that the mirror lacks. |

Run `preflight` after you add a mirror. Once the mirror's disk has been mounted, the hospital notes
where, in the file `mirror-disk` under `credentials/`. Delete that file if you move the mirror to another disk under the
same path.

## Let the site's policy answer

A hospital can let `serve` answer for it, with these lines in its node file:

```toml
[policy]
answer_automatically = true
model_code = ["9f2c41d07be35a68c1e0f4b2a7d95c13"]
findings = ["Effusion", "Mass"]
max_label_epsilon = 2.0
max_total_label_epsilon = 8.0
```

| The job | `serve` |
|---|---|
| Breaks a privacy limit of the policy, or has no `label_epsilon` while the policy lacks `allow_unprotected_labels` | Declines the job. |
| Keeps the limits, its code is in `model_code`, and all its findings are in `findings` with the same spelling | Approves the job. |
| Keeps the limits, but has other code or another finding | Waits for a person. |
| Has `disks.prune_unmirrored`, and the hospital has neither a mirror nor `allow_pruning_without_mirror` | Waits for a person. |
| Would take the scores and evaluations that the hospital shares, over all its jobs, above `max_automatic_scores` (100 by default) | Waits for a person. |
| Would take a finding's [total ε](#see-how-much-label-privacy-is-spent) above 5, and the policy has neither `max_total_label_epsilon` nor `allow_unprotected_labels` | Waits for a person. |

`serve` answers only once the node file has stayed unchanged for two seconds. If a script takes longer between two lines, have it write a
new file and rename that file. A file that cannot be read is never a reason to decline, and the job then waits.

The digest covers the code, `network.options`, `network.variables`, the cuts and the file of starting weights. **It does not cover the number
of epochs, the learning rates or `scan_noise`,** so the operator can change those without asking a person again.

## See how much label privacy is spent

<!-- not run: as above -->
```sh
splitledger spent st-marys
```

For each finding, the command adds up [`label_epsilon`](../docs/explanation/privacy.md#can-labels-be-inferred) over the jobs
that the hospital has approved and that have begun. A job does not count if the hospital declined it or was left out before it began,
or if the hospital had left it before it ever joined any job. After a job without label protection, the total is unlimited.

With `policy.max_total_label_epsilon`, the hospital cannot approve a job that would take a finding's total above that
number. For this limit, approved jobs count even before they begin, until the hospital declines them. The hospital
checks the limit again each time that it starts a job.

A hospital with this limit can approve a job only once it has heard from
[enough trunk servers](#what-happens-when-a-machine-fails). The reason is that a hospital that has lost its disk learns of its earlier approvals from the trunk
servers.

The true privacy cost can be lower than this total. If several jobs decode the scans to the same pixels, those jobs use
the same noise, and together cost only the largest of their ε. Findings are counted by name, ignoring only capitals,
hyphens and underscores, so do not give one label two columns in your table. A job can give any names to the labels of
a `Dataset`. If your studies come from a `Dataset`, every job therefore counts towards one total for all labels.

## Start without a hospital, cancel a job or try it again

<!-- not run: as above -->
```sh
splitledger leave-out alliance effusion
splitledger cancel alliance effusion
splitledger retry alliance effusion
```

- `leave-out` lets the job begin without the hospitals that have not answered. You can also name hospitals to leave out,
  even during the job.
- `cancel` takes a waiting job out of the queue. A running job first takes a final snapshot, even if it is paused, and
  **can then never train again**. The job
  then waits for its hospitals' scores, until 60 s after the cancellation. With `keep_best`, the best epoch is chosen from
  the epochs that all hospitals have scored.
- `retry` queues a failed job again, unless the job has a final snapshot. The job continues from its last saved step. If the job is still being cancelled,
  `retry` first waits for its end. If the job has no hospital left, `retry` brings back those that were left out with a
  certificate that is now revoked, and names them.

A cancelled job ends without a final snapshot if the snapshot takes more than 30 s, or if the job keeps stopping with an
error. A large network is allowed more time. To get the snapshot afterwards, run `retry`. The job then only finishes the steps that
were in flight, takes the
snapshot, and is still shown as cancelled, even if you had first told it to `stop`. There are two exceptions. A job that had trained all
its planned steps is shown as finished. And if no server could run the job while you cancelled it, the job's log has no record of the
cancellation, so `retry` lets the job continue as if you had not cancelled it.

A job fails by itself if more than half of its trunk servers keep stopping with an error, or if all hospitals that still
have work keep stopping with an error. The next job then begins. `jobs` shows a trunk server's error. A hospital's error
may name a study, so that error stays in the hospital's own log.

## When a hospital is absent

A machine that is merely down never makes a job fail. The job waits for the machine, and `jobs` or `status` says so.

If only absent hospitals have work left and another job is ready, the job gives up its turn. That happens after 30 s,
plus 15 s for each trunk server. The job is then `waiting` behind the jobs that are ready, and continues by itself from
its last saved step. The 30 s double each time that a job gives up its turn. To finish the job without a hospital, name
that hospital to `leave-out`.

A hospital whose `serve` reaches any trunk server is not absent, however long it reads its scans. A job that sets
[`retire_after_s`](../docs/how-to/runbook.md#retire-a-hospital) keeps its turn for twice that time, so that it can retire the hospital.

## Start from an earlier job

To continue from the weights of a job that has ended, add this to the new job file:

```toml
[start]
run = "effusion"
```

A job that keeps its best epoch ends once its hospitals have scored every epoch, or after `retire_after_s` if that is set.
The new job begins from the earlier job's best epoch if that job set `training.keep_best`, and otherwise from its final
snapshot. Set `start.snapshot` to choose another snapshot.

The earlier job needs a final snapshot in any case. If that job cannot train on, as when it has diverged, run `retry`, and then
`splitledger retire alliance/jobs/NAME HOSPITAL` for each of its hospitals. The job then ends for good, and the new job can start from one of its earlier snapshots.

Each hospital takes its bottom and head from its own disk, so no weights leave a hospital. A hospital that was not in
the earlier job starts with a new bottom and head. No hospital
[holds out a patient](../docs/how-to/scans.md#continuing-from-earlier-weights) that the earlier weights were trained on.

**To approve such a job, a hospital needs a [mirror](../docs/how-to/hospital.md#keep-a-mirror) or a backup,** because it needs the
starting weights again if it loses its disk. A mirror counts only if it is on another disk than the state folder. If you back up `credentials/` after each approval, say so with
`has_backup = true` under `[policy]` in the node file. A kit from `provision --trial` needs neither.

When a hospital has finished or left a job, it stores its last model as a *sealed model*. That is one file,
`credentials/NAME/RUN.model-SNAPSHOT`, with a copy in the mirror. The file holds the hospital's weights, and its record of
the patients that those weights were trained on. A checksum made with the hospital's secret reveals any damage, but the
file is not encrypted. If an approved job starts from another snapshot, such as the best epoch, the hospital seals that
snapshot too. It does so, and copies the file to its mirror, before its approval counts. A hospital that has left a job early seals all its
snapshots of that job, because the trunk servers no longer help it to compute them. The new job copies the file, and then does not depend on the earlier jobs.

| A hospital has lost | What happens | What to do |
|---|---|---|
| Every copy of the starting weights | The new job waits while the hospital rebuilds its weights of the earlier job. If that is impossible, the job fails at that hospital. | Restore the file that the hospital's log names. |
| Its record of the earlier job's patients | The hospital takes the record from its mirror. Without a reachable mirror, the job fails at that hospital. Every hospital that saved a step in the earlier job needs this record, even if it was retired. | Restore the record or the mirror, and have the operator run `retry`. Or have the operator run `leave-out`. |

## Use a job's results

Each job after the first has its own folder, `jobs/NAME/`, in every kit and in the operator's folder. Give that folder
to any command that takes a kit or a run. The kit itself always stands for the job `first`.

<!-- not run: as above -->
```sh
splitledger status alliance/jobs/effusion
splitledger verify alliance/jobs/effusion
splitledger replay st-marys/jobs/effusion
splitledger evaluate st-marys/jobs/effusion
```

The folder holds the job's state, history and egress record, so a hospital should [back it
up](../docs/how-to/hospital.md#back-up-and-restore). If the node file puts one of those on another disk, the job uses a folder
`jobs/NAME/` on that disk. A second operator gets a job's folder by running `splitledger jobs` with the job's name.

As soon as a job has finished or failed, the job is *closed*, which means that its log takes no more entries. `verify`,
`replay`, `evaluate`, `predict` and `export` still work on a closed job. The first such command takes some seconds
longer, because the servers must open the job again. A command that changes a run, such as `stop` or `snapshot`, exits with
status 1 on a closed job. Give such a command the folder of the running job, `jobs/NAME`.

You cannot `prune` a closed job, or share [an evaluation](../docs/how-to/results.md#compare-results-across-hospitals) of it. A hospital
whose policy has `share_evaluation` therefore shares its evaluation by itself, as soon as the job has finished. If the job
keeps its best epoch, the hospital first waits until all hospitals have scored every epoch. It does not wait for one that
has withdrawn, or for longer than `retire_after_s` if that is set. The job stays open for these evaluations until the servers
have computed nothing for two minutes, and for an hour at most. A large network is allowed more time.

## Remove a job from the servers

Every job keeps its log and its history on the trunk servers' disks until you remove the job:

<!-- not run: as above -->
```sh
splitledger remove alliance effusion --yes
```

**You cannot undo this.** [Export the trunk](../docs/how-to/results.md#export-the-model) first if you want to keep the model. If
the trunk has BatchNorm, export one file for each hospital.

- If another job starts from this job, remove that other job first. If such a job is submitted at the same moment
  as the removal, one of the two commands is refused.
- Give the command the alliance's folder, as it needs the keys in `authorities/`. An additional operator's kit will not do.
- A trunk server that is down deletes its files when it comes back. A server whose disk is full deletes them too.
- The job's code and its copy of the trunk that it started from are deleted too, at the servers and in the alliance's
  folder. An additional operator's copies go when that operator next runs `splitledger jobs`. The code of the job `first`
  is part of every kit, and stays.
- A server deletes only that job's files. It keeps `foreign-TIME/` folders and the files of other runs. If the files
  are too damaged to show whose they are, the server keeps them, and `jobs` names the folder for you to empty.
- The command does not touch the hospitals' folders, and a hospital with a mirror goes on keeping its part of the model
  in both places. Once it has exported its model, a hospital may stop `serve`, and delete both its `jobs/NAME/` and the
  job's folder in its mirror. [The sealed models in `credentials/`](#start-from-an-earlier-job) also stay until the
  hospital deletes them. `egress` then exits with status 3, because it cannot check that job's record.

## What happens when a machine fails

The queue of jobs is kept in [the ledger](../docs/explanation/ledger.md), like every job's steps. A command that changes the
queue needs one trunk server and three ledger members, and succeeds only when the ledger has the change. `submit` also
stores the job's code on trunk servers in two [zones](../docs/how-to/zones.md). If a command fails or is interrupted, run it again.
While the ledger is down, `jobs` shows what the servers last read, and warns you of that.

A node that has lost its disk gets the queue and the jobs' code back from the trunk servers, and joins the running job.
The nodes also look after the earlier jobs in the background:

- Each node checks its data of those jobs once a day, and repairs any damage. A node notices an empty disk at once, even
  without a restart.
- A trunk server fetches the data that it lacks. If a server is away for more than a minute, the other servers make its
  replicas again. The servers do this even if the job's code fails or stalls.
- A hospital restores a finished job's model from its mirror, even if its studies have changed since. Without a mirror, the
  hospital rebuilds the model.
- For a job that has failed, was cancelled or is waiting to continue, a hospital keeps its last weights and its snapshots
  in both its state folder and its mirror. It repairs either copy from the other, and rebuilds a snapshot that neither has.
- A hospital that was retired or left out of a job, or has withdrawn, keeps both copies in the same way. Unless it has withdrawn, it can also rebuild them while the history is not pruned.

**`splitledger jobs` lists each trunk server that is still repairing a closed job.** With an operator's folder, it also
lists each running job while that job is not [whole](../docs/how-to/runbook.md#repair-after-a-failure). Wait until every server answers
and nothing is listed as waiting before you replace another machine.

A hospital whose kit is restored from a backup does not know which jobs it declined after the backup. So after each start
of `serve`, a hospital first asks the trunk servers. It trains only when both of these conditions hold:

- Trunk servers on two machines have read the ledger for the hospital. One server alone could lie.
- The hospital has heard from all trunk machines but one. If its node file names three or more zones with trunk servers,
  all zones but one are enough. The reason is that a hospital can decline a job while the ledger is down. Only the servers
  that it reached then know of the withdrawal.

The hospital's log names the servers that it waits for. Start or retire those servers, or let the hospital's firewall
reach them.

A hospital that notices that its kit was restored or copied waits for every trunk server. If one stays down, and you did not
decline the job, run `splitledger approve KIT NAME` again to end that wait.

## Limits

- While two ledger members are down, no job begins or ends, and no command but `decline` can change the queue.
- An operator can offer 200 jobs with one certificate, not counting the jobs that have been removed. To offer more, remove
  some jobs or [renew the certificate](../docs/how-to/machines.md#renew-a-certificate).
- Whenever a trunk server is added, removed or replaced, or is away for over a minute, the servers read all their
  earlier jobs again. The extra copies that they make meanwhile stay until the job is removed. So remove the jobs that
  you no longer need.
- `admit` works only on the job `first`. A hospital that is enrolled later takes part from the next job on.
- At most 1,000 admitted hospitals can be left out of the job `first`.
- The queue accepts 20,000 *notices* from one certificate. A notice is a signed statement, such as an approval. A hospital
  signs one notice at each start, and a few for each job.

## Threat model

Trunk servers, ledger members and operators trust each other. If one of them lies, it can ruin the run. A hospital
trusts its own machine, this software, and the code that it has approved. This section covers parties who mean harm.
[The protocol](../docs/explanation/protocol.md) covers crashes and lost disks.

### A hostile trunk server

A hostile server cannot make a hospital send anything beyond [the list above](../docs/explanation/privacy.md#what-leaves-a-hospital), crash, or use
unlimited memory. The hospital limits the size of every message and the length of every exchange. If a server says that
a step was saved, the hospital believes it only if the hospital has signed that step.

A hostile server can still do the following:

- It can send false answers that steer the bottom towards weights from which scans are easier to reconstruct. Label
  protection still holds.
- It can refuse steps, so that the hospital sends a batch again and again. The egress record shows this.
- It can stop the hospital with an error, for example by saying that the hospital has been retired.
- It can name further servers, which the hospital then calls. The hospital sends nothing to a server that lacks the
  alliance's certificate for that name.
- It can [hide changes to the queue of jobs](../docs/reference/known-issues.md#the-queue-of-jobs) from a node that has lost its own copy.

If a server has lied to a hospital about the log, the hospital can get its true weights back. It empties its state
folder, and [rebuilds the weights](../docs/how-to/hospital.md#back-up-and-restore) through honest servers.

### A hostile hospital

A hospital's certificate lets it act only in its own name. Each trunk server limits what one hospital can take:

| Resource | One hospital's limit at one server |
|---|---|
| Memory and computing | Half of the memory for steps and half of the steps that run at once. It can always run one step. All slow hospitals together have half of the memory. |
| Time | One lease for each step, which is at most an hour unless the job sets a longer lease. A slow step loses its memory if another hospital needs it. |
| Connections | 192. All callers that have not yet shown a certificate share 256. |
| Requests | 200 a second, each of at most 5 KiB besides its activations or gradient |
| Entries in the log | 4 a second after an initial burst, and 512 bytes a second, besides its saved steps. An entry that could not count is replaced by an empty entry. A retired hospital can add nothing. |

A step with an infinite or NaN gradient is refused. A step with an enormous gradient is saved, but [counts for almost
nothing](../docs/explanation/protocol.md#how-a-saved-step-is-applied), as long as more than half of the hospitals are honest. If the trunk
has BatchNorm, each hospital has [running statistics of its own](../docs/explanation/learning.md#batchnorm-in-the-trunk), which no other
hospital can change or receive.

These attacks are **not** prevented:

- **Poisoning.** Wrong labels, a back door and moderate noise all reach the trunk. A hospital that waits until the
  others have finished trains the trunk alone, at a fifth of the learning rate or more. Retire a late hospital that you
  do not trust.
- **False scores.** Nobody can check a shared score. A false score can change which epoch is kept as the best, or stop a
  job early.
- **Making the log grow slowly.** The limit on entries applies at each server separately. With 16 servers, one hospital
  can add about 0.7 GB of entries a day to the log. Retiring the hospital stops this.
- **Delay.** A hospital that never finishes holds up the end of the job until the operator retires it. A hospital that
  uploads very slowly delays the other slow hospitals, with which it shares half of the memory. A hospital that
  answers much more quickly than all the others makes them count as slow. If the only server has memory for only one
  step, they then wait for as long as that hospital keeps saving steps.
- **Working together.** Hostile hospitals can take the slow hospitals' half of the memory. By being quick and slow in
  turn, they can also slow the quick hospitals down. Likewise,
  strangers at many addresses can keep a server busy with failed connections, or fill its link.

### A stolen server key

Whoever has the key of a trunk server or ledger member can write to the log. What they write stays in the log after you
[revoke the key](../docs/how-to/machines.md#revoke-a-certificate).

Hospitals sign their own entries. The thief therefore cannot save a step that the hospital did
not sign, refuse a step that the hospital did not submit, or otherwise speak in a hospital's name. Servers and operators
do not sign their entries, so the thief can do the following:

| The thief can | What remains after you revoke the key |
|---|---|
| Refuse a step that it was asked to compute | Nothing. The batch is trained again. |
| Pause the run, take a snapshot, or add a server or hospital | You can resume the run and retire the added nodes. |
| Save a step after its time limit (*lease*) has expired | The step stays saved. Its hospital did compute and sign it. |
| Retire or drain a node, stop the run, or prune history | This cannot be undone. |
| Change how much a step counts in the trunk's update | The change stays. `replay` shows a false staleness or gradient norm. |
| Answer a step with a false output of the trunk | The hospital cannot compute that step again if it loses its disk. |
| Forge an update or a snapshot of the trunk | The trunk is wrong, which `replay` shows, or the servers stop. |
| Forge the first entry of the log, before any server has started | No server serves the run. |

After any attack in the last three rows,
[start a new job from an earlier snapshot](../docs/how-to/jobs.md#start-from-an-earlier-job).

If a hospital's key is stolen and used before the hospital has first joined, retire that hospital and admit it under a
new name. Do the same if a hospital loses its secret.

### A stolen key and the queue of jobs

Under `start` and `serve`, a thief can sign whatever the key's owner may say about
[the queue of jobs](../docs/how-to/jobs.md), and can hold up all jobs until you revoke the key. No stolen key can remove a
job, or remove a trunk server from all jobs, because those commands need the keys in `authorities/`.

Each change to the queue is a signed *notice*, and the ledger puts the revocation in order with those notices. Notices
that the key signed before the revocation still count, and later notices do not. A routine revocation therefore changes
no job. After a theft, undo the thief's notices as the table shows.

| With the key of | The thief can | After you revoke the key |
|---|---|---|
| A trunk server | Say that a job has failed | `retry` continues the job. |
| A trunk server | Say that a job has finished | The job continues by itself if its own log has no final snapshot. |
| A trunk server | Interrupt a job, so that it waits in the queue again | The job continues by itself. |
| A trunk server or ledger member | Corrupt the ledger, which stops all jobs | [Recover the ledger](../docs/how-to/runbook.md#recover-the-ledger). The revocation itself does not need the ledger. |
| An operator | Offer jobs, up to [a limit](../docs/how-to/jobs.md#limits), or try a failed job again | The job still needs the hospitals' approval. Cancel a job that you do not know. |
| An operator | Cancel a job, or leave hospitals out of it | `retry` continues the job, unless it has already stopped with a final snapshot. The hospitals stay out of that job. If the job has no hospital left, `retry` brings them back. |
| A hospital | Answer a job, or report on it, in the hospital's name | The hospital runs only what it has approved itself. If the thief has declined a job, the hospital stays out of that job. If the thief has approved a job, that job waits for the hospital's own answer. |
| A hospital | Join a job before the hospital has joined any, or claim to have done so | A hospital that has never joined a job then concludes that its own secret is wrong, and needs a new kit under a new name. Any other hospital is unaffected, unless it loses its disk and restores credentials from before its first job. In that case, the hospital must rebuild an earlier job before it joins a new one. |
