# Uneven slices misplaced a mask

**How it showed.** A series had gaps of 5 mm and then of 7 mm. A lesion at 55 mm got its mask at 65.5 mm. With 2.5 mm and 5 mm, the error blamed a missing slice.

**Cause.** Gaps could differ by a factor of 1.5, and the volume was given their mean.

**Fix.** Each slice's own position, directions and pixel spacing must put its corners on the volume's grid, within a quarter of a slice and half a pixel. A
tilted gantry only shears that grid, and passes. A slice is called missing only if the slices' numbers have a gap too. We do not resample, because
a mask that was drawn on such a series may follow either its slices or their positions.

**Test.** `test_uneven_slices_are_refused_for_their_spacing` and `test_a_slice_that_lies_beside_the_others_is_refused` in `tests/scans/test_places.py`.

**Cost.** Such a series must be resampled first, also as a new scan for a stored model. A stored job still trains on its own.
