# Checking the picture that a file gives

Release 0.2.0 read headers as the standard says, and never looked at the result. Files with ordinary faults then gave
wrong scans in silence: [wrong shades](bugs/a-headers-shades-were-believed.md),
[flat scans upside down](bugs/a-flat-scan-ignored-its-position.md) and
[short series](bugs/a-series-lost-its-end-slices.md). All that follows belongs to version 2 of the arithmetic.

## Mend, warn or refuse

| Option | Verdict |
|---|---|
| Mend every header as best we can | Only where one picture can be meant. With MONOCHROME1 and the shape IDENTITY, DCMTK 3.7.0 does not invert, while 0.2.0 did. With a slope of 0, DCMTK drops the intercept too, and the formula keeps it. A guess would be silent and sometimes wrong. |
| Warn, and train all the same | A negative among the studies does harm whether or not anyone reads the log. The cache would also have to keep each warning. |
| Refuse, with the file and the cause | Chosen for the rest. All problems are already listed at once, and `predict` already exits with 1. |

A window that misses every pixel could fall back to a stretch. That file would then be shaded unlike its neighbours, so
it is refused, and `scans.window = "stretch"` shades all files alike.

**A VOI table's bits** come from its largest entry, rounded up to a power of two. To divide by the largest entry itself
would brighten a sound table that stops at three quarters of white.

**Padding** is left out of a stretch, but is not painted black. Some files name a value that real pixels have too, such
as that of saturated metal. A white border does less harm than black metal.

## When a picture counts as hidden

The check takes the pixels between the file's lowest and highest value, since the extremes are often a border or
lettering. It refuses if the middle 99% of those span under 0.1 of the shades, and under a quarter of what a stretch
would give. Twelve bits in a window of sixteen span 0.06, which is as dark as the table that cost 0.49 of AUROC.
Thirteen bits span 0.125, and pass. "All pixels have one shade" was the first idea, and misses both that case and any
picture with a border.

A stretch can hide a picture too. A marker of 100 pixels at 65535, on a real radiograph of 12 bits without a window, cut
the scan's standard deviation from 0.71 to 0.04, and no header was to blame. So an X-ray (CR, DX or MG) must span 0.1 in
any case. Other files are not held to that, since a slice of noise with one bright spot may be sound.

Of the files that come with pydicom and pydicom-data, 0.2.0 reads 137 without a site's window. Version 1 gives the same
bits for all of them. Version 2 refuses five: two CT slices without a window, and three 16×16 crops of bone that their
window shows as white. It mirrors one, and gives the same bits for the other 131.

Reading the radiograph `RG1_UNCR.dcm` took 39.4, 39.0 and 40.8 ms of processor time, against 51.4 (the first), 34.8 and
34.6 ms for version 1, in alternate runs of 20 on an AMD EPYC.

## CT without a window

Version 4 of the arithmetic [has replaced this](physical-units.md).

NIfTI does not name the modality. To refuse every deep volume without a window needs no guess, but makes every MRI site
change its settings for no gain. Instead a volume counts as CT if over 1% of its values are -100 or lower, which air and
fat are, and magnitudes or z-scores are not. CT that was stored with an offset, or cropped to the brain, is missed.

The site asks for a stretch with a value of `scans.window`, and not with a key of its own. A run already remembers its
window, so `predict` and a rebuild remember the choice too.

## Flat scans

DICOM is turned as well as NIfTI. Otherwise a slice of a patient who lies face down would differ from its own
conversion. A mask is laid on the scan as stored, and both are then turned, so masks that fitted before still fit.

dcm2niix v1.0.20260724 writes a picture without a position bottom row first, with both of NIfTI's codes at 0, and does
not invert MONOCHROME1. Its files are known by `Time=` in the description. They could be flipped, but nothing shows
whether they are negatives, so they are refused.

## What a model was never trained on

`predict` must know which findings a hospital has labelled, and whether its model has met a grey scan.

| Where the fact lives | Verdict |
|---|---|
| Worked out from the table whenever it is needed | The table may have changed for a later job, and says nothing of an earlier one. |
| In the record of studies, with the credentials | It outlasts the state, but is the same for every snapshot, and `fit` has no such record. |
| In the first state, from all the labels | A correction to an unread study would change the first state, and so every rebuild. |
| In the state, set by each saved step | Chosen. Snapshots, mirrors, rebuilds, replays, `[start]` and `fit` then carry it with no code of their own. |

The flags travel in the step's private gradient. At first they were booleans, and were left out once they were all set.
That broke `baseline`, which averages gradients as one array of floats with one header.

An untrained finding is NaN in an exported model, since a list in `about.json` is easily missed. That would be wrong for
a softmax: `torch.argmax` picks a NaN, so every pixel would become the structure that was never drawn. Such a class also
keeps its metric, since a sensitivity of 0 is true, and the mean would be too good without it.
