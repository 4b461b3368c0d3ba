# Shading scans that have a physical unit

Release 0.4.0 showed every DICOM file through its header's window, and a series through its middle slice's. The same CT values then gave
other scans if a technician had saved another window, and 12,000, 2,500 and 1,500 Bq/ml were all white in one PET series. Outside DICOM it guessed
from the pixels whether a file was CT, and missed CT with 200 HU of noise. All that follows belongs to version 4 of the arithmetic. The options were
judged by their cases, and not by the accuracy of models trained with each.

## CT and tracers in DICOM

| Option | Verdict |
|---|---|
| Keep the header's window, and refuse if a site's windows differ | A new scan with another window would still be shaded otherwise, unless each model recorded its headers' window. |
| Always ask for `scans.window` | It stops sites whose unit is known, for a choice that has a sound default. |
| CT from -1024 to 3071 HU | It clips nothing, but 30 HU are then 0.7% of the shades. |
| CT from -1000 to 1000 HU | Chosen. Air, lung, soft tissue and most bone differ, 30 HU are 1.5% of the shades, and metal changes no other pixel. A site that studies the brain should still name its window. |
| A fixed window for PET | Bq/ml depend on the tracer, the dose and the patient's weight. Files also come in counts and in SUV, and each would need its own. |
| Stretch PET and nuclear scans | Chosen at first, and kept for counts and for files that name no unit. The hottest spot sets the scale, so a full bladder darkened every lesion, and equal values had other shades in each study. |
| The shade v / (v + g), with g at 10,000 Bq/ml or an SUV of 2.5 | Chosen where the header names one of those units. Equal values have equal shades, and no dose makes a scan white: 1,500, 12,000 and 200,000 Bq/ml give 0.13, 0.55 and 0.95. |

MONOCHROME1 is also only a way to look at such values, so they are not inverted. A CT is taken to be in HU unless it names another unit,
or has no negative value while over 1% lie above 1,000, as when it has lost its intercept. Both are asked for a window. A CT of 8 bits without a rescale is a screenshot.

MRI has no unit, and keeps its header's window. If its slices' windows differ, none is the series', and it is stretched as if it had none.

## Files that do not say what they measure

These are NIfTI, TIFF, PNG and JPEG 2000 of over 8 bits, and NIfTI of 8 bits with a rescale, which tools fit to each file's own range.

| Option | Verdict |
|---|---|
| A better guess | Three rounds of [it](bugs/unsigned-ct-was-stretched.md) each missed some CT or refused some MRI. It decided no bit of any job, so it is deleted for stored jobs too. |
| Always ask | It also stops a site whose scans were all clipped or normalised alike, where a window and a stretch give the same shades. |
| Let such a site stretch | A new scan with an implant would then be shaded otherwise in `predict`. |
| Ask, unless all scans run between the same two values, and then record those as the window | Chosen. The ends must agree within 5% of the range. The run and its exports keep that window like one that was named. A job with one model always asks, as its window is the job's. |

The cost of that exception is that such a site's files are read twice at its first start, and that new scans must be scaled as the site's were.
A raw scan for a window from 0 to 1 is refused. So are a volume that fills under 1% of the window, and a file whose bits cannot reach a tenth of it.
A scan that is only too dark or too bright, such as 12 bits in a PNG file of 16, is not.

We first offered only `"stretch"` and a pair of values. Both apply to every file, so a site with X-rays in DICOM, JPEG and 16-bit TIFF could no longer
shade them as its starting weights had learned. `"own"` stretches only the files that have no shades of their own.

## Stored jobs

A stored job trains, scores its held-out studies and shades new scans as before. Its model has learned its headers' windows, and no record says which
those were, so any other shading would be new to it. Each arithmetic has its own stamps in the cache.

Of the files of up to 3 MB that come with pydicom, pydicom-data and nibabel, versions 1 to 3 give the same bits or the same refusal as in 0.4.0, in all 990 readings.
