# CT without negative values was stretched like an MRI

Release 0.5 deleted the guess below, with its tests: [a new job asks for the window](../physical-units.md).

**Found by** a review of the known gaps.

**How it showed.** An implant set the shade of every tissue, in files that were stored with an offset or cropped to the
brain.

**Cause.** Outside DICOM, CT was known only by its negative values.

**Fix.** Before a new job first trains, a hospital without a window looks at up to 11 of its scans for CT's air, soft
tissue and bone. If most have them, it asks for `scans.window`. The first version judged each file alone, by a narrow
peak. It found two of the four real CT pictures among pydicom's samples, and refused real MRI at about one brightness in
300, which would stop most large collections. The rule that we kept finds all four, and mistakes one MRI at 4
brightnesses of 300 at worst, which the vote absorbs. We had no real scan that was cropped to the brain.

CT in any other unit, such as one from 0 to 1, has no value that gives it away. But all its scans have air at one level and tissue at another, and
an MRI's do not. So the check also takes those two levels as the unit, and looks for the same body. It asks for a window if over three quarters
of the scans have that body and hard bone, their levels agree, and their ranges differ by over a fifth. CT that was clipped to a window passes, as a stretch gives it
that very window. This second rule was tried only on made-up volumes.

An independent test then found that it refused real brain MRI from one scanner. It now also asks for a peak: 28% of the body within 100 HU. Three real CT pictures had
38% to 57%, and six real MRI had 9% to 23%. `test_mri_of_one_scanner_is_not_taken_for_ct` shows it.
That missed CT with 100 HU of noise, so the peak may also lie among the means of four neighbours. Those CT pictures with that much noise then had 28% to 62%,
and four of the MRI had 24% at most. `test_noise_does_not_hide_ct` shows it. Still noisier CT in an unknown unit is not recognised.

**Tests.** `test_ct_without_negative_values_needs_a_window` and `test_ct_in_any_one_unit_needs_a_window` in `tests/scans/test_doubtful_pictures.py`.

**Cost.** Eleven scans are decoded twice. MRI that was scaled to a tissue value near 1,000 may need `window =
"stretch"`. So may MRI that was brought to one scale, and whose ranges differ.
